package api

import (
	"cmp"
	"context"
	"io"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Upload holds one part of a large model in memory at a time.
func (api publicAPI) Upload(ctx context.Context, stream *connect.ClientStream[wire.SubmitRequest]) (*wire.Empty, error) {
	if !stream.Receive() {
		return nil, cmp.Or(stream.Err(), wire.Refuse(wire.Reason_REASON_MALFORMED, "an upload begins with its submission"))
	}
	signed := stream.Msg().Submission
	return new(wire.Empty), api.byLatestTerms(ctx, signed, func() error { return api.upload(ctx, signed, stream) })
}

func (api publicAPI) upload(ctx context.Context, signed *wire.Signed, stream *connect.ClientStream[wire.SubmitRequest]) error {
	var request *ledger.Request
	check := func() (err error) {
		request, err = api.Tallies.CheckOffer(signed)
		return err
	}
	if err := api.firmly(ctx, func() error { return api.inTurn(ctx, check) }); err != nil || request.Saved {
		return err
	}
	account := accountOf(ctx)
	next := func() ([]byte, error) {
		if !stream.Receive() {
			return nil, cmp.Or(stream.Err(), io.EOF)
		}
		part := stream.Msg().Model
		for rest := api.limits.uploaded.Take("", len(part)); rest > 0; rest = api.limits.uploaded.Take("", len(part)) {
			if !wait.For(ctx, max(rest, 10*time.Millisecond)) {
				return nil, errNoRoom()
			}
		}
		return part, account.grow(-2 * len(part)) // it was charged as it arrived, and now goes to the disk
	}
	return api.Tallies.Upload(ctx, request, next, account.abort)
}
