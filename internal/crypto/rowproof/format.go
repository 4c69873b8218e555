package rowproof

import "github.com/tallyboard/tallyboard/internal/crypto/group"

// A Format says how a proof sends its response.
type Format int

const (
	// Whole sends it as it is. Enrolments and deals have this format, as do version 1's reports.
	Whole Format = iota
	// Halved sends two points for each halving of it. For 220 counts that is 3 kB shorter. See halved.go.
	Halved
)

// steps is all in which two formats differ.
type steps interface {
	// protocol names the transcript.
	protocol() string
	layOut(bounds []uint64) *Layout
	// tail returns how many values are in each of a report's last three parts.
	tail(*Layout) (response, halves, left int)
	// weighColumns draws the y_c, and sets λ.
	weighColumns(*Challenges)
	// derive sets the factors of the equations, which have their points, β and ρ.
	derive(e *Equations, c *Challenges, sent parts, q, response, left []group.Scalar)
}

func (f Format) steps() steps { return [...]steps{Whole: whole{}, Halved: halved{}}[f] }

type whole struct{}

func (whole) protocol() string                            { return "row-proof" }
func (whole) layOut(bounds []uint64) *Layout              { return NewLayout(bounds) }
func (whole) tail(l *Layout) (response, halves, left int) { return l.Columns + 2, 0, 0 }

func (whole) weighColumns(c *Challenges) {
	c.Lambda, c.Y = One, c.Transcript.Challenges128("y", c.Layout.Columns)
}

func (whole) derive(e *Equations, c *Challenges, _ parts, q, _, _ []group.Scalar) { e.Derive(c, q) }
