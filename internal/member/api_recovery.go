package member

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

type recoveryAPI struct{ *member }

func (api recoveryAPI) GetLastVotes(ctx context.Context, _ *wire.Empty) (*wire.LastVotes, error) {
	caller, err := api.callingMember(ctx)
	answer := &wire.LastVotes{Handovers: api.replica.Membership().Handovers, Stranger: err != nil, Released: api.isReleased(link.Caller(ctx))}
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

func (api recoveryAPI) GetBootstrapState(ctx context.Context, at *wire.Moment) (*wire.BootstrapState, error) {
	// This member may be a moment behind the snapshot, and consensus saves its own state after the replica's.
	ctx, cancel := context.WithTimeout(ctx, partTimeout/5)
	defer cancel()
	for {
		bootstrapState, err := api.bootstrapState(ctx, at.Height)
		if err == nil || !sleep(ctx, resendAfter/10) {
			return bootstrapState, err
		}
	}
}

func (m *member) bootstrapState(ctx context.Context, height uint64) (*wire.BootstrapState, error) {
	if err := m.isFollowing(ctx); err != nil {
		return nil, err
	}
	at := m.replica.Recent(height)
	if at == nil {
		return nil, fmt.Errorf("this member is not near height %d", height)
	}
	bootstrapState, err := m.node.Load().BootstrapState(height)
	if err == nil {
		bootstrapState.Checkpoint = at
	}
	return bootstrapState, err
}

func (api recoveryAPI) GetDecisions(ctx context.Context, after *wire.Moment) (*wire.Decisions, error) {
	if err := api.isFollowing(ctx); err != nil {
		return nil, err
	}
	page, err := api.node.Load().Decisions(after.Height)
	return &wire.Decisions{Decisions: page}, err
}
