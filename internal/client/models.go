package client

import (
	"bytes"
	"context"
	"encoding/hex"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/quantize"
	"github.com/tallyboard/tallyboard/internal/host/progress"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// HoldModel lets the client check the proofs of inference in a model's receipts, which takes its weights.
// [Client.Send] does this for each model that is proved. The file is never sent anywhere for this.
func (c *Client) HoldModel(file []byte) { c.models.Store(string(wire.Hash(file)), file) }

// HeldModel returns the file with this hash that was submitted to a challenge, or nil if the client
// holds neither that nor an ONNX file that converts to it.
func (c *Client) HeldModel(spec *wire.ChallengeSpec, hash []byte) []byte {
	if file, held := c.models.Load(string(hash)); held {
		return file.([]byte)
	}
	for source, file := range c.models.Range {
		convert, _ := c.converted.LoadOrStore(source.(string)+spec.GetName(), sync.OnceValue(func() [][]byte { return quantize.IntegerFiles(spec, file.([]byte)) }))
		for _, integer := range convert.(func() [][]byte)() {
			if bytes.Equal(wire.Hash(integer), hash) {
				return integer
			}
		}
	}
	return nil
}

// RequireKnownTerms refuses an integer model that does not say what it was made for, unless this very challenge has scored it.
func (c *Client) RequireKnownTerms(ctx context.Context, m *prepare.Model) error {
	if m.Doubt == nil {
		return nil
	}
	b, err := c.Leaderboard(ctx, m.Spec.Name)
	if err != nil {
		return err
	}
	if hash := hex.EncodeToString(wire.Hash(m.File)); slices.ContainsFunc(b.Scores, func(s *score.Score) bool { return s.Model == hash }) {
		return nil
	}
	return wire.Refuse(wire.Reason_REASON_BAD_MODEL, "%v, and has no score in %s; give its ONNX file, or the fitted model", m.Doubt, m.Spec.Name)
}

// IntegerModel returns the integer model that was proved for a submission, given that or its ONNX file, and the challenge's terms.
// It refuses a file that does not give the digest on the ledger.
func (c *Client) IntegerModel(ctx context.Context, number uint64, file []byte) (*wire.ChallengeSpec, *proving.Model, error) {
	t, err := lookUp(ctx, c, aboutTally(number), func(v *ledger.View) (*wire.Tally, error) { return v.Tally(number) })
	if err != nil {
		return nil, nil, err
	}
	submission, err := form.SubmissionOf(t)
	if err != nil {
		return nil, nil, err
	}
	if t.Proof == nil {
		return nil, nil, wire.Refuse(wire.Reason_REASON_NOT_FOUND, "submission %d has no integer model: its inference is not proved, so its own file is what is scored", number)
	}
	challenge, _, err := c.Challenge(ctx, submission.Challenge)
	if err != nil {
		return nil, nil, err
	}
	m, err := proving.ModelOf(challenge.Spec, t, quantize.Submitted(challenge.Spec, submission.Model, file))
	return challenge.Spec, m, err
}

// Terms returns a challenge's terms for converting a model. No amendment changes a scale or a target, so one member's proof of any age will do.
func (c *Client) Terms(ctx context.Context, name string) (*wire.ChallengeSpec, error) {
	if err := identity.CheckName(name); err != nil {
		return nil, err
	}
	found, err := lookUpAnyAge(ctx, c, aboutChallenge(name), c.keepChallenge(name))
	if err != nil && ctx.Err() == nil { // those members may be behind
		found.Challenge, _, err = c.Challenge(ctx, name)
	}
	return found.GetSpec(), err
}

// anyTerms is [Client.Terms], but reads each challenge once.
func (c *Client) anyTerms(ctx context.Context, name string) (*wire.ChallengeSpec, error) {
	if known, isKnown := c.challenges.Load(name); isKnown {
		return known.(knownChallenge).Spec, nil
	}
	return c.Terms(ctx, name)
}

// Convert is [prepare.Convert] for a model that a team is about to send, and gives a flaw as a refusal.
// It asks for the present terms only if older ones do not take the model as an integer model, since limits may have been raised.
func (c *Client) Convert(ctx context.Context, team *identity.Key, challenge string, file []byte) (*prepare.Model, error) {
	c.expect(ctx, team)
	terms, err := c.Terms(ctx, challenge)
	if err != nil {
		return nil, err
	}
	defer progress.Begin(ctx, "admitting and converting the model", 0).End()
	m, flaw := prepare.Convert(terms, file)
	if flaw != nil || (m.Why != nil && terms.Inference != wire.Inference_INFERENCE_OFF) {
		present, _, err := c.Challenge(ctx, challenge)
		if err != nil {
			return nil, err
		}
		if !proto.Equal(present.Spec, terms) {
			m, flaw = prepare.Convert(present.Spec, file)
		}
	}
	if flaw != nil {
		return nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "%v", flaw)
	}
	return m, nil
}
