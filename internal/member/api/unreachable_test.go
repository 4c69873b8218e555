package api

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALastingQuietIsALostLink(t *testing.T) {
	const s = time.Second
	always := func(time.Duration) bool { return true }
	for name, c := range map[string]struct {
		speaks, owes, looks func(at time.Duration) bool
		lostAt              time.Duration // 0 for never
	}{
		"it pings every 2 s":    {func(at time.Duration) bool { return at%(2*s) == 0 }, always, always, 0},
		"it restarts in 3 s":    {func(at time.Duration) bool { return at <= 2*s || at >= 5*s }, always, always, 0},
		"it stops":              {func(at time.Duration) bool { return at <= 2*s }, always, always, 2*s + lostAfter},
		"it was idle till then": {func(time.Duration) bool { return false }, func(at time.Duration) bool { return at >= 4*s }, always, 4*s + lostAfter},
		"the member was paused": {func(at time.Duration) bool { return at <= s || at >= 8*s }, always, func(at time.Duration) bool { return at <= s || at >= 6*s }, 0},
	} {
		var (
			l            lookout
			start, heard = time.Now(), time.Time{}
			lostAt       time.Duration
		)
		for at := time.Duration(0); at < 10*s && lostAt == 0; at += s / 10 {
			if c.speaks(at) {
				heard = start.Add(at)
			}
			var owing []string
			if c.owes(at) {
				owing = []string{"h"}
			}
			if c.looks(at) && l.look(start.Add(at), owing, func(string) time.Time { return heard }) != nil {
				lostAt = at
			}
		}
		if lostAt != c.lostAt {
			t.Errorf("%s: lost at %v, want %v", name, lostAt, c.lostAt)
		}
	}
}

func TestAHospitalIsDisconnectedOnlyFromItsLastStreamsEndUntilItsNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, start := newIntake(), time.Now()
		want := func(when string, from time.Time, count int) {
			time.Sleep(time.Second)
			if names := in.endedBetween(from, time.Now().Add(-redialWithin)); len(names) != count {
				t.Errorf("%s, these are disconnected: %v", when, names)
			}
		}
		h := in.join("h", nil)
		in.join("h", nil)
		in.update(h, -1, 0)
		want("with one stream left", start, 0)
		in.update(h, -1, 0)
		if names := in.endedBetween(start, time.Now().Add(-redialWithin)); names != nil {
			t.Errorf("%v had no time to dial again", names)
		}
		want("with none", start, 1)
		want("if this member has been out of touch since", time.Now(), 0)
		in.join("h", nil)
		want("with a new one", start, 0)
	})
}
