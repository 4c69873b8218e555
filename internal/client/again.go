package client

import (
	"bytes"
	"context"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/pairfile"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/quantize"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binfit"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// sentAs is a file and its bins, as one version submitted a team's model.
type sentAs struct {
	file []byte
	bins *wire.Bins
}

// earlierForms returns the other forms that a consortium can hold of the same work, given the version under which it was founded.
func earlierForms(founded uint32, today sentAs, sources [][]byte) (forms []sentAs) {
	parts := pairfile.Split(today.file)
	if founded >= 3 || len(parts) != len(sources) || !proving.IsInteger(today.file) {
		return nil
	}
	file := quantize.InVersion2(parts[0], sources[0])
	if len(parts) > 1 {
		file = pairfile.Join(file, quantize.InVersion2(parts[1], sources[1]))
	}
	if bytes.Equal(file, today.file) {
		return nil
	}
	forms = append(forms, sentAs{file, today.bins})
	if founded <= 1 && len(parts) == 1 { // version 1 sent the ONNX file itself, and had no cuts
		forms = append(forms, sentAs{sources[0], &wire.Bins{Edges: today.bins.GetEdges(), Risks: today.bins.GetRisks()}})
	}
	return forms
}

// asSentBefore returns the form in which an earlier version saved the same work for the team, or else today's.
// Members cannot tell that two forms are one model, since that takes the team's own file.
func (c *Client) asSentBefore(ctx context.Context, key *identity.Key, challenge string, today sentAs, sources [][]byte) (sentAs, error) {
	forms := earlierForms(c.trust.Genesis.Rules, today, sources)
	if len(forms) == 0 {
		return today, nil
	}
	spec, err := c.anyTerms(ctx, challenge)
	if err != nil {
		return today, err
	}
	team, err := lookUpFact(ctx, c, &wire.Query{About: &wire.Query_Team{Team: key.Public()}}, func(v *ledger.View) (*wire.Team, error) { return v.Team(key.Public()) })
	if err != nil {
		return today, err
	}
	for _, old := range forms {
		submission := &wire.Submission{Challenge: challenge, Model: wire.Hash(old.file), Bins: old.bins}
		for i, author := range slices.Concat([][]byte{key.Public()}, team.FormerKeys) {
			id := state.SubmissionID(c.trust.ID, author, submission)
			t, err := lookUpFact(ctx, c, aboutSubmission(id), func(v *ledger.View) (*wire.Tally, error) { return v.Submission(id) })
			if err == nil && (i == 0 || t.Dropped == nil) { // a new key may send again what was set aside
				return old, nil
			}
			if err != nil && wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND {
				return today, err
			}
		}
		if earlier, err := c.withSameBoardBins(ctx, key, spec, submission); earlier != nil || err != nil {
			return old, err
		}
	}
	return today, nil
}

// withSameBoardBins returns the team's latest submission of the same file with the same bins on the leaderboard, or nil.
// A score shows only those, so a model that is sent again with them has other bins for the final, and another id.
// One whose bins for the final say something of their own is new work.
func (c *Client) withSameBoardBins(ctx context.Context, key *identity.Key, spec *wire.ChallengeSpec, next *wire.Submission) (*Status, error) {
	if !areFinalBinsResized(spec, next.Bins) {
		return nil, nil
	}
	about := &wire.AlikeQuery{Team: key.Public(), Likeness: ledger.Likeness(next)}
	status, err := lookUp(ctx, c, &wire.Query{About: &wire.Query_Alike{Alike: about}}, func(v *ledger.View) (*Status, error) {
		t, err := v.LatestAlike(about.Team, about.Likeness)
		if err != nil {
			return nil, err
		}
		return c.statusOf(v, t)
	})
	if wire.ReasonOf(err) == wire.Reason_REASON_NOT_FOUND {
		return nil, nil // the members refuse a key that is unknown or revoked
	}
	return status, err
}

// areFinalBinsResized reports whether those for the final follow from fitted ones for the leaderboard.
func areFinalBinsResized(spec *wire.ChallengeSpec, bins *wire.Bins) (resized bool) {
	if bins.GetFinal() == nil || bins.Pair || form.CheckBins(spec, bins) != nil {
		return false
	}
	board, _ := form.LayoutIn(spec, bins, false) // CheckBins has made both
	final, _ := form.LayoutIn(spec, bins, true)
	for head, t := range target.Tables(form.InPhase(spec, true).Targets) {
		if !t.HasBins() {
			continue
		}
		own := board.Binning[head]
		edges := own.Edges
		if !own.Unfitted && own.Len() != t.Columns {
			edges, resized = binfit.Resized(own, t).Edges, true
		}
		if !slices.Equal(edges, final.Binning[head].Edges) {
			return false
		}
	}
	return resized
}
