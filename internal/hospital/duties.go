package hospital

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// duties is what the ledger asked of this hospital at one height. It is immutable.
type duties struct {
	height uint64
	record *wire.Hospital
	forms  map[string]ledger.Form // by panel, with no tally filled in
	owed   map[uint64]*wire.Tally
}

// next reads a later state. A stream carries each owed tally only once, so those that d has are kept.
func (d *duties) next(view *ledger.View, name string) (*duties, error) {
	record, err := view.Hospital(name)
	if err != nil {
		return nil, err
	}
	next := &duties{height: view.At().Height, record: record, forms: map[string]ledger.Form{}, owed: map[uint64]*wire.Tally{}}
	for _, duty := range record.Duties {
		if next.forms[duty.Panel], err = blankForm(view, duty.Panel, name); err != nil {
			return nil, err
		}
		for _, number := range duty.Owed {
			if next.owed[number] = d.owed[number]; next.owed[number] != nil {
				continue
			}
			if next.owed[number], err = view.Tally(number); err != nil {
				return nil, fmt.Errorf("tally %d is owed and was not sent: %w", number, err)
			}
		}
	}
	return next, nil
}

// blankForm returns the part of a form that is the same for every tally on a panel.
func blankForm(view *ledger.View, panel, hospital string) (ledger.Form, error) {
	form, err := view.Form(&wire.Tally{Panel: panel}, hospital)
	if err != nil {
		return ledger.Form{}, err
	}
	form.Tally = nil
	return *form, nil
}

// setFor returns the records with which the hospital can do its duty on a panel, or nil.
func (d *duties) setFor(panel string, sets testSets) *testSet {
	if set := sets[panel]; set.matches(d.forms[panel].Enrolment) {
		return set
	}
	return nil
}
