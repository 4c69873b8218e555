package score_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// All of these have the template's noise, 40 honest hospitals and 2 million records. One team uses its 600 scores.
const scoresOfOneTeam = 600

// noisyScore adds every hospital's honest noise to true counts, as the ledger sizes it.
func noisyScore(t *testing.T, s *study, team string, bins *wire.Bins, counts []uint64) *score.Score {
	return withNoise(t, s, form.SizeNoise(s.spec, hospitals).Width, &wire.Row{Figures: 2, Team: team, Bins: bins}, counts)
}

func withNoise(t *testing.T, s *study, width privacy.Width, row *wire.Row, counts []uint64) *score.Score {
	row.NoiseWidth = width.Stated()
	for _, count := range counts {
		row.Counts = append(row.Counts, count*width.Unit())
	}
	for seat := range uint32(hospitals) {
		var seed [32]byte
		for i := range seed {
			seed[i] = byte(s.random.Uint32())
		}
		for i, noise := range width.Draw(seed, len(counts)) {
			row.Counts[i] += noise
		}
		row.Cohort = append(row.Cohort, seat)
	}
	drawn, err := score.Of(s.spec, s.panel, row)
	if err != nil {
		t.Fatal(err)
	}
	return drawn
}

// constantModel gives every patient one low risk. Its other 31 bins are empty, above the threshold, and marked as tied.
func constantModel(prevalence float64) (*wire.Bins, []uint64) {
	var edges []float32
	for i := range 31 {
		edges = append(edges, 0.5+float32(i)/64)
	}
	bins, counts := binning.Between(edges...), make([]uint64, 64)
	for bin := range uint32(32) {
		bins.Tied = append(bins.Tied, bin)
	}
	counts[32] = uint64(2e6 * prevalence)
	counts[0] = 2e6 - counts[32]
	return bins, counts
}

// docs/reference/metrics.md leaves a figure out if the records that it is about cannot be told from none. By docs/explanation, the luckiest of
// 600 tries gains three standard deviations, and a team gains nothing by choosing its bins.
func TestAConstantModelDoesNotBeatAGoodOneThroughNoise(t *testing.T) {
	const prevalence = 0.2
	for _, metric := range []string{"mcc", "average_precision"} {
		s := newStudy(t, 2_000_000, prevalence, 1.19, true) // an AUROC of 0.8
		s.spec.RankBy = metric
		var good []uint64
		for _, share := range s.shares {
			good = append(good, uint64(math.Round(2e6*share)))
		}
		honest := noisyScore(t, s, "honest", s.given, good)
		scores, above := []*score.Score{honest}, 0
		bins, counts := constantModel(prevalence)
		for range scoresOfOneTeam {
			try := noisyScore(t, s, "constant", bins, counts)
			scores = append(scores, try)
			if value := try.Metric(metric); value != nil && *value > *honest.Metric(metric) {
				above++
			}
		}
		forecast, err := challenge.NewForecast(s.spec, challenge.Population{Records: 2e6, Hospitals: hospitals, Prevalence: prevalence})
		if err != nil {
			t.Fatal(err)
		}
		if first := board.New(s.spec, scores, false).Groups[0].Scores[0]; first.Team != "honest" {
			t.Errorf("by %s, a model that ignores the patient is ranked first with %.3f, and %d of its %d scores beat the good model's %.3f; the organiser was told to expect an error of %.4f, and the score's warning is %q",
				metric, *first.Metric(metric), above, scoresOfOneTeam, *honest.Metric(metric), *forecast.Errors[0].Noise, first.NoiseWarning())
		}
	}
}

// A class that noise swamps is dropped from the mean over classes, so the figure is that of the other classes alone.
// It must be left out, or have an interval that holds the truth.
func TestAMeanOverClassesDoesNotDropASwampedClass(t *testing.T) {
	for _, c := range []struct {
		records    uint64
		prevalence float64
	}{{2_000_000, 0.005}, {100_000, 0.02}} {
		s := newStudy(t, c.records, c.prevalence, 1.19, false)
		counts := make([]uint64, 64) // everyone is called negative, in the lowest bin
		counts[32] = uint64(float64(c.records) * c.prevalence)
		counts[0] = c.records - counts[32]
		truth := s.exact(counts)
		for _, metric := range []string{"balanced_accuracy", "macro_f1"} {
			var far []*score.Score
			for range scoresOfOneTeam {
				try := noisyScore(t, s, "constant", s.given, counts)
				if try.Metric(metric) != nil && try.Metrics.Intervals[metric][0] > *truth.Named(metric)+0.3 {
					far = append(far, try)
				}
			}
			if len(far) > 0 {
				t.Errorf("%d records, %g of them positive: the true %s is %.3f, and %d of %d scores have a whole 95%% interval over 0.3 above that, such as %.3f in %.3f; its warning is %q",
					c.records, c.prevalence, metric, *truth.Named(metric), len(far), scoresOfOneTeam, *far[0].Metric(metric), far[0].Metrics.Intervals[metric], far[0].NoiseWarning())
			}
		}
	}
}

// The constant model tries each place among its empty bins, tied and not, with both a sensible risk and a silly one.
func TestNoTryOfAConstantModelOutranksAGoodOneByAnyFigure(t *testing.T) {
	for _, records := range []uint64{2_000_000, 200_000} {
		for _, prevalence := range []float64{0.2, 0.05, 0.01} {
			t.Run(fmt.Sprint(records, " ", prevalence), func(t *testing.T) {
				t.Parallel()
				s := newStudy(t, records, prevalence, 1.81, true)
				honest, _ := s.draw(t)
				honest.Team = "honest"
				scores := []*score.Score{honest}
				for try := range scoresOfOneTeam {
					bins, _ := constantModel(prevalence)
					if try%2 == 0 {
						bins = binning.Between(s.given.Edges...)
					}
					bin, counts := try/2%32, make([]uint64, 64)
					if try%3 == 0 {
						bin, _ = slices.BinarySearch(bins.Edges, float32(prevalence))
						bins.Risks[bin] = float32(prevalence)
					}
					counts[32+bin] = uint64(float64(records) * prevalence)
					counts[bin] = records - counts[32+bin]
					scores = append(scores, noisyScore(t, s, "constant", bins, counts))
				}
				for _, m := range metrics.Of(target.Tables(s.spec.Targets)) {
					ranked := board.Rank(scores, m.Name)[0].Scores
					if m.Ranks && ranked[0].Team != "honest" && ranked[0].Rank != 0 {
						t.Errorf("by %s, a model that ignores the patient is first with %.4f", m.Name, *ranked[0].Metric(m.Name))
					}
					if records == 2_000_000 && prevalence == 0.2 && (honest.Metric(m.Name) == nil || (m.Ranks && ranked[0].Rank != 1)) {
						t.Errorf("an ordinary score has no %s, or no rank by it: %s", m.Name, honest.Warning)
					}
				}
				t.Log(honest.Warning)
			})
		}
	}
}

func TestASubmissionThatWaivesItsBinsGetsNoFigureThatNeedsThem(t *testing.T) {
	s := newStudy(t, 2_000_000, 0.2, 1.19, false)
	s.given = binning.Waived()
	waived, _ := s.draw(t)
	ranked := board.New(s.spec, []*score.Score{waived}, false).Groups[0].Scores[0]
	if m := waived.Metrics; m.AUROC != nil || m.AveragePrecision != nil || m.Brier != nil || m.Accuracy == nil || waived.Scored()[0].Curves() != nil {
		t.Errorf("got %+v", m)
	}
	if ranked.Rank != 0 || !strings.Contains(ranked.NotRanked, "no bins") || !strings.Contains(waived.Warning, "no bins") {
		t.Errorf("it has the rank %d, because %q, and the warning %q", ranked.Rank, ranked.NotRanked, waived.Warning)
	}
}
