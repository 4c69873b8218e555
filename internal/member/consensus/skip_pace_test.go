package consensus

import (
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// Each restart of a member that the ledger needs is one more skip. A liar can ask for as many, but the slow members then do prevote.
func TestOnlyRoundsThatWereTriedLengthenTheWaits(t *testing.T) {
	const skips = 6
	for name, test := range map[string]struct {
		latePrevotes bool
		tried        time.Duration
	}{"restarts": {false, 1}, "slow members": {true, skips}} {
		a := startAlone(t)
		othersVote := func(round int32, kind cmtproto.SignedMsgType) {
			for _, id := range a.others {
				v := a.prevote(id, types.BlockID{})
				v.Round, v.Type = round, kind
				v.Signature = lt.Must(a.keyOf(id).Sign(types.VoteSignBytes(a.chain, v.ToProto())))
				a.hear(v)
			}
		}
		await := func(done func() bool) {
			for giveUp := time.Now().Add(3 * time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
				if time.Now().After(giveUp) {
					t.Fatalf("with %s, it stays in round %d", name, a.consensus.GetRoundState().Round)
				}
			}
		}
		for first := int32(0); first < 7*skips; first += 7 {
			othersVote(first+6, precommit)
			await(func() bool { return a.consensus.GetRoundState().Round > first+6 })
			if test.latePrevotes {
				othersVote(first, prevote)
			}
		}
		othersVote(7*skips, prevote)
		await(func() bool { return !a.consensus.GetRoundState().Votes.Precommits(7 * skips).BitArray().IsEmpty() })
		if got, want := patienceIn(a.consensus.GetRoundState(), 4), (1+test.tried)*skipPatience; got != want {
			t.Errorf("with %s, it joins a skip after %v, not %v", name, got, want)
		}

		a.Node.Stop()
		now, shortest := a.pacer.timeouts, a.pacer.shortest
		for what, deltas := range map[string][2]time.Duration{
			"proposal":   {now.TimeoutProposeDelta, shortest.TimeoutProposeDelta},
			"prevotes":   {now.TimeoutPrevoteDelta, shortest.TimeoutPrevoteDelta},
			"precommits": {now.TimeoutPrecommitDelta, shortest.TimeoutPrecommitDelta},
		} {
			if got, want := (deltas[0] * (7*skips + 1)).Round(time.Millisecond), deltas[1]*(test.tried+1); got != want {
				t.Errorf("with %s, the next round's wait for the %s has grown by %v, not %v", name, what, got, want)
			}
		}
		a.start()
	}
}
