package tally

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/group"
	"github.com/tallyboard/tallyboard/internal/transcript"
)

// MaxCount bounds what a sum's counts could add up to, and so the time that
// opening takes: about 10 ms for a count of 2^32, and 16 times that for 2^36.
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
	pile := k.NewPile()
	for i, report := range reports {
		if err := pile.Add(report); err != nil {
			return nil, fmt.Errorf("sum: report %d: %w", i, err)
		}
	}
	return pile.Sum(context)
}

// Sum is [Key.Sum] for the reports on the pile.
func (p *Pile) Sum(context []byte) (*Sum, error) {
	if len(p.held) == 0 {
		return nil, errors.New("sum: there are no reports")
	}
	if slices.Max(p.bounds) > MaxCount {
		return nil, fmt.Errorf("sum: a count could pass %d, which is too large to open", uint64(MaxCount))
	}
	s := &Sum{key: p.key, a: slices.Clone(p.a), b: slices.Clone(p.b), bounds: slices.Clone(p.bounds)}
	t := transcript.New("sum")
	t.Append("context", context)
	t.Append("key", p.key.encoding)
	t.Append("A", appendPoints(nil, s.a))
	s.digest = [digestSize]byte(t.Bytes("digest", digestSize))
	return s, nil
}

const digestSize = 32

// Threshold returns the number of shares that open the sum.
func (s *Sum) Threshold() int { return s.key.Threshold() }

func appendPoints(b []byte, points []group.Point) []byte {
	for i := range points {
		b = points[i].AppendTo(b)
	}
	return b
}
