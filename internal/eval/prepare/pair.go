package prepare

import (
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Pair returns the one submission that compares two models, each given as to [Convert]. Its errors are for the team.
func Pair(spec *wire.ChallengeSpec, first, second []byte) (*Entry, error) {
	tables := target.Tables(spec.Targets)
	if err := binning.CanPair(tables); err != nil {
		return nil, err
	}
	var integers []*stepmodel.Model
	for i, file := range [][]byte{first, second} {
		m, err := Convert(spec, file)
		if err == nil && m.Integer == nil {
			err = errors.Join(errors.New("only models whose inference is proved can be compared"), m.Why)
		}
		if err != nil {
			return nil, fmt.Errorf("the %s model: %w", [...]string{"first", "second"}[i], err)
		}
		integers = append(integers, m.Integer)
	}
	pair, err := stepmodel.Pair(integers[0], integers[1], tables[0])
	if err != nil {
		return nil, fmt.Errorf("the two models cannot run as one: %w", err)
	}
	entry := &Entry{File: pair.Bytes(), Bins: binning.OfPair(tables[0].Columns)}
	if ledger.HasFinalBins(spec) { // no pair goes to a final, but admission asks for cuts there too
		entry.Bins.Final = &wire.Bins{Cuts: binning.OfPair(int(spec.Targets[0].FinalBins)).Cuts}
	}
	entry.Admission, err = proving.Admit(spec, entry.File, entry.Bins)
	if err != nil {
		return nil, fmt.Errorf("the two models run as one, which must keep to the challenge's limits: %w", err)
	}
	return entry, nil
}
