package delivery

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/protocol/fragments"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A shapedLine carries one request after another at a rate, and lets a burst through at once.
type shapedLine struct {
	mu          sync.Mutex
	rate, burst float64 // in bytes a second, and bytes
	freeAt      time.Time
}

func (l *shapedLine) take(bytes int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	timeFor := func(bytes float64) time.Duration { return time.Duration(bytes / l.rate * float64(time.Second)) }
	l.freeAt = time.Now().Add(max(time.Until(l.freeAt), 0) + timeFor(float64(bytes)))
	return max(time.Until(l.freeAt)-timeFor(l.burst), 0)
}

func TestReportsGoWholeAsFarAsTheLineHasRoom(t *testing.T) {
	const members, size, reports, mbit = 12, 50_000, 1000, 125_000
	for name, c := range map[string]struct {
		rate, burst, laterRate float64
		every                  time.Duration
		liars                  func(delay time.Duration) time.Duration // when three members say that a request has arrived
		firstLiar              int                                     // those hide the most if they hurry late in the line, or stall early in it
		starved                bool
		leastWhole, mostWhole  int
		lateAfter              time.Duration // half a second, unless it is given
		mostLate               int           // reports that took longer to reach the last member
	}{
		"wide":                     {rate: 1000 * mbit, every: 100 * ms, leastWhole: reports - 1, mostWhole: reports},
		"wide, and three stall":    {rate: 1000 * mbit, every: 100 * ms, liars: func(time.Duration) time.Duration { return time.Hour }, leastWhole: reports - 1, mostWhole: reports},
		"narrow":                   {rate: 10 * mbit, every: time.Second},
		"narrow, and three hurry":  {rate: 10 * mbit, every: time.Second, firstLiar: members - 4, liars: func(time.Duration) time.Duration { return 0 }},
		"narrow, with bursts":      {rate: 10 * mbit, burst: 128 << 10, every: time.Second, mostWhole: 15, mostLate: 10},
		"too narrow for a rush":    {rate: 100 * mbit, every: 30 * ms, leastWhole: reports / 5, mostWhole: reports * 2 / 3},
		"50 Mbit/s at the peak":    {rate: 50 * mbit, every: 85 * ms, mostWhole: reports, lateAfter: hopTime * 4 / 3},
		"the same, and starved":    {rate: 50 * mbit, every: 85 * ms, starved: true, leastWhole: reports / 4, mostWhole: reports, lateAfter: 3 * hopTime},
		"20 Mbit/s at the peak":    {rate: 20 * mbit, every: 85 * ms, lateAfter: hopTime},
		"wide, and then narrow":    {rate: 1000 * mbit, laterRate: 10 * mbit, every: time.Second, leastWhole: reports/2 - 1, mostWhole: reports/2 + 4, mostLate: 4},
		"narrow, and then widened": {rate: 10 * mbit, laterRate: 1000 * mbit, every: time.Second, leastWhole: reports/2 - 3, mostWhole: reports / 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			var whole, late atomic.Int64
			line := &shapedLine{rate: c.rate, burst: c.burst}
			b := broadcasterTo(t, slices.Repeat([]call{func(context.Context, *wire.Request) error { return nil }}, members)...)
			b.present().code, b.coded = fragments.CodeFor(members), fair.NewRates(1e9, 1e9)
			for i, r := range b.present().routes {
				r.stream.(*pipe).isStarved.Store(c.starved)
				r.stream.(*pipe).crossing = func(request *wire.Request) time.Duration {
					time.Sleep(time.Duration(i)) // the line takes the members in order, and not as their goroutines happen to run
					delay := line.take(proto.Size(request))
					if i == members-1 && request.GetReport() != nil {
						whole.Add(1)
					}
					if i == members-1 && request.GetCodedReport() == nil && delay > cmp.Or(c.lateAfter, 500*ms) {
						late.Add(1)
					}
					if i >= c.firstLiar && i < c.firstLiar+3 && c.liars != nil {
						return c.liars(delay)
					}
					return delay
				}
			}
			for tally := range uint64(reports) {
				if tally == reports/2 && c.laterRate > 0 {
					line.mu.Lock()
					line.rate = c.laterRate
					line.mu.Unlock()
				}
				go b.Deliver(t.Context(), tally, make([]byte, size), notOwed, Consent{})
				time.Sleep(c.every)
			}
			t.Logf("%s: %d whole", name, whole.Load())
			if n := int(whole.Load()); n < c.leastWhole || n > c.mostWhole || int(late.Load()) > c.mostLate {
				t.Errorf("%s: %d reports went whole, and %d were late", name, n, late.Load())
			}
		})
	}
}

func TestAReportThatWasCalledBackDoesNotShowInHowTheNextTravels(t *testing.T) {
	const members, size = 12, 50_000
	for _, recalled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var wholeAndTimed atomic.Int64
			b := broadcasterTo(t, slices.Repeat([]call{func(_ context.Context, request *wire.Request) error {
				if request.GetReport() != nil && request.Timed {
					wholeAndTimed.Add(1)
				}
				return nil
			}}, members)...)
			b.present().code, b.coded, b.uplink.rate = fragments.CodeFor(members), fair.NewRates(1e9, 1e9), 11*members*size // room for one
			if recalled {
				err := b.Deliver(t.Context(), 1, make([]byte, size), owed, Consent{IsCurrent: func() bool { return false }})
				ht.WantError(t, err, "called back")
			}
			ht.WantError(t, b.Deliver(t.Context(), 1, make([]byte, size), notOwed, Consent{}), "")
			if wholeAndTimed.Load() != members {
				t.Errorf("with a report called back (%t), %d members had the next one whole and timed", recalled, wholeAndTimed.Load())
			}
		})
	}
}
