// Package audit checks a consortium's whole public record, as an outsider who trusts no member.
//
// [Run] replays every block through the ledger's rules, and must arrive at the checkpoint that a
// quorum signs today. That shows that the members followed the rules. Since the rules could be
// wrong, a [Record] then checks what they wrote against the promises, with none of their code.
// On a ledger that was upgraded, the replay starts from the last state under the earlier rules: see base.go.
// Last comes the evidence that lies beside the ledger: that of every score, trained model and lie.
package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	longwork "github.com/tallyboard/tallyboard/internal/host/progress"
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
	// ResumedAt is the height up to which an earlier audit had replayed the ledger, and CheckedEarlier counts the
	// scores, jobs and lies whose evidence it had found in order. Neither was fetched again.
	ResumedAt      uint64 `json:"resumed_at,omitempty"`
	CheckedEarlier int64  `json:"checked_earlier,omitempty"`
	// NotReplayed is the blocks of earlier rules whose outcome rests on a quorum's signatures, if there are any.
	NotReplayed *Gap `json:"not_replayed,omitempty"`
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
	// Progress, unless it is empty, is a folder from which the audit goes on, and in which it keeps what it has done.
	// Whoever can write there can make it skip checks.
	Progress string
}

// Run audits the ledger as it is now. An error means that the audit could not be finished,
// and says nothing about the record.
func Run(ctx context.Context, config Config) (*Report, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	a := &auditor{Config: config, store: new(merkletree.Memory), record: NewRecord(), giveUp: giveUp, checkedEarlier: new(atomic.Int64)}
	var err error
	a.progress, err = openProgress(config.Progress, config.Trust.ID)
	if err != nil {
		return nil, err
	}
	defer a.progress.close()
	if err := a.resume(); err != nil {
		return nil, err
	}
	resumedAt := a.at.GetHeight()
	asking, cancel := a.limit(ctx)
	defer cancel()
	current, err := a.Client.Consortium(asking)
	if err != nil {
		return nil, err
	}
	signed := current.At()
	if err := a.begin(ctx); err != nil {
		return nil, err
	}
	replay, err := a.replay(ctx, signed, resumedAt)
	if err != nil {
		return nil, err
	}
	report := &Report{Height: signed.Height, Time: time.UnixMilli(signed.TimeMs).UTC(), Checks: []Check{replay}, ResumedAt: resumedAt}
	if gap := a.record.gap; gap.Base > 0 {
		report.Checks = append(report.Checks, gap.check())
		if gap.After < gap.Base {
			report.NotReplayed = &gap
		}
	}
	if len(replay.Findings) > 0 {
		return report, nil // the rest would be about a state that nobody signed
	}
	report.Checks = append(append(report.Checks, a.record.Check()...), a.scores(ctx), a.models(ctx), a.lies(ctx))
	report.Passed, report.CheckedEarlier = true, a.checkedEarlier.Load()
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
	store  *merkletree.Memory
	at     *wire.Checkpoint
	record *Record
	giveUp context.CancelCauseFunc // ends the audit with an error, and no verdict

	progress       *progress
	checkedEarlier *atomic.Int64
}

func (a *auditor) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if a.Patience == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, a.Patience, fmt.Errorf("%v passed", a.Patience))
}

func (a *auditor) view() *ledger.View { return ledger.NewView(a.at, merkletree.New(a.store)) }

// resume puts the replay where an earlier audit left it, if any did.
func (a *auditor) resume() error {
	at, record, err := a.progress.loadReplay(a.store)
	if at != nil {
		a.at, a.record = at, record
	}
	return err
}

// begin puts a replay that has not come so far at the first state from which this program can run a block.
func (a *auditor) begin(ctx context.Context) error {
	base := a.Client.Generation().UpToUpgrade().Plan().GetBase()
	switch {
	case a.at != nil && (!ledger.IsOld(a.at) || (a.record.gap.Base > 0 && proto.Equal(a.at, base))):
		return nil
	case base != nil:
		return a.crossGap(ctx, base)
	default:
		return a.take(ledger.Genesis(a.Trust))
	}
}

func (a *auditor) take(outcome *ledger.Outcome, err error) error {
	if err != nil {
		return err
	}
	a.store.Apply(outcome.Writes)
	a.at = outcome.Checkpoint
	return a.record.Observe(outcome.Checkpoint, outcome.Writes)
}

func (a *auditor) replay(ctx context.Context, signed *wire.Checkpoint, resumedAt uint64) (Check, error) {
	from, entries, saved := a.at.Height, 0, time.Now()
	if signed.Height < from {
		return Check{}, fmt.Errorf("the members are at height %d, and an earlier audit saw %d; %s", signed.Height, from, otherHistory)
	}
	replaying := longwork.Begin(ctx, "replaying blocks", int(signed.Height-from))
	defer replaying.End()
	var broken error // after which the record may have half a block
	err := a.Client.Blocks(ctx, a.limit, a.at, signed, func(block *wire.Block) error {
		entries += len(block.Entries)
		replaying.Add(1)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		broken = a.take(ledger.Apply(a.store, a.at, block))
		if broken != nil || time.Since(saved) < saveEvery {
			return broken
		}
		defer func() { saved = time.Now() }()
		return a.progress.saveReplay(a.at, a.store, a.record.Past())
	})
	if broken == nil && a.at.Height > from {
		err = errors.Join(err, a.progress.saveReplay(a.at, a.store, a.record.Past()))
	}
	if err != nil && resumedAt > 0 && a.at.Height == from && broken == nil {
		err = fmt.Errorf("%w; if the members are in reach, %s", err, otherHistory)
	}
	check := Check{Name: "replay", Claim: fmt.Sprintf(
		"%d blocks with %d entries, run again from the trust file, give exactly the history and the state that a quorum signed", signed.Height, entries)}
	if from > 0 {
		start := "where an earlier audit stopped"
		if from > resumedAt {
			start = "the upgrade"
		}
		check.Claim = fmt.Sprintf("%d more blocks with %d entries, run from %s, give exactly the history and the state that a quorum signed", signed.Height-from, entries, start)
	}
	a.at.Generation = signed.Generation // which the certificate's recoveries prove, and no block holds
	if !proto.Equal(a.at, signed) {
		check.find("the blocks lead to the state %x, and a quorum signed %x: it broke the rules, or runs other rules than this version", a.at.Root, signed.Root)
	}
	return check, err
}

const otherHistory = "their ledger may not go on from the one that was audited; keep that audit's folder, ask them why, and audit afresh with another"

// once runs a check of the evidence for a record, unless an earlier audit has seen it pass.
func (a *auditor) once(kind string, record proto.Message, check func() error) error {
	encoded := wire.Encode(record)
	if a.progress.has(kind, encoded) {
		a.checkedEarlier.Add(1)
		return nil
	}
	if err := check(); err != nil {
		return err
	}
	if err := a.progress.note(kind, encoded); err != nil {
		a.giveUp(fmt.Errorf("keeping the audit's progress: %w", err))
	}
	return nil
}
