package delivery

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A call is how a member treats each request.
type call = func(context.Context, *wire.Request) error

func acknowledge(context.Context, *wire.Request) error { return nil }

func hang(ctx context.Context, _ *wire.Request) error {
	<-ctx.Done()
	return ctx.Err()
}

func refuse(reason wire.Reason) call {
	return func(context.Context, *wire.Request) error { return link.Send(wire.Refuse(reason, "no")) }
}

// once fails the first call, and acknowledges the others.
func once(err error) call {
	var called atomic.Bool
	return func(context.Context, *wire.Request) error {
		if called.Swap(true) {
			return nil
		}
		return err
	}
}

func counted(calls *atomic.Int64, next call) call {
	return func(ctx context.Context, request *wire.Request) error {
		calls.Add(1)
		return next(ctx, request)
	}
}

const testCredit = 32

// pipe is a stream to a member that is only a call.
type pipe struct {
	pings, beats atomic.Int32

	call    call
	life    context.Context
	end     context.CancelFunc
	answers chan *wire.Answers
	sent    uint64
	limit   atomic.Int64

	// crossing returns how long a request takes to arrive. Unless it is set, none is said to have.
	crossing func(*wire.Request) time.Duration

	isStarved atomic.Bool
	isSilent  atomic.Bool // it answers no ping
	isEmpty   atomic.Bool // its member's machine has all that was sent
}

func (p *pipe) Send(message any) error {
	number := p.sent
	p.sent++
	request := message.(*wire.Request)
	go func() {
		if p.crossing != nil && wait.For(p.life, p.crossing(request)) && request.Timed {
			p.answer(&wire.Answer{Request: number, Arrived: true})
		}
		p.answer(&wire.Answer{Request: number, Failure: link.FailureOf(p.call(p.life, request))})
	}()
	return nil
}

func (p *pipe) answer(answer *wire.Answer) {
	select {
	case p.answers <- &wire.Answers{Credit: testCredit, Starved: p.isStarved.Load(), Answers: []*wire.Answer{answer}}:
	case <-p.life.Done():
	}
}

func (p *pipe) Receive(message any) error {
	select {
	case answers := <-p.answers:
		proto.Merge(message.(*wire.Answers), answers)
		return nil
	case <-p.life.Done():
		return io.EOF
	}
}

func (p *pipe) Together(sends func() error) error { return sends() }
func (p *pipe) MayHoldBytes() bool                { return !p.isEmpty.Load() }
func (p *pipe) SetLimit(bytes int)                { p.limit.Store(int64(bytes)) }
func (p *pipe) Ping() error                       { p.pings.Add(1); return nil }
func (p *pipe) Beat() error                       { p.beats.Add(1); return nil }
func (p *pipe) RoundTrip() time.Duration          { return ms }
func (p *pipe) Close() error                      { p.end(); return nil }

func (p *pipe) Silence() time.Duration {
	if p.isSilent.Load() {
		return outOfReachAfter
	}
	return 0
}

func broadcasterTo(t *testing.T, members ...call) *Broadcaster {
	roster := make([]*site.Member, len(members))
	for i := range roster {
		roster[i] = new(site.Member)
	}
	return broadcasterAmong(t, func() ([]*site.Member, <-chan struct{}) { return roster, nil }, func(m *site.Member) call { return members[slices.Index(roster, m)] })
}

func broadcasterAmong(t *testing.T, members func() ([]*site.Member, <-chan struct{}), callOf func(*site.Member) call) *Broadcaster {
	b := &Broadcaster{members: members, whole: true, sending: make(chan struct{}, 1)}
	b.open = func(ctx context.Context, m *site.Member) (stream, error) {
		p := &pipe{call: callOf(m), answers: make(chan *wire.Answers, 1)}
		p.life, p.end = context.WithCancel(ctx)
		p.answers <- &wire.Answers{Credit: testCredit}
		return p, nil
	}
	b.followMembers()
	go b.Run(t.Context())
	synctest.Wait()
	return b
}

func owed() bool    { return true }
func notOwed() bool { return false }

func TestDeliver(t *testing.T) {
	badProof, behind := refuse(wire.Reason_REASON_BAD_PROOF), refuse(wire.Reason_REASON_NOT_FOUND)
	for name, c := range map[string]struct {
		third, fourth call // two others acknowledge
		want          string
		least, most   time.Duration // of simulated time, until the third acknowledges or the delivery fails
	}{
		"one paused":       {acknowledge, hang, "", 0, 0},
		"one liar":         {once(errors.New("reset")), badProof, "", 1, 100 * ms},
		"one busy":         {once(link.Busy("full", 5*time.Second)), hang, "", 5 * time.Second, 5 * time.Second},
		"no quorum":        {hang, hang, "deadline", time.Minute, time.Minute},
		"one refuses only": {badProof, behind, "deadline", time.Minute, time.Minute},
		"two refuse":       {badProof, badProof, "2 members refused", 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				start := time.Now()
				took := sync.OnceValue(func() time.Duration { return time.Since(start) })
				third := func(ctx context.Context, request *wire.Request) error {
					err := c.third(ctx, request)
					if err == nil {
						took()
					}
					return err
				}
				ht.WantError(t, broadcasterTo(t, acknowledge, acknowledge, third, c.fourth).Deliver(ctx, 1, []byte("report"), notOwed, Consent{}), c.want)
				if took() < c.least || took() > c.most {
					t.Errorf("it took %v", took())
				}
				// A delivery that has its quorum ends at the next review, which finds the report no longer owed.
				ends := took()
				if c.want == "" {
					ends = took().Truncate(ReviewEvery) + ReviewEvery
				}
				if time.Since(start) != ends {
					t.Errorf("it returned after %v, want %v", time.Since(start), ends)
				}
			})
		})
	}
}

func TestSlowLedgerBringsNoCopyButARestartDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var steady, restarted, failed atomic.Int64
		b := broadcasterTo(t, acknowledge, counted(&steady, acknowledge), counted(&restarted, acknowledge), counted(&failed, once(errors.New("behind"))))
		want := func(calls ...int64) {
			t.Helper()
			if got := []int64{steady.Load(), restarted.Load(), failed.Load()}; !slices.Equal(got, calls) {
				t.Errorf("the members were sent %v copies, want %v", got, calls)
			}
		}
		go b.Deliver(t.Context(), 1, []byte("report"), owed, Consent{})
		time.Sleep(ReviewEvery - ms)
		want(1, 1, 1) // a quorum has it
		time.Sleep(time.Hour)
		want(1, 1, 2) // but one of those may have lied
		b.present().routes[2].stream.Close()
		time.Sleep(time.Hour)
		want(1, 2, 2)
	})
}

func TestAReportThatWasAcknowledgedUncheckedIsRefusedInTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		badProof, start := refuse(wire.Reason_REASON_BAD_PROOF), time.Now()
		lateChecker := func(ctx context.Context, request *wire.Request) error {
			if time.Since(start) < 10*time.Second {
				return nil
			}
			return badProof(ctx, request)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		ht.WantError(t, broadcasterTo(t, acknowledge, acknowledge, lateChecker, badProof).Deliver(ctx, 1, []byte("report"), owed, Consent{}), "2 members refused")

		// A member that blames good reports brings few copies.
		var copies atomic.Int64
		go broadcasterTo(t, acknowledge, acknowledge, counted(&copies, acknowledge), badProof).Deliver(t.Context(), 1, []byte("report"), owed, Consent{})
		time.Sleep(time.Hour)
		if copies.Load() > 11 {
			t.Errorf("an honest member was sent %d copies in an hour", copies.Load())
		}
	})
}

// pausedMember takes nothing until resume is closed, and notes the size of each request.
type pausedMember struct {
	resume chan struct{}
	mu     sync.Mutex
	sizes  []int
}

func (m *pausedMember) call(_ context.Context, request *wire.Request) error {
	m.mu.Lock()
	m.sizes = append(m.sizes, len(request.GetReport()))
	m.mu.Unlock()
	if request.GetReport() != nil {
		<-m.resume
	}
	return nil
}

func TestPausedMemberHoldsLittleAndGetsTheNewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 20 << 10
		m := &pausedMember{resume: make(chan struct{})}
		b := broadcasterTo(t, acknowledge, acknowledge, acknowledge, m.call)
		for tally := range 1000 {
			ht.WantError(t, b.Deliver(t.Context(), uint64(tally), make([]byte, size+tally/999), notOwed, Consent{}), "")
		}
		synctest.Wait()
		if len(m.sizes) != testCredit {
			t.Errorf("%d requests are in flight", len(m.sizes))
		}
		close(m.resume)
		synctest.Wait()
		if want := testCredit + maxQueuedBytes/size; len(m.sizes) != want || !slices.Contains(m.sizes, size+1) {
			t.Errorf("the member got %d reports on its return, want %d with the newest", len(m.sizes), want)
		}
	})
}

func TestBacklogLosesNoReportThatIsOwedAndDelaysNoOtherRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reports, size = 100, 100 << 10 // over maxQueuedBytes
		m := &pausedMember{resume: make(chan struct{})}
		b := broadcasterTo(t, m.call)
		for tally := range reports {
			go b.Deliver(t.Context(), uint64(tally), make([]byte, size), owed, Consent{})
		}
		synctest.Wait()
		ht.WantError(t, b.Ask(t.Context(), reports, new(wire.Request), Consent{}, func(int, *wire.Answer) (bool, error) { return true, nil }), "")
		close(m.resume)
		synctest.Wait()
		if len(m.sizes) != reports+1 {
			t.Errorf("the member got %d requests, want %d", len(m.sizes), reports+1)
		}
	})
}

const ms = time.Millisecond

func TestADeliveryGoesOnToTheNextRosterAndNeedsItsQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			roster  wait.Latest[[]*site.Member]
			members []*site.Member
			copies  [7]atomic.Int64
			resume  = make(chan struct{})
		)
		for range copies {
			members = append(members, new(site.Member))
		}
		roster.Set(members[:4])
		b := broadcasterAmong(t, roster.Get, func(m *site.Member) call {
			i := slices.Index(members, m)
			return counted(&copies[i], func(ctx context.Context, request *wire.Request) error {
				if i >= 2 && i <= 4 {
					<-resume
				}
				return nil
			})
		})
		var delivered atomic.Bool
		go func() { delivered.Store(b.Deliver(t.Context(), 1, []byte("report"), notOwed, Consent{}) == nil) }()
		time.Sleep(time.Minute)
		roster.Set(members)
		time.Sleep(time.Minute)
		if delivered.Load() || copies[6].Load() != 1 {
			t.Errorf("four of seven hold it, it has ended (%v), and a newcomer has had %d copies", delivered.Load(), copies[6].Load())
		}
		roster.Set([]*site.Member{members[0], members[2], members[5], members[6]})
		time.Sleep(time.Minute)
		if !delivered.Load() || copies[1].Load() != 2 {
			t.Errorf("three of four hold it, it has ended (%v), and one that left has had %d copies", delivered.Load(), copies[1].Load())
		}
		close(resume)
	})
}

func TestAReportIsStuckOnlyIfItReachesNoHonestMember(t *testing.T) {
	busy := func(context.Context, *wire.Request) error { return link.Busy("full", 5*time.Second) }
	for name, c := range map[string]struct {
		member call
		lostTo int // of four
		want   bool
	}{
		"it is arriving, or being checked": {hang, 0, false},
		"the members are busy":             {busy, 0, false},
		"the members are behind":           {refuse(wire.Reason_REASON_NOT_FOUND), 0, false},
		"the ledger is slow":               {acknowledge, 0, false},
		"it reaches two":                   {acknowledge, 2, false},
		"it reaches one":                   {acknowledge, 3, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := broadcasterTo(t, c.member, c.member, c.member, c.member)
			b.change = func(_ context.Context, member int, request *wire.Request) (*wire.Request, error) {
				if member < c.lostTo {
					return nil, io.ErrClosedPipe
				}
				return request, nil
			}
			go b.Deliver(t.Context(), 7, []byte("report"), owed, Consent{})
			for range 60 {
				time.Sleep(time.Second)
				if b.IsStuck(7) != c.want || b.IsStuck(8) {
					t.Fatalf("%s, and it is stuck: %t", name, b.IsStuck(7))
				}
			}
		})
	}
}

// S822.
func TestAReportThatIsPutOffIsMadeAnewOnceAnotherIsRefused(t *testing.T) {
	for putOffBy, want := range map[int]error{1: context.DeadlineExceeded, 2: errSuspect} {
		synctest.Test(t, func(t *testing.T) {
			var members []call
			for i := range 4 {
				members = append(members, func(ctx context.Context, request *wire.Request) error {
					switch {
					case string(request.GetReport()) == "false":
						return refuse(wire.Reason_REASON_BAD_PROOF)(ctx, request)
					case i < putOffBy:
						return link.Busy("too many false proofs", 5*time.Second)
					}
					return hang(ctx, request)
				})
			}
			b, began := broadcasterTo(t, members...), time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			time.AfterFunc(time.Minute, func() { b.Deliver(ctx, 2, []byte("false"), owed, Consent{}) })
			if err := b.Deliver(ctx, 1, []byte("report"), owed, Consent{}); !errors.Is(err, want) || time.Since(began) < time.Minute {
				t.Errorf("put off by %d, it ended after %v: %v", putOffBy, time.Since(began), err)
			}
		})
	}
}

func TestOnlyAMemberThatOwesAnAnswerIsAskedForOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := broadcasterTo(t, hang, hang, hang, hang)
		after := func(heartbeats int) [2]int32 {
			for range heartbeats {
				time.Sleep(Heartbeat)
				b.Beat()
			}
			synctest.Wait()
			p := b.present().routes[0].stream.(*pipe)
			return [2]int32{p.pings.Swap(0), p.beats.Swap(0)}
		}
		if got := after(3); got != [2]int32{1, 3} { // a new stream measures its round trip
			t.Errorf("an idle stream had these pings and beats: %v", got)
		}
		go b.Ask(t.Context(), 1, new(wire.Request), Consent{}, func(int, *wire.Answer) (bool, error) { return false, nil })
		if got := after(3); got != [2]int32{3, 0} {
			t.Errorf("one with a request had %v", got)
		}
	})
}
