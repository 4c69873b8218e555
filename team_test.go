package tallyboard

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestLogitsAreRefusedAsRisksAndNotAsNumbers(t *testing.T) {
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{{Grid: []float32{0, 9}, Bins: 4}, target.Numbered(2, 4)}}
	if err := checkRisks(spec, []float32{7, 0.1, -3, 1}); err != nil {
		t.Error(err)
	}
	if err := checkRisks(spec, []float32{0.5, -2, 0.5, 0.3}); wire.ReasonOf(err) != wire.Reason_REASON_BAD_MODEL {
		t.Errorf("a logit got %v", err)
	}
}
