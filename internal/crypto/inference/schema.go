package inference

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// The limits of a schema and a test set.
const (
	MaxRecords  = 1 << 25
	MaxStride   = 1 << 24
	MaxFeatures = intmodel.MaxFeatures
	MaxTables   = intmodel.MaxHeads
	// MaxCells bounds a table's rows times a model's outcomes in it.
	MaxCells = 1 << 16
	// MaxFrontPPM is half of the places, since the front gets half of the sample.
	MaxFrontPPM = Million / 2

	Million = 1_000_000
	// packBits is the most bits that a scalar can always hold.
	packBits = 252
)

// Schema says what a challenge's records hold: integer features, and a row in each table. A row
// stands for a truth, and for whatever else the counts tell apart.
type Schema struct {
	Features []intmodel.Range
	Rows     []int // how many each table has

	// A hospital must put all its records with a Rare row of the first table in its first places, the
	// front, which is sampled more densely. FrontPPM is the front's share of the
	// places, in parts per million. Rare is strictly ascending. Both or neither are set.
	Rare     []int
	FrontPPM int

	// LongPages doubles most pages, and so halves the points of an enrolment and those that a proof has for it.
	LongPages bool

	// DerivedPages, unless it is 0, is the page size of the enrolment from which this one derives: see [Pagination.OverOutcomes].
	DerivedPages int
}

// Validate says what is wrong with the schema, if anything.
func (s Schema) Validate() error {
	switch {
	case len(s.Features) < 1 || len(s.Features) > MaxFeatures:
		return fmt.Errorf("a proof covers 1 to %d features, not %d", MaxFeatures, len(s.Features))
	case slices.ContainsFunc(s.Features, func(r intmodel.Range) bool { return r.Min > r.Max }):
		return errors.New("a feature's least value is above its greatest")
	case len(s.Rows) < 1 || (len(s.Rows) > MaxTables && s.DerivedPages == 0):
		return fmt.Errorf("a proof covers 1 to %d tables, not %d", MaxTables, len(s.Rows))
	case slices.Min(s.Rows) < 1 || slices.Max(s.Rows) > MaxCells:
		return fmt.Errorf("a proof can tell 1 to %d kinds of record apart, not %d", MaxCells, s.Rows)
	case !ascend(s.Rare, s.Rows[0]):
		return errors.New("a rare row does not exist, or is out of order")
	case s.FrontPPM < 0 || s.FrontPPM > MaxFrontPPM || (s.FrontPPM > 0) != (len(s.Rare) > 0):
		return errors.New("rare rows need a front of up to half of the places, and a front needs rare rows")
	}
	return nil
}

// Front returns how many places are in the front of a test set.
func (s Schema) Front(records int) int {
	return int(Ceil(uint64(records)*uint64(s.FrontPPM), Million))
}

// EnrolmentSize returns the exact length of an enrolment, in bytes.
func (s Schema) EnrolmentSize(records int) (int, error) {
	b, err := s.Paginate(records)
	if err != nil {
		return 0, err
	}
	return b.EnrolledPoints() * group.PointSize, nil
}

func (s Schema) equal(t Schema) bool {
	return slices.Equal(s.Features, t.Features) && slices.Equal(s.Rows, t.Rows) && slices.Equal(s.Rare, t.Rare) && s.FrontPPM == t.FrontPPM && s.LongPages == t.LongPages && s.DerivedPages == t.DerivedPages
}

func (s Schema) AppendTo(t *transcript.Transcript) {
	var ranges []uint64
	for _, r := range s.Features {
		ranges = append(ranges, uint64(r.Min), uint64(r.Max))
	}
	t.AppendUint64("features", ranges...)
	appendInts(t, "rows", s.Rows...)
	appendInts(t, "front", s.FrontPPM)
	appendInts(t, "rare", s.Rare...)
	if s.LongPages {
		t.Append("long-pages", nil)
	}
	if s.DerivedPages != 0 {
		appendInts(t, "derived-pages", s.DerivedPages)
	}
}

// A pack is a scalar that holds the bits of several features of one record.
// position is the pack that holds a feature, and the feature's lowest bit there.
type position struct{ Pack, Bit int }

// positions fills the packs in turn. It also returns how many bits of each are used.
func (s Schema) positions() (positions []position, used []int) {
	used = []int{0}
	for _, r := range s.Features {
		width := bits.Len64(uint64(Span(r)))
		if used[len(used)-1]+width > packBits {
			used = append(used, 0)
		}
		last := len(used) - 1
		positions = append(positions, position{last, used[last]})
		used[last] += width
	}
	return positions, used
}

func Span(r intmodel.Range) int64 { return int64(r.Max) - int64(r.Min) }

// ascend reports whether the values rise strictly, from 0 or more to below limit.
func ascend(values []int, limit int) bool {
	last := -1
	for _, v := range values {
		if v <= last {
			return false
		}
		last = v
	}
	return last < limit
}

func appendInts(t *transcript.Transcript, label string, values ...int) {
	t.AppendUint64(label, lists.Convert[uint64](values)...)
}

func digestOf(t *transcript.Transcript) [32]byte { return [32]byte(t.Bytes("digest", 32)) }

// Ceil returns a/b, rounded up.
func Ceil[T int | int64 | uint64](a, b T) T { return a/b + min(a%b, 1) }
