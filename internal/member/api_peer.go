package member

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

type peerAPI struct{ *member }

func (api peerAPI) Gossip(ctx context.Context, stream *connect.ClientStream[wire.Notes]) (*wire.Empty, error) {
	for stream.Receive() {
		from, err := api.callingMember(ctx) // each time, since it may have retired
		if err != nil {
			return nil, err
		}
		api.node.Load().Heard(from.Card)
		for _, note := range stream.Msg().Notes {
			if !api.limits.allowNote(from, note) {
				continue
			}
			switch is := note.Is.(type) {
			case *wire.Note_Entry:
				_ = api.courier.offer(is.Entry) // its sender repeats it
			case *wire.Note_Endorsement:
				api.replica.Endorsed(from.Id, is.Endorsement)
			case *wire.Note_Share:
				api.takeShare(from, is.Share)
			case *wire.Note_Ping:
				api.replica.Pinged(from.Id, is.Ping)
			case *wire.Note_Pong:
				api.replica.Ponged(from.Id, is.Pong)
			}
		}
	}
	return new(wire.Empty), stream.Err()
}

func (api peerAPI) Relay(ctx context.Context, request *wire.SubmitRequest) (*wire.Empty, error) {
	offer, err := api.checkOffer(request.Submission)
	if err != nil {
		return nil, err
	}
	if api.vouches.offering(request.Submission) {
		return new(wire.Empty), nil
	}
	var proof *wire.ProofDue
	err = api.inTurn(ctx, func() (err error) {
		proof, err = admit(offer, request.Model)
		return err
	})
	if err != nil {
		return nil, err
	}
	if offer.Saved {
		return new(wire.Empty), api.put(api.models, offer.Submission.Model, request.Model)
	}
	if err := api.makeRoom(offer); err != nil {
		return nil, err
	}
	return new(wire.Empty), api.vouchOffer(&wire.OfferRef{Submission: request.Submission, Proof: proof}, offer, request.Model)
}

func (api peerAPI) CopyModel(_ context.Context, request *wire.ModelRequest) (*wire.Body, error) {
	hash, err := hashOf(request.Hash)
	if err != nil {
		return nil, err
	}
	file, err := api.models.Get(hash, hash)
	return &wire.Body{Data: file}, err
}
