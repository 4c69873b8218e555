package api

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// flooder is a hospital that has reports to send without end, and heeds no credit.
type flooder struct {
	connect.StreamingHandlerConn
	ctx                       context.Context
	size                      int
	left                      atomic.Int64
	credit, answers, messages atomic.Int64
}

func (f *flooder) next() (int, error) {
	if f.left.Add(-1) < 0 {
		<-f.ctx.Done()
		return 0, io.EOF
	}
	return f.size, nil
}

func (f *flooder) spool() (func(), error) { return func() {}, nil }

func (f *flooder) Receive(message any) error {
	message.(*wire.Request).Is = &wire.Request_Report{Report: []byte("report")}
	return nil
}

func (f *flooder) Send(message any) error {
	f.credit.Store(int64(message.(*wire.Answers).Credit))
	f.answers.Add(int64(len(message.(*wire.Answers).Answers)))
	f.messages.Add(1)
	return nil
}

func flood(ctx context.Context, in *intake, hospital string, reports, size int, check func()) *flooder {
	f := &flooder{ctx: ctx, size: size}
	f.left.Store(int64(reports))
	go in.serve(ctx, hospital, messages{f, f.next, func() error { return nil }, time.Now, f.spool}, func(context.Context, *wire.Request) (*wire.Answer, error) {
		check()
		return new(wire.Answer), nil
	}, nil)
	return f
}

func TestWorkUnderWayIsBoundedHoweverMuchIsSent(t *testing.T) {
	for name, c := range map[string]struct{ hospitals, streams, size, most int }{
		"a thousand hospitals":   {1000, 1, 20 << 10, 2 * shortHalfBytes / (20<<10 + goroutineBytes)},
		"one, with many streams": {1, 50, 20 << 10, 2 * mostCredit},
		"the largest reports":    {1000, 1, wire.MaxReportBytes, 2 * (longHalfBytes / (wire.MaxReportBytes + goroutineBytes))},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				in, resume := newIntake(), make(chan struct{})
				var underWay atomic.Int64
				for h := range c.hospitals {
					flood(t.Context(), in, fmt.Sprint(h), 0, 0, nil) // so that all have joined first
				}
				synctest.Wait()
				var flooders []*flooder
				for i := range c.hospitals * c.streams {
					flooders = append(flooders, flood(t.Context(), in, fmt.Sprint(i%c.hospitals), 20, c.size, func() {
						underWay.Add(1)
						<-resume
					}))
				}
				synctest.Wait()
				if n := int(underWay.Load()); n > c.most || n < c.most*9/10 {
					t.Errorf("%d requests are under way, want nearly %d", n, c.most)
				}
				close(resume)
				time.Sleep(answerWithin)
				synctest.Wait()
				for _, f := range flooders {
					if f.answers.Load() != 20 {
						t.Fatalf("a stream got %d answers of 20", f.answers.Load())
					}
				}
			})
		})
	}
}

func TestAFloodTakesNoOtherHospitalsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := newIntake()
		for h := range 39 {
			flood(t.Context(), in, fmt.Sprint(h), 1000, 20<<10, func() { <-t.Context().Done() })
		}
		synctest.Wait()
		honest := flood(t.Context(), in, "honest", 10, 20<<10, func() {})
		time.Sleep(answerWithin)
		synctest.Wait()
		// The first message grants the credit, and the second has all the answers.
		if honest.answers.Load() != 10 || honest.messages.Load() != 2 || honest.credit.Load() != intakeSlots/40 {
			t.Errorf("it got %d answers in %d messages, and a credit of %d", honest.answers.Load(), honest.messages.Load(), honest.credit.Load())
		}
	})
}

func TestRefusedRequestsAreReadSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, f := newIntake(), &flooder{ctx: t.Context(), size: 10}
		f.left.Store(100_000)
		var read atomic.Int64
		go in.serve(t.Context(), "junk", messages{f, f.next, func() error { return nil }, time.Now, f.spool}, func(context.Context, *wire.Request) (*wire.Answer, error) {
			read.Add(1)
			return nil, wire.Refuse(wire.Reason_REASON_MALFORMED, "junk")
		}, nil)
		time.Sleep(time.Second)
		synctest.Wait()
		if n := read.Load(); n > 1000 || n < 2*mostCredit {
			t.Errorf("%d were read in a second", n)
		}
	})
}

// Each hospital of the league has more to send than its credit, and the member never finishes a check.
func TestHospitalsInLeagueHoldNoMoreThanTheBays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := newIntake()
		var held atomic.Int64
		for h := range 200 {
			size := []int{wire.SlotBytes - 1, 1 << 20}[h%2]
			flood(t.Context(), in, fmt.Sprint(h), 1000, size, func() {
				held.Add(int64(size))
				<-t.Context().Done()
			})
			synctest.Wait()
		}
		if held.Load() > 64<<20 {
			t.Errorf("they hold %d MiB", held.Load()>>20)
		}
	})
}

// Some streams never finish their reports, and others have a backlog of reports that wait for the large room.
func TestStalledAndSlowReportsHoldNoOtherUp(t *testing.T) {
	folder := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		in, resume, report := newIntake(), make(chan struct{}), bytes.Repeat([]byte("slow"), 25<<10)
		in.isSlow = func(r []byte) bool { return len(r) == len(report) }
		in.scratch = func() (*os.File, error) { return durable.Scratch(folder) }
		var held, intact atomic.Int64
		for h := range 20 {
			for stream := range 11 {
				f := &flooder{ctx: t.Context(), size: len(report)}
				f.left.Store(20)
				from, spool := sending{f, report, stream > 0}, f.spool
				if from.stalls {
					spool = func() (func(), error) { return nil, from.Receive(nil) }
				}
				go in.serve(t.Context(), fmt.Sprint(h, from.stalls), messages{from, f.next, func() error { return nil }, time.Now, spool}, func(_ context.Context, r *wire.Request) (*wire.Answer, error) {
					held.Add(int64(len(report)))
					<-resume
					if bytes.Equal(r.GetReport(), report) {
						intact.Add(1)
					}
					return new(wire.Answer), nil
				}, nil)
				synctest.Wait()
			}
		}
		honest := flood(t.Context(), in, fmt.Sprint(0, false), 10, len(report), func() {})
		time.Sleep(time.Second)
		synctest.Wait()
		if honest.answers.Load() != 10 || held.Load() > slowBytes {
			t.Errorf("a hospital got %d answers of 10, while slow reports held %d MiB", honest.answers.Load(), held.Load()>>20)
		}
		close(resume)
		time.Sleep(time.Second)
		synctest.Wait()
		if intact.Load() != 20*20 {
			t.Errorf("%d slow reports came through", intact.Load())
		}
	})
}

// sending is a flooder that has one report to send, and may never finish it.
type sending struct {
	*flooder
	report []byte
	stalls bool
}

func (s sending) Receive(message any) error {
	if s.stalls {
		<-s.ctx.Done()
		return io.EOF
	}
	message.(*wire.Request).Is = &wire.Request_Report{Report: s.report}
	return nil
}

func TestARequestThatWaitsForItsHospitalsTurnTakesSpareRoomAsSoonAsThereIsSome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, token, began := newBay(1), make(chan struct{}, 1), time.Now()
		leaveSpare, _ := b.enter(t.Context(), make(chan struct{}, 1), 1, func() {})
		leaveTurn, _ := b.enter(t.Context(), token, 1, func() {})
		const later = time.Hour + time.Nanosecond
		time.AfterFunc(later, leaveSpare)
		leave, err := b.enter(t.Context(), token, 1, func() {})
		if err != nil || time.Since(began) != later {
			t.Fatalf("after %v: %v", time.Since(began), err)
		}
		ended, end := context.WithTimeout(t.Context(), time.Second)
		defer end()
		if _, err := b.enter(ended, token, 1, func() {}); err == nil {
			t.Error("a full bay takes another")
		}
		leave()
		leaveTurn()
		if len(token) > 0 || !b.spare.TryAcquire(1) || !b.inTurn.TryAcquire(1) {
			t.Error("some room is lost")
		}
	})
}

// timedFlooder asks to be told of each request's arrival.
type timedFlooder struct {
	*flooder
	arrived atomic.Int64
}

func (f *timedFlooder) Receive(message any) error {
	message.(*wire.Request).Timed = true
	return f.flooder.Receive(message)
}

func (f *timedFlooder) Send(message any) error {
	for _, answer := range message.(*wire.Answers).Answers {
		if answer.Arrived {
			f.arrived.Add(1)
		}
	}
	return nil
}

func TestAMemberTimesNoRequestThatItHasKeptWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &timedFlooder{flooder: &flooder{ctx: t.Context(), size: 1 << 10}}
		f.left.Store(2*mostCredit + 10)
		go newIntake().serve(t.Context(), "north", messages{f, f.next, func() error { return nil }, time.Now, f.spool}, func(context.Context, *wire.Request) (*wire.Answer, error) {
			time.Sleep(time.Minute)
			return new(wire.Answer), nil
		}, nil)
		for _, after := range []time.Duration{0, time.Hour} {
			time.Sleep(after)
			synctest.Wait()
			if n := f.arrived.Load(); n != 2*mostCredit {
				t.Errorf("after %v, %d requests are said to have arrived", after, n)
			}
		}
	})
}

// follower uses up both of its credits, as an honest hospital may, and then asks for its duties.
type follower struct {
	*flooder
	follow *wire.Request
}

func (f follower) next() (int, error) {
	size, err := f.flooder.next()
	if f.left.Load() == 0 {
		size = len(wire.Encode(f.follow))
	}
	return size, err
}

func (f follower) Receive(message any) error {
	if f.left.Load() == 0 {
		message.(*wire.Request).Is = f.follow.Is
		return nil
	}
	return f.flooder.Receive(message)
}

func TestAHospitalWithNoCreditLeftGetsItsDuties(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		follow := &wire.Follow{Seen: &wire.Seen{Height: 1 << 60, History: wire.Hash(nil)}}
		f := follower{&flooder{ctx: t.Context(), size: 1 << 10}, &wire.Request{Is: &wire.Request_Follow{Follow: follow}}}
		f.left.Store(2*mostCredit + 1)
		var isFed atomic.Bool
		go newIntake().serve(t.Context(), "north", messages{f, f.next, func() error { return nil }, time.Now, f.spool}, func(ctx context.Context, _ *wire.Request) (*wire.Answer, error) {
			<-ctx.Done()
			return new(wire.Answer), nil
		}, func(context.Context, string, *wire.Follow, func(*wire.Assignment) error) error {
			isFed.Store(true)
			return nil
		})
		time.Sleep(time.Minute)
		if !isFed.Load() {
			t.Error("its request is not read while the others wait, and so nor are its pings")
		}
	})
}
