package trial

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
)

func TestAGapPastItsLimitStopsAModelUnlessItIsChanceOrTheTeamsOwnBins(t *testing.T) {
	spec := defaultTerms(64, "x")
	layout := must(ledger.LayoutWith(spec, binningtest.Fixed(spec.Targets)))
	for name, c := range map[string]struct {
		records int
		span    float64 // of the risks
		stretch float32 // by the integer model
		ownBins bool
		stop    string
		warns   bool
	}{
		"bins that fit":        {20_000, 0.9, 1, false, "", false},
		"few records":          {40, 0.9, 1, false, "", false},
		"close risks":          {20_000, 0.1, 1, false, "bins of risk cannot show", false},
		"close, in own bins":   {20_000, 0.1, 1, true, "", true},
		"other integer values": {20_000, 0.9, 0.7, false, "the integer model", false},
	} {
		var own, scored answers
		var labels []int
		rng := rand.New(rand.NewPCG(1, 2))
		for range c.records {
			chance := rng.Float64()
			risk := float32(0.5 + c.span*(chance-0.5))
			labels = append(labels, int(one(rng.Float64() < chance)))
			own.risks, scored.risks = append(own.risks, risk), append(scored.risks, 0.5+c.stretch*(risk-0.5))
			own.classes = append(own.classes, int(one(risk > 0.5)))
		}
		scored.classes = own.classes
		r := &Result{ownBins: c.ownBins}
		r.holdToLimits(layout, labels, widen(own.risks), own, scored)
		if (r.FarOff == nil) != (c.stop == "") || (r.FarOff != nil && !strings.Contains(r.FarOff.Error(), c.stop)) || (len(r.Warnings) > 0) != c.warns {
			t.Errorf("%s: got %v, and the warnings %q", name, r.FarOff, r.Warnings)
		}
	}
}
