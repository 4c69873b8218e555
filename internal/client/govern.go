package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var errNoKey = errors.New("this client has no key to sign with")

// Post signs an entry with the client's key, and returns once a member says that it was accepted.
//
// That is the one answer which carries no proof, so confirm the entry's effect with a read. The client goes on, in the background,
// until an honest member has had the entry.
// REASON_REPLAYED can mean that this very call got the entry in, through another member.
func (c *Client) Post(ctx context.Context, entry *wire.Entry) error {
	carrier, err := c.post(ctx, c.key, entry, false)
	if err == nil {
		go c.spread(carrier.accepted, carrier.member)
	}
	return err
}

// PostOnce is [Client.Post] without that background, for a caller that follows the ledger and would post again.
// One member's word that the entry is a replay is as good to that caller as its word that it was accepted, so no others are asked about that.
func (c *Client) PostOnce(ctx context.Context, entry *wire.Entry) error {
	_, err := c.post(ctx, c.key, entry, true)
	return err
}

// An acceptance is a member's claim to have got an entry in.
type acceptance struct {
	*member
	accepted *wire.Signed
}

func (c *Client) post(ctx context.Context, author *identity.Key, entry *wire.Entry, replayWillDo bool) (*acceptance, error) {
	if author == nil {
		return nil, errNoKey
	}
	l := &letter{sign: func() *wire.Signed { return author.SignEntry(c.trust.ID, proto.CloneOf(entry)) }}
	return ask(ctx, c, &c.writes,
		func(ctx context.Context, m *member) (*acceptance, error) {
			signed := l.copy()
			_, err := m.api.Post(ctx, signed)
			if refusal := link.Refusal(err); replayWillDo && refusal.GetReason() == wire.Reason_REASON_REPLAYED {
				err = nil
			} else if refusal != nil {
				l.discard(signed)
			}
			return &acceptance{m, signed}, err
		},
		func(claimed *acceptance) (*acceptance, error) { return claimed, nil })
}

// letterLife is how long the same bytes are sent: twice as long as a member waits for the ledger.
const letterLife = 20 * time.Second

// A letter gives every member the same signed entry, so that a slow ledger orders it once, however many
// are asked. The ledger never takes the same bytes twice, so it is signed afresh if a block may have refused it.
type letter struct {
	sign func() *wire.Signed

	mu     sync.Mutex
	signed *wire.Signed
	at     time.Time
}

func (l *letter) copy() *wire.Signed {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.signed == nil || time.Since(l.at) > letterLife {
		l.signed, l.at = l.sign(), time.Now()
	}
	return l.signed
}

func (l *letter) discard(signed *wire.Signed) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.signed == signed {
		l.signed = nil
	}
}

// mostReplays is how often the members may call an unchanged entry a replay, while no read shows its effect, before that is their answer.
const mostReplays = 3

// enact posts an entry until a proved read shows its effect. So it is safe to call again.
//
// A liar can say yes to anything, so done must hold only if all that the entry asks for is so. It may bring the entry up to date.
func (c *Client) enact(ctx context.Context, entry *wire.Entry, query *wire.Query, done func(*ledger.View) bool) error {
	return c.enactAs(ctx, c.key, entry, query, done)
}

// enactAs is enact for an entry that another key signs.
func (c *Client) enactAs(ctx context.Context, author *identity.Key, entry *wire.Entry, query *wire.Query, done func(*ledger.View) bool) error {
	life := lifetime{client: c}
	for failures, replays := 0, 0; ; failures++ {
		place, err := c.nextPlace(ctx, author, ledger.SubjectOf(entry), lookUp)
		if err != nil {
			return err
		}
		entry.ExpiresMs, entry.Sequence = life.expiry(), place.sequence
		sent := proto.CloneOf(entry)
		carrier, err := c.post(ctx, author, sent, false)
		refusal, _ := err.(*wire.Refusal)
		if err != nil && (refusal == nil || isFlaw(refusal)) {
			return err
		}
		isDone, doubt := place.outcome(ctx, ledger.CanBeUndone(entry), query, done)
		if doubt != nil || isDone {
			return unsettled(err, doubt)
		}
		switch {
		case refusal == nil:
			carrier.bench(0)
		case refusal.Message == ledger.OutOfSequence:
		case refusal.Reason != wire.Reason_REASON_REPLAYED:
			return refusal
		case refusal.Message == ledger.EntryExpired:
			if err := life.lapsed(entry.ExpiresMs); err != nil {
				return err
			}
		case proto.Equal(sent, entry):
			replays++
			if replays == mostReplays {
				return refusal
			}
		}
		wait.For(ctx, backoff(failures))
	}
}

// Approve adds the approval of the client's member to a motion, and returns its ballot so far.
func (c *Client) Approve(ctx context.Context, motion *wire.Motion) (ballot *wire.Ballot, err error) {
	if c.key == nil {
		return nil, errNoKey
	}
	// Each reading of the ballot also brings the turn up to date.
	approval := &wire.Approval{Motion: motion}
	err = c.enact(ctx, &wire.Entry{Step: &wire.Entry_Approve{Approve: approval}}, aboutMotion(motion), func(v *ledger.View) bool {
		var approved bool
		ballot, approval.Turn, approved = c.ballot(v, motion)
		return ballot.GetPassed() || approved
	})
	return ballot, err
}

// Withdraw takes back the approval of the client's member, unless the motion has passed.
func (c *Client) Withdraw(ctx context.Context, motion *wire.Motion) (*wire.Ballot, error) {
	if c.key == nil {
		return nil, errNoKey
	}
	view, err := c.Read(ctx, aboutMotion(motion))
	if err != nil {
		return nil, err
	}
	ballot, first, _ := c.ballot(view, motion)
	approval := &wire.Approval{Motion: motion, Turn: first}
	err = c.enact(ctx, &wire.Entry{Step: &wire.Entry_Withdraw{Withdraw: approval}}, aboutMotion(motion), func(v *ledger.View) bool {
		var approved bool
		ballot, approval.Turn, approved = c.ballot(v, motion)
		return approval.Turn > first && !approved
	})
	return ballot, err
}

func aboutMotion(motion *wire.Motion) *wire.Query {
	return &wire.Query{About: &wire.Query_Motion{Motion: ledger.MotionID(motion)}}
}

// ballot returns a motion's ballot, and where the client's member stands on it.
func (c *Client) ballot(v *ledger.View, motion *wire.Motion) (_ *wire.Ballot, turn uint64, approved bool) {
	ballot, err := v.Ballot(ledger.MotionID(motion))
	self := identity.MemberByKey(c.Trust().Latest(), c.key.Public())
	if err != nil || self == nil {
		return ballot, 0, false
	}
	return ballot, ledger.Turn(ballot, self.Id), ledger.HasApproved(c.Trust().Latest(), ballot, motion, self.Id)
}

// Renounce revokes the client's own key, which must be a hospital's or a team's.
func (c *Client) Renounce(ctx context.Context) error {
	if c.key == nil {
		return errNoKey
	}
	entry := &wire.Entry{Step: &wire.Entry_Renounce{Renounce: new(wire.Empty)}}
	return c.enact(ctx, entry, &wire.Query{About: &wire.Query_Team{Team: c.key.Public()}}, func(v *ledger.View) bool {
		party, _ := v.Party(c.key.Public())
		return party.GetRevoked()
	})
}

// Enrol posts an enrolment of the hospital that has the client's key, and returns once the ledger has that revision or a later one.
func (c *Client) Enrol(ctx context.Context, hospital string, enrol *wire.Enrol) error {
	return c.enact(ctx, &wire.Entry{Step: &wire.Entry_Enrol{Enrol: enrol}}, &wire.Query{About: &wire.Query_Hospital{Hospital: hospital}}, func(v *ledger.View) bool {
		record, _ := v.Hospital(hospital)
		if !slices.ContainsFunc(record.GetDuties(), func(duty *wire.Duty) bool { return duty.Panel == enrol.Panel }) {
			return false
		}
		enrolment, err := v.Enrolment(enrol.Panel, hospital)
		return err == nil && enrolment.Revision >= enrol.Revision
	})
}

// Open lets teams submit to a challenge that the client's key organises, and freezes its test sets.
func (c *Client) Open(ctx context.Context, challenge string) error {
	if err := identity.CheckName(challenge); err != nil {
		return err
	}
	entry := &wire.Entry{Step: &wire.Entry_Open{Open: &wire.Open{Challenge: challenge}}}
	return c.enact(ctx, entry, aboutChallenge(challenge), func(v *ledger.View) bool {
		opened, _ := v.Challenge(challenge)
		return opened.GetOpen() && !opened.GetClosed()
	})
}
