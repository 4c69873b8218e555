package ledger_test

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAPairBringsOnlyTheBinsThatEveryPairHas(t *testing.T) {
	spec := lt.New(4).Spec("sepsis")
	with := func(classes, bins int, edit func(*wire.Bins)) error {
		spec.Targets = []*wire.Target{target.Numbered(classes, bins)}
		given := binning.OfPair(max(bins, 1))
		edit(given)
		return ledger.CheckBins(spec, given)
	}
	same := func(*wire.Bins) {}
	for _, bins := range []int{4, 32, 128} {
		if err := with(2, bins, same); err != nil {
			t.Errorf("%d bins: %v", bins, err)
		}
	}
	for name, err := range map[string]error{
		"no bins": with(2, 0, same), "two bins": with(2, 2, same), "three classes": with(3, 0, same),
		"no cuts":            with(2, 8, func(b *wire.Bins) { b.Cuts = nil }),
		"a bin to hide some": with(2, 8, func(b *wire.Bins) { b.Cuts[3] = 2 }),
		"edges":              with(2, 4, func(b *wire.Bins) { b.Edges, b.Risks = []float32{0.2, 0.5, 0.7}, []float32{0.1, 0.3, 0.6, 0.8} }),
	} {
		if err == nil {
			t.Errorf("a pair with %s is taken", name)
		}
	}
}
