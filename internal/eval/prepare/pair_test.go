package prepare_test

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAPairsBinHasTheClassThatEachModelGivesAlone(t *testing.T) {
	features := make([]int32, 10_001)
	for i := range features {
		features[i] = int32(i)
	}
	for _, threshold := range []float32{0, 0.02, 0.9} {
		spec, sample := terms()
		spec.Targets[0].Threshold = threshold
		run := func(file []byte, bins *wire.Bins) (outcomes []uint16, negative uint16) {
			layout := lt.Must(ledger.LayoutWith(spec, bins))
			m := lt.Must(lt.Must(stepmodel.Parse(file, intmodel.MaxSize)).In(layout.Tables, layout.Binning))
			return m.Outcomes(features), uint16(layout.Binning[0].Negative)
		}
		files, want := [][]byte{regression(0.3), regression(-0.07)}, make([]uint16, len(features))
		for _, file := range files {
			m := lt.Must(prepare.Convert(spec, file))
			outcomes, negative := run(m.File, lt.Must(m.FitOn(sample, nil, nil)))
			for i, bin := range outcomes {
				want[i] = 2*want[i] + min(bin/negative, 1)
			}
		}
		pair := lt.Must(prepare.Pair(spec, files[0], files[1]))
		if got, negative := run(pair.File, pair.Bins); !slices.Equal(got, want) || negative != 2 || len(slices.Compact(got)) < 2 || ledger.CheckBins(spec, pair.Bins) != nil {
			t.Errorf("at a threshold of %v, the pair's bins are not the two classes", threshold)
		}
	}
}
