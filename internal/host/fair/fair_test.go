package fair

import (
	"context"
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
		flood = append(flood, pool.Claim("flood", 1, func() { evicted++ }))
	}
	if flood[9] == nil || pool.Claim("flood", 1, nil) != nil {
		t.Fatal("a party alone must get the whole pool, and no more")
	}
	for i := range 5 {
		if pool.Claim("honest", 1, func() { t.Error("the smaller holder was evicted") }) == nil {
			t.Fatalf("claim %d was refused", i)
		}
	}
	if pool.Claim("honest", 1, nil) != nil || pool.Claim("flood", 1, nil) != nil || evicted != 5 {
		t.Errorf("the pool is not split evenly: %d evicted", evicted)
	}
	for _, claim := range flood {
		claim.Release()
		claim.Release()
	}
	if pool.free != 5 || len(pool.owners) != 1 {
		t.Errorf("%d is free among %d owners, want 5 and 1", pool.free, len(pool.owners))
	}
}

func TestATransferredClaimIsSafeFromItsOldOwnersFlood(t *testing.T) {
	pool := NewPool(4)
	pool.Claim("address", 1, func() { t.Error("evicted") }).Transfer("hospital")
	for range 3 {
		pool.Claim("address", 1, func() {})
	}
	if pool.Claim("other", 1, nil) == nil {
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
			go turns.Do(ctx, string(owner), func() error {
				time.Sleep(time.Second)
				order.WriteRune(owner)
				return nil
			})
			synctest.Wait()
		}
		giveUp()
		time.Sleep(time.Minute)
		// Taking a turn orders this goroutine after all the others.
		turns.Do(t.Context(), "", func() error { return nil })
		if got := order.String(); got != "ffhfff" || turns.idle != 1 || len(turns.waiting) != 0 {
			t.Errorf("ran %q, and left %d idle and %d waiting", got, turns.idle, len(turns.waiting))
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
