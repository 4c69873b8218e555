package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A place is the sequence number that a request is signed with. Until the ledger has used it up, a member may hold that request,
// or one of an earlier call that timed out, and bring it in. So the caller is told nothing that either could make untrue.
type place struct {
	client   *Client
	author   *identity.Key
	subject  *wire.Subject
	sequence uint64
	team     *wire.Team // the author's as of then, if it is one
}

// A viewer is lookUp or lookUpAnyAge.
type viewer func(context.Context, *Client, *wire.Query, func(*ledger.View) (*place, error)) (*place, error)

// nextPlace returns that of a key's next request on a subject.
func (c *Client) nextPlace(ctx context.Context, author *identity.Key, subject *wire.Subject, look viewer) (*place, error) {
	if author == nil {
		return nil, errNoKey
	}
	query := &wire.Query{About: &wire.Query_Sequence{Sequence: &wire.SequenceQuery{Key: author.Public(), Subject: subject}}}
	return look(ctx, c, query, func(v *ledger.View) (*place, error) {
		team, _ := v.Team(author.Public())
		sequence, err := v.NextSequence(author.Public(), subject)
		return &place{c, author, subject, sequence, team}, err
	})
}

// A firstPlace is that of a submission which a team has never signed, whichever that will be. So it can be read while the model is prepared.
// For one that has been signed it is an old answer, whose number the ledger only refuses.
type firstPlace struct {
	asked time.Time
	read  func() (*place, error)
}

// firstPlaceFor is how long one is worth trying. By then the team's latest submission, which the next must name, may be another.
const firstPlaceFor = 5 * time.Second

var unusedSubject = &wire.Subject{Id: make([]byte, wire.HashSize)}

// expect finds a near member, and begins to read a team's first place unless it has lately.
func (c *Client) expect(ctx context.Context, team *identity.Key) *firstPlace {
	c.FindNear(ctx)
	if kept, isKept := c.expected.Load(team); isKept && time.Since(kept.(*firstPlace).asked) < firstPlaceFor {
		return kept.(*firstPlace)
	}
	first := &firstPlace{time.Now(), sync.OnceValues(func() (*place, error) {
		return c.nextPlace(ctx, team, unusedSubject, lookUpAnyAge)
	})}
	c.expected.Store(team, first)
	go first.read()
	return first
}

// placeOf returns a submission's. It reads that after all if the first place failed, as when the call that asked for it has ended,
// or if the team's submissions share one subject. A history that was given up could then give a number that is yet to come.
func (f *firstPlace) placeOf(ctx context.Context, c *Client, team *identity.Key, spec *wire.ChallengeSpec, subject *wire.Subject) (*place, error) {
	p, err := f.read()
	if err != nil || spec.SealedFinal {
		return c.nextPlace(ctx, team, subject, lookUp)
	}
	return &place{c, team, subject, p.sequence, p.team}, nil
}

// outcome reports whether what a request asks for is so. If it is not, the request is void. If it is, no earlier one can undo it.
func (p *place) outcome(ctx context.Context, canBeUndone bool, query *wire.Query, done func(*ledger.View) bool) (bool, error) {
	if !canBeUndone {
		view, err := p.client.Read(ctx, query)
		if err != nil || done(view) {
			return err == nil, err
		}
	}
	if err := p.useUp(ctx); err != nil {
		return false, err
	}
	view, err := p.client.Read(ctx, query)
	return err == nil && done(view), err
}

// useUp returns once a proved read shows that nothing which bears the number can count any more.
func (p *place) useUp(ctx context.Context) error {
	if !p.canCount() {
		return nil
	}
	var (
		carrier *acceptance
		refusal *wire.Refusal
	)
	for tries := 0; ; tries++ {
		next, err := p.client.nextPlace(ctx, p.author, p.subject, lookUp)
		switch {
		case err != nil || next.sequence != p.sequence:
			return err
		case refusal != nil:
			return fmt.Errorf("%w, since what this key has signed cannot be made void: %v", ErrNoAnswer, refusal)
		case carrier != nil:
			carrier.bench(0)
			wait.For(ctx, backoff(tries))
		}
		carrier, err = p.client.post(ctx, p.author, &wire.Entry{Sequence: p.sequence, Step: &wire.Entry_Skip{Skip: p.subject}}, false)
		refusal, _ = err.(*wire.Refusal)
		if err != nil && refusal == nil {
			return err
		}
	}
}

// canCount reports whether the number is one that the ledger would take.
func (p *place) canCount() bool { return p.sequence != ledger.NoSequence }

// mayHaveQuota is false if the author had used up a day's quota, so that no submission for that day can ever be saved.
func (p *place) mayHaveQuota(day uint32) bool {
	return p.team == nil || ledger.QuotaLeft(p.team, day) > 0
}

// isFlaw reports whether a refusal shows that the request has not counted, and that no later state of this ledger would take it.
func isFlaw(refusal *wire.Refusal) bool {
	switch refusal.Reason {
	case wire.Reason_REASON_MALFORMED, wire.Reason_REASON_BAD_SIGNATURE, wire.Reason_REASON_BAD_PROOF, wire.Reason_REASON_FORK:
		return true
	}
	return false
}

// unsettled adds the words of any refusal to the error that kept it from being final. It does not wrap that refusal, which a caller would rely on.
func unsettled(refusal, err error) error {
	if refusal == nil || err == nil || wire.ReasonOf(err) != wire.Reason_REASON_UNSPECIFIED {
		return err
	}
	return fmt.Errorf("this may yet take effect, though members refuse it for now (%v): %w", refusal, err)
}

// VoidRequestsOn ends every enrolment and policy for a panel that the client's hospital has signed, and that the ledger has not taken.
// Call it before telling anyone that the ledger needs no change.
func (c *Client) VoidRequestsOn(ctx context.Context, panel string) error {
	return c.void(ctx, ledger.SubjectOfPanel(panel))
}

// VoidJobs ends every request for a job that the client's team has signed, and that the ledger has not taken.
// Call it before acting on whichever job is the team's latest.
func (c *Client) VoidJobs(ctx context.Context) error {
	return c.void(ctx, ledger.SubjectOf(&wire.Entry{Step: new(wire.Entry_Train)}))
}

func (c *Client) void(ctx context.Context, subject *wire.Subject) error {
	return c.voidAs(ctx, c.key, subject)
}

func (c *Client) voidAs(ctx context.Context, author *identity.Key, subject *wire.Subject) error {
	place, err := c.nextPlace(ctx, author, subject, lookUp)
	if err != nil {
		return err
	}
	return place.useUp(ctx)
}
