package fair

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheLargestHolderGivesWay(t *testing.T) {
	pool := NewPool(10)
	evicted := 0
	var flood []*Claim
	for range 10 {
		flood = append(flood, pool.Claim(Owner{"flood"}, 1, func() { evicted++ }))
	}
	if flood[9] == nil || pool.Claim(Owner{"flood"}, 1, nil) != nil {
		t.Fatal("a party alone must get the whole pool, and no more")
	}
	for i := range 5 {
		if pool.Claim(Owner{"honest"}, 1, func() { t.Error("the smaller holder was evicted") }) == nil {
			t.Fatalf("claim %d was refused", i)
		}
	}
	if pool.Claim(Owner{"honest"}, 1, nil) != nil || pool.Claim(Owner{"flood"}, 1, nil) != nil || evicted != 5 {
		t.Errorf("the pool is not split evenly: %d evicted", evicted)
	}
	for _, claim := range flood {
		claim.Release()
		claim.Release()
	}
	if 10-pool.Held(nil) != 5 || len(pool.root.members) != 1 {
		t.Errorf("%d is free among %d owners, want 5 and 1", 10-pool.Held(nil), len(pool.root.members))
	}
}

func TestATransferredClaimIsSafeFromItsOldOwnersFlood(t *testing.T) {
	pool := NewPool(4)
	pool.Claim(Owner{"address"}, 1, func() { t.Error("evicted") }).Transfer(Owner{"hospital"})
	for range 3 {
		pool.Claim(Owner{"address"}, 1, func() {})
	}
	if pool.Claim(Owner{"other"}, 1, nil) == nil {
		t.Error("refused")
	}
}

func TestTurnsRotate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(1)
		var order strings.Builder
		impatient, giveUp := context.WithCancel(t.Context())
		for _, owner := range "fffffxh" {
			ctx := t.Context()
			if owner == 'x' {
				ctx = impatient
			}
			go turns.Do(ctx, Owner{string(owner)}, func() error {
				time.Sleep(time.Second)
				order.WriteRune(owner)
				return nil
			})
			synctest.Wait()
		}
		giveUp()
		time.Sleep(time.Minute)
		// Taking a turn orders this goroutine after all the others.
		turns.Do(t.Context(), nil, func() error { return nil })
		if got := order.String(); got != "ffhfff" || turns.idle != 1 || len(turns.root.members) != 0 {
			t.Errorf("ran %q, and left %d idle and %d waiting", got, turns.idle, len(turns.root.members))
		}
	})
}

func TestRatesAreForEachOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rates := NewRates(2, 4)
		if rates.Take("a", 4) != 0 || rates.Take("b", 1) != 0 {
			t.Fatal("a burst was refused")
		}
		if wait := rates.Take("a", 2); wait != time.Second || rates.Take("a", 0) == 0 {
			t.Fatalf("told to wait %v", wait)
		}
		time.Sleep(time.Second)
		if rates.Take("a", 2) != 0 {
			t.Error("refused after the wait")
		}
	})
}

func TestADebtIsWaitedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rates := NewRates(1, 2)
		for range 10 {
			rates.Charge("a")
		}
		if wait := rates.Take("a", 0); wait != 9*time.Second {
			t.Errorf("with a debt of 8, told to wait %v", wait)
		}
	})
}

func TestAGroupGainsNothingByHavingManyParties(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(100)
		for i := range 100 {
			pool.Claim(Owner{"made up", fmt.Sprint(i)}, 1, func() {})
		}
		honest := pool.Claim(Owner{"real", "ada"}, 20, func() { t.Error("the smaller group was evicted from") })
		if honest == nil || !honest.Grow(29) || honest.Grow(2) {
			t.Fatalf("the real team did not get just under half, but %d", pool.Held(Owner{"real"}))
		}
		time.Sleep(time.Hour)
		for i := range 100 {
			pool.Claim(Owner{"made up", fmt.Sprint("new ", i)}, 1, func() {})
		}
		if !honest.Grow(-49) || pool.Held(nil) != 51 {
			t.Errorf("the made-up teams hold %d", pool.Held(nil))
		}
	})
}

func TestACrowdOfSmallHoldersKeepsNoNewcomerOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, evicted := NewPool(100), []int{}
		for i := range 100 {
			pool.Claim(Owner{fmt.Sprint(i)}, 1, func() { evicted = append(evicted, i) })
		}
		if pool.Claim(Owner{"newcomer"}, 3, nil) != nil {
			t.Error("claims that had only just begun were evicted")
		}
		time.Sleep(patience)
		if pool.Claim(Owner{"newcomer"}, 3, nil) == nil || !slices.Equal(evicted, []int{0, 1, 2}) {
			t.Errorf("it evicted %v, and not the oldest three", evicted)
		}
		if pool.Claim(Owner{"newcomer"}, 1, nil) != nil || pool.Claim(Owner{"giant"}, 101, nil) != nil || len(evicted) != 3 {
			t.Error("a second claim, or one that could never fit, evicted others")
		}
	})
}

func TestTurnsRotateAmongGroupsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, order := NewTurns(1), make(chan string, 7)
		for _, name := range []string{"f1", "f2", "f2", "f3", "f4", "h1", "h1"} {
			go turns.Do(t.Context(), Owner{name[:1], name}, func() error {
				time.Sleep(time.Second)
				order <- name
				return nil
			})
			synctest.Wait()
		}
		for _, want := range []string{"f1", "f2", "h1", "f3", "h1", "f4", "f2"} {
			if got := <-order; got != want {
				t.Errorf("%s had the turn of %s", got, want)
			}
		}
	})
}
