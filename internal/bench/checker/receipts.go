package checker

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/tallyboard/tallyboard/internal/wire"
)

// receiptsAtOnce keeps the checker's own link and memory from being what is tested.
const receiptsAtOnce = 16

// lastReceipts are those that every member must give in time, once the load is over. They are checked only after
// all have come: with 100 members that takes the checker's cores most of the time which the members are allowed.
type lastReceipts struct {
	slots    chan struct{}
	allCame  chan struct{}
	checking sync.WaitGroup

	mu   sync.Mutex
	good map[uint64]*wire.Receipt // by tally
}

func newLastReceipts() *lastReceipts {
	return &lastReceipts{slots: make(chan struct{}, receiptsAtOnce), allCame: make(chan struct{}), good: map[uint64]*wire.Receipt{}}
}

// fetch returns nil if the member answers before ctx ends. That answer must then be good: it gets no second try.
func (l *lastReceipts) fetch(ctx context.Context, o *observer, t *wire.Tally) error {
	l.slots <- struct{}{}
	defer func() { <-l.slots }()
	outcome := make(chan error)
	l.checking.Go(func() {
		came := false
		r := o.readReceipt(ctx, t, func() {
			came = true
			outcome <- nil
			<-l.allCame
			l.slots <- struct{}{}
		})
		if !came {
			outcome <- errors.New("it gives none")
			return
		}
		<-l.slots
		if r == nil {
			o.found(Finding{MembersComeBack, fmt.Sprintf("after the run, %s gave a receipt of tally %d that is not good", o.member, t.Number)})
			return
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.good[t.Number] = r
	})
	return <-outcome
}

// check is for when no more are fetched. It returns the good ones.
func (l *lastReceipts) check() map[uint64]*wire.Receipt {
	close(l.allCame)
	l.checking.Wait()
	return l.good
}
