package stepmodel

import (
	"fmt"
	"math"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Where a number's error is counted, the model's score is its prediction in steps of the target's error scale.
// So the file that is exported predicts exactly what the errors were counted from.

// LinkOn returns the link of a score that is in steps of a scale.
func LinkOn(s *wire.Scale) Link {
	return Link{Curve: Identity, Step: math.Pow10(int(max(-s.Decimals, 0))), Per: math.Pow10(int(max(s.Decimals, 0))), Slope: 1}
}

func (m *Model) checkOnErrorScale(head int, t target.Table) error {
	if s, reach := t.ErrorScale, m.reach[head]; s != nil && (m.Links[head] != LinkOn(s) || reach.Min < int64(s.Low) || reach.Max > int64(s.High)) {
		return fmt.Errorf("its score for %s must be in steps of that target's scale, and be held between its ends", t.Name())
	}
	return nil
}
