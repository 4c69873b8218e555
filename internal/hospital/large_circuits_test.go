package hospital

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// One team spends its quota on proofs of 20 s. Half a minute later another sends a large forest, whose proof takes 5 s. Time is simulated.
func TestOneTeamsLargeCircuitsAtMostDoubleAnothersWait(t *testing.T) {
	if bugtest.StillOpen(t, "S16") {
		return
	}
	const hostile, honest = 20 * time.Second, 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		h, spec := &hospital{scheduler: newScheduler(4)}, &wire.ChallengeSpec{StallMs: 60_000}
		prove := func(teamTasks int, takes time.Duration) {
			tally := &wire.Tally{Proof: new(wire.ProofDue), Saved: &wire.Moment{TimeMs: time.Now().UnixMilli()}}
			k := &task{hospital: h, form: ledger.Form{Tally: tally, Spec: spec}, turn: firstTurn(tally, spec, teamTasks), tier: long}
			room := h.scheduler.queueForTier(k)
			defer room.release()
			must(room.wait(t.Context()))
			time.Sleep(takes)
		}
		var attack sync.WaitGroup
		for i := range ledger.DailyQuota {
			attack.Go(func() { prove(i, hostile) })
		}
		time.Sleep(30 * time.Second)
		began := time.Now()
		prove(0, honest)
		if waited := time.Since(began); waited > 2*honest {
			t.Errorf("a proof of %v was done after %v", honest, waited)
		}
		attack.Wait()
	})
}
