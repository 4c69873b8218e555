package api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// An answerer writes the answers on one stream, several at a time.
type answerer struct {
	intake    *intake
	stream    messages
	wake      chan struct{}
	wantsPing atomic.Bool

	mu      sync.Mutex
	answers []*wire.Answer
	slots   int         // that those return
	timer   *time.Timer // nil unless some answer waits
}

// add queues an answer. It goes at once if it is urgent, or if half of the hospital's credit waits here.
func (a *answerer) add(answer *wire.Answer, slots int, urgent bool) {
	credit := a.intake.credit()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.answers, a.slots = append(a.answers, answer), a.slots+slots
	switch {
	case len(a.answers) > 4*mostCredit:
		a.stream.close() // the hospital sends, and does not read
	case urgent || 2*a.slots >= credit:
		wait.Nudge(a.wake)
	case a.timer == nil:
		a.timer = time.AfterFunc(answerWithin, func() { wait.Nudge(a.wake) })
	}
}

// run starts with a message that has no answers, which grants the first credit.
func (a *answerer) run(ctx context.Context) {
	for a.send() == nil {
		if !wait.On(ctx, a.wake) {
			return
		}
	}
}

// send writes every answer that waits, and some more, in one message.
func (a *answerer) send(more ...*wire.Answer) error {
	a.mu.Lock()
	if a.timer != nil {
		a.timer.Stop()
	}
	answers := append(a.answers, more...)
	a.answers, a.slots, a.timer = nil, 0, nil
	a.mu.Unlock()
	message := a.intake.withCredit(answers)
	message.WantsPing = a.wantsPing.Swap(false)
	err := a.stream.Send(message)
	if err != nil {
		a.stream.close() // or its hospital would wait for those answers
	}
	return err
}

// startFeed answers a request to follow with each assignment, until the feed fails or is stopped.
func (a *answerer) startFeed(ctx context.Context, to *sender, number uint64, follow *wire.Follow, feed feedFunc) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		err := link.Busy("this hospital is following its duties on too many streams", time.Second)
		select {
		case to.feeds <- struct{}{}:
			err = feed(ctx, to.name, follow, func(assignment *wire.Assignment) error {
				return a.send(&wire.Answer{Request: number, Assignment: assignment})
			})
			<-to.feeds
		default:
		}
		a.add(&wire.Answer{Request: number, Failure: link.FailureOf(withCode(err))}, 0, true)
	}()
	return stop
}
