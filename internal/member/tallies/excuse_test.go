package tallies

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestTheExcusedAndTheLiarsAreNeverAQuorum(t *testing.T) {
	for members := 4; members <= 40; members++ {
		roster := &wire.Roster{SinceHeight: 10}
		for id := range uint32(members) {
			roster.Members = append(roster.Members, &wire.Member{Id: 3 * id})
		}
		for number := range uint64(2 * members) {
			excused, excusedOfOld := 0, 0
			for id := range uint32(3 * members) {
				if ledger.Excused(roster, id, &wire.Tally{Number: number, Saved: &wire.Moment{Height: 11}}) {
					excused++
				}
				if ledger.Excused(roster, id, &wire.Tally{Number: number, Saved: &wire.Moment{Height: 10}}) {
					excusedOfOld++
				}
			}
			if excused+identity.Faulty(members) != identity.Quorum(members)-1 || excusedOfOld > 0 {
				t.Fatalf("of %d members, tally %d excuses %d, and one from before the handover %d", members, number, excused, excusedOfOld)
			}
		}
	}
}

func TestAMemberIsBusyOnlyWhileCheckingTakesItsTime(t *testing.T) {
	for each, want := range map[time.Duration]bool{40 * time.Millisecond: false, 60 * time.Millisecond: true} {
		synctest.Test(t, func(t *testing.T) {
			var b busyness
			for range 100 {
				b.add(each)
				time.Sleep(100 * time.Millisecond)
			}
			busy := b.add(0)
			time.Sleep(2 * time.Second)
			if busy != want || b.add(0) {
				t.Errorf("with %v in every 100 ms, it was busy: %t, and two seconds later: %t", each, busy, b.add(0))
			}
		})
	}
}
