package ledger

import (
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A board is a list that only grows, under a hash chain whose end is in the state. A client that
// reaches that end knows that no score was changed or left out, and needs only the new rows next time.

// NextChain extends a board's hash chain by one encoded row. The chain starts empty.
func NextChain(chain, row []byte) []byte { return wire.Digest("board", chain, row) }

// BoardName returns the name of a challenge's board, or of its final's.
func BoardName(challenge string, final bool) string {
	if final {
		return form.FinalPanel(challenge)
	}
	return challenge
}

func (s *step) addRow(t *wire.Tally) {
	row, err := state.RowOf(t)
	if err != nil {
		state.Fail(err)
	}
	name := BoardName(state.Panels.Must(s.View, t.Panel).Challenge, t.Entered != 0)
	board := state.Boards.Edit(s.View, name)
	state.Rows.Put(s.View, state.PairID(name, state.NumberID(board.Rows)), row)
	board.Rows++
	board.Chain = NextChain(board.Chain, wire.Encode(row))
}
