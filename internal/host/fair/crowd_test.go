package fair

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

// A league fills the pool in equal shares. One more of it, which holds nothing, may evict an old claim for its own.
func TestALeagueThatFillsItsPoolEvictsNothingThatIsSpared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spared, each, league = 64, 208, 1000
		crowd := NewCapacity(1<<30).CrowdedPool(spared+league*each, spared, 0)
		crowd.Claim(Owner{"honest"}, spared, func() { t.Error("what is spared gave way") })
		for i := range league {
			crowd.Claim(Owner{fmt.Sprint(i)}, each, func() {})
		}
		time.Sleep(2 * patience)
		if crowd.Claim(Owner{"newcomer"}, each, func() {}) == nil {
			t.Error("the league keeps a newcomer out")
		}
	})
}

// More parties than can be spared come, grow, change their names and go, while a room is entered and left.
func TestNoComingsAndGoingsOfACrowdBreakTheCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spared, together, floor, size = 4, 50, 500, 12 * MostSpared
		random, b := rand.New(rand.NewPCG(1, 2)), NewCapacity(0)
		b.Limit(size, floor)
		crowd, room, leave := b.CrowdedPool(size*2/3, spared, together), b.Room(size-floor), func() {}
		anyone := func() Owner { return Owner{fmt.Sprint(random.IntN(2 * MostSpared))} }
		for i := range 10 {
			defer crowd.Claim(Owner{fmt.Sprint("honest-", i)}, spared, func() { t.Error("what is spared gave way") }).Release()
		}
		claims := make([]*Claim, 4*MostSpared)
		for step := range 20_000 {
			c := &claims[random.IntN(len(claims))]
			switch choice := random.IntN(4); {
			case step%2000 == 0:
				leave()
				leave, _ = room.EnterAfter(t.Context(), step/2000%2*size, func() {})
			case *c == nil:
				*c = crowd.Claim(anyone(), 1+random.IntN(2*spared), func() {})
			case choice == 0:
				(*c).Grow(random.IntN(3 * spared))
			case choice == 1:
				(*c).Transfer(anyone())
				(*c).Grow(0)
			default:
				(*c).Release()
				*c = nil
			}
			time.Sleep(time.Millisecond)
			if b.crowds > spared*MostSpared || crowd.root.size > size-b.rooms+together+b.crowds+4*spared {
				t.Fatalf("at step %d the crowd holds %d, of which %d is spared, beside a room of %d", step, crowd.root.size, b.crowds, b.rooms)
			}
		}
		leave()
		for _, c := range claims {
			if c != nil {
				c.Release()
			}
		}
		if b.used != 0 || b.crowds != 10*spared || crowd.excess != 0 || crowd.sparedParties != 10 {
			t.Errorf("ten honest parties are left, but %d is used, and %d parties are spared %d", b.used, crowd.sparedParties, b.crowds)
		}
	})
}
