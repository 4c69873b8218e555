package client

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"time"

	"github.com/tallyboard/tallyboard/internal/link"
	"github.com/tallyboard/tallyboard/internal/receipt"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// Receipt is a receipt that has been checked in full, and what it proves.
type Receipt struct {
	*receipt.Proved
	// Data is the file that "tallyboard verify" checks.
	Data []byte `json:"-"`
	// CheckTime is how long the check took.
	CheckTime time.Duration `json:"-"`
}

// Receipt returns the receipt of a published submission. A score never changes,
// so the receipt may rest on a checkpoint older than the client's Height.
func (c *Client) Receipt(ctx context.Context, id []byte) (*Receipt, error) {
	roster := c.Trust().Epoch()
	request := &wire.ReceiptRequest{Submission: id, MinHeight: c.Height()}
	return ask(ctx, c, &c.downloads,
		func(ctx context.Context, m *member) (*wire.Body, error) { return m.api.GetReceipt(ctx, request) },
		func(body *wire.Body) (*Receipt, error) {
			began := time.Now()
			proved, err := c.receipts.Verify(body.Data)
			if err != nil {
				return nil, err
			}
			if proved.Score.Submission != hex.EncodeToString(id) {
				return nil, errors.New("the receipt is for another submission")
			}
			if proved.Roster < roster {
				return nil, errors.New("the receipt is signed by members who have handed over")
			}
			c.Remember(proved.Height)
			return &Receipt{Proved: proved, Data: body.Data, CheckTime: time.Since(began)}, nil
		})
}

// Evidence returns a body that is kept with a tally: a report, a share or a set of shares.
// If no member has it, the call lasts until its context ends.
func (c *Client) Evidence(ctx context.Context, tallyID, hash []byte) ([]byte, error) {
	request := &wire.EvidenceRequest{TallyId: tallyID, Hash: hash}
	return ask(ctx, c, &c.downloads,
		func(ctx context.Context, m *member) (*wire.Body, error) {
			body, err := m.api.GetEvidence(ctx, request)
			if refusal := link.Refusal(err); refusal != nil {
				// As few as one honest member may hold a body, so any number of refusals prove nothing.
				return nil, errors.New(refusal.Message)
			}
			return body, err
		},
		func(body *wire.Body) ([]byte, error) {
			if !bytes.Equal(wire.Hash(body.Data), hash) {
				return nil, errors.New("the body has another hash")
			}
			return body.Data, nil
		})
}
