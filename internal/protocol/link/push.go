package link

import (
	"cmp"
	"context"
	"errors"
	"net/http/httptrace"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

const (
	// Other members are tried for their speed only if the trials take less than one part in so many of the whole,
	// or if the bytes leave at under slowestPush a second, as on no line that is allowed for.
	trialParts, slowestPush = 24, 28 << 10
)

// ErrNotItsTurn means that a push is going to another member.
var ErrNotItsTurn = errors.New("the model is being sent to another member")

// A Push is a [Download] in the other direction, for a team, which no member can call. It sends a model to one member at a time,
// from the first byte that the member lacks. Its methods are safe for concurrent use.
//
// No other member can go on from that byte. So a member that stops is waited for the longer, the more it has been sent,
// and only while another answers, since the team's own line may be down.
type Push struct {
	Line *Line // the one that leads to the members
	Size int
	// Faulty is how many members of the consortium may be.
	Faulty int
	// Patience is the least that a member has for its next confirmation, and PassOn the same once it holds the whole model.
	Patience, PassOn time.Duration

	mu         sync.Mutex
	takers     map[*Link]*taker
	current    *taker
	narrowRate float64        // of the current member before any part was compressed, unless that was ample
	unreached  map[*Link]bool // at some time
	// Other members have answered without a break between these two, while the current one stood still.
	firstRival, lastRival time.Time
}

// A taker is a member that has had a turn. Its fields are under the lock of its push.
type taker struct {
	gauge
	isMeasured bool // its rate is 0 if it was left for standing still

	held       int       // the most that it has confirmed in its turn
	progressed time.Time // when that last rose, or a call began
	deadline   time.Time // for its next confirmation
	ifAlive    time.Time // what that was, before it fell silent
	stop       context.CancelCauseFunc
	stops      int // how often it has been left for standing still
}

// WantsAnother reports whether a member that has had no turn should be asked.
func (p *Push) WantsAnother() bool { return p.wants(nil) }

// Await returns once a member is worth asking again after [ErrNotItsTurn], or else false when ctx ends.
func (p *Push) Await(ctx context.Context, member *Link) bool {
	const checkEvery, rivalsRest = 20 * time.Millisecond, 500 * time.Millisecond
	for began := time.Now(); wait.For(ctx, checkEvery); {
		if p.isFree() || (time.Since(began) >= rivalsRest && p.wants(member)) {
			return true
		}
	}
	return false
}

// IsNarrow reports whether the bytes have been found to leave so slowly that it pays to compress them.
func (p *Push) IsNarrow() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.narrowRate > 0
}

// mostInFlight allows for a model that has shrunk well so far, and whose next parts will not.
func (p *Push) mostInFlight() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.narrowRate == 0 {
		return ReceiveWindow
	}
	return min(leastInFlight+int(p.narrowRate*(longestPause/3).Seconds()), ReceiveWindow)
}

// Leave ends the turn of a member that has refused the model.
func (p *Push) Leave(member *Link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current == p.takers[member] {
		p.current = nil
	}
}

// NoteUnreached records that a member's connection broke, or hung. Once that is so of an honest one, the line itself is in doubt.
func (p *Push) NoteUnreached(member *Link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	lists.Put(&p.unreached, member, true)
}

// NoteAlive records whether a member has answered a short call in time. One that holds the whole model has PassOn only while it does.
func (p *Push) NoteAlive(member *Link, isAlive bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch t := p.takers[member]; {
	case t == nil || t.held < p.Size:
	case !isAlive && time.Now().Before(t.deadline):
		t.deadline, t.ifAlive = time.Now(), t.deadline
	case isAlive && t.deadline.Before(t.ifAlive):
		t.deadline, t.ifAlive = t.ifAlive, time.Time{}
	}
}

// grace returns how long the current member is waited for while others answer.
func (p *Push) grace() time.Duration {
	spent := p.current.spent
	if len(p.unreached) > p.Faulty { // after a silent cut, TCP can take one connection far longer to notice than another
		return min(10*spent, longestOutage+spent/10)
	}
	return min(3*spent, longestPause+spent/10)
}

func (p *Push) isFree() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.current == nil
}

func (p *Push) wants(member *Link) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.current == nil || p.standsStill() || p.mayBeQuicker(cmp.Or(p.takers[member], new(taker)))
}

func (p *Push) standsStill() bool { return !time.Now().Before(p.current.deadline) }

// mayBeQuicker compares a member with the current one.
func (p *Push) mayBeQuicker(t *taker) bool {
	now := p.current
	if now.rate == 0 || now.rate >= ampleRate || now.held == p.Size {
		return false
	}
	if t.isMeasured {
		return float64(p.Size-t.held)*now.rate < float64(p.Size-now.held)*t.rate && (t.held > now.held || t.rate > dripParts*now.rate)
	}
	isLong := float64(p.Size)/now.rate > trialParts*float64(p.Faulty)*trialTime.Seconds()
	// Other pushes may be sharing the line, so what it has carried before calls for no more trials than would find an honest member.
	drips := p.Line.drips(now.rate, ampleRate) && len(p.takers) <= p.Faulty
	return (drips || p.Line.mayBeWider(now.rate, ampleRate, p.Faulty)) && (isLong || now.rate < slowestPush)
}

// takeTurn returns nil if a member that has just answered may not have the turn.
func (p *Push) takeTurn(member *Link, held int, stop context.CancelCauseFunc) (t *taker, isFirst bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.takers == nil {
		p.takers, isFirst = map[*Link]*taker{}, true
	}
	t = cmp.Or(p.takers[member], new(taker))
	if t != p.current {
		if p.current != nil && !p.giveWayTo(t) {
			return nil, false
		}
		t.held, t.trialBytes, t.trialSpent = held, 0, 0
		t.deadline = time.Now().Add(p.pause(t))
		if p.current != nil { // what was sent to that one has yet to leave the line
			t.deadline = t.deadline.Add(max(min(p.current.spent, longestPause/2), time.Duration(len(p.takers))*p.Patience/2))
		}
		p.current, p.takers[member], p.narrowRate = t, t, 0
	}
	t.progressed, t.stop = time.Now(), stop
	return t, isFirst
}

// giveWayTo stops the current member if another should have the turn, and reports whether it did.
func (p *Push) giveWayTo(rival *taker) bool {
	now := p.current
	if p.standsStill() {
		if p.firstRival.Before(now.deadline) || time.Since(p.lastRival) > longestPause/2 {
			p.firstRival = time.Now()
		}
		p.lastRival = time.Now()
		// One that has stood still itself waits longer, or liars could pass the turn among themselves.
		if time.Since(p.firstRival) < p.grace()+time.Duration(rival.stops)*longestPause {
			return false
		}
		now.isMeasured, now.rate, now.stops = true, 0, now.stops+1
	} else if !p.mayBeQuicker(rival) {
		return false
	}
	now.stop(ErrNotItsTurn)
	return true
}

func (p *Push) pause(t *taker) time.Duration {
	pause := t.patience(p.Patience, t.moved)
	if t.held == p.Size {
		return max(pause, p.PassOn)
	}
	return pause
}

// confirm counts only new bytes, so a member gains no time by forgetting some.
func (p *Push) confirm(member *Link, t *taker, held int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if held <= t.held {
		return
	}
	isMeasured := t.add(int64(held-t.held), min(time.Since(t.progressed), longestPause))
	if isMeasured {
		t.isMeasured = true
		if p.narrowRate == 0 && t.rate < ampleRate {
			p.narrowRate = t.rate
		}
		p.Line.noteRate(member, t.rate)
	}
	t.held, t.progressed = held, time.Now()
	t.deadline = time.Now().Add(p.pause(t))
}

func (p *Push) noteFailure(t *taker) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Now().Before(t.deadline) {
		t.deadline = time.Now()
	}
}

// To sends a member the bytes after those that it holds, or fails with [ErrNotItsTurn]. put makes one call for each part, and returns how many
// bytes the member then holds. Each call begins once the last has been written, and finish follows them so, without waiting for their answers.
func (p *Push) To(ctx context.Context, member *Link, held int, put func(ctx context.Context, from, to int) (held int, _ error), finish func(context.Context) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	parts, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	t, isFirst := p.takeTurn(member, held, stop)
	if t == nil {
		return ErrNotItsTurn
	}
	f := &flight{most: p.mostInFlight, began: time.Now()}
	f.confirmed.Set(held)
	for next := held; next < p.Size && parts.Err() == nil; {
		from, to := f.nextPart(parts, next, isFirst && next < openingBytes)
		next = min(to, p.Size)
		if from >= next {
			break
		}
		written := make(chan struct{})
		wrote := sync.OnceFunc(func() { close(written) })
		calls.Go(func() error {
			defer wrote()
			began := time.Now()
			held, err := put(httptrace.WithClientTrace(parts, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { wrote() }}), from, min(to, p.Size))
			if err != nil {
				stop(err)
				return context.Cause(parts)
			}
			held = min(max(held, to), p.Size)
			p.confirm(member, t, held)
			f.confirm(held, to-from, time.Since(began))
			return nil
		})
		<-written
	}
	calls.Go(func() error {
		if parts.Err() != nil {
			return context.Cause(parts)
		}
		return finish(ctx)
	})
	err := calls.Wait()
	if err != nil {
		p.noteFailure(t)
	}
	return err
}
