package board

import (
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// RowBytes is about what a score takes on a board, if it is as [score.ForRanking] gave it.
const RowBytes = 2 << 10

// ScoreIn returns the score in a row of a board. It shares its list of hospitals with the last of the earlier ones, if that is the same.
func ScoreIn(v *state.View, board string, n uint64, of func(*wire.Row) (*score.Score, error), earlier []*score.Score) (*score.Score, error) {
	encoded, err := v.EncodedRow(board, n)
	if err != nil {
		return nil, err
	}
	if encoded == nil {
		return nil, fmt.Errorf("the board has no row %d", n)
	}
	row, err := wire.Decode[wire.Row](encoded)
	if err != nil {
		return nil, err
	}
	s, err := of(row)
	if last := len(earlier) - 1; err == nil && last >= 0 && slices.Equal(s.Hospitals, earlier[last].Hospitals) {
		s.Hospitals = earlier[last].Hospitals
	}
	return s, err
}
