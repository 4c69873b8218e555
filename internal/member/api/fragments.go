package api

import (
	"context"
	"slices"

	"github.com/tallyboard/tallyboard/internal/protocol/fragments"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// takeFragment keeps a fragment from a hospital's stream, and passes it on to every peer.
func (api hospitalAPI) takeFragment(hospital string, data []byte) error {
	if len(data) == 0 || len(data) > fragments.MaxBytes {
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "a fragment has from 1 to %d bytes", fragments.MaxBytes)
	}
	needed := fragments.CodeFor(len(api.Replica.Roster().Members)).Needed()
	const leastReport = 8 << 10 // so that short ones cannot use up this member's rate of messages at its peers
	if err := link.Throttle(api.limits.coded, []byte(hospital), max(len(data)*needed, leastReport), "this hospital has sent too many fragments"); err != nil {
		return err
	}
	api.PassOn(&wire.Fragment{Hospital: hospital, Data: data})
	api.intake.fragments.Add("", hospital, data)
	return nil
}

// fragments serves the stream on which a peer passes those on.
func (api peerAPI) fragments(ctx context.Context, stream messages) error {
	return api.eachBatch(ctx, stream, func(from *wire.Member, batch []*wire.GossipMessage) {
		sender := string(from.Card.Key)
		for _, message := range batch {
			if f := message.GetFragment(); f != nil && api.limits.fragments.Take(sender, 1) == 0 {
				api.intake.fragments.Add(sender, f.Hospital, f.Data)
			}
		}
	})
}

// assemble turns a request that has a coded report into one that has the report, with room in a bay. It has none while it
// waits for fragments, since a full bay stops the reading of the streams that they come by.
func (in *intake) assemble(ctx context.Context, from *sender, request *wire.Request) (leave func(), _ error) {
	defer steps.Time("assemble")()
	// Nothing is charged for the request meanwhile, so it must keep no unknown fields, which can have any size.
	coded := &wire.CodedReport{ReportBytes: request.GetCodedReport().ReportBytes, Hashes: request.GetCodedReport().Hashes}
	rootsBytes := min(request.GetCodedReport().RootsBytes, coded.ReportBytes)
	request.Reset()
	if err := in.fragments.Await(ctx, from.name, coded); err != nil {
		return nil, err
	}
	leaveBay, err := in.enterBay(ctx, from, int(coded.ReportBytes))
	if err != nil {
		return nil, err
	}
	report, err := in.fragments.Join(from.name, coded)
	if err != nil {
		leaveBay()
		return nil, err
	}
	if end := coded.ReportBytes - rootsBytes; rootsBytes > 0 {
		report, request.Roots = slices.Clone(report[:end]), report[end:] // a copy, since the report outlives its roots
	}
	request.Is = &wire.Request_Report{Report: report}
	return func() {
		leaveBay()
		in.fragments.Forget(from.name, coded)
	}, nil
}
