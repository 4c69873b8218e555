package quantize

import (
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
)

// The files of W191 and W220, each with a huge score at one value of a feature, which a probe has. Every limit is then a share of that score.
func TestAHugeScoreAtOneProbeCannotHideADifferenceElsewhere(t *testing.T) {
	if bugtest.StillOpen(t, "W242") {
		return
	}
	probed := float32(probeRecords(&intmodel.Model{Features: scale.Ranges(scales)})[1]) / float32(math.Pow10(int(scales[1].Decimals)))
	spike := func(g graph) string {
		isAbove := func(at float32) string { return g.as(float, g.op("Greater", g.feature(1), g.list(at))) }
		return g.scaled(g.op("Sub", isAbove(probed-0.005), isAbove(probed+0.005)), 1000)
	}
	t.Run("comparisons", func(t *testing.T) {
		checkAgreesIfProved(t, func(g graph) string {
			sum, logit := g.op("MatMul", g.x, g.matrix(2, 1, 0)), g.op("Add", g.scaled(g.feature(1), 0.4), g.list(0.1))
			isAbove := func(at float64) string { return g.as(float, g.op("Greater", sum, g.list(float32(at)))) }
			for tenths := -70; tenths <= 70; tenths++ {
				if exact := float64(tenths) / 10; exact-single(exact) > 2e-8*math.Abs(exact) {
					logit = g.op("Add", logit, g.scaled(g.op("Sub", isAbove(exact), isAbove(exact+0.05)), -2))
				}
			}
			return g.risks(g.op("Add", logit, spike(g)))
		})
	})
	t.Run("no hidden layer and no comparison of sums", func(t *testing.T) {
		checkAgreesIfProved(t, func(g graph) string {
			x := g.feature(0)
			large := g.scaled(x, 2048)
			lost := g.op("Sub", g.op("Sub", g.op("Add", x, large), large), x)
			logit := g.op("Add", g.scaled(lost, 100), g.scaled(g.op("Add", g.feature(1), g.list(0.25)), 0.01))
			return g.risks(g.op("Add", logit, spike(g)))
		})
	})
}
