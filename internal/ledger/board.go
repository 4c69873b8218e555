package ledger

import "github.com/tallyboard/tallyboard/internal/protocol/wire"

// A board is a list that only grows, under a hash chain whose end is in the state. A client that
// reaches that end knows that no score was changed or left out, and needs only the new rows next time.

// NextChain extends a board's hash chain by one encoded row. The chain starts empty.
func NextChain(chain, row []byte) []byte { return wire.Digest("board", chain, row) }

// BoardName returns the name of a challenge's board, or of its final's.
func BoardName(challenge string, final bool) string {
	if final {
		return FinalPanel(challenge)
	}
	return challenge
}

// Board returns the length and the end of the chain of a board.
func (v *View) Board(name string) (_ *wire.Board, err error) {
	defer catch(&err)
	return boards.edit(v, name), nil
}

// EncodedRow returns a row of a board, counted from 0, as it was hashed.
func (v *View) EncodedRow(name string, n uint64) ([]byte, error) {
	return v.state.Get([]byte(rows.prefix + pairID(name, numberID(n))))
}

// IsFixedAtSeal reports whether a tally's seal and plaintext give the whole of its row, so that a receipt need not wait for its publication.
func IsFixedAtSeal(t *wire.Tally) bool { return t.Job == nil && t.Figures >= 2 }

// RowOf returns the row of a published tally.
func RowOf(t *wire.Tally) (*wire.Row, error) {
	submission, err := SubmissionOf(t)
	if err != nil {
		return nil, err
	}
	dated := t.GetResult().GetAt()
	if IsFixedAtSeal(t) {
		dated = t.GetSeal().GetAt()
	}
	return &wire.Row{
		Tally:       t.Number,
		Id:          t.Id,
		Entered:     t.Entered,
		Rescores:    t.Rescores,
		Team:        t.Team,
		Title:       submission.Title,
		Model:       submission.Model,
		SavedMs:     t.GetSaved().GetTimeMs(),
		PublishedMs: dated.GetTimeMs(),
		Cohort:      t.GetSeal().GetCohort(),
		Counts:      t.GetResult().GetCounts(),
		Bins:        submission.Bins,
		Figures:     t.Figures,
		Sampling:    SamplingOfScore(t),
		Seats:       t.GetSeal().GetSeats(),
		WithoutCoin: t.GetSeal().GetWithoutCoin(),
		Dropouts:    t.GetSeal().GetDropouts(),
		AfterResult: t.GetSeal().GetAfterResult(),

		NoiseWidth: t.NoiseWidth,
		Spent:      t.GetSeal().GetSpent(),
		Coin:       t.GetResult().GetCoin(),
	}, nil
}

func (s *step) addRow(t *wire.Tally) {
	row, err := RowOf(t)
	if err != nil {
		panic(readFailure{err})
	}
	name := BoardName(panels.must(s.View, t.Panel).Challenge, t.Entered != 0)
	board := boards.edit(s.View, name)
	rows.put(s.View, pairID(name, numberID(board.Rows)), row)
	board.Rows++
	board.Chain = NextChain(board.Chain, wire.Encode(row))
}
