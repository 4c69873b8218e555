// Package duties follows what the ledger asks of a hospital. A [Follower] keeps the newest [State] that any member has proved.
package duties

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// State is what the ledger asked of this hospital at one height. It is immutable.
type State struct {
	Height uint64
	// Generation is the id of the ledger's at that height. A report or a sign of life that answers this state names it.
	Generation []byte
	Record     *wire.Hospital
	Owed       map[uint64]*wire.Tally
	Jobs       map[uint64]*wire.Job // by tally, for rounds of training
}

// next reads a later state. A feed carries each owed tally only once, so those that d has are kept.
// Only the width of their noise can have changed, which the hospital's own record then says.
func (d *State) next(view *ledger.View, name string) (*State, error) {
	record, err := view.Hospital(name)
	if err != nil {
		return nil, err
	}
	next := &State{Height: view.At().Height, Generation: view.At().Generation, Record: record, Owed: map[uint64]*wire.Tally{}, Jobs: map[uint64]*wire.Job{}}
	for _, duty := range record.Duties {
		for _, number := range duty.Owed {
			next.Owed[number], next.Jobs[number] = d.Owed[number], d.Jobs[number]
			if next.Owed[number] != nil {
				continue
			}
			next.Owed[number], next.Jobs[number], err = view.Work(number)
			if err != nil {
				return nil, fmt.Errorf("tally %d is owed and was not sent: %w", number, err)
			}
		}
		for _, widened := range duty.Widened {
			if kept := next.Owed[widened.Tally]; kept != nil && form.AttemptOf(kept) != form.AttemptOf(widened) {
				next.Owed[widened.Tally] = proto.CloneOf(kept)
				next.Owed[widened.Tally].NoiseWidth = widened.NoiseWidth
				next.Owed[widened.Tally].AskedAgain = widened.AskedAgain
			}
		}
	}
	return next, nil
}
