package tally

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/group"
	"github.com/tallyboard/tallyboard/internal/transcript"
)

// MaxCount bounds what a sum's counts could add up to, and so the time that
// opening takes: about 7 ms for a count of 2^32, and 0.1 s for one of 2^36.
const MaxCount = 1 << 36

// A Sum is the total of a cohort's checked reports, and the only thing that a
// member can share. It is immutable and safe for concurrent use.
type Sum struct {
	key    *Key
	a, b   []group.Point // the halves of its ciphertexts
	bounds []uint64
	digest [digestSize]byte // binds a share to the context, the key and a
}

// Sum adds up the reports of a sealed cohort, in any order. context names the
// consortium and the tally: a share made for one context fails in any other.
//
// Whether the cohort is sealed and large enough is the ledger's to say. The
// caller must not share any other sum.
func (k *Key) Sum(context []byte, reports []*Report) (*Sum, error) {
	if err := k.checkSummable(reports); err != nil {
		return nil, fmt.Errorf("sum: %w", err)
	}
	n := len(reports[0].bounds)
	s := &Sum{key: k, a: make([]group.Point, n), b: make([]group.Point, n), bounds: make([]uint64, n)}
	for _, report := range reports {
		for j, bound := range report.bounds {
			if bound > MaxCount-s.bounds[j] {
				return nil, fmt.Errorf("sum: count %d could pass %d, which is too large to open", j, uint64(MaxCount))
			}
			s.bounds[j] += bound
			s.a[j].Add(&s.a[j], &report.ciphertexts[j].A)
			s.b[j].Add(&s.b[j], &report.ciphertexts[j].B)
		}
	}
	t := transcript.New("sum")
	t.Append("context", context)
	t.Append("key", k.encoding)
	t.Append("A", appendPoints(nil, s.a))
	s.digest = [digestSize]byte(t.Bytes("digest", digestSize))
	return s, nil
}

const digestSize = 32

func (k *Key) checkSummable(reports []*Report) error {
	if len(reports) == 0 {
		return errors.New("there are no reports")
	}
	seen := make(map[[sha256.Size]byte]int, len(reports))
	for i, report := range reports {
		switch {
		case report == nil || len(report.bounds) == 0:
			return fmt.Errorf("report %d has not been checked", i)
		case report.collective != k.Collective():
			return fmt.Errorf("report %d was checked under another key", i)
		case len(report.bounds) != len(reports[0].bounds):
			return fmt.Errorf("report %d opens %d counts, and report 0 opens %d", i, len(report.bounds), len(reports[0].bounds))
		}
		if first, twice := seen[report.context]; twice {
			return fmt.Errorf("reports %d and %d have the same context: a hospital counts once, and a context must name it", first, i)
		}
		seen[report.context] = i
	}
	return nil
}

// Bounds returns the most that each count of the sum can be.
func (s *Sum) Bounds() []uint64 { return slices.Clone(s.bounds) }

func appendPoints(b []byte, points []group.Point) []byte {
	for i := range points {
		b = points[i].AppendTo(b)
	}
	return b
}
