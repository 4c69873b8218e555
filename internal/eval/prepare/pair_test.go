package prepare_test

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestProvedModelsAreComparedWhateverBinsTheFinalHas(t *testing.T) {
	for _, inFinal := range []uint32{0, 4, 16, 128} {
		spec, sample := terms()
		spec.Targets[0].Bins, spec.Targets[0].FinalBins = 8, inFinal
		models := lt.Must(prepare.ConvertPair(spec, regression(0.1), regression(0.2)))
		pair, err := prepare.Pair(spec, models, [2]*wire.Bins{lt.Must(models[0].FitOn(sample, nil, nil)), lt.Must(models[1].FitOn(sample, nil, nil))})
		if err != nil || pair.Proved == nil || form.CheckBins(spec, pair.Bins) != nil {
			t.Errorf("with final_bins = %d, got %v", inFinal, err)
		}
	}
}
