package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// Receipt is a receipt that has been checked, and what it proves. Its proofs of inference
// are checked only if the client holds the model: see [Client.HoldModel].
type Receipt struct {
	*receipt.Proved
	// Data is the file that "tallyboard verify" checks.
	Data []byte `json:"-"`
	// CheckTime is how long the check took.
	CheckTime time.Duration `json:"-"`
}

// Receipt returns the receipt of a published submission.
// A score never changes, so the receipt may rest on a checkpoint older than the client's Height.
func (c *Client) Receipt(ctx context.Context, id []byte) (*Receipt, error) {
	return c.receipt(ctx, &wire.ReceiptRequest{Submission: id}, c.sealedReports(false))
}

// ReceiptWithoutInference is [Client.Receipt] for a reader who will never have the model, and so could not check those proofs.
func (c *Client) ReceiptWithoutInference(ctx context.Context, id []byte) (*Receipt, error) {
	return c.receipt(ctx, &wire.ReceiptRequest{Submission: id, WithoutInference: true}, c.sealedReports(true))
}

// StepReceipt returns the receipt of a published step of a centred round. It refuses any other tally as not found.
func (c *Client) StepReceipt(ctx context.Context, number uint64) (*Receipt, error) {
	t, err := lookUp(ctx, c, aboutTally(number), func(v *ledger.View) (*wire.Tally, error) { return v.Tally(number) })
	if t.GetStep() == nil || t.Result == nil {
		return nil, cmp.Or[error](err, wire.Refuse(wire.Reason_REASON_NOT_FOUND, "tally %d is no published step of a centred round", number))
	}
	return c.Receipt(ctx, t.Id)
}

// ShortReceipt is [Client.Receipt] for a short one, which takes the hospitals' proofs on the members' word.
func (c *Client) ShortReceipt(ctx context.Context, id []byte) (*Receipt, error) {
	return c.receipt(ctx, &wire.ReceiptRequest{Submission: id, Short: true}, nil)
}

// A reportSource gives the reports of a receipt in outline.
type reportSource func(context.Context, *outline) ([][]byte, error)

func (c *Client) sealedReports(withoutInference bool) reportSource {
	return func(ctx context.Context, o *outline) ([][]byte, error) {
		return c.reports(ctx, &link.Pieces{WithoutInference: withoutInference}, o.tally.Number, o.tally.GetSeal().GetReports(), true)
	}
}

// receipt asks for a receipt in outline and without its reports, unless it is a short one.
func (c *Client) receipt(ctx context.Context, request *wire.ReceiptRequest, reports reportSource) (*Receipt, error) {
	roster, id := c.Trust().Epoch(), request.Submission
	request.MinHeight, request.WithoutReports, request.Outline = c.Height(), true, !request.Short
	fetched, err := ask(ctx, c, &c.downloads,
		outlineGetter(request),
		func(blob *wire.Blob) (checked *Receipt, _ error) {
			if request.Short {
				return c.verify(blob.Data, request, roster)
			}
			err := c.complete(ctx, blob.Data, id, reports, func(whole []byte) (err error) {
				checked, err = c.verify(whole, request, roster)
				return err
			})
			return checked, err
		})
	if err == nil {
		err = c.witness(ctx, fetched.mark())
	}
	if err != nil {
		return nil, err
	}
	return fetched, nil
}

// verify checks that a receipt is the one that was asked for. It must be signed by the roster of this epoch or a later one.
func (c *Client) verify(data []byte, asked *wire.ReceiptRequest, roster uint32) (*Receipt, error) {
	began, options := time.Now(), receipt.Options{AllowShort: asked.Short}
	if !asked.WithoutInference { // or a model that is held would make every honest answer false
		options.FindModel = c.HeldModel
	}
	proved, err := c.receipts.VerifyStream(bytes.NewReader(data), options)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(proved.ID, asked.Submission) {
		return nil, errAnotherReceipt
	}
	if proved.WithoutInference && !asked.WithoutInference && !asked.Short {
		return nil, receipt.ErrWithoutInference
	}
	if proved.Roster < roster {
		return nil, errors.New("the receipt is signed by members who have handed over")
	}
	return &Receipt{Proved: proved, Data: data, CheckTime: time.Since(began)}, nil
}

func (r *Receipt) mark() mark {
	return mark{Seen: link.Seen{Height: r.Height, History: r.History}, generation: string(r.Generation)}
}

var errAnotherReceipt = errors.New("the receipt is for another submission")

// unproved turns a refusal of a blob into a plain failure. As few as one honest member may hold
// a blob, so any number of refusals prove nothing, unless they are about the whole ledger.
func unproved(err error) error {
	if refusal := link.Refusal(err); refusal != nil && refusal.Reason != wire.Reason_REASON_FORK {
		return errors.New(refusal.Message)
	}
	return err
}

// Evidence returns a blob that is kept with a tally: a report, a share or a set of shares.
// If no member has it, the call lasts until its context ends.
func (c *Client) Evidence(ctx context.Context, tallyID, hash []byte) ([]byte, error) {
	request := &wire.EvidenceRequest{TallyId: tallyID, Hash: hash}
	return ask(ctx, c, &c.downloads,
		func(ctx context.Context, m *member) (*wire.Blob, error) {
			blob, err := m.api.GetEvidence(ctx, request)
			return blob, unproved(err)
		},
		func(blob *wire.Blob) ([]byte, error) {
			if !bytes.Equal(wire.Hash(blob.Data), hash) {
				return nil, errors.New("the blob has another hash")
			}
			return blob.Data, nil
		})
}
