package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/progress"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/invitation"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// stragglersWait is how long a request to join goes on being offered to the other members, once enough have it to admit it.
const stragglersWait = 5 * time.Second

// Asked says what has become of a request to join.
type Asked struct {
	// Fingerprint is what members confirm with its sender, and approve it by.
	Fingerprint string `json:"fingerprint"`
	Admitted    bool   `json:"admitted"`
	Needed      int    `json:"approvals_needed"`
	// Reached names the members that say they have it, and Missed the others.
	Reached []string `json:"reached"`
	Missed  []string `json:"missed"`
}

// FingerprintOf returns that of a hospital's key, or of all of a challenge's terms, with its sample and its organiser's key.
func FingerprintOf(r *wire.JoinRequest) string {
	if card := r.GetHospital(); card != nil {
		return identity.Fingerprint(card.Key)
	}
	return identity.Fingerprint(ledger.MotionID(invitation.MotionOf(r)))
}

// Standing returns the ballot on a request to join. Its error is a refusal if another hospital or challenge has the name.
func (c *Client) Standing(ctx context.Context, r *wire.JoinRequest) (*wire.Ballot, error) {
	// The name is read first, so that a motion which passes meanwhile does not seem to be another's.
	isTaken, err := c.hasName(ctx, r)
	if err != nil {
		return nil, err
	}
	id := ledger.MotionID(invitation.MotionOf(r))
	ballot, err := lookUp(ctx, c, &wire.Query{About: &wire.Query_Motion{Motion: id}}, func(v *ledger.View) (*wire.Ballot, error) { return v.Ballot(id) })
	if err == nil && isTaken && !ballot.GetPassed() {
		return nil, wire.Refuse(wire.Reason_REASON_CONFLICT, "the members have admitted another of the name %s%s; choose another name", r.GetHospital().GetName(), r.GetChallenge().GetName())
	}
	return ballot, err
}

// hasName refuses a name whose holder has ended for good, since its ballot stays passed.
func (c *Client) hasName(ctx context.Context, r *wire.JoinRequest) (_ bool, err error) {
	var (
		hospital  *wire.Hospital
		challenge *wire.Challenge
	)
	if card := r.GetHospital(); card != nil {
		hospital, err = lookUp(ctx, c, &wire.Query{About: &wire.Query_Hospital{Hospital: card.Name}}, func(v *ledger.View) (*wire.Hospital, error) { return v.Hospital(card.Name) })
	} else {
		challenge, _, err = c.Challenge(ctx, r.GetChallenge().GetName())
	}
	switch {
	case wire.ReasonOf(err) == wire.Reason_REASON_NOT_FOUND:
		return false, nil
	case hospital.GetRevoked() || challenge.GetWithdrawn():
		return true, wire.Refuse(wire.Reason_REASON_CONFLICT, "%s%s has been revoked or withdrawn, for good; choose another name", r.GetHospital().GetName(), r.GetChallenge().GetName())
	}
	return err == nil, err
}

// Ask signs a request to join with the client's key, and leaves it with every member that it can reach, unless it has been admitted.
// It fails unless those are enough to admit it. Save the key first. It is safe to call again.
func (c *Client) Ask(ctx context.Context, code *invitation.Code, r *wire.JoinRequest, sample []byte, routes link.Routes) (*Asked, error) {
	if c.key == nil {
		return nil, errNoKey
	}
	ballot, err := c.Standing(ctx, r)
	if err != nil {
		return nil, err
	}
	trust := c.Trust()
	asked := &Asked{Fingerprint: FingerprintOf(r), Admitted: ballot.GetPassed(), Needed: ledger.ApprovalsNeeded(trust.Latest(), invitation.MotionOf(r)), Reached: []string{}, Missed: []string{}}
	if asked.Admitted {
		return asked, nil
	}
	holder, err := New(trust, code.Key(), routes)
	if err != nil {
		return nil, err
	}
	defer holder.Close()
	r.Code = code.Key().Public()
	verdicts := holder.leaveWithAll(ctx, &wire.AskRequest{Grant: code.Grant(trust), Request: c.key.Sign(trust.ID, r), Sample: sample}, asked.Needed)
	var trouble error
	refusals := link.NewPoll[int, string](identity.Faulty(len(verdicts)) + 1)
	for place, err := range verdicts {
		name := trust.Cards()[place].Name
		if err == nil {
			asked.Reached = append(asked.Reached, name)
			continue
		}
		if refusal := link.Refusal(err); refusal != nil {
			refusals.Add(place, refusal.Message)
			if refusals.Agreed() {
				return nil, refusal
			}
		}
		asked.Missed, trouble = append(asked.Missed, name), errors.Join(trouble, fmt.Errorf("%s: %w", name, err))
	}
	if len(asked.Reached) < asked.Needed {
		return nil, fmt.Errorf("%w: %d have the request, and it takes %d; run this again:\n%v", ErrNoAnswer, len(asked.Reached), asked.Needed, trouble)
	}
	return asked, nil
}

// leaveWithAll returns each member's verdict, or its last failure.
func (c *Client) leaveWithAll(ctx context.Context, sent *wire.AskRequest, enough int) []error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	members := c.present().members
	began, verdicts, answered := time.Now(), make([]error, len(members)), make(chan struct{}, len(members))
	sending := progress.Begin(ctx, "sending the request to the members", 0)
	defer sending.End()
	var calls sync.WaitGroup
	for place, m := range members {
		calls.Go(func() {
			for failures := 0; failures == 0 || wait.For(ctx, backoff(failures)); failures++ {
				_, err := m.api.Ask(ctx, sent)
				if failures == 0 || err == nil || ctx.Err() == nil {
					verdicts[place] = err
				}
				if err == nil || link.Refusal(err) != nil {
					answered <- struct{}{}
					return
				}
			}
		})
	}
	go func() {
		for range enough {
			wait.On(ctx, answered)
		}
		wait.For(ctx, stragglersWait+2*time.Since(began)) // a sample on a narrow line takes as long for each
		cancel()
	}()
	calls.Wait()
	return verdicts
}
