package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// ErrNoAnswer means that a call's context ended before any member gave a proved answer.
// What was sent may still take effect, and is safe to send again.
var ErrNoAnswer = errors.New("no member gave a proved answer")

// ErrStillWaiting is an [ErrNoAnswer] in which no more than f members had failed, unless by a broken link or by being busy. The answers of the rest may have been on their way.
var ErrStillWaiting = fmt.Errorf("%w", ErrNoAnswer)

// errFalse marks an answer that no honest member would give.
var errFalse = errors.New("its answer is false")

func falseAnswer(err error) error {
	if tooOld, ok := errors.AsType[*version.TooOld](err); ok {
		return tooOld // a quorum signed the answer, and this program cannot read it
	}
	if errors.Is(err, checkpoint.ErrHandedOver) {
		return fmt.Errorf("%w: %w", errFalse, err)
	}
	return fmt.Errorf("%w: %v", errFalse, err)
}

// ask returns the first answer that passes check, or a refusal that f+1 members give.
//
// It asks one member, and one more each time that a call fails or the pace's delay passes, unless a download is on its way.
// Unlike link.Hedge it has no rounds: each member that it has turned to is asked again and again
// on its own, so one that holds a call open cannot keep the others from being retried.
//
// Checks run one at a time, and the delay does not run meanwhile: a client that is short of
// cores must not take that for a slow member. A check fails with REASON_NOT_FOUND where the
// answer proves an absence, and that counts as a refusal.
func ask[R, T any](ctx context.Context, c *Client, p *pace, send func(context.Context, *member) (R, error), check func(R) (T, error)) (T, error) {
	return askSeveral(ctx, c, p, 1, nil, send, check)
}

// errHandedOver ends a call that needs several answers, since those of two rosters do not add up.
var errHandedOver = errors.New("the members have changed")

// askSeveral is ask until so many members' answers have passed check. It returns the last of those.
// Unless u is nil, the calls send that model, and its push says when to ask another member.
func askSeveral[R, T any](ctx context.Context, c *Client, p *pace, enough int, u *upload, send func(context.Context, *member) (R, error), check func(R) (T, error)) (none T, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asked, callsOften := c.present(), c.calls.areMany()
	q := newInquiry(c.preferredFor(p, callsOften), asked.faulty())
	if u != nil {
		putFirst(q.unasked, u.first)
	}
	replies := make(chan reply[R])
	delay := p.delay()
	var patience time.Duration // with the members that were last turned to
	next := c.patienceFor(q.unasked[0], p)
	flow := link.NewFlow(p.least)
	var line *link.Line
	if p == &c.downloads {
		ctx, line = flow.Counting(c.line.Counting(ctx)), c.line
	}
	var hedge <-chan time.Time
	for more := enough; ; {
		if present := c.present(); present != asked {
			if enough > 1 {
				return none, errHandedOver
			}
			asked, q = present, q.among(present)
		}
		for _, m := range q.take(more) {
			go persist(ctx, m, send, replies)
		}
		if more > 0 {
			patience, next = next, delay
			hedge = time.After(patience)
		}
		more = 1
		select {
		case r := <-replies:
			if q.answered[r.from] {
				more = 0
				continue
			}
			value, err := judge(r, check)
			if err != nil {
				close(r.failed)
			}
			if err == nil && len(q.answered)+1 < enough {
				q.recordAnswer(r.from)
				more = 0
				continue
			}
			if err == nil {
				if callsOften && p != &c.writes && p.isLate(r.took) { // a member that is short of cores or behind mostly stays so for a while
					c.passOver(r.from)
				}
				p.observe(r.took)
				q.settle(r.from, delay)
				return value, nil
			}
			if tooOld, ok := err.(*version.TooOld); ok {
				return none, tooOld
			}
			if ctx.Err() != nil && errors.Is(err, ErrNoAnswer) {
				return none, err // the check needed more, such as a receipt's reports, and this says what the members did about that
			}
			if ctx.Err() != nil {
				return none, q.gaveUp(ctx)
			}
			if slices.Contains(asked.members, r.from) && q.recordFailure(r.from, err) {
				more = len(q.unasked)
			}
		case <-hedge:
			more = enough - len(q.answered)
			if u != nil && !u.push.WantsAnother() {
				more, hedge = 0, time.After(p.least/10)
			} else if !flow.Stalls(line) {
				more, hedge = 0, time.After(p.least)
			}
		case <-ctx.Done():
			return none, q.gaveUp(ctx)
		}
		if refusal := q.refusal(); refusal != nil && c.present() == asked && !q.mayBeOwnDoing(refusal) {
			return none, refusal
		}
	}
}

type reply[R any] struct {
	from   *member
	answer R
	err    error
	took   time.Duration
	failed chan struct{} // closed if it fails its check, which may take as long as a download
}

// persist asks one member until ctx ends.
func persist[R any](ctx context.Context, m *member, send func(context.Context, *member) (R, error), replies chan<- reply[R]) {
	for failures := 1; ; failures++ {
		began := time.Now()
		answer, err := send(ctx, m)
		// Before err is handed on, since looking into it can write to it.
		rest := max(backoff(failures), link.RetryAfter(err))
		failed := make(chan struct{})
		if !wait.Send(ctx, replies, reply[R]{from: m, answer: answer, err: err, took: time.Since(began), failed: failed}) {
			return
		}
		if err == nil {
			// The answer is being checked, and another is of use only if that fails.
			rest = max(rest, longestDelay)
		}
		if !wait.For(ctx, rest) || !wait.On(ctx, failed) {
			return
		}
	}
}

// judge returns a reply's value, or a bare *wire.Refusal or *version.TooOld, or another error.
func judge[R, T any](r reply[R], check func(R) (T, error)) (value T, err error) {
	if refusal := link.Refusal(r.err); refusal != nil {
		return value, refusal
	}
	if r.err != nil {
		return value, r.err
	}
	value, err = check(r.answer)
	if err == nil || errors.Is(err, ErrNoAnswer) {
		return value, err
	}
	// Asking on would not help if more than f members say this, so it counts as a refusal.
	if errors.Is(err, checkpoint.ErrOtherConsortium) {
		return value, &wire.Refusal{Reason: wire.Reason_REASON_BAD_SIGNATURE, Message: "the members sign for another consortium than the trust file's; get the trust file again"}
	}
	if absent, ok := err.(*wire.Refusal); ok && absent.Reason == wire.Reason_REASON_NOT_FOUND {
		return value, absent
	}
	return value, falseAnswer(err)
}

// An inquiry is where one call stands with each member.
type inquiry struct {
	faulty     int
	unasked    []*member
	answered   map[*member]bool      // well, while more answers are needed
	silent     map[*member]time.Time // asked at this time, and not yet heard from
	failures   map[*member]error     // the latest of each
	busy       map[*member]time.Time // by when each that is shedding load should have been heard from again
	replayedAt time.Time             // when they first agreed that it is a replay
	agreedAt   time.Time             // when more than f first refused for one reason

	// The members whose latest failure is a refusal: by its reason alone, and by its words too.
	reasons, words *link.Poll[*member, refusalKey]
}

// A refusalKey is what two refusals must share to agree.
type refusalKey struct {
	reason  wire.Reason
	day     uint32
	message string
}

func newInquiry(members []*member, faulty int) *inquiry {
	return &inquiry{
		faulty: faulty, unasked: members, answered: map[*member]bool{}, silent: map[*member]time.Time{}, failures: map[*member]error{}, busy: map[*member]time.Time{},
		reasons: link.NewPoll[*member, refusalKey](faulty + 1), words: link.NewPoll[*member, refusalKey](faulty + 1),
	}
}

// among returns an inquiry that needs one answer, as it stands with the members of a later roster. Calls that are under way go on,
// since an entry that was sent again would be refused as a replay.
func (q *inquiry) among(r *roster) *inquiry {
	next := newInquiry(nil, r.faulty())
	for _, m := range r.members {
		asked, isSilent := q.silent[m]
		switch err := q.failures[m]; {
		case isSilent:
			next.silent[m] = asked
		case err != nil:
			next.noteFailure(m, err)
		default:
			next.unasked = append(next.unasked, m)
		}
	}
	rand.Shuffle(len(next.unasked), func(i, j int) { next.unasked[i], next.unasked[j] = next.unasked[j], next.unasked[i] })
	return next
}

// take returns the next members to ask. There are none while more than f are shedding load: one of
// those is honest and will be asked again, and going round the rest would only add to the load.
func (q *inquiry) take(n int) []*member {
	maps.DeleteFunc(q.busy, func(_ *member, until time.Time) bool { return time.Now().After(until) })
	if len(q.busy) > q.faulty {
		return nil
	}
	next := q.unasked[:min(n, len(q.unasked))]
	q.unasked = q.unasked[len(next):]
	for _, m := range next {
		q.silent[m] = time.Now()
	}
	return next
}

func (q *inquiry) recordAnswer(m *member) {
	m.answered()
	q.answered[m] = true
	delete(q.silent, m)
	delete(q.busy, m)
	delete(q.failures, m)
	q.reasons.Remove(m)
	q.words.Remove(m)
}

// recordFailure reports whether the failure was a refusal.
func (q *inquiry) recordFailure(m *member, err error) (refused bool) {
	refused = q.noteFailure(m, err)
	if !refused {
		m.fail(err)
	}
	return refused
}

// noteFailure is recordFailure, but benches nobody.
func (q *inquiry) noteFailure(m *member, err error) (refused bool) {
	delete(q.silent, m)
	delete(q.busy, m)
	if rest := link.RetryAfter(err); rest > 0 {
		q.busy[m] = time.Now().Add(rest + longestDelay)
	}
	q.failures[m] = err
	refusal, refused := err.(*wire.Refusal)
	if !refused {
		q.reasons.Remove(m)
		q.words.Remove(m)
		return false
	}
	q.reasons.Add(m, refusalKey{refusal.Reason, refusal.Day, ""})
	q.words.Add(m, refusalKey{refusal.Reason, refusal.Day, refusal.Message})
	return true
}

// settle benches those who sat on a call, or refused it, that the winner could answer. An entry that the winner has got in
// is truly a replay to the others, and a liar could otherwise have them all benched.
func (q *inquiry) settle(winner *member, delay time.Duration) {
	winner.answered()
	for m, asked := range q.silent {
		if m != winner && time.Since(asked) >= delay && asked.Before(q.silent[winner]) {
			m.bench(0)
		}
	}
	for m, err := range q.failures {
		if refusal, refused := err.(*wire.Refusal); refused && m != winner && refusal.Reason != wire.Reason_REASON_REPLAYED {
			m.bench(0)
		}
	}
}

// refusal returns what more than f members refuse with, or nil. Their words are passed on only if
// that many use the same ones: a liar could give the true reason with advice of its own.
func (q *inquiry) refusal() *wire.Refusal {
	if key, short := q.words.Leading(); short == 0 {
		for _, err := range q.failures {
			if refusal, ok := err.(*wire.Refusal); ok && key == (refusalKey{refusal.Reason, refusal.Day, refusal.Message}) {
				return refusal
			}
		}
	}
	key, short := q.reasons.Leading()
	if short > 0 {
		return nil
	}
	if q.agreedAt.IsZero() {
		q.agreedAt = time.Now()
	}
	if time.Since(q.agreedAt) < longestDelay {
		return nil // more of them may yet speak
	}
	return &wire.Refusal{Reason: key.reason, Day: key.day, Message: fmt.Sprintf("the members refuse this as %v, but differ on why; try again later", key.reason)}
}

// mayBeOwnDoing reports whether a refusal should wait a moment for the members that have not given it.
// To all but the member that got this very call's entry in, it looks like a replay.
func (q *inquiry) mayBeOwnDoing(refusal *wire.Refusal) bool {
	if refusal.Reason != wire.Reason_REASON_REPLAYED {
		return false
	}
	if q.replayedAt.IsZero() {
		q.replayedAt = time.Now()
	}
	undecided := len(q.silent) + len(q.unasked)
	for _, err := range q.failures {
		if wire.ReasonOf(err) == wire.Reason_REASON_UNSPECIFIED {
			undecided++
		}
	}
	return undecided > 0 && time.Since(q.replayedAt) < writeDelay
}

// gaveUp says what went wrong with a few of the members. It wraps none of their errors,
// since the caller would take one member's refusal for the consortium's.
func (q *inquiry) gaveUp(ctx context.Context) error {
	const shown = 4
	var lines []string
	if len(q.answered) > 0 {
		lines = append(lines, fmt.Sprintf("\n  only %d could say how far the ledger has come, and that takes %d", len(q.answered), q.faulty+1))
	}
	outdated := 0
	for m, err := range q.failures {
		if errors.Is(err, checkpoint.ErrHandedOver) {
			outdated++
		}
		lines = append(lines, fmt.Sprintf("\n  %s: %.200s", m.card.Name, strings.ReplaceAll(err.Error(), "\n", " ")))
	}
	for m := range q.silent {
		lines = append(lines, fmt.Sprintf("\n  %s: no answer", m.card.Name))
	}
	advice := `check that a quorum of them is running and can be reached, as "tallyboard doctor" does`
	if outdated > q.faulty {
		// Retired members could say this too, so the client forgets no handover by itself.
		advice = `they lack a change of members or shares that is known here; if their operators say that a restore has lost it, take step 5 of "After a disaster" in the operations guide`
	}
	kind, ownFailures := ErrNoAnswer, 0
	for _, err := range q.failures {
		if call, ok := errors.AsType[*connect.Error](err); !ok || (connect.IsWireError(call) && link.RetryAfter(err) == 0) {
			ownFailures++
		}
	}
	if ownFailures <= q.faulty {
		kind = ErrStillWaiting
	}
	return fmt.Errorf("%w (%w); %s%s", kind, context.Cause(ctx), advice, strings.Join(lines[:min(len(lines), shown)], ""))
}
