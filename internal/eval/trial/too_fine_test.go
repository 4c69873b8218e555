package trial

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// judgeNearPerfect tries a model that all but knows its sample, in bins that edit may change.
func judgeNearPerfect(t *testing.T, spec *wire.Target, miss float64, edit func(*wire.Bins)) *Result {
	random := rand.New(rand.NewPCG(1, 2))
	var own answers
	var rows []int
	var truths []float32
	for range 4000 {
		truth := 1 + random.Float32()
		row, _ := target.Nearest(spec.Grid, truth)
		prediction := truth + float32(miss*random.NormFloat64())
		if spec.Event != "" {
			row, prediction = target.Outcome(spec, truth, true), -prediction
		}
		own.classes, own.risks, rows, truths = append(own.classes, 0), append(own.risks, prediction), append(rows, row), append(truths, truth)
	}
	bins, r := binning.Choose(spec, false, own.risks), &Result{ownBins: edit != nil, rankBy: "rmse"}
	if edit != nil {
		edit(bins)
	}
	if err := r.judgeValues(must(ledger.LayoutWith(&wire.ChallengeSpec{Targets: []*wire.Target{spec}}, bins)), rows, truths, own, own); err != nil {
		t.Fatal(err)
	}
	return r
}

func evenTimes() *wire.Target {
	return &wire.Target{Label: "days", Event: "died", Bins: 24, Grid: binning.ValueGrid(nil, 13, 1, 2, 0)[1:]}
}

// A forest that was fitted on the sample is such a model there, and an ordinary one on other records.
func TestAModelThatKnowsItsSampleByHeartIsToldAndNotStopped(t *testing.T) {
	for _, spec := range []*wire.Target{evenTimes(), {Label: "stay", Bins: 64, Grid: binning.ValueGrid(nil, 64, 1, 2, 0)}} {
		if r := judgeNearPerfect(t, spec, 0.001, nil); r.FarOff != nil || !strings.Contains(strings.Join(r.Warnings, ""), "no rank") {
			t.Errorf("for %s, got %v and %v", spec.Label, r.FarOff, r.Warnings)
		}
	}
}

func TestBinsThatAreFalselyCalledTiedAreStopped(t *testing.T) {
	tieAll := func(bins *wire.Bins) {
		for bin := range bins.Risks {
			bins.Tied = append(bins.Tied, uint32(bin))
		}
	}
	for miss, isStopped := range map[float64]bool{0.03: true, 0.3: false} {
		if r := judgeNearPerfect(t, evenTimes(), miss, tieAll); (r.FarOff != nil) != isStopped {
			t.Errorf("with misses of %v, got %v", miss, r.FarOff)
		}
	}
}

// The rows as bins keep this model's MAE, but not its RMSE, by which the challenge ranks.
func TestATeamIsToldIfTheFigureThatRanksWouldBeLeftOut(t *testing.T) {
	spec := &wire.Target{Label: "stay", Bins: 64, Grid: binning.ValueGrid(nil, 64, 0.9, 2.1, 0)}
	if r := judgeNearPerfect(t, spec, 0.035, nil); r.FarOff != nil || len(r.Warnings) != 1 || !strings.Contains(r.Warnings[0], "its RMSE would be left out") {
		t.Errorf("got %v and %v", r.FarOff, r.Warnings)
	}
}

func TestWideBinsThatATeamSuppliedArePointedOutAndNotStopped(t *testing.T) {
	widen := func(bins *wire.Bins) {
		for bin := range bins.Edges {
			bins.Edges[bin], bins.Risks[bin], bins.Risks[bin+1] = float32(bin-9), float32(bin-9), float32(bin-8)
		}
	}
	spec := &wire.Target{Label: "stay", Bins: 64, Grid: binning.ValueGrid(nil, 64, 1, 2, 0)}
	if r := judgeNearPerfect(t, spec, 0.3, widen); r.FarOff != nil || !strings.Contains(strings.Join(r.Warnings, ""), "would have no rank") {
		t.Errorf("got %v and %v", r.FarOff, r.Warnings)
	}
}
