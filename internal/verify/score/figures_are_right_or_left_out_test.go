package score

import (
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning/binfit"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// fortyHospitals returns a panel on which they share so many records evenly, and the cohort of them all.
func fortyHospitals(records uint64) (panel *wire.Panel, everyone []uint32) {
	panel = new(wire.Panel)
	for seat := range uint32(40) {
		panel.Seats, everyone = append(panel.Seats, &wire.Seat{Records: records / 40}), append(everyone, seat)
	}
	return panel, everyone
}

func templateNoise() *wire.Noise {
	budget, _ := privacy.Budget(8, 1e-6)
	return &wire.Noise{Budget: budget, Delta: 1e-6, Teams: 300, ScoresPerTeam: 600}
}

// docs/reference/metrics.md leaves a figure out if the records that it is about cannot be told from none.
// The mean over classes drops such a class, and is then the figure of the others alone.
func TestAModelThatFlagsNobodyDoesNotWinWhereNoiseSwampsAClass(t *testing.T) {
	const records, positives = 500_000, 2_500
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{{Classes: []string{"no", "yes"}, Bins: counts.NoisyBins}}, MinHospitals: 5, RankBy: "balanced_accuracy", Noise: templateNoise()}
	panel, everyone := fortyHospitals(records)
	width := form.SizeNoise(spec, 40).Width
	bins := binfit.Fit(form.Layout(spec).Tables[0], true, []float32{0.001, 0.002, 0.003})

	const tries = 100
	above, silent, example := 0, 0, (*Score)(nil)
	for try := range tries {
		row := &wire.Row{Figures: 2, Cohort: everyone, Bins: bins, NoiseWidth: uint32(width), Counts: make([]uint64, 2*counts.NoisyBins)}
		row.Counts[0], row.Counts[counts.NoisyBins] = records-positives, positives // all in the lowest bin
		for seat := range 40 {
			for i, noise := range width.Draw([32]byte{byte(try), byte(seat)}, len(row.Counts)) {
				row.Counts[i] += noise
			}
		}
		s, err := Of(spec, panel, row)
		if err != nil {
			t.Fatal(err)
		}
		if figure := s.Metrics.BalancedAccuracy; figure != nil && s.Metrics.Intervals["balanced_accuracy"][0] > 0.9 {
			above, example = above+1, s
			if s.NoiseWarning() == "" {
				silent++
			}
		}
	}
	if above > 0 {
		t.Errorf("the true balanced accuracy is 0.5, and %d of %d scores have their whole interval above 0.9, %d of them with no warning; one is %.4f, %.4f",
			above, tries, silent, *example.Metrics.BalancedAccuracy, example.Metrics.Intervals["balanced_accuracy"])
	}
}

// A submission that brings no bins gets the standard ones, as from macOS or Windows when its model cannot be proved.
// This model ranks patients well, and its risks lie close together, as those of AdaBoost do.
func TestASubmissionWithoutBinsIsRefusedOrGetsItsAUROC(t *testing.T) {
	const each, separation = 20_000, 1.4657 // between the classes, in standard deviations: an AUROC of 0.85
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{{Classes: []string{"no", "yes"}, Bins: counts.NoisyBins}}, Lanes: 1, RankBy: "auroc"}
	layout, err := form.LayoutWith(spec, nil)
	if err != nil {
		return
	}
	var (
		labels []int
		risks  []float32
	)
	for label := range 2 {
		for i := range each {
			z := math.Sqrt2*math.Erfinv(2*(float64(i)+0.5)/each-1) + separation*float64(label)
			labels, risks = append(labels, label), append(risks, float32(0.46+0.004*z))
		}
	}
	counted, err := layout.Count(labels, make([]int, len(labels)), risks)
	if err != nil {
		t.Fatal(err)
	}
	panel, everyone := fortyHospitals(2 * each)
	s, err := Of(spec, panel, &wire.Row{Figures: 2, Cohort: everyone, Counts: counted[:layout.Decrypted()]})
	if err != nil {
		t.Fatal(err)
	}
	if math.Abs(*s.Metrics.AUROC-0.85) > 0.002 {
		t.Errorf("the model's AUROC is 0.8500, and its score says %.4f, %.4f", *s.Metrics.AUROC, s.Metrics.Intervals["auroc"])
	}
}

// A board keeps the best score of all teams, and an organiser can invite made-up ones that send one model.
func TestTheBoundOfASampleAllowsForEveryTryOnTheBoard(t *testing.T) {
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{{Classes: []string{"no", "yes"}}}, RankBy: "accuracy", Noise: templateNoise()}
	panel, everyone := fortyHospitals(2_000_000)
	s, err := Of(spec, panel, &wire.Row{
		Figures: 2, Cohort: everyone, Counts: []uint64{1_900_000, 80_000, 50_000, 50_000}, NoiseWidth: 63, Sampling: &wire.Sampling{Stride: 250, RareStride: 250},
	})
	if err != nil {
		t.Fatal(err)
	}
	if allowed := form.PromisedScores(spec.Noise); uint64(s.Proof.Tries) < allowed {
		t.Errorf("the bound of %d records is for %d tries, and the challenge allows %d", s.Proof.Misreported, s.Proof.Tries, allowed)
	}
}
