package delivery

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/protocol/fragments"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAReportReachesAQuorumInFewBytesWhateverThreeMembersDo(t *testing.T) {
	const members, quorum, size = 12, 9, 100_000
	lacks := connect.NewError(link.CodeUploadFirst, errors.New("too few"))
	lacks.Meta() // which would otherwise be made by whoever looks first
	for name, c := range map[string]struct {
		faulty call          // three members
		lost   int           // of the honest members' fragments
		crawl  time.Duration // that each fragment takes
		within time.Duration
		copies float64
	}{
		"no fault":                        {nil, 0, 0, 0, 1.4},
		"three hang":                      {hang, 0, 0, 0, 1.4},
		"three pass nothing on":           {acknowledge, 0, 0, 0, 1.4},
		"three ask for the whole":         {func(context.Context, *wire.Request) error { return lacks }, 0, 0, 0, 1.4},
		"three hang, and one is lost":     {hang, 1, 0, 3 * time.Second, 10.5},
		"a line that takes half a minute": {nil, 0, 30 * time.Second, 33 * time.Second, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			var sent, taken, holders, took atomic.Int64
			code, enough, began := fragments.CodeFor(members), make(chan struct{}), time.Now()
			honest := func() call {
				holds := sync.OnceFunc(func() {
					if holders.Add(1) == quorum {
						took.Store(int64(time.Since(began)))
					}
				})
				return func(_ context.Context, request *wire.Request) error {
					if request.GetFragment() != nil {
						time.Sleep(c.crawl)
						if taken.Add(1) == int64(code.Needed()+c.lost) {
							close(enough)
						}
						return nil
					}
					if request.GetCodedReport() != nil {
						select {
						case <-enough:
						case <-time.After(2 * time.Second):
							return lacks
						}
					}
					holds()
					return nil
				}
			}
			calls := make([]call, members)
			for i := range calls {
				calls[i] = honest()
				if i < 3 && c.faulty != nil {
					calls[i] = c.faulty
				}
				calls[i] = weighed(&sent, calls[i])
			}
			b := broadcasterTo(t, calls...)
			b.present().code, b.coded = code, fair.NewRates(size, size)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			err := b.Deliver(ctx, 1, make([]byte, size), func() bool { return holders.Load() < quorum }, Consent{})
			if copies := float64(sent.Load()) / size; err != nil || time.Duration(took.Load()) > c.within || copies > c.copies {
				t.Errorf("%s: %v after %v and %.2f copies", name, err, time.Duration(took.Load()), copies)
			}
		})
	}
}

// cutPipe is a stream that stays open, and on which nothing comes back.
type cutPipe struct {
	stream
	since time.Time
}

func (p cutPipe) Silence() time.Duration { return time.Since(p.since) }

func TestAReportGoesWholeIfTooFewMembersAreInReachForItsFragments(t *testing.T) {
	const members, cut, size = 12, 4, 100_000
	synctest.Test(t, func(t *testing.T) {
		var wholes atomic.Int64
		reached := func(_ context.Context, request *wire.Request) error {
			if request.GetCodedReport() != nil {
				time.Sleep(2 * time.Second)
				return connect.NewError(link.CodeUploadFirst, errors.New("too few"))
			}
			if request.GetReport() != nil {
				wholes.Add(1)
			}
			return nil
		}
		b := broadcasterTo(t, append(slices.Repeat([]call{hang}, cut), slices.Repeat([]call{reached}, members-cut)...)...)
		b.present().code, b.coded = fragments.CodeFor(members), fair.NewRates(size, size)
		for _, r := range b.present().routes[:cut] {
			if !b.ReachesQuorum() {
				t.Fatal("nine members are a quorum")
			}
			r.mu.Lock()
			r.stream = cutPipe{r.stream, time.Now()}
			r.mu.Unlock()
		}
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		_ = b.Deliver(ctx, 1, make([]byte, size), func() bool { return true }, Consent{})
		if wholes.Load() != members-cut {
			t.Errorf("%d members got the report", wholes.Load())
		}
	})
}

func weighed(bytes *atomic.Int64, next call) call {
	return func(ctx context.Context, request *wire.Request) error {
		bytes.Add(int64(proto.Size(request)))
		return next(ctx, request)
	}
}

func TestAShortReportGoesWholeOnlyIfAnHonestMemberIsCrowded(t *testing.T) {
	const short = fragments.CrowdedWholeBytes / 12
	for _, c := range []struct {
		members, crowded, size, wholes int
		rate                           float64
		isSparing                      bool
	}{
		{12, 3, short, 0, 0, false}, {12, 4, short, 12, 0, false}, {12, 12, short + 1, 0, 0, false},
		{100, 33, short, 0, 0, false}, {100, 34, short, 100, 0, false}, {100, 34, short, 0, 32_000, false}, {100, 34, short, 0, 0, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var wholes atomic.Int64
			members := c.members
			b := broadcasterTo(t, slices.Repeat([]call{func(_ context.Context, request *wire.Request) error {
				if request.GetReport() != nil {
					wholes.Add(1)
				}
				return nil
			}}, members)...)
			b.present().code, b.coded = fragments.CodeFor(members), fair.NewRates(2*short, 2*short)
			b.uplink.rate, b.isSparing = c.rate, c.isSparing
			for _, r := range b.present().routes[:c.crowded] {
				r.stream.(*pipe).answers <- &wire.Answers{Credit: testCredit, Crowded: true}
			}
			synctest.Wait()
			if err := b.Deliver(t.Context(), 1, make([]byte, c.size), notOwed, Consent{}); err != nil || int(wholes.Load()) != c.wholes {
				t.Errorf("%+v: it went whole to %d: %v", c, wholes.Load(), err)
			}
		})
	}
}

func TestWholeCopiesMayTakeLongerOnlyIfAnHonestMemberIsStarved(t *testing.T) {
	const members, size = 12, 40_000
	report := wire.Encode(&wire.Signed{Payload: wire.Encode(&wire.Report{Proved: make([]byte, size)})})
	for _, c := range []struct {
		starved    int
		rate       float64
		whole, has bool // and roots
	}{{3, 12e5, false, false}, {4, 2e5, false, false}, {4, 12e5, false, true}, {4, 24e5, true, true}, {0, 6e6, true, false}, {0, 12e6, true, true}} {
		synctest.Test(t, func(t *testing.T) {
			b := broadcasterTo(t, slices.Repeat([]call{acknowledge}, members)...)
			b.present().code, b.coded, b.uplink.rate = fragments.CodeFor(members), fair.NewRates(1e6, 1e6), c.rate
			for _, r := range b.present().routes[:c.starved] {
				r.stream.(*pipe).answers <- &wire.Answers{Credit: testCredit, Starved: true}
			}
			synctest.Wait()
			d := &delivery{exchange: b.newExchange(t.Context(), 1, &wire.Request{Is: &wire.Request_Report{Report: report}}, nil)}
			if first := d.plan().request; (first.GetReport() != nil) != c.whole || (first.Roots != nil || first.GetCodedReport().GetRootsBytes() > 0) != c.has {
				t.Errorf("%+v: it sends %d bytes of the report, and %d of roots", c, len(first.GetReport()), len(first.Roots))
			}
			b.isSparing = true
			if d.plan().request.GetCodedReport() == nil {
				t.Errorf("%+v: it goes whole, though the operator has said not to", c)
			}
		})
	}
}

func TestACrowdSendsRootsToStarvedMembersWithinItsBytes(t *testing.T) {
	const members = 12
	report := wire.Encode(&wire.Signed{Payload: wire.Encode(&wire.Report{Proved: make([]byte, 30_000)})})
	for starved, want := range map[int]bool{3: false, 4: true} {
		synctest.Test(t, func(t *testing.T) {
			b := broadcasterTo(t, slices.Repeat([]call{acknowledge}, members)...)
			b.present().code, b.coded = fragments.CodeFor(members), fair.NewRates(1e6, 1e6)
			for i, r := range b.present().routes {
				r.stream.(*pipe).answers <- &wire.Answers{Credit: testCredit, Crowded: true, Starved: i < starved}
			}
			synctest.Wait()
			d := &delivery{exchange: b.newExchange(t.Context(), 1, &wire.Request{Is: &wire.Request_Report{Report: report}}, nil)}
			if first := d.plan().request; (first.Roots != nil) != want || first.GetReport() == nil || members*len(wire.Encode(first)) > fragments.CrowdedWholeBytes {
				t.Errorf("with %d starved, it sends %d bytes of the report, and %d of roots", starved, len(first.GetReport()), len(first.Roots))
			}
		})
	}
}
