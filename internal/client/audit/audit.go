// Package audit checks a consortium's whole public record, as an outsider who trusts no member.
//
// [Run] replays every block through the ledger's rules, and must arrive at the checkpoint that a
// quorum signs today. That shows that the members followed the rules. Since the rules could be
// wrong, a [Record] then checks what they wrote against the promises, with none of their code.
// Last comes the evidence that lies beside the ledger: that of every score, trained model and lie.
package audit

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Report is what an audit found.
type Report struct {
	Passed bool      `json:"passed"`
	Height uint64    `json:"height"`
	Time   time.Time `json:"time"`
	Checks []Check   `json:"checks"`
}

// Check is one thing that was checked. It passed if it has no findings.
type Check struct {
	Name string `json:"name"`
	// Claim is what holds if there are no findings.
	Claim    string   `json:"claim"`
	Findings []string `json:"findings,omitempty"`
}

func (c *Check) find(format string, args ...any) {
	c.Findings = append(c.Findings, fmt.Sprintf(format, args...))
}

// Config is what an audit needs.
type Config struct {
	Trust  *identity.Trust
	Client *client.Client
	// Patience is how long to keep trying members for any one answer or piece of evidence.
	// Evidence that nobody gives in that time is a finding, if the members are in reach. With 0 there is no limit.
	Patience time.Duration
}

// Run audits the ledger as it is now. An error means that the audit could not be finished,
// and says nothing about the record.
func Run(ctx context.Context, config Config) (*Report, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	a := &auditor{Config: config, store: new(merkle.Memory), record: NewRecord(), giveUp: giveUp}
	asking, cancel := a.limit(ctx)
	defer cancel()
	current, err := a.Client.Consortium(asking)
	if err != nil {
		return nil, err
	}
	signed := current.At()
	replay, err := a.replay(ctx, signed)
	if err != nil {
		return nil, err
	}
	report := &Report{Height: signed.Height, Time: time.UnixMilli(signed.TimeMs).UTC(), Checks: []Check{replay}}
	if len(replay.Findings) > 0 {
		return report, nil // the rest would be about a state that nobody signed
	}
	report.Checks = append(append(report.Checks, a.record.Check()...), a.scores(ctx), a.models(ctx), a.lies(ctx))
	report.Passed = true
	for _, check := range report.Checks {
		report.Passed = report.Passed && len(check.Findings) == 0
	}
	if ctx.Err() == nil {
		return report, nil
	}
	if report.Passed {
		return nil, context.Cause(ctx)
	}
	// What was found stands, or members could escape it by falling silent. The other checks may be unfinished.
	report.Checks = slices.DeleteFunc(report.Checks, func(c Check) bool { return len(c.Findings) == 0 })
	return report, nil
}

type auditor struct {
	Config
	store  *merkle.Memory
	at     *wire.Checkpoint
	record *Record
	giveUp context.CancelCauseFunc // ends the audit with an error, and no verdict
}

func (a *auditor) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if a.Patience == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, a.Patience, fmt.Errorf("%v passed", a.Patience))
}

func (a *auditor) view() *ledger.View { return ledger.NewView(a.at, merkle.New(a.store)) }

func (a *auditor) replay(ctx context.Context, signed *wire.Checkpoint) (Check, error) {
	take := func(outcome *ledger.Outcome, err error) error {
		if err != nil {
			return err
		}
		a.store.Apply(outcome.Writes)
		a.at = outcome.Checkpoint
		return a.record.Observe(outcome.Checkpoint, outcome.Writes)
	}
	if err := take(ledger.Genesis(a.Trust)); err != nil {
		return Check{}, err
	}
	entries := 0
	err := a.Client.BlocksWithin(ctx, a.limit, a.at, signed, func(block *wire.Block) error {
		entries += len(block.Entries)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return take(ledger.Apply(a.store, a.at, block))
	})
	check := Check{Name: "replay", Claim: fmt.Sprintf(
		"%d blocks with %d entries, run again from the trust file, give exactly the history and the state that a quorum signed", signed.Height, entries)}
	a.at.Generation = signed.Generation // which the certificate's recoveries prove, and no block holds
	if !proto.Equal(a.at, signed) {
		check.find("the blocks lead to the state %x, and a quorum signed %x: it broke the rules, or runs other rules than this version", a.at.Root, signed.Root)
	}
	return check, err
}
