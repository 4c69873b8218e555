package member

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

type peerAPI struct{ *member }

func (api peerAPI) Gossip(ctx context.Context, stream *connect.ClientStream[wire.GossipMessages]) (*wire.Empty, error) {
	for stream.Receive() {
		from, err := api.callingMember(ctx) // each time, since it may have retired
		if err != nil {
			return nil, err
		}
		api.node.Load().Heard(from.Card)
		for _, message := range stream.Msg().Messages {
			if !api.limits.allowMessage(from, message) {
				continue
			}
			switch is := message.Is.(type) {
			case *wire.GossipMessage_Entry:
				_ = api.submitter.offer(is.Entry) // its sender repeats it
			case *wire.GossipMessage_Endorsement:
				api.replica.Endorsed(from.Id, is.Endorsement)
			case *wire.GossipMessage_Share:
				api.takeShare(from, is.Share)
			case *wire.GossipMessage_Ping:
				api.replica.Pinged(from.Id, is.Ping)
			case *wire.GossipMessage_Pong:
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

func (api peerAPI) CopyModel(_ context.Context, request *wire.ModelRequest) (*wire.Blob, error) {
	hash, err := hashOf(request.Hash)
	if err != nil {
		return nil, err
	}
	file, err := api.models.Get(hash, hash)
	return &wire.Blob{Data: file}, err
}
