package tallies

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A liar vouches at once for every hospital but one. All of a slower member's vouch is then stale but for that one item, which is needed.
func TestAnItemAmongStaleOnesIsSentAgainByItself(t *testing.T) {
	const seats, victim = 40, 17
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, seats), "ada")
	number, all := c.Save("ada", "sepsis", "model"), new(wire.Vouch)
	for seat := range uint32(seats) {
		all.Reports = append(all.Reports, &wire.ReportRef{Tally: number, Seat: seat, Hash: wire.Hash([]byte{byte(seat)})})
	}
	c.Accept(c.Vouches([]uint32{1, 2}, all)...)
	c.Accept(c.Vouch(3, &wire.Vouch{Reports: slices.Delete(slices.Clone(all.Reports), victim, victim+1)}))
	if c.Clone().Block(c.Vouch(0, all)).Verdicts[0] == nil || ledger.Counted(lt.Must(c.View().Progress(number)), victim) != nil {
		t.Fatal("the whole vouch is taken, or is not needed")
	}
	m := membertest.New(t, c)
	v := newVouches(m.Submitter, m.Replica, 4)
	m.Go(v.run)
	v.add(all)
	m.Await("the seal", func() bool { return c.Tally(number).Seal != nil })
	if cohort := c.Tally(number).Seal.Cohort; len(cohort) != seats {
		t.Errorf("the cohort is %v", cohort)
	}
}

func TestAPrecommitEndsTheGatheringOfVouchesUnlessTheMemberIsStarved(t *testing.T) {
	for gap, want := range map[time.Duration][3]time.Duration{0: {0, proposerLag, vouchEvery}, time.Second: {time.Second, time.Second, time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			w := &Worker{vouches: newVouches(nil, nil, 4)}
			w.vouches.gap.Store(int64(gap))
			var rests [3]time.Duration
			for i := range rests {
				_, lastCall := w.vouches.lastCall.Get()
				if i == 0 {
					w.SendVouches()
				}
				began := time.Now()
				w.vouches.rest(t.Context(), lastCall)
				rests[i] = time.Since(began)
			}
			if rests != want {
				t.Errorf("with a gap of %v, it rests for %v", gap, rests)
			}
		})
	}
}
