package client

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// withSameBoardBins returns the team's latest submission of the same file with the same bins on the leaderboard, or nil.
// A score shows only those, so a model that is sent again with them has other bins for the final, and another id.
// One whose bins for the final say something of their own is new work.
func (c *Client) withSameBoardBins(ctx context.Context, key *identity.Key, spec *wire.ChallengeSpec, next *wire.Submission) (*Status, error) {
	if !areFinalBinsResized(spec, next.Bins) {
		return nil, nil
	}
	view, err := c.Read(ctx, &wire.Query{About: &wire.Query_Team{Team: key.Public()}})
	if err != nil {
		return nil, err
	}
	if party, _ := view.Party(key.Public()); party.GetRevoked() {
		return nil, nil
	}
	team, _ := view.Team(key.Public()) // the members refuse a stranger
	for number := team.GetLatest(); number != 0; {
		t, err := lookUpFact(ctx, c, aboutTally(number), func(v *ledger.View) (*wire.Tally, error) { return v.Tally(number) })
		if err != nil {
			return nil, err
		}
		saved, err := ledger.SubmissionOf(t)
		if err != nil {
			return nil, err
		}
		if t.Dropped == nil && saved.Challenge == next.Challenge && bytes.Equal(saved.Model, next.Model) && proto.Equal(boardBins(saved.Bins), boardBins(next.Bins)) {
			return c.TallyStatus(ctx, number)
		}
		number = t.Previous
	}
	return nil, nil
}

func boardBins(bins *wire.Bins) *wire.Bins {
	return &wire.Bins{Edges: bins.GetEdges(), Risks: bins.GetRisks(), Cuts: bins.GetCuts()}
}

// areFinalBinsResized reports whether those for the final follow from fitted ones for the leaderboard.
func areFinalBinsResized(spec *wire.ChallengeSpec, bins *wire.Bins) (resized bool) {
	if bins.GetFinal() == nil || bins.Pair || ledger.CheckBins(spec, bins) != nil {
		return false
	}
	board, _ := ledger.LayoutIn(spec, bins, false) // CheckBins has made both
	final, _ := ledger.LayoutIn(spec, bins, true)
	for head, t := range target.Tables(ledger.InPhase(spec, true).Targets) {
		if !t.HasBins() {
			continue
		}
		own := board.Binning[head]
		edges := own.Edges
		if !own.Unfitted && own.Len() != t.Columns {
			edges, resized = own.Resized(t).Edges, true
		}
		if !slices.Equal(edges, final.Binning[head].Edges) {
			return false
		}
	}
	return resized
}
