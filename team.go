package tallyboard

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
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

// Submit sends an ONNX model to a challenge, with a few words for the leaderboard, and returns once it is saved.
//
// With two classes, risks are counted in bins, and these are the standard ones. They suit a model whose risks
// are roughly calibrated. For any other, use [Team.SubmitWithRisks], or [Score.BinsCouldHide] may be large.
//
// If the error is a [*Refusal], nothing was saved. After any other error it may have been: submit the
// same model again to find out, which is safe and takes no more quota.
func (t *Team) Submit(ctx context.Context, challenge string, model []byte, title string) (*Submission, error) {
	return t.submit(ctx, challenge, model, nil, title)
}

// SubmitWithRisks is [Team.Submit] with bins that are fitted to the model. risks are its probabilities of the
// second class on a few thousand records like the hospitals'. Other risks give other bins, which take quota again.
func (t *Team) SubmitWithRisks(ctx context.Context, challenge string, model []byte, risks []float32, title string) (*Submission, error) {
	admitted, _, err := t.client.Challenge(ctx, challenge)
	if err != nil {
		return nil, exported(err)
	}
	return t.submit(ctx, challenge, model, binning.Choose(admitted.Spec, risks, binning.Sample), title)
}

func (t *Team) submit(ctx context.Context, challenge string, model []byte, bins *wire.Bins, title string) (*Submission, error) {
	status, err := t.client.SubmitWithBins(ctx, t.key, challenge, model, bins, title)
	if err != nil {
		return nil, exported(err)
	}
	return &Submission{ID: status.Submission, QuotaLeft: status.QuotaLeft}, nil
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
	// Reason is for programs, and is one of those in docs/api.md, such as "quota" or "bad_model".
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
