package challenge

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func planFor(kind string, records uint64, prevalence float64, teams uint32) Plan {
	return Plan{Population{Records: records, Hospitals: 7, Prevalence: prevalence}, kind, teams, &Time{time.Date(2030, 6, 1, 17, 0, 0, 0, time.UTC)}, 0}
}

func TestTheTemplateGivesALeaderboardOnlyWhereTheRecordsAffordOne(t *testing.T) {
	for kind := range exampleTargets {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			var scores []uint32
			for _, records := range []uint64{1000, 200_000, 20_000_000} {
				plan := planFor(kind, records, 0.2, 60)
				text, terms, err := plan.Template()
				if err != nil {
					t.Fatal(err)
				}
				spec, err := read(t, text)
				if err != nil || !spec.SealedFinal || spec.ClosesMs != plan.Closes.UnixMilli() {
					t.Fatalf("%d records: got %v, %v", records, spec, err)
				}
				// What it says of its terms is what a check of its file says.
				f := lt.Must(NewForecast(spec, terms.Forecast.Population))
				if !reflect.DeepEqual(f, terms.Forecast) || (f.Records == records) != spec.NoBoard {
					t.Errorf("%d records: the file gives %+v, and the template said %+v", records, f, terms.Forecast)
				}
				if !spec.NoBoard && (f.TooNoisy || f.Board.Tau < goodTau || spec.Noise.ScoresPerTeam < fewestScores) {
					t.Errorf("%d records: a leaderboard of %v has %+v", records, spec.Noise, f.Board)
				}
				scores = append(scores, spec.Noise.ScoresPerTeam)
			}
			if scores[0] != 0 || scores[1] > scores[2] || scores[2] != DefaultScoresPerTeam {
				t.Errorf("as the records grow, each team gets %v scores", scores)
			}
		})
	}
}

func TestTheTemplateCentresAFinalWhoseOrderNoiseWouldLimit(t *testing.T) {
	for plan, want := range map[*Plan]bool{
		new(planFor("class", 7000, 0.2, 60)): true, new(planFor("class", 24_000, 0.2, 60)): true, new(planFor("class", 24_500, 0.2, 60)): false,
		new(planFor("class", 2000, 0.2, 4)): false, new(planFor("classes", 2000, 0.2, 60)): false, new(planFor("labels", 2000, 0.2, 60)): false,
	} {
		text, _, err := plan.Template()
		if spec := lt.Must(read(t, lt.Must(text, err))); spec.CentredRound != want || spec.Noise.Withdrawals != map[bool]uint32{true: 2, false: 10}[want] {
			t.Errorf("%+v gets %v", plan, spec)
		}
	}
}

func TestOneTeamNeedsNoFinal(t *testing.T) {
	text, _, err := planFor("class", 20_000, 0.2, 1).Template()
	if err != nil {
		t.Fatal(err)
	}
	if spec, err := read(t, text); err != nil || form.HasFinal(spec) || !strings.Contains(text, "\nexpected_records = 20000\n") {
		t.Errorf("got %v, %v", spec, err)
	}
}

func TestTheTermsProposedForASmallSetRankIt(t *testing.T) {
	small := Population{Records: 7105, Hospitals: 20, Prevalence: 0.47}
	f := fileWith(t, twoClasses+"noise = { epsilon = 8, teams = 100 }")
	p := f.Propose(small)
	if p == nil || p.RankBy != "brier" || !lt.Must(NewForecast(lt.Must(f.Spec()), small)).TooNoisy {
		t.Fatalf("got %+v", p)
	}
	spec := lt.Must(fileWith(t, twoClasses+closing+strings.Join(p.Lines, "\n")).Spec())
	if after := lt.Must(NewForecast(spec, small)); after.TooNoisy || !reflect.DeepEqual(after, p.Forecast) || !spec.NoBoard || spec.Noise.Budget != lt.Must(f.Spec()).Noise.Budget {
		t.Errorf("%q gives %+v", p.Lines, after)
	}
	small.Records = 300
	if p := f.Propose(small); !p.Forecast.TooNoisy || strings.Contains(p.Forecast.Words(p.RankBy), "terms suit") {
		t.Errorf("for 300 records it proposes %+v", p.Forecast)
	}
}

// On real nodes, these leaderboards gave no model a rank. The check used to propose the last.
func TestTermsThatRankedNobodyAreNotSaidToSuit(t *testing.T) {
	for _, c := range []struct {
		records    uint64
		prevalence float64
		rankBy     string
		scores     int
	}{{7105, 0.47, "auroc", 600}, {22_765, 0.12, "auroc", 600}, {8586, 0.058, "brier", 1}} {
		f := fileWith(t, twoClasses+fmt.Sprintf("rank_by = %q\nexpected_records = %d\nnoise = { epsilon = 8, teams = 60, scores_per_team = %d, withdrawals = 10 }", c.rankBy, c.records, c.scores))
		p := Population{Records: c.records, Hospitals: 7, Prevalence: c.prevalence}
		if forecast := lt.Must(NewForecast(lt.Must(f.Spec()), p)); !forecast.TooNoisy || forecast.Board.Ranks == "all" || !strings.Contains(forecast.Words(c.rankBy), "nobody") {
			t.Errorf("%+v: %s", c, forecast.Words(c.rankBy))
		}
		if proposed := f.Propose(p).Forecast; proposed.Board != nil || proposed.Final.Ranks != "all" {
			t.Errorf("%+v: it proposes %+v", c, proposed)
		}
	}
}

// The noise is worked out here from the budget alone, and tau is counted over pairs of teams.
func TestTheForecastOfASealedFinalIsItsSimulatedTau(t *testing.T) {
	const teams, records, hospitals, prevalence, pairs = 60, 5000, 7, 0.2, 100_000
	spec := lt.Must(fileWith(t, twoClasses+onlyFinal).Spec())
	o := lt.Must(NewForecast(spec, Population{Records: records, Hospitals: hospitals, Prevalence: prevalence})).Final
	rho := 0.9 * float64(spec.Noise.Budget) / 1e9 / teams
	noise, random, agreement := math.Sqrt(hospitals/(hospitals-1.0)/(2*rho))/records, rand.New(rand.NewPCG(1, 2)), 0.0
	for range pairs {
		gap := 0.015 * prevalence * (1 - prevalence) * random.NormFloat64()
		agreement += math.Copysign(1, gap*(gap+noise*random.NormFloat64())) / pairs
	}
	if math.Abs(*o.Noise/noise-1) > 0.02 || math.Abs(o.Tau-agreement) > 0.01 {
		t.Errorf("it forecasts noise of %.5f and a tau of %.3f, where those are %.5f and %.3f", *o.Noise, o.Tau, noise, agreement)
	}
}

// On real nodes this leaderboard ranked nobody. Most patients had no visit, which a grid of whole numbers does not show.
func TestTheForecastOfANumberGoesByTheSamplesTruths(t *testing.T) {
	sample := "x,visits\n" + strings.Repeat("1,0\n", 75) + strings.Repeat("2,1\n", 13) + strings.Repeat("3,2\n", 7) + "4,3\n4,3\n5,4\n6,6\n7,10\n"
	f := fileWith(t, "targets = [{ label = 'visits', min = 0, max = 10 }]\nexpected_records = 22765\nnoise = { epsilon = 8, teams = 60, scores_per_team = 5 }")
	f.Sample = writeIn(t, t.TempDir(), "sample.csv", sample)
	spec := lt.Must(f.Spec())
	truths, lacksOne := f.Truths(spec)
	if o := lt.Must(NewForecast(spec, Population{Records: 22_765, Hospitals: 7, Prevalence: 0.1, Truths: truths})).Board; lacksOne || o.Suits || o.Ranks == "all" || o.Spread > 0.01 {
		t.Errorf("got %+v", o)
	}
}

func TestAStudyOfOneScoreLeavesNothingToMisreport(t *testing.T) {
	plan := planFor("class", 22765, 0.12, 1)
	plan.Scores = 1
	text, _, err := plan.Template()
	if err != nil {
		t.Fatal(err)
	}
	var f File
	if _, err := toml.Decode(text, &f); err != nil {
		t.Fatal(err)
	}
	f.Organiser, f.OrganiserKey = "", strings.Repeat("00", 32)
	if spec, err := f.Spec(); err != nil || spec.Noise.ScoresPerTeam != 1 || !spec.Noise.Study || spec.Noise.Withdrawals != 0 || spec.ProofSample != 0 {
		t.Errorf("got %v, %v", spec, err)
	}
}
