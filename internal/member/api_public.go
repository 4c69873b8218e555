package member

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/receipt"
	"github.com/tallyboard/tallyboard/internal/replica"
	"github.com/tallyboard/tallyboard/internal/wire"
)

const (
	// ledgerPatience is how long a request waits for the ledger before it sends the caller elsewhere.
	ledgerPatience = 10 * time.Second
	maxPageBytes   = 4 << 20
)

type publicAPI struct{ *member }

// catchUp returns once this member's answers cannot take the caller, or anyone, back in time (rule 10).
func (m *member) catchUp(ctx context.Context, minHeight uint64) error {
	if err := m.replica.Confirm(ctx); err != nil {
		return err
	}
	return m.replica.Reach(ctx, minHeight)
}

func (api publicAPI) Read(ctx context.Context, request *wire.ReadRequest) (*wire.Witness, error) {
	if err := api.catchUp(ctx, request.MinHeight); err != nil {
		return nil, err
	}
	return api.replica.Prove(func(v *ledger.View) error { return v.Answer(request.Query) })
}

func (api publicAPI) Watch(ctx context.Context, request *wire.ReadRequest, stream *connect.ServerStream[wire.Witness]) error {
	if err := api.replica.Reach(ctx, request.MinHeight); err != nil {
		return err
	}
	for sent := replica.Mark(nil); ; {
		certified := api.replica.Certified()
		var witness *wire.Witness
		err := api.replica.ReadCertified(func(v *ledger.View, reading *replica.Reading) (err error) {
			if reading.Unchanged(sent) {
				return nil
			}
			if err = v.Answer(request.Query); err != nil {
				return err
			}
			if sent, err = reading.Mark(); err == nil {
				witness, err = reading.Witness()
			}
			return err
		})
		if witness != nil && err == nil {
			err = stream.Send(witness)
		}
		if err != nil {
			return err
		}
		select {
		case <-certified:
		case <-ctx.Done():
			return nil
		}
	}
}

func (api publicAPI) Submit(ctx context.Context, request *wire.SubmitRequest) (*wire.Witness, error) {
	var offer *ledger.Request
	check := func() (err error) {
		offer, err = api.checkOffer(request.Submission)
		return err
	}
	if err := api.firmly(ctx, check); err != nil {
		return nil, err
	}
	if !offer.Saved {
		if err := admit(offer, request.Model); err != nil {
			return nil, err
		}
		api.mesh.Relay(api.life, request)
		if err := api.vouchOffer(request.Submission, offer, request.Model); err != nil {
			return nil, err
		}
	}
	return api.awaitSaved(ctx, request.Submission, offer.ID)
}

// awaitSaved returns the proof that a submission is saved, or the refusal if it lost a race for quota.
func (m *member) awaitSaved(ctx context.Context, signed *wire.Signed, id []byte) (witness *wire.Witness, err error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	for {
		certified := m.replica.Certified()
		err := m.replica.ReadCertified(func(v *ledger.View, reading *replica.Reading) (err error) {
			if _, err = v.Submission(id); err == nil {
				if err = v.Answer(&wire.Query{About: &wire.Query_Submission{Submission: id}}); err == nil {
					witness, err = reading.Witness()
				}
			}
			return err
		})
		if err == nil {
			return witness, nil
		}
		if _, err := m.checkOffer(signed); err != nil {
			return nil, err
		}
		select {
		case <-certified:
		case <-ctx.Done():
			return nil, errors.New("the submission is not saved yet, which takes a quorum of members; sending it again is safe")
		}
	}
}

func (api publicAPI) Post(ctx context.Context, signed *wire.Signed) (*wire.Moment, error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	entry := wire.Encode(signed)
	// Trying it first keeps strangers' entries, and mistakes, out of the blocks.
	if err := api.firmly(ctx, func() error { return api.replica.Try(entry) }); err != nil {
		return nil, err
	}
	parcel := api.courier.send(entry)
	if err := parcel.wait(ctx); err != nil {
		return nil, err
	}
	return parcel.at, api.replica.Reach(ctx, parcel.at.Height)
}

func (api publicAPI) GetReceipt(ctx context.Context, request *wire.ReceiptRequest) (*wire.Body, error) {
	if err := api.replica.Reach(ctx, request.MinHeight); err != nil {
		return nil, err
	}
	var (
		t *wire.Tally
		r = new(wire.Receipt)
	)
	// A score never changes, so a member that has it need not confirm that it is current.
	err := api.firmly(ctx, func() (err error) {
		t, err = read(api.replica, func(v *ledger.View) (*wire.Tally, error) { return v.Submission(request.Submission) })
		if err == nil {
			r.Witness, err = api.replica.Prove(func(v *ledger.View) error {
				records, err := receipt.Read(v, t.Number)
				if err == nil {
					t = records.Tally
				}
				return err
			})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	r.Tally = t.Number
	if r.Reports, r.Shares, err = api.evidenceOf(ctx, t); err != nil {
		return nil, err
	}
	return &wire.Body{Data: wire.Encode(r)}, nil
}

func (api publicAPI) GetBoard(ctx context.Context, request *wire.BoardRequest) (*wire.BoardPage, error) {
	if err := api.catchUp(ctx, request.MinHeight); err != nil {
		return nil, err
	}
	page := new(wire.BoardPage)
	return page, api.replica.ReadCertified(func(v *ledger.View, reading *replica.Reading) (err error) {
		if err := v.Answer(&wire.Query{About: &wire.Query_Challenge{Challenge: request.Challenge}}); err != nil {
			return err
		}
		if page.Witness, err = reading.Witness(); err != nil {
			return err
		}
		board, err := v.Board(request.Challenge)
		for n, size := request.From, 0; err == nil && n < board.Rows && size < maxPageBytes; n++ {
			var row []byte
			row, err = v.EncodedRow(request.Challenge, n)
			page.Rows, size = append(page.Rows, row), size+len(row)
		}
		return err
	})
}

func (api publicAPI) GetBlocks(_ context.Context, request *wire.BlocksRequest) (*wire.Blocks, error) {
	blocks, err := api.replica.Blocks(request.From, request.To)
	return &wire.Blocks{Blocks: blocks}, err
}

func (api publicAPI) GetEvidence(_ context.Context, request *wire.EvidenceRequest) (*wire.Body, error) {
	pack, err := hashOf(request.TallyId)
	if err != nil {
		return nil, err
	}
	hash, err := hashOf(request.Hash)
	if err != nil {
		return nil, err
	}
	body, err := api.evidence.Get(pack, hash)
	return &wire.Body{Data: body}, err
}
