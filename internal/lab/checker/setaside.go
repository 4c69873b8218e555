package checker

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// isSetAside reports whether a tally is a submission's that will never be scored. Its wait ends there for
// the promises that scores publish, but not for the benchmark, which counts it as endless.
func isSetAside(t *wire.Tally) bool { return t.GetDropped() != nil && !isRound(t) && !wasGivenUp(t) }

// checkSetAside counts again, in the blocks, the members who approved setting each such submission aside.
// Only their operators may do that, and a workload plays none. So it can be right only with faults from outside.
func (q *inquiry) checkSetAside() {
	for _, t := range q.Ledger.Tallies {
		if !isSetAside(t) {
			continue
		}
		need := (len(q.Genesis.Members)-1)/3 + 1
		if n := q.approversOf(t); n < need || t.Seal != nil {
			q.broken(NeverLost, "tally %d was set aside on the word of %d members; that takes %d, and must come before any seal", t.Number, n, need)
		} else if q.Schedule.complete() {
			q.broken(NeverLost, "tally %d was set aside, and no operator had asked for that", t.Number)
		}
	}
}

func (q *inquiry) approversOf(t *wire.Tally) int {
	var approvers voices
	for _, b := range q.Ledger.Blocks {
		for _, data := range b.Entries {
			signed, entry := new(wire.Signed), new(wire.Entry)
			if b.Height > t.Dropped.Height || proto.Unmarshal(data, signed) != nil || proto.Unmarshal(signed.Payload, entry) != nil {
				continue
			}
			motion := entry.GetApprove().GetMotion().GetSetAside()
			if motion == nil || !bytes.Equal(motion.Submission, t.Id) || motion.Grounds != t.Grounds {
				continue
			}
			member := slices.IndexFunc(q.Genesis.Members, func(m *wire.Card) bool { return bytes.Equal(m.Key, signed.Author) })
			if member >= 0 && open(q.Consortium, signed, new(wire.Entry)) {
				approvers.add(member)
			}
		}
	}
	return approvers.count()
}
