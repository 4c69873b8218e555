package delivery

import (
	"context"
	"errors"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// These bound the assignments that wait for a follower, or that it is taking. One that falls further behind loses its feed.
const mostWaiting, mostWaitingBytes = 256, link.MaxRequest + link.MaxAnswerBytes

var (
	errFeedEnded = errors.New("it ended the feed")
	errBehind    = errors.New("this hospital has not kept up with its feed")
)

// A feed is the wish to follow one member's duties. Its last two fields are under its route's lock.
type feed struct {
	follow  *wire.Follow
	waiting chan *wire.Answer
	bytes   atomic.Int64 // of those
	end     context.CancelCauseFunc

	isAsked bool
	number  uint64 // of that request, on the stream
}

// Follow hands take each assignment that a member sends, until ctx ends or anything fails, and returns why. A member has one follower at a time.
// The member's other answers do not wait for take, which may have to ask the members whether the ledger has forked.
func (b *Broadcaster) Follow(ctx context.Context, m *site.Member, seen link.Seen, take func(*wire.Assignment) error) error {
	var r *route
	if !b.latest.Await(ctx, func(present *roster) bool { // the caller may have learnt of a handover first
		r = present.routeTo(m)
		return r != nil
	}) {
		return context.Cause(ctx)
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	f := &feed{follow: &wire.Follow{Seen: &wire.Seen{Height: seen.Height, History: seen.History}}, waiting: make(chan *wire.Answer, mostWaiting), end: end}
	r.setFeed(f)
	defer r.setFeed(nil)
	for ctx.Err() == nil {
		select {
		case answer := <-f.waiting:
			if answer.Assignment == nil {
				return errors.Join(errFeedEnded, link.ErrorOf(answer.Failure))
			}
			size := proto.Size(answer)
			if err := take(answer.Assignment); err != nil {
				return err
			}
			f.bytes.Add(-int64(size))
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// setFeed also sets the stream's limit. Duties can be long, and only the few members that are followed may make the hospital hold so much.
func (r *route) setFeed(f *feed) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.feed = f
	if f == nil && r.stream != nil {
		r.stream.SetLimit(link.MaxAnswerBytes)
	}
	wait.Nudge(r.wake)
}

// takeFollow returns the request that starts or stops the member's feed, or nil if none is due.
func (r *route) takeFollow() *wire.Request {
	r.mu.Lock()
	defer r.mu.Unlock()
	var follow *wire.Follow
	switch f := r.feed; {
	case f != nil && !f.isAsked:
		f.isAsked, f.number, follow = true, r.next, f.follow
		r.stream.SetLimit(link.MaxRequest)
	case f == nil && r.isFed:
		follow = &wire.Follow{Stop: true}
	default:
		return nil
	}
	r.isFed = !follow.Stop
	r.next++
	return &wire.Request{Is: &wire.Request_Follow{Follow: follow}}
}

// hear takes an answer to the feed's request. It never waits.
func (f *feed) hear(answer *wire.Answer) {
	if len(f.waiting) == mostWaiting || f.bytes.Add(int64(proto.Size(answer))) > mostWaitingBytes {
		f.end(errBehind)
		return
	}
	f.waiting <- answer // nobody else sends
}
