package tallies

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestEveryTallyHasAQuorumThatIsNotOnStandby(t *testing.T) {
	for _, members := range []int{1, 4, 12, 100} {
		roster, turns := new(wire.Roster), map[uint32]int{}
		for place := range members {
			roster.Members = append(roster.Members, &wire.Member{Id: uint32(3 * place)})
		}
		for tally := range uint64(members) {
			first := 0
			for _, m := range roster.Members {
				if !isStandby(roster, m.Id, 1000+tally) {
					first++
					turns[m.Id]++
				}
			}
			if first != identity.Quorum(members) {
				t.Errorf("%d of %d members give a tally precedence", first, members)
			}
		}
		for id, n := range turns {
			if n != identity.Quorum(members) {
				t.Errorf("member %d gives precedence to %d tallies in %d", id, n, members)
			}
		}
	}
}

func TestAStandbyCheckGivesWayButIsNotStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBatchVerifier(new(load), 1, nil)
		for _, backlog := range []bool{false, true} {
			began, standby := time.Now(), &check{standby: true}
			go c.hand(t.Context(), standby)
			for taken := (*check)(nil); taken != standby; taken = c.take(t.Context(), nil) {
				time.Sleep(time.Millisecond)
				if backlog {
					go c.hand(t.Context(), new(check))
				}
				synctest.Wait()
			}
			if waited := time.Since(began); backlog != (waited >= standbyFor) || waited > standbyFor+10*time.Millisecond {
				t.Errorf("with a backlog %v, it waited %v", backlog, waited)
			}
		}
	})
}
