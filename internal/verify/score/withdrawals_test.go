package score_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

const withdrawals, withdrawingHospitals = 10, 5

// scoreWithout returns the score of some records, less some, where the noise happens to be 0.
func scoreWithout(spec *wire.ChallengeSpec, bins *wire.Bins, kinds []int, outcomes []uint16, withdrawn []int) *score.Score {
	layout := lt.Must(form.LayoutWith(spec, bins))
	layout.Withdrawn = withdrawn
	layout.Integers = slices.Repeat([]uint32{3000}, layout.TotalsInPart()*len(kinds)/len(layout.Tables))
	all := layout
	all.Withdrawals *= withdrawingHospitals
	row := &wire.Row{Tally: 1, Figures: 2, Bins: bins, NoiseWidth: uint32(privacy.MinWidth), Sampling: &wire.Sampling{Stride: 1, RareStride: 1},
		Counts: all.Remaining(lt.Must(all.CountOutcomes(kinds, outcomes)))}
	if len(layout.Integers) > 0 {
		row.Sampling = nil
	}
	for j, width := range layout.NoiseWidths(privacy.MinWidth) {
		row.Counts[j] += withdrawingHospitals * (width.Mean() + layout.Offsets()[j])
	}
	panel := new(wire.Panel)
	for seat := range uint32(withdrawingHospitals) {
		row.Cohort, panel.Seats = append(row.Cohort, seat), append(panel.Seats, &wire.Seat{Records: uint64(len(kinds) / len(layout.Tables) / withdrawingHospitals)})
	}
	return lt.Must(score.Of(spec, panel, row))
}

func specWithWithdrawals(target challenge.Target) (*wire.ChallengeSpec, *wire.Bins) {
	spec := lt.Must((&challenge.File{Name: "c", OrganiserKey: strings.Repeat("11", 32), Features: []string{"x"}, Targets: []challenge.Target{target},
		Noise: &challenge.Noise{Epsilon: 8, Teams: 1, ScoresPerTeam: 20, Withdrawals: withdrawals}}).Spec())
	bins := new(wire.Bins)
	for _, own := range lt.Must(form.LayoutWith(spec, binning.Waived())).Binning {
		if own != nil {
			bins.Edges, bins.Risks = append(bins.Edges, own.Edges...), append(bins.Risks, own.Risks...)
		}
	}
	if bins.Risks == nil {
		return spec, nil
	}
	return spec, bins
}

// drawOutcomes returns records of which about so many are beyond the first row, and a model of some skill.
func drawOutcomes(r *rand.Rand, spec *wire.ChallengeSpec, records int, beyondFirst, skill float64) (kinds []int, outcomes []uint16) {
	tables := form.Layout(spec).Tables
	for range records {
		for _, table := range tables {
			row := 0
			if r.Float64() < beyondFirst && table.Rows > 1 {
				row = 1 + r.IntN(table.Rows-1)
			}
			place := skill*float64(row)/float64(max(table.Rows-1, 1)) + (1-skill)*r.Float64()
			kinds, outcomes = append(kinds, row), append(outcomes, uint16(min(int(place*float64(table.Columns)), table.Columns-1)))
		}
	}
	return kinds, outcomes
}

// Hospitals leave out records from one cell, which is what moves a figure furthest.
func TestNoChoiceOfWithdrawalsMovesAFigureBeyondWhatTheScoreStates(t *testing.T) {
	two := []string{"no", "yes"}
	r, reached := rand.New(rand.NewPCG(1, 2)), map[string]float64{}
	for _, target := range []challenge.Target{
		{Label: "y", Classes: two, Bins: new(uint32(8)), AtSpecificity: 0.8},
		{Label: "y", Classes: two, Bins: new(uint32(8)), Loss: &challenge.Loss{Rule: "brier"}},
		{Label: "y", Classes: two, Bins: new(uint32(8)), Loss: &challenge.Loss{Rule: "log_loss", Clip: 0.01}},
		{Label: "y", Classes: []string{"a", "b", "c"}, Ordered: true},
		{Label: "y", Event: "died", Grid: []float32{1, 2, 3, 4, 5, 6, 7, 8}, Bins: new(uint32(8))},
		{Label: "y", Grid: []float32{0, 1, 2, 3, 4, 5, 6, 7, 8}, Bins: new(uint32(8))},
	} {
		spec, bins := specWithWithdrawals(target)
		tables := len(form.Layout(spec).Tables)
		for range 40 {
			kinds, outcomes := drawOutcomes(r, spec, 10_000, []float64{0.05, 0.5, 0.9}[r.IntN(3)], 0.7*r.Float64())
			truth, like := scoreWithout(spec, bins, kinds, outcomes, nil), r.IntN(10_000)
			if rare := slices.Index(kinds, 1); rare >= 0 && r.IntN(2) == 0 {
				like = rare / tables
			}
			var chosen []int
			for i := 0; i < 10_000 && len(chosen) < withdrawals*withdrawingHospitals; i++ {
				if kinds[i*tables] == kinds[like*tables] && outcomes[i*tables] == outcomes[like*tables] {
					chosen = append(chosen, i)
				}
			}
			byOne, byAll := scoreWithout(spec, bins, kinds, outcomes, chosen[:min(len(chosen), withdrawals)]), scoreWithout(spec, bins, kinds, outcomes, chosen)
			if _, stated := byOne.Withdrawals.OneCouldMove[spec.RankBy]; !stated && byOne.Metric(spec.RankBy) != nil {
				t.Fatalf("nothing is stated of %s", spec.RankBy)
			}
			for s, bounds := range map[*score.Score]map[string]float64{byOne: byOne.Withdrawals.OneCouldMove, byAll: byAll.CouldMove} {
				for name, bound := range bounds {
					if truth.Metric(name) == nil {
						continue
					}
					move := math.Abs(*s.Metric(name) - *truth.Metric(name))
					if move > bound+1e-9 {
						t.Errorf("%s moved by %g, and the score states %g", name, move, bound)
					}
					reached[name] = max(reached[name], move/bound)
				}
			}
		}
	}
	for _, m := range metrics.All {
		if share, found := reached[m.Name]; found {
			t.Logf("%s: %.2f of its bound", m.Name, share)
		}
	}
	for _, name := range []string{"auroc", "accuracy", "brier", "log_loss", "c_index", "clipped_mae", "mcc"} {
		if reached[name] < 0.1 {
			t.Errorf("no choice used more than %.2f of the bound on %s, so that says little", reached[name], name)
		}
	}
}

// If the counts were made to add up to the enrolled records, half of those withdrawn would come back in the rare class.
func TestOrdinaryWithdrawalsDoNotBlurARareClass(t *testing.T) {
	spec, bins := specWithWithdrawals(challenge.Target{Label: "y", Classes: []string{"no", "yes"}, Bins: new(uint32(8))})
	kinds, outcomes := drawOutcomes(rand.New(rand.NewPCG(3, 4)), spec, 50_000, 0.01, 0.4)
	var withdrawn []int
	for i := 0; len(withdrawn) < withdrawals*withdrawingHospitals; i++ {
		if kinds[i] == 0 {
			withdrawn = append(withdrawn, i)
		}
	}
	before, after := scoreWithout(spec, bins, kinds, outcomes, nil), scoreWithout(spec, bins, kinds, outcomes, withdrawn)
	if move := math.Abs(*before.Metric("auroc") - *after.Metric("auroc")); move > 0.0005 || *before.Metric("sensitivity") != *after.Metric("sensitivity") {
		t.Errorf("AUROC moved by %g, and sensitivity from %g to %g", move, *before.Metric("sensitivity"), *after.Metric("sensitivity"))
	}
	if words := after.Proof.Words; !strings.Contains(words, "up to 10 records") || !strings.Contains(words, "50 in all (0.10%)") || !strings.Contains(words, "one hospital could move AUROC by 0.0") {
		t.Error(words)
	}
}

// Each of these once counted a withdrawn patient as one on whom the model was perfect.
func TestASummedFigureIsThatOfThePatientsWhoRemain(t *testing.T) {
	const records, gone = 2000, withdrawals * withdrawingHospitals
	two, withdrawn := []string{"no", "yes"}, rand.New(rand.NewPCG(1, 2)).Perm(gone)
	var specs []*wire.ChallengeSpec
	var allBins []*wire.Bins
	for _, target := range []challenge.Target{
		{Label: "y", Classes: two, Bins: new(uint32(8)), Loss: &challenge.Loss{Rule: "brier"}},
		{Label: "y", Classes: two, Bins: new(uint32(8)), Loss: &challenge.Loss{Rule: "log_loss", Clip: 0.01}},
		{Label: "y", Classes: two, Loss: &challenge.Loss{Rule: "cost", Costs: [][]float64{{0, 1}, {3, 0}}}},
		{Label: "y", Grid: []float32{0, 1, 2, 3, 4, 5, 6, 7, 8}, Bins: new(uint32(8))},
	} {
		spec, bins := specWithWithdrawals(target)
		specs, allBins = append(specs, spec), append(allBins, bins)
	}
	mask := &wire.Mask{Regions: []*wire.Region{{Name: "core"}}, Tolerances: []float64{1}, Hd95Cap: 50}
	specs, allBins = append(specs, &wire.ChallengeSpec{Noise: specs[0].Noise, RankBy: "dice",
		Targets: []*wire.Target{{Mask: mask, Loss: &wire.Loss{Rule: wire.Loss_RULE_MASK, Steps: 10_000, Parts: 19}}}}), append(allBins, nil)
	for i, spec := range specs {
		kinds, outcomes := drawOutcomes(rand.New(rand.NewPCG(5, 6)), spec, records, 0.5, 0.1)
		first := gone * len(kinds) / records
		got, want := scoreWithout(spec, allBins[i], kinds, outcomes, withdrawn), scoreWithout(spec, allBins[i], kinds[first:], outcomes[first:], nil)
		for _, l := range loss.Of(spec.Targets[0]) {
			if a, b := *got.Metric(l.Figure), *want.Metric(l.Figure); math.Abs(a-b) > 1e-9 || (l.IsGain && math.Abs(a-0.3) > 1e-9) {
				t.Errorf("%s is %v, and that of the patients who remain is %v", l.Figure, a, b)
			}
		}
	}
}

// X1240: the counts fall short of the enrolled records by those who have withdrawn, so a score must not say that nobody can tell.
func TestAScoreSaysThatItsTotalShowsHowManyHaveWithdrawn(t *testing.T) {
	spec, bins := specWithWithdrawals(challenge.Target{Label: "y", Classes: []string{"no", "yes"}, Bins: new(uint32(8))})
	kinds, outcomes := drawOutcomes(rand.New(rand.NewPCG(5, 6)), spec, 1000, 0.3, 0.4)
	s := scoreWithout(spec, bins, kinds, outcomes, []int{1, 2, 3})
	missing := int64(s.Records)
	for _, count := range slices.Concat(s.Signed.Histogram...) {
		missing -= int64(count)
	}
	if missing != 3 || !strings.Contains(s.Proof.Words, "Only their total shows") {
		t.Errorf("the counts lack %d records, and the score says: %s", missing, s.Proof.Words)
	}
}
