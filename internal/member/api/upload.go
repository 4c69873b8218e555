package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/tallies"
	"github.com/tallyboard/tallyboard/internal/protocol/compress"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (api publicAPI) PutPart(ctx context.Context, part *wire.ModelPart) (*wire.Held, error) {
	u := api.Tallies.FindUpload(part.Ticket)
	if u == nil && part.Submission != nil {
		var request *ledger.Request
		err := api.byLatestTerms(ctx, part.Submission, func() (err error) {
			request, u, err = api.openUpload(ctx, part.Submission, part.Ticket)
			return err
		})
		if err != nil {
			return nil, err
		}
		if request.Saved {
			return &wire.Held{Bytes: request.Submission.ModelBytes}, nil
		}
	}
	if part.Compressed && u != nil {
		if err := api.expand(ctx, part); err != nil {
			return nil, err
		}
	}
	if len(part.Data) > 0 {
		if err := api.put(ctx, u, int(part.Offset), part.Data); err != nil {
			return nil, err
		}
	}
	return &wire.Held{Bytes: uint32(u.Held())}, nil
}

func (api publicAPI) expand(ctx context.Context, part *wire.ModelPart) error {
	if err := accountOf(ctx).grow(link.UploadPartBytes); err != nil {
		return err
	}
	return api.inTurn(ctx, func() (err error) {
		part.Data, err = compress.ExpandPart(part.Data, link.UploadPartBytes)
		if err != nil {
			return wire.Refuse(wire.Reason_REASON_MALFORMED, "%v; send this part as it is", err)
		}
		return nil
	})
}

func (api publicAPI) checkOffer(ctx context.Context, signed *wire.Signed) (request *ledger.Request, _ error) {
	check := func() (err error) {
		request, err = api.Tallies.CheckOffer(signed)
		return err
	}
	err := api.firmly(ctx, func() error { return api.inTurn(ctx, check) })
	return request, err
}

// openUpload returns no upload for a submission that is saved.
func (api publicAPI) openUpload(ctx context.Context, signed *wire.Signed, ticket []byte) (*ledger.Request, *tallies.Upload, error) {
	request, err := api.checkOffer(ctx, signed)
	if err != nil || request.Saved {
		return request, nil, err
	}
	if err := api.Tallies.CheckTicket(request, ticket); err != nil {
		return nil, nil, err
	}
	u, err := api.Tallies.OpenUpload(request, ticket)
	return request, u, err
}

// put holds large models to the rate that they share. The start of a model is not, so that no ordinary one waits behind them.
func (api publicAPI) put(ctx context.Context, u *tallies.Upload, offset int, part []byte) error {
	for offset > wire.PulledModelBytes && u != nil {
		rest := api.limits.uploaded.Take("", len(part))
		if rest == 0 {
			break
		}
		if !wait.For(ctx, max(rest, 10*time.Millisecond)) {
			return errNoRoom()
		}
	}
	return u.Put(ctx, offset, part)
}

// takeUploaded is [publicAPI.take] for a model that comes in parts.
func (api publicAPI) takeUploaded(ctx context.Context, sent *wire.SubmitRequest) (id []byte, _ error) {
	request, u, err := api.openUpload(ctx, sent.Submission, sent.Ticket)
	if err != nil {
		return nil, err
	}
	if request.Saved {
		return request.ID, nil
	}
	if !request.Submission.IsLarge() {
		if err := accountOf(ctx).grow(int(request.Submission.ModelBytes)); err != nil {
			return nil, err
		}
	}
	return request.ID, u.Finish(ctx, request, func(model []byte) error {
		_, err := api.take(ctx, &wire.SubmitRequest{Submission: sent.Submission, Model: model})
		return err
	})
}

// Upload is for programs that follow the documents of version 1. It is an upload whose ticket nobody knows, and so cannot resume.
func (api publicAPI) Upload(ctx context.Context, stream *connect.ClientStream[wire.SubmitRequest]) (*wire.Empty, error) {
	if !stream.Receive() {
		return nil, cmp.Or(stream.Err(), wire.Refuse(wire.Reason_REASON_MALFORMED, "an upload begins with its submission"))
	}
	signed := stream.Msg().Submission
	return new(wire.Empty), api.byLatestTerms(ctx, signed, func() error { return api.upload(ctx, signed, stream) })
}

func (api publicAPI) upload(ctx context.Context, signed *wire.Signed, stream *connect.ClientStream[wire.SubmitRequest]) error {
	request, err := api.checkOffer(ctx, signed)
	if err != nil || request.Saved {
		return err
	}
	if !request.Submission.IsLarge() {
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "a model of at most %d bytes is sent with its submission", wire.LargeModelBytes)
	}
	ticket := []byte(rand.Text())
	u, err := api.Tallies.OpenUpload(request, ticket)
	if err != nil {
		return err
	}
	defer u.Discard()
	for stream.Receive() {
		part := stream.Msg().Model
		// It was charged as it arrived, and now goes to the disk.
		if err := cmp.Or(api.put(ctx, api.Tallies.FindUpload(ticket), u.Held(), part), accountOf(ctx).grow(-2*len(part))); err != nil {
			return err
		}
	}
	if stream.Err() != nil || u.Held() < int(request.Submission.ModelBytes) {
		return cmp.Or(stream.Err(), blobs.ErrOtherModel)
	}
	return u.Finish(ctx, request, func([]byte) error { return nil })
}
