package delivery

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/protocol/fragments"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// An uplink is shared by all of a hospital's streams, and sends their messages in turn.
type uplink struct {
	mu      sync.Mutex
	mbit    int
	freeAt  time.Time
	longest time.Duration // that a message took
}

// linePipe is a stream on that line, to a member that may say that it is behind.
type linePipe struct {
	stream
	line   *uplink
	behind bool
}

func (p linePipe) Send(message any) error {
	p.line.mu.Lock()
	took := max(time.Until(p.line.freeAt), 0) + time.Duration(8*proto.Size(message.(*wire.Request)))*time.Microsecond/time.Duration(p.line.mbit)
	p.line.freeAt, p.line.longest = time.Now().Add(took), max(p.line.longest, took)
	p.line.mu.Unlock()
	time.Sleep(took)
	return p.stream.Send(message)
}

func (p linePipe) Receive(message any) error {
	err := p.stream.Receive(message)
	message.(*wire.Answers).Behind = p.behind
	return err
}

func wrapped(open func(context.Context) (stream, error), wrap func(stream) stream) func(context.Context) (stream, error) {
	return func(ctx context.Context) (stream, error) {
		s, err := open(ctx)
		return wrap(s), err
	}
}

func TestReportsGoWholeOnlyForMembersThatAreBehindAndAsTheLineAllows(t *testing.T) {
	const members, size, reports = 12, 50_000, 200
	for name, c := range map[string]struct {
		behind, away, mbit int
		every              time.Duration
		least, most        int // that go whole
	}{
		"none is behind":             {0, 3, 1000, 100 * ms, 0, 0},
		"a quorum can do without it": {2, 0, 1000, 100 * ms, 0, 0},
		"it is needed":               {1, 2, 1000, 100 * ms, 180, 200},
		"all, on 50 Mbit/s":          {12, 0, 50, 100 * ms, 50, 120},
		"three liars, on 5 Mbit/s":   {3, 0, 5, 500 * ms, 10, 60},
	} {
		synctest.Test(t, func(t *testing.T) {
			var wholes atomic.Int64
			member := func(_ context.Context, request *wire.Request) error {
				if request.GetReport() != nil {
					wholes.Add(1)
				}
				return nil
			}
			line := &uplink{mbit: c.mbit}
			b := broadcasterTo(t, slices.Repeat([]call{member}, members)...)
			b.present().code, b.coded = fragments.CodeFor(members), fair.NewRates(100*size, 100*size)
			for i, r := range b.present().routes {
				r.open = wrapped(r.open, func(s stream) stream {
					if i >= members-c.away {
						return cutPipe{s, time.Now().Add(-time.Hour)}
					}
					return linePipe{s, line, i < c.behind}
				})
				r.recall()
			}
			time.Sleep(time.Second)
			var deliveries sync.WaitGroup
			for tally := range uint64(reports) {
				deliveries.Go(func() {
					if err := b.Deliver(t.Context(), tally, make([]byte, size), notOwed); err != nil {
						t.Error(err)
					}
				})
				time.Sleep(c.every)
			}
			deliveries.Wait()
			oneWhole := members * 8 * size * time.Microsecond / time.Duration(c.mbit)
			if got := int(wholes.Load()) / members; got < c.least || got > c.most || line.longest > lineBurst+2*oneWhole {
				t.Errorf("%s: %d went whole, and a message took %v", name, got, line.longest)
			}
		})
	}
}
