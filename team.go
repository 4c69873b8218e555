package tallyboard

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Team submits models under one team's key. It is safe for concurrent use.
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
	c, err := client.New(trust.file, key, link.Routes{})
	if err != nil {
		return nil, err
	}
	return &Team{key: key, client: c}, nil
}

// Close drops the connections. No call may be under way.
func (t *Team) Close() { t.client.Close() }

// Submission is a model that the ledger has saved, and will never lose.
type Submission struct {
	// ID is what [Team.Wait] and the command "tallyboard status" take.
	ID string
	// QuotaLeft is how many more the team may submit today.
	QuotaLeft int
}

// Entry is what a team submits.
type Entry struct {
	Challenge string
	// Title is a few words for the leaderboard.
	Title string
	// Model is an ONNX file, as docs/reference/models.md describes.
	Model []byte
	// Risks are the model's risks on some records like the hospitals', such as a validation set. They stay on
	// this machine. With two classes, scores are counted in bins of risk, and AUROC is right only if those suit the model.
	// Risks may be left out if the challenge has sample data and the model's inference can be proved.
	Risks []float32
	// Outputs are the labels that the model's outputs are for, in their order. A challenge with several targets
	// needs them, unless the outputs have those names in the file.
	Outputs []string
}

// Submit sends a model to a challenge, and returns once it is saved. Unlike the command
// "tallyboard submit", it does not try the model first, so run "tallyboard model check" on each new kind of model.
//
// If the error is a [*Refusal], nothing was saved. After any other error it may have been: submit the
// same entry again to find out, which is safe and takes no more quota.
func (t *Team) Submit(ctx context.Context, e Entry) (*Submission, error) {
	bins, err := t.chooseBins(ctx, e)
	if err != nil {
		return nil, exported(err)
	}
	status, err := t.client.SubmitWithBins(ctx, t.key, e.Challenge, e.Model, bins, e.Title)
	if err != nil {
		return nil, exported(err)
	}
	return &Submission{ID: status.Submission, QuotaLeft: status.QuotaLeft}, nil
}

// chooseBins fits the bins to the entry's risks, or else to those that its integer model gives on the challenge's sample.
func (t *Team) chooseBins(ctx context.Context, e Entry) (*wire.Bins, error) {
	admitted, _, err := t.client.Challenge(ctx, e.Challenge)
	if err != nil {
		return nil, err
	}
	spec := admitted.Spec
	if err := checkOrder(spec, e); err != nil {
		return nil, err
	}
	if target.WithBins(target.Tables(spec.Targets)) == 0 || (len(e.Risks) > 0 && spec.Sample == nil) {
		return binning.ChooseAll(spec, e.Risks), checkRisks(spec, e.Risks)
	}
	if len(e.Risks) > 0 {
		sample, err := t.client.SampleRecords(ctx, spec) // whose labels show how common each outcome is
		if err != nil {
			return nil, err
		}
		return binning.ChooseAllOn(spec, e.Risks, sample.Rows()), checkRisks(spec, e.Risks)
	}
	admission, err := proving.Admit(spec, e.Model, nil)
	if err != nil {
		return nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "%v", err)
	}
	if spec.Sample == nil || admission.Proved == nil {
		return nil, wire.Refuse(wire.Reason_REASON_MALFORMED, "the bins of risk cannot be fitted to this model here; give its Risks on some records")
	}
	sample, err := t.client.SampleRecords(ctx, spec)
	if err != nil {
		return nil, err
	}
	integers, err := challenge.Integers(spec, challenge.ForBins(spec, sample))
	if err != nil {
		return nil, err
	}
	return binning.ChooseAllOn(spec, admission.Proved.Risks(integers), sample.Rows()), checkRisks(spec, admission.Proved.Outputs(integers))
}

// checkOrder refuses a model of several targets unless it is known to have them in the challenge's order.
func checkOrder(spec *wire.ChallengeSpec, e Entry) error {
	if len(spec.Targets) == 1 {
		return nil
	}
	m, err := model.Admit(e.Model, model.TaskOf(spec))
	if err != nil {
		return wire.Refuse(wire.Reason_REASON_BAD_MODEL, "%v", err)
	}
	switch named, err := m.NamesItsTargets(e.Outputs); {
	case err != nil:
		return wire.Refuse(wire.Reason_REASON_BAD_MODEL, "the model was not sent, because %v", err)
	case !named:
		return wire.Refuse(wire.Reason_REASON_BAD_MODEL, "the model's outputs are not named after the targets; give Outputs, with the labels that they are for")
	}
	return nil
}

// mostHeld is the share of a model's risks that may lie outside 0 to 1. They are counted as 0 or 1, and so lose their order.
const mostHeld = 0.05

// checkRisks refuses a raw logit. It takes what [binning.ChooseAll] does.
func checkRisks(spec *wire.ChallengeSpec, outputs []float32) error {
	tables := slices.DeleteFunc(target.Tables(spec.Targets), func(t target.Table) bool { return !t.HasBins() })
	held := make([]float64, len(tables))
	for i := 0; i < len(outputs) && len(tables) > 0; i++ {
		t := i % len(tables)
		if tables[t].Kind == target.Risk && (outputs[i] < -1e-4 || outputs[i] > 1+1e-4) {
			held[t]++
		}
		if held[t] > mostHeld*float64(len(outputs)/len(tables)) {
			return wire.Refuse(wire.Reason_REASON_BAD_MODEL, "many of the model's risks are outside 0 to 1, so its AUROC would be far off; if it gives a logit, end it with a Sigmoid")
		}
	}
	return nil
}

// Wait returns a submission's score as soon as it is published, with its receipt checked. The proofs
// of inference are checked too if this Team submitted the model.
func (t *Team) Wait(ctx context.Context, id string) (*Score, error) {
	binary, err := hex.DecodeString(id)
	if err != nil || len(binary) != wire.HashSize {
		return nil, fmt.Errorf("%.80q is not the id of a submission; give the ID that Submit returned", id)
	}
	checked, err := t.client.Wait(ctx, binary, nil)
	if err != nil {
		return nil, exported(err)
	}
	return scoreOf(checked.Proved, checked.Data)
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
