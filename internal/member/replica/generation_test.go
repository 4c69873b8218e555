package replica

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// P1280. A proposer that lies does not try an entry first.
func TestABlocksVouchesOfOtherGenerationsAreRefused(t *testing.T) {
	n := newNetwork(t)
	r := n.replicas[0]
	for r.Head().Height < n.At.Height {
		n.advance(0)
	}
	lost := n.Recover(nil, &wire.Attendee{Member: 1})
	r.generation = n.Recover(nil)
	vouch := &wire.Vouch{Shared: []uint64{1}}
	naming := func(generation []byte) []byte {
		return n.Entry("m1", &wire.Entry{Generation: generation, Step: &wire.Entry_Vouch{Vouch: vouch}})
	}
	approval := n.Approve(1, n.HospitalMotion("h"))
	padded := n.Entry("m2", &wire.Entry{Generation: r.generation.ID(), Step: &wire.Entry_Approve{Approve: &wire.Approval{Motion: n.HospitalMotion("h")}}})
	block := &wire.Block{Height: n.At.Height + 1, TimeMs: n.At.TimeMs + 1}
	block.Entries = [][]byte{naming(nil), approval, naming(lost.ID()), n.Entry("m1", r.VouchEntry(vouch)), padded, naming(nil)}

	outcome := ledgertest.Must(r.Execute(block))
	for i, other := range []bool{true, false, true, false, false, true} {
		if errors.Is(outcome.Verdicts[i], errOtherGeneration) != other || errors.Is(r.Try(block.Entries[i]), errOtherGeneration) != other {
			t.Errorf("entry %d has the verdict %v", i, outcome.Verdicts[i])
		}
	}
	if wire.ReasonOf(outcome.Verdicts[4]) != wire.Reason_REASON_MALFORMED {
		t.Errorf("an approval that names a generation has the verdict %v", outcome.Verdicts[4])
	}
	audited := ledgertest.Must(ledger.Apply(n.Store, n.At, outcome.Block))
	if len(outcome.Block.Entries) != 1 || !slices.Equal(audited.Checkpoint.History, outcome.Checkpoint.History) || !slices.Equal(audited.Checkpoint.Root, outcome.Checkpoint.Root) {
		t.Errorf("%d entries are kept, or an audit of them comes to another state", len(outcome.Block.Entries))
	}
}

// P1281. A liar can bring another's lost words inside an entry of its own that is fresh.
func TestWhatSpeaksByNumberCountsOnlyInItsGeneration(t *testing.T) {
	n := newNetwork(t)
	r := n.replicas[0]
	lost := n.Recover(nil, &wire.Attendee{Member: 1})
	r.generation = n.Recover(nil)
	now := r.generation.ID()
	byTerms := n.Key("h").Sign(n.Trust.ID, &wire.ResultCommitment{Terms: wire.Hash(nil)})
	for _, id := range [][]byte{nil, lost.ID(), now} {
		commitment := n.Key("h").Sign(n.Trust.ID, &wire.ResultCommitment{Tally: 1, Generation: id})
		for name, entry := range map[string]*wire.Entry{
			"deal":            {Generation: id, Step: &wire.Entry_Dealing{Dealing: &wire.Dealing{Ceremony: 1}}},
			"sign of life":    {Generation: id, Step: &wire.Entry_Working{Working: new(wire.Working)}},
			"word of absence": {Generation: id, Step: &wire.Entry_Unreachable{Unreachable: &wire.Unreachable{SeenHeight: 1}}},
			"commitment":      r.VouchEntry(&wire.Vouch{Commitments: []*wire.Signed{byTerms, commitment}}),
			"two commitments": {Step: &wire.Entry_TwoCommitments{TwoCommitments: &wire.TwoCommitments{First: byTerms, Second: commitment}}},
			"coin's share":    {Step: &wire.Entry_FalseCoinShare{FalseCoinShare: n.Member(2).Sign(n.Trust.ID, &wire.CoinAnswer{Tally: 1, Generation: id})}},
		} {
			if err := r.Try(n.Entry("m1", entry)); errors.Is(err, errOtherGeneration) == slices.Equal(id, now) {
				t.Errorf("a %s of generation %x has the verdict %v", name, id, err)
			}
		}
	}
}
