package client

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// HoldModel lets the client check the proofs of inference in a model's receipts, which takes its weights.
// [Client.Submit] does this for each model that is proved. The file is never sent anywhere for this.
func (c *Client) HoldModel(file []byte) { c.models.Store(string(wire.Hash(file)), file) }

// HeldModel returns the file with this hash, or nil if the client does not hold it.
func (c *Client) HeldModel(hash []byte) []byte {
	held, _ := c.models.Load(string(hash))
	file, _ := held.([]byte)
	return file
}

// IntegerModel returns the integer model that was proved for a submission, given its file, and the challenge's terms.
// It refuses a file that does not give the digest on the ledger.
func (c *Client) IntegerModel(ctx context.Context, number uint64, file []byte) (*wire.ChallengeSpec, *proving.Model, error) {
	t, err := lookUp(ctx, c, aboutTally(number), func(v *ledger.View) (*wire.Tally, error) { return v.Tally(number) })
	if err != nil {
		return nil, nil, err
	}
	submission, err := ledger.SubmissionOf(t)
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
	m, err := proving.ModelOf(challenge.Spec, t, file)
	return challenge.Spec, m, err
}
