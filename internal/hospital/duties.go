package hospital

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// duties is what the ledger asked of this hospital at one height. It is immutable.
type duties struct {
	height uint64
	record *wire.Hospital
	owed   map[uint64]*wire.Tally
	jobs   map[uint64]*wire.Job // by tally, for rounds of training
}

// next reads a later state. A stream carries each owed tally only once, so those that d has are kept.
// Only the width of their noise can have changed, which the hospital's own record then says.
func (d *duties) next(view *ledger.View, name string) (*duties, error) {
	record, err := view.Hospital(name)
	if err != nil {
		return nil, err
	}
	next := &duties{height: view.At().Height, record: record, owed: map[uint64]*wire.Tally{}, jobs: map[uint64]*wire.Job{}}
	for _, duty := range record.Duties {
		for _, number := range duty.Owed {
			next.owed[number], next.jobs[number] = d.owed[number], d.jobs[number]
			if next.owed[number] != nil {
				continue
			}
			next.owed[number], next.jobs[number], err = view.Work(number)
			if err != nil {
				return nil, fmt.Errorf("tally %d is owed and was not sent: %w", number, err)
			}
		}
		for _, widened := range duty.Widened {
			if kept := next.owed[widened.Tally]; kept != nil && kept.NoiseWidth != widened.NoiseWidth {
				next.owed[widened.Tally] = proto.CloneOf(kept)
				next.owed[widened.Tally].NoiseWidth = widened.NoiseWidth
			}
		}
	}
	return next, nil
}
