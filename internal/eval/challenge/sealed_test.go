package challenge

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

const (
	closing   = "closes = 2030-06-01T17:00:00Z\n"
	onlyFinal = closing + "leaderboard = false\nnoise = { epsilon = 8, teams = 60 }\nexpected_records = 7105\n"
)

func TestASealedFinalSurvivesItsFile(t *testing.T) {
	for lines, noBoard := range map[string]bool{
		onlyFinal:                         true,
		onlyFinal + "sealed_final = true": true,
		closing + "leaderboard = false\nnoise = { epsilon = 8, teams = 3 }":                      true,
		closing + "leaderboard = false\nnoise = 'off'":                                           true,
		closing + "sealed_final = true\nnoise = { epsilon = 8, teams = 3, scores_per_team = 2 }": false,
		closing + "sealed_final = true\nleaderboard = true\n" + usualNoise:                       false,
	} {
		spec, err := fileWith(t, twoClasses+lines).Spec()
		if err != nil || !spec.SealedFinal || spec.NoBoard != noBoard {
			t.Fatalf("%s: got %v, %v", lines, spec, err)
		}
		if again, err := Read(writeIn(t, t.TempDir(), "c.toml", string(FileOf(spec).Encode()))); !proto.Equal(again, spec) {
			t.Errorf("%v came back as %v: %v", spec, again, err)
		}
	}
}

func TestTermsThatContradictASealedFinalAreRefused(t *testing.T) {
	for lines, says := range map[string]string{
		onlyFinal + "sealed_final = false":             "only a sealed final",
		onlyFinal + "final = false":                    "leave out final = false",
		onlyFinal + "min_coverage = 80":                "such as 0.8",
		onlyFinal + "min_coverage = 0.805":             "two decimals",
		onlyFinal + "min_coverage = nan":               "such as 0.8",
		onlyFinal + "final_bins = 8":                   "final_bins is for",
		onlyFinal + "expected_prevalence = 12":         "such as 0.05",
		onlyFinal + "expected_prevalence = nan":        "such as 0.05",
		usualNoise + "sealed_final = true":             "say when that is",
		usualNoise + closing + "leaderboard = false":   "leave scores_per_team",
		strings.TrimPrefix(onlyFinal, closing) + "#  ": "say when that is",
	} {
		if _, err := fileWith(t, twoClasses+lines).Spec(); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%s\nwant %q, got %v", lines, says, err)
		}
	}
}

func TestASealedFinalSpendsItsBudgetOnTheFigureThatRanks(t *testing.T) {
	for lines, want := range map[string]struct {
		rankBy      string
		bins, parts uint32
	}{
		twoClasses: {"brier", 32, 9},
		"labels = ['a', 'b']\nclasses = ['0', '1']":                  {"brier", 32, 9},
		"label = 'g'\nclasses = ['a', 'b', 'c']":                     {"brier", 32, 9},
		twoClasses + "rank_by = 'log_loss'":                          {"log_loss", 32, 9},
		twoClasses + "rank_by = 'auroc'":                             {"auroc", 8, 0},
		twoClasses + "bins = 0":                                      {"balanced_accuracy", 0, 0},
		"targets = [{ label = 'n', min = 0, max = 9 }]":              {"clipped_mae", 8, 9},
		"targets = [{ label = 'n', event = 'e', grid = [1, 2, 3] }]": {"c_index", 4, 0},
	} {
		spec := lt.Must(fileWith(t, onlyFinal+lines).Spec())
		if first := spec.Targets[0]; spec.RankBy != want.rankBy || first.Bins != want.bins || first.Loss.GetParts() != want.parts {
			t.Errorf("%s: it ranks by %s, with %v", lines, spec.RankBy, first)
		}
	}
}
