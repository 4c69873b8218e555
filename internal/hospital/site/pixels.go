package site

import (
	"context"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// MayBeOfVersion1Images reports whether version 1 could have admitted these terms, for large images.
func MayBeOfVersion1Images(spec *wire.ChallengeSpec) bool {
	return ledger.HasLargeRecords(spec) && !ledger.HasBundles(spec) && !spec.LongPages
}

// KeepsFirstPixels reports whether the hospital's large JPEG images on a panel must keep the pixels that version 1 gave them.
// Their commitment is to the files, and so cannot say. The board can: they must if any score of version 1 covers them.
func (s *Site) KeepsFirstPixels(ctx context.Context, panel string, spec *wire.ChallengeSpec) (bool, error) {
	if !MayBeOfVersion1Images(spec) {
		return false, nil
	}
	ctx, cancel := s.Limit(ctx, 3)
	defer cancel()
	read := s.Client.Leaderboard
	if panel == ledger.FinalPanel(spec.Name) {
		read = s.Client.FinalBoard
	}
	board, err := read(ctx, spec.Name)
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(board.Scores, func(row *score.Score) bool { return row.FiguresVersion == 1 && slices.Contains(row.Hospitals, s.Name) }), nil
}
