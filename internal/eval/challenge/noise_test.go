package challenge

import (
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func withNoise(setting string) string {
	return regexp.MustCompile(`(?m)^noise = .*$`).ReplaceAllLiteralString(Template, setting)
}

func TestAFileMustChooseItsNoise(t *testing.T) {
	for setting, want := range map[string]string{
		"":                                              "A team can then read patients' outcomes",
		"noise = true":                                  `noise = "off"`,
		`noise = "on"`:                                  `noise = "off"`,
		"noise = { epsilon = 8 }":                       "needs teams",
		"noise = { teams = 3 }":                         "needs an epsilon",
		"noise = { epsilon = 33, teams = 3 }":           "at most 32",
		"noise = { epsilon = nan, teams = 3 }":          "finite",
		"noise = { epsilon = 8, teams = -3 }":           "whole numbers",
		"noise = { epsilon = 8, team = 3 }":             `"team"`,
		"noise = { epsilon = 8, teams = 3, delta = 0 }": "delta = 0",
		"noise = { epsilon = 8, teams = 3, scores_per_team = 0 }":       "scores_per_team = 0",
		"noise = { epsilon = 8, teams = 3, delta = 1e-10 }":             "delta must be",
		"noise = { epsilon = 0.01, teams = 10000 }":                     "too small to share",
		"noise = { epsilon = 8, teams = 3, leaves = 1 }":                "shares below 1",
		"noise = { epsilon = 8, teams = 3, takes = 0.5 }":               "is for a challenge with same_records_as",
		"noise = { epsilon = 8, teams = 3 }\nsame_records_as = 'first'": "needs takes",
	} {
		if _, err := read(t, withNoise(setting)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", setting, err, want)
		}
	}
}

// Members approve a spec by its bytes, and teams read its file back from the ledger.
func TestNoiseSurvivesItsFile(t *testing.T) {
	settings := []string{`noise = "off"`, "noise = { epsilon = 32, teams = 1, delta = 0.01 }",
		"noise = { epsilon = 8, teams = 3, leaves = 0.333, fund_per_team = 3 }", "noise = { epsilon = 8, teams = 3, takes = 0.07 }\nsame_records_as = 'first'"}
	for hundredths := 5; hundredths <= 3200; hundredths += 45 {
		settings = append(settings, fmt.Sprintf("noise = { epsilon = %g, teams = 2, scores_per_team = 7 }", float64(hundredths)/100))
	}
	for _, setting := range settings {
		spec, err := read(t, withNoise(setting))
		if err != nil {
			t.Fatal(setting, err)
		}
		again, err := read(t, string(FileOf(spec).Encode()))
		asJSON, _ := json.Marshal(FileOf(spec).Noise)
		var decoded Noise
		if err != nil || !proto.Equal(again, spec) || json.Unmarshal(asJSON, &decoded) != nil || decoded != *FileOf(spec).Noise {
			t.Errorf("%s came back as %v and %s, %v", setting, again.GetNoise(), asJSON, err)
		}
	}
}

func TestAChallengeThatClosesHasAFinalAndAScoreForEveryUnitOfQuota(t *testing.T) {
	const times = "opens = 2030-03-01T09:00:00Z\ncloses = 2030-03-11T00:00:00Z\n"
	spec, err := read(t, withNoise("noise = { epsilon = 8, teams = 3 }")+times)
	if err != nil || !form.HasFinal(spec) || spec.Noise.ScoresPerTeam != 10*ledger.DailyQuota || spec.Targets[0].Bins != 16 || spec.Targets[0].FinalBins != 32 {
		t.Errorf("got %v, %v", spec, err)
	}
	spec, err = read(t, Template+times+"final = false")
	if err != nil || form.HasFinal(spec) {
		t.Errorf("got %v, %v", spec, err)
	}
}

// Package score's tests measure these errors by drawing noise.
func TestTheForecastMatchesWhatWasMeasured(t *testing.T) {
	spec, err := read(t, "bins = 32\n"+Template)
	if err != nil {
		t.Fatal(err)
	}
	spec.Sample = new(wire.Sample)
	f, err := NewForecast(spec, Population{Records: 2_000_000, Hospitals: 40, Prevalence: 0.2})
	if err != nil {
		t.Fatal(err)
	}
	auroc, accuracy := *f.Errors[0].Noise, *f.Errors[1].Noise
	const widened = 1.13 // by one hospital of 40, where the measurements had none that lied
	if math.Abs(f.AllowedSigma/f.Sigma-widened) > 0.005 {
		t.Errorf("it allows for a sigma of %.1f, where that is %.1f", f.AllowedSigma, f.Sigma)
	}
	if f.TooNoisy || auroc < 0.0016*widened || auroc > 0.0019*widened || accuracy < 0.00087*widened || accuracy > 0.00097*widened {
		t.Errorf("the forecast is %.5f in AUROC and %.5f in accuracy", auroc, accuracy)
	}
	for _, records := range []uint64{1, 5000, 100_000} {
		f, err := NewForecast(spec, Population{Records: records, Hospitals: 40, Prevalence: 0.2})
		if _, unfit := json.Marshal(f); err != nil || unfit != nil || !f.TooNoisy {
			t.Errorf("%d records: %+v, %v, %v", records, f, err, unfit)
		}
	}
}
