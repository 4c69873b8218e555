package tallyboard

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/pairfile"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/trial"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Team submits models under one team's key. It is safe for concurrent use.
//
// Like the command line, it keeps each change of members and the greatest height that it has seen in the folder TALLYBOARD_STATE,
// or ~/.local/state/tallyboard, so that a later run takes no word from former members. If that cannot be written or is closed to this user,
// each run starts from the trust file.
//
// Its calls wait out any trouble with the network or the members, so give each a context that ends.
type Team struct {
	key    *identity.Key
	client *client.Client
}

// NewTeam returns the team whose private key is in a file. It connects on first use.
func NewTeam(trust *Trust, keyFile string) (*Team, error) {
	key, err := identity.ReadKey(keyFile)
	if err != nil {
		return nil, err
	}
	resumed, err := client.ResumeTrust(trust.file)
	if err != nil {
		return nil, err
	}
	c, err := client.New(resumed, key, link.Routes{})
	if err != nil {
		return nil, err
	}
	t := &Team{key: key, client: c}
	t.keep()
	return t, nil
}

// keep never fails a call: the call's answer stands, and a program may have no disk.
func (t *Team) keep() { _ = t.client.Keep() }

// Close drops the connections. No call may be under way.
func (t *Team) Close() { t.client.Close() }

// Submission is a model that the ledger has saved, and will never lose.
type Submission struct {
	// ID is what [Team.Wait] and the command "tallyboard status" take.
	ID string
	// Left is how many more the team may submit to this challenge today, within its quota and any privacy budget.
	Left int
	// QuotaLeft is what remains of the day's quota, which all challenges share.
	QuotaLeft int
	// Model is the file that was sent, and is scored. If inference is proved, that is the entry's integer model.
	// Keep it with the receipt: [Trust.Verify] takes it, and "tallyboard model export" writes it as ONNX.
	Model []byte
	// OnlyForFinal means that it gets no score before the close, when [Team.Wait] gives that of the final, if it counts there.
	OnlyForFinal bool
	// In a challenge with a final, Counts says whether this is the team's model there, and Closes is when that is scored. Final has both in words.
	Counts bool
	Closes time.Time
	Final  string
	// Warnings say what the trial could not check, and what [Entry.Force] overruled.
	Warnings []string
}

// Entry is what a team submits.
type Entry struct {
	Challenge string
	// Title is a few words for the leaderboard.
	Title string
	// Model is an ONNX file, as docs/reference/models.md describes, or an earlier [Submission.Model].
	Model []byte
	// Sample is the path of some records like the hospitals', to try the model on and to fit its bins to, as for "tallyboard submit --sample".
	// They stay on this machine. It may be left out if the challenge has sample data.
	Sample string
	// Risks are the model's risks on some such records, for fitting its bins where it cannot be run. Nothing can check them, so they need Force.
	// With several outputs that have bins, give all of one record's in their order, and then the next record's.
	Risks []float32
	// Outputs are the labels that the model's outputs are for, in their order. A challenge with several targets
	// needs them, unless the outputs have those names in the file.
	Outputs []string
	// Force is "tallyboard submit --force", and overrules the reasons that a refusal lists, which are then the [Submission.Warnings].
	// Beside Risks, it overrules no mistake in the model. The gain was not measured. It is off because the score
	// can then be far off or lack figures, and still takes quota. Set it if the trial is wrong. See journal/bugs/F460-the-go-package-tried-no-model.md.
	Force bool
}

// Submit sends a model to a challenge, and returns once it is saved. Like the command "tallyboard submit", it first tries
// the model on a sample, and refuses one with a mistake, such as a raw logit. It has no sandbox, so it runs the file with the onnxruntime
// of the Python in TALLYBOARD_PYTHON or on the path. With no such Python, it tries the integer model of one that is proved, and refuses any other.
//
// If the error is a [*Refusal], nothing was saved. After any other error it may have been: submit the
// same entry again to find out, which is safe and takes no more quota.
func (t *Team) Submit(ctx context.Context, e Entry) (*Submission, error) {
	defer t.keep()
	m, tried, err := t.prepare(ctx, e)
	if err != nil {
		return nil, exported(err)
	}
	return t.send(ctx, e, m.File, tried, e.Model)
}

// Compare is [Team.Submit] for two models, which are scored on the same patients. The score has only a [Score.Comparison], and is never ranked.
// It takes as much quota and privacy budget as one submission, and has the first entry's challenge and title.
func (t *Team) Compare(ctx context.Context, first, second Entry) (*Submission, error) {
	defer t.keep()
	if second.Challenge != "" && second.Challenge != first.Challenge {
		return nil, exported(wire.Refuse(wire.Reason_REASON_MALFORMED, "two models are compared in one challenge, and these entries name two"))
	}
	t.client.FindNear(ctx)
	admitted, _, err := t.client.Challenge(ctx, first.Challenge)
	if err != nil {
		return nil, exported(err)
	}
	models, err := prepare.ConvertPair(admitted.Spec, first.Model, second.Model)
	if err != nil {
		return nil, exported(badModel(err))
	}
	var each [2]fitted
	for i, e := range []Entry{first, second} {
		each[i], err = t.fit(ctx, models[i], e)
		if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
			err = wire.Refuse(refusal.Reason, "%v", pairfile.Blame(i, len(models), err))
		}
		if err != nil {
			return nil, exported(err)
		}
	}
	pair, err := prepare.Pair(admitted.Spec, models, [2]*wire.Bins{each[0].bins, each[1].bins})
	if err != nil {
		return nil, exported(badModel(err))
	}
	return t.send(ctx, first, pair.File, fitted{pair.Bins, slices.Concat(each[0].warnings, each[1].warnings)}, first.Model, second.Model)
}

func badModel(err error) error { return wire.Refuse(wire.Reason_REASON_BAD_MODEL, "%v", err) }

func (t *Team) send(ctx context.Context, e Entry, file []byte, tried fitted, sources ...[]byte) (*Submission, error) {
	status, err := t.client.Send(ctx, t.key, e.Challenge, file, tried.bins, e.Title, sources...)
	if err != nil {
		return nil, exported(err)
	}
	saved := &Submission{ID: status.Submission, Left: status.Left, QuotaLeft: status.QuotaLeft, Model: status.File, Warnings: tried.warnings}
	if f := status.Final; f != nil {
		saved.OnlyForFinal, saved.Counts, saved.Closes, saved.Final = status.Stage == ledger.Entered, f.Counts == status.Tally, f.Closes, f.Words
	}
	return saved, nil
}

// fitted is what a model that may be sent has from its trial.
type fitted struct {
	bins     *wire.Bins
	warnings []string
}

// prepare converts the entry's model, and fits its bins.
func (t *Team) prepare(ctx context.Context, e Entry) (*prepare.Model, fitted, error) {
	m, err := t.client.Convert(ctx, t.key, e.Challenge, e.Model)
	if err != nil {
		return nil, fitted{}, err
	}
	tried, err := t.fit(ctx, m, e)
	return m, tried, err
}

// fit tries a model as the command line does.
func (t *Team) fit(ctx context.Context, m *prepare.Model, e Entry) (_ fitted, err error) {
	o := trial.Options{Doubt: t.client.RequireKnownTerms(ctx, m)}
	if o.Doubt != nil && wire.ReasonOf(o.Doubt) != wire.Reason_REASON_BAD_MODEL {
		return fitted{}, o.Doubt
	}
	if err := m.CheckRisks(e.Risks); err != nil {
		return fitted{}, badModel(err)
	}
	if len(e.Risks) > 0 {
		o.Predictions = e.Risks
	}
	if len(m.Spec.Targets) > 1 {
		o.Outputs = e.Outputs
	}
	if m.Spec.Sample != nil {
		o.Sample, err = t.client.SampleRecordsInProcess(ctx, m.Spec)
	}
	if err != nil && wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND { // its organiser may not have published it
		return fitted{}, err
	}
	if e.Sample != "" {
		o.Public = o.Sample
		o.Sample, err = challenge.LoadSampleInProcess(e.Sample, m.Spec)
		if err != nil {
			return fitted{}, wire.Refuse(wire.Reason_REASON_MALFORMED, "the entry's Sample: %v", err)
		}
	}
	return tryHere(ctx, m, o, e.Force)
}

// asFields words the command line's advice for an [Entry].
var asFields = strings.NewReplacer("add --force", "set Force", "--force", "Force", "--sample", "Sample", "--outputs", "Outputs", ", or outputs= in Python", "")

func tryHere(ctx context.Context, m *prepare.Model, o trial.Options, force bool) (fitted, error) {
	result, err := trial.Machine{}.Run(ctx, m, o)
	if ctx.Err() != nil {
		return fitted{}, context.Cause(ctx)
	}
	bins, err := result.Verdict(m, o, err, force)
	if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
		return fitted{}, wire.Refuse(refusal.Reason, "%s", asFields.Replace(refusal.Message))
	}
	if err != nil {
		return fitted{}, errors.New(asFields.Replace(err.Error()))
	}
	for i, warning := range result.Warnings {
		result.Warnings[i] = asFields.Replace(warning)
	}
	return fitted{bins, result.Warnings}, nil
}

// Wait returns a submission's score as soon as it is published, with its receipt checked. The proofs
// of inference are checked too if this Team submitted the model.
func (t *Team) Wait(ctx context.Context, id string) (*Score, error) {
	defer t.keep()
	binary, err := parseID(id)
	if err != nil {
		return nil, err
	}
	checked, err := t.client.Wait(ctx, binary, nil)
	if err != nil {
		return nil, exported(err)
	}
	return scoreOf(checked.Proved, checked.Data)
}

func parseID(id string) ([]byte, error) {
	binary, err := hex.DecodeString(id)
	if err != nil || len(binary) != wire.HashSize {
		return nil, fmt.Errorf("%.80q is not the id of a submission; give the ID that Submit returned", id)
	}
	return binary, nil
}

// Refusal is the consortium's answer that a request changed nothing.
type Refusal struct {
	// Reason is for programs, and is one of those in docs/reference/api.md, such as "quota" or "bad_model".
	Reason string
	// Message is for people, and says what to do next.
	Message string
}

func (r *Refusal) Error() string { return r.Message }

// exported turns the wire's refusal into this package's.
func exported(err error) error {
	if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
		return &Refusal{Reason: wire.EnumName(refusal.Reason), Message: refusal.Message}
	}
	return err
}
