package member

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/wire"
)

type recoveryAPI struct{ *member }

func (api recoveryAPI) Recall(ctx context.Context, _ *wire.Empty) (*wire.Recollection, error) {
	caller, err := api.callingMember(ctx)
	answer := &wire.Recollection{Handovers: api.replica.Company().Handovers, Stranger: err != nil}
	if answer.Stranger {
		return answer, nil
	}
	answer.Height = max(api.startHeight, api.replica.Head().Height)
	if node := api.node.Load(); node != nil {
		answer.Votes = node.LastVotes(caller.Card)
	}
	return answer, nil
}

func (api recoveryAPI) GetSnapshot(_ context.Context, _ *wire.Empty, stream *connect.ServerStream[wire.SnapshotPart]) error {
	return api.replica.Snapshot(stream.Send)
}

func (api recoveryAPI) GetFooting(ctx context.Context, at *wire.Moment) (*wire.Footing, error) {
	if err := api.isFollowing(ctx); err != nil {
		return nil, err
	}
	// A certificate takes a quorum, so this member may be a moment behind the snapshot.
	if err := api.replica.Reach(ctx, at.Height); err != nil {
		return nil, err
	}
	footing, err := api.node.Load().Footing(at.Height)
	if err != nil && sleep(ctx, resendAfter/10) { // consensus saves its own state just after the replica's
		footing, err = api.node.Load().Footing(at.Height)
	}
	return footing, err
}
