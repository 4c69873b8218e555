package fair

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// fill claims one unit at a time, for as long as there is room. It returns how many of those are still held.
func fill(p *Pool, owner string) (held *int) {
	held = new(int)
	for p.Claim(Owner{owner}, 1, func() { *held-- }) != nil {
		*held++
	}
	return held
}

func TestPoolsThatAreAllFilledShareTheirCapacity(t *testing.T) {
	b := NewCapacity(90)
	first := fill(b.Pool(80), "flood")
	if *first != 80 {
		t.Fatalf("a pool alone holds %d", *first)
	}
	second, third := fill(b.Pool(80), "flood"), fill(b.Pool(80), "flood")
	if *first+*second+*third != 90 || min(*first, *second, *third) < 29 {
		t.Errorf("they hold %d, %d and %d", *first, *second, *third)
	}
}

func TestARoomTakesFromTheFloodAndNotFromWhatIsSpared(t *testing.T) {
	b := NewCapacity(100)
	visitors, known := b.Pool(100), b.PoolSparing(100, 10)
	visitors.Claim(Owner{"honest"}, 5, func() { t.Error("an honest visitor gave way") })
	for _, name := range []string{"a", "b", "c", "d"} {
		known.Claim(Owner{name}, 10, func() { t.Error("what is spared gave way") })
	}
	flood, greedy := fill(visitors, "flood"), fill(known, "greedy")
	_ = b.Room(80).Do(t.Context(), 80, func() error {
		if 5+*flood+*greedy-10 != 20 {
			t.Errorf("beside the room, a flood holds %d and a known party %d", *flood, *greedy)
		}
		return nil
	})
	if more := fill(visitors, "flood"); *more+*flood+*greedy-10 != 95 {
		t.Errorf("afterwards there is room for %d more", *more)
	}
}

func TestACacheGivesWayToARoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewCapacity(100)
		c := NewCache[int, bool](b, 50)
		for key := range 6 {
			c.Add(key, true, 10)
		}
		c.Add(6, true, 51)
		expect := func(first int) {
			synctest.Wait()
			for key := range 7 {
				if held, _ := c.Get(key); held != (first <= key && key < 6) {
					t.Errorf("it should hold %d to 5, and for %d says %v", first, key, held)
				}
			}
		}
		expect(1)
		_ = b.Room(80).Do(t.Context(), 80, func() error { return nil })
		expect(4)
	})
}

func TestAFullCapacityLetsNoPartyEvictWhatAnotherIsSpared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewCapacity(10)
		known := b.PoolSparing(100, 5)
		known.Claim(Owner{"honest"}, 1, func() { t.Error("what is spared gave way") })
		fill(b.Pool(10), "flood")
		time.Sleep(2 * patience)
		known.Claim(Owner{"greedy"}, 20, func() {})
	})
}

func TestWhatACrowdIsSparedLeavesThePoolsLessButNeverNothing(t *testing.T) {
	b := NewCapacity(0)
	b.Limit(100, 20)
	crowd, flood := b.CrowdedPool(1000, 2, 5), fill(b.Pool(100), "flood")
	join := func(from, to int) {
		for i := from; i < to; i++ {
			if crowd.Claim(Owner{string(rune('A' + i))}, 2, func() { t.Error("what is spared gave way") }) == nil {
				t.Error("what is spared was refused")
			}
		}
	}
	join(0, 10)
	if *flood != 80 {
		t.Errorf("beside ten parties, a flood holds %d", *flood)
	}
	join(10, 100)
	if greedy := fill(crowd, "greedy"); *flood+*greedy != 20+2+5 || *flood < 9 {
		t.Errorf("beside a hundred, a flood holds %d and one of the crowd %d", *flood, *greedy)
	}
}

func TestWhatIsHeldLeavesThePoolsLessUntilItIsReleased(t *testing.T) {
	b := NewCapacity(0)
	b.Limit(100, 20)
	pool := b.Pool(100)
	flood := fill(pool, "flood")
	release := b.Hold(30)
	beside := *flood
	b.Hold(1000)()
	least := *flood
	release()
	if later := fill(pool, "later"); beside != 70 || least != 20 || *flood+*later != 100 {
		t.Errorf("a flood holds %d beside 30, %d beside too much, and %d afterwards", beside, least, *flood+*later)
	}
}

func TestOnlySoManyOfACrowdAreSparedAndTheOthersGiveWay(t *testing.T) {
	const each, floor = 2, 20
	b := NewCapacity(0)
	b.Limit(4*each*MostSpared, floor)
	crowd, evicted := b.CrowdedPool(b.size, each, 0), 0
	var claims []*Claim
	for i := range 2 * MostSpared {
		claims = append(claims, crowd.Claim(Owner{string(rune(i))}, each, func() {
			evicted++
			if i < MostSpared {
				t.Error("what is spared gave way")
			}
		}))
	}
	if evicted > 0 || slices.Contains(claims, nil) {
		t.Fatal("some gave way or were refused though there was room")
	}
	_ = b.Room(b.size).Do(t.Context(), b.size-floor, func() error {
		if crowd.root.size != each*MostSpared+floor {
			t.Errorf("beside a full room, the crowd holds %d", crowd.root.size)
		}
		claims[0].Release()
		if c := crowd.Claim(Owner{"newcomer"}, each, func() {}); c == nil || !c.isSpared() {
			t.Error("the place of one that has left was not given to the next")
		}
		return nil
	})
}
