package recovery

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
)

func TestOnlyASourceThatFallsBehindIsCutOff(t *testing.T) {
	const parts = 4000 // a year's state
	for name, c := range map[string]struct {
		pause func(part int) time.Duration
		ends  time.Duration
		whole bool
	}{
		"steady":          {func(int) time.Duration { return 10 * time.Millisecond }, 40 * time.Second, true},
		"dripping":        {func(int) time.Duration { return time.Second }, 12 * time.Second, false},
		"quick, then not": {func(part int) time.Duration { return time.Duration(part/(parts-1)) * time.Hour }, partTimeout, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			began, sent := time.Now(), 0
			next := earning(func(rate float64) bool { return rate < 5 }, cancel, func() (bool, error) { return wait.For(ctx, c.pause(sent)), nil })
			for ; sent < parts; sent++ {
				if came, _ := next(); !came {
					break
				}
			}
			if took := time.Since(began); (sent == parts) != c.whole || took > c.ends {
				t.Errorf("%s: %d parts came in %v", name, sent, took)
			}
		})
	}
}

func TestAMemberWithASlowDiskCutsNoSourceOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		next := earning(func(float64) bool { return true }, func() { t.Error("it cut a prompt source off") }, func() (bool, error) { return wait.For(t.Context(), time.Millisecond), nil })
		for range 100 {
			_, _ = next()
			time.Sleep(time.Second)
		}
	})
}

// fetchAmongEleven takes a snapshot from source 0 first. Each source takes its time for a part, which is 1 MiB, and brings so many a second in a trial.
// A trial has the line to itself, so the source's part waits meanwhile.
func fetchAmongEleven(t *testing.T, parts int, forAPart func(source uint32) time.Duration, inATrial func(source uint32) float64) (tries int, took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		p, began := &pace{faulty: 3}, time.Now()
		for source, whole := uint32(0), false; !whole; tries++ {
			if tries > 0 {
				source = p.preferred[tries-1]
			}
			ctx, cancel := context.WithCancel(t.Context())
			next := earning(func(rate float64) bool {
				return p.findsQuicker(slices.Delete(lists.UpTo[uint32](11), int(source), int(source)+1), rate, func(other uint32) float64 {
					time.Sleep(trialTime)
					return inATrial(other)
				})
			}, cancel, func() (bool, error) { return wait.For(ctx, forAPart(source)), nil })
			whole = true
			for i := 0; i < parts && whole; i++ {
				whole, _ = next()
				whole = whole && ctx.Err() == nil
			}
			cancel()
		}
		took = time.Since(began)
	})
	return tries, took
}

// fetchOnANarrowLine has honest sources among twelve members send a snapshot at one part a second.
func fetchOnANarrowLine(t *testing.T, parts int) (tries int, took time.Duration) {
	return fetchAmongEleven(t, parts, func(uint32) time.Duration { return time.Second }, func(uint32) float64 { return 1 })
}

// K18
func TestASnapshotOnANarrowLineIsNeverBegunAgain(t *testing.T) {
	if tries, took := fetchOnANarrowLine(t, 1000); tries > 1 || took > 1030*time.Second {
		t.Errorf("it took %d tries, and %v", tries, took)
	}
}

func TestASnapshotThatTheLineCarriesWithinAMinuteComesWithinOne(t *testing.T) {
	if _, took := fetchOnANarrowLine(t, 50); took > time.Minute {
		t.Errorf("it took %v", took)
	}
}

func TestLiarsThatAreQuickOnlyInTrialsCostASnapshotSeconds(t *testing.T) {
	forAPart := func(source uint32) time.Duration {
		return map[bool]time.Duration{true: time.Hour, false: time.Second}[source < 3]
	}
	inATrial := func(source uint32) float64 { return map[bool]float64{true: 100, false: 1}[source < 3] }
	if tries, took := fetchAmongEleven(t, 1000, forAPart, inATrial); took > 1120*time.Second {
		t.Errorf("it took %d tries, and %v", tries, took)
	}
}

func TestTheSourceThatWonATrialIsAskedNext(t *testing.T) {
	var (
		p       = &pace{faulty: 1}
		sources = []mesh.Source{{ID: 0}, {ID: 1}, {ID: 2}}
		asked   []uint32
	)
	for source := range p.inTurn(sources) {
		asked = append(asked, source.ID)
		if len(asked) == 1 && !p.findsQuicker([]uint32{2, 1}, 1, func(uint32) float64 { return 3 }) {
			t.Error("one that is three times as quick has not won")
		}
	}
	if !slices.Equal(asked, []uint32{0, 2, 1, 2}) {
		t.Errorf("it asked %v", asked)
	}
}

// E3350
func TestOnlyMembersThatBringSomethingUseUpTheTrials(t *testing.T) {
	for name, c := range map[string]struct {
		rates []float64
		tried int
		found bool
	}{
		"only the last holds it": {[]float64{0, 0, 0, 0, 9}, 5, true},
		"none holds it":          {[]float64{0, 0, 0, 0, 0}, 5, false},
		"f are no quicker":       {[]float64{1, 0, 1, 9, 9}, 3, false},
	} {
		p, tried := &pace{faulty: 2}, 0
		found := p.findsQuicker(lists.UpTo[uint32](5), 1, func(id uint32) float64 {
			tried++
			return c.rates[id]
		})
		if found != c.found || tried != c.tried {
			t.Errorf("%s: it tried %d, and found one: %v", name, tried, found)
		}
	}
}
