package delivery

import (
	"context"
	"errors"

	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var errFeedEnded = errors.New("it ended the feed")

// A feed is the wish to follow one member's duties. Its last two fields are under its route's lock.
type feed struct {
	follow *wire.Follow
	take   func(*wire.Assignment) error
	life   context.Context
	end    context.CancelCauseFunc

	isAsked bool
	number  uint64 // of that request, on the stream
}

// Follow hands take each assignment that a member sends, until ctx ends or anything fails, and returns why. A member has one follower at a time.
// The goroutine that reads the member's stream calls take, which saves waking another for each copy of the same news. One call may outlast Follow.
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
	r.setFeed(&feed{follow: &wire.Follow{Seen: &wire.Seen{Height: seen.Height, History: seen.History}}, take: take, life: ctx, end: end})
	defer r.setFeed(nil)
	<-ctx.Done()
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

// hear takes an answer to the feed's request. No route's lock may be held.
func (f *feed) hear(answer *wire.Answer) {
	var err error
	switch {
	case f.life.Err() != nil:
	case answer.Assignment != nil:
		err = f.take(answer.Assignment)
	default:
		err = errors.Join(errFeedEnded, link.ErrorOf(answer.Failure))
	}
	if err != nil {
		f.end(err)
	}
}
