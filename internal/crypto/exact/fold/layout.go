package fold

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/exact/sumcheck"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/ipa"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
)

// The limits of a statement.
const (
	MaxRecords  = 1 << 24
	MaxEnrolled = 1024
)

const (
	minRun, maxRun = 64, 512
	maxWidth       = 1 << 17
)

// Run returns how many records a chunk has. It does not depend on the circuit, so
// the enrolled commitments serve for every model.
func Run(records, enrolled int) int {
	run := minRun
	for 2*run*run < records && run < maxRun && 2*run<<scalars.Variables(enrolled) <= maxWidth {
		run *= 2
	}
	return run
}

// Chunks returns how many chunks the records make.
func Chunks(records, enrolled int) int { return ceil(records, Run(records, enrolled)) }

func ceil(a, b int) int { return (a + b - 1) / b }

// layout places a chunk in one vector. Each enrolled wire, and each bit of each
// number, has a slot of run entries. The vector is cut into strips of equally many
// slots, each with a commitment. Strip 0 has the enrolled wires, and nothing else.
type layout struct {
	*Statement
	run, chunks   int
	slots, strips int // in a strip, and in a chunk

	// rowSets has each different Rows of the counts, and rowSet its index for each.
	rowSets [][]int
	rowSet  []int
}

func newLayout(s *Statement) *layout {
	c := s.Circuit
	l := &layout{Statement: s, run: Run(s.Records, c.Enrolled), chunks: Chunks(s.Records, c.Enrolled)}
	// Wider strips make a shorter proof, and a longer inner-product argument.
	l.slots = 1 << scalars.Variables(c.Enrolled)
	for 8*l.chunks*ceil(c.Bits, l.slots) > l.width() && l.width() < maxWidth {
		l.slots *= 2
	}
	l.strips = 1 + ceil(c.Bits, l.slots)

	known := map[string]int{}
	for _, count := range s.Counts {
		key := fmt.Sprint(count.Rows)
		if _, ok := known[key]; !ok {
			known[key], l.rowSets = len(l.rowSets), append(l.rowSets, count.Rows)
		}
		l.rowSet = append(l.rowSet, known[key])
	}
	return l
}

// width and length are the entries in a strip and in a chunk's vector.
func (l *layout) width() int  { return l.slots * l.run }
func (l *layout) length() int { return (l.slots + l.Circuit.Bits) * l.run }

// strip returns where the slots that are in use in strip t start and end.
func (l *layout) strip(t int) (from, to int) {
	if t == 0 {
		return 0, l.Circuit.Enrolled * l.run
	}
	return t * l.width(), min((t+1)*l.width(), l.length())
}

// filled returns how many records chunk k has. Only the last can be short.
func (l *layout) filled(k int) int { return min(l.run, l.Records-k*l.run) }

// The quadratic form has a term for each bit, gate and row set, and one for lanes.
func (l *layout) gateTerm(g int) int   { return l.Circuit.Bits + g }
func (l *layout) rowSetTerm(a int) int { return l.gateTerm(len(l.Circuit.Gates)) + a }
func (l *layout) laneTerm() int        { return l.rowSetTerm(len(l.rowSets)) }
func (l *layout) terms() int           { return l.laneTerm() + 1 }

// These count the variables of the two sumchecks and of the last argument.
func (l *layout) outer() int   { return scalars.Variables(l.terms() * l.run) }
func (l *layout) inner() int   { return scalars.Variables(l.length()) }
func (l *layout) inStrip() int { return scalars.Variables(l.width()) }

func (l *layout) size() tape.Size {
	commitments := l.strips + l.chunks*(l.strips-1) // the mask, and the chunks' bits
	folding := 2*l.chunks + 1                       // D, T and the mask's T
	return tape.Size{Points: commitments + folding + 3, Scalars: 3 + 2 + 2 + 2}.
		Plus(sumcheck.Size(l.outer())).Plus(sumcheck.Size(l.inner())).Plus(ipa.Size(l.inStrip()))
}

// ProofSize returns the exact length of a proof, in bytes. It reads only the
// circuit, the number of records and the counts.
func (s *Statement) ProofSize() int { return newLayout(s).size().Bytes() }
