package metrics

import (
	"bytes"
	"encoding/json"
	"math"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// rounded returns a JSON document as plain values, to ten decimals.
func rounded(value any) any {
	switch v := value.(type) {
	case float64:
		return math.Round(v*1e10)/1e10 + 0
	case []any:
		for i := range v {
			v[i] = rounded(v[i])
		}
	case map[string]any:
		for key := range v {
			v[key] = rounded(v[key])
		}
	}
	return value
}

func throughJSON(t *testing.T, value any) (decoded any) {
	t.Helper()
	encoded, err := json.Marshal(value)
	if err == nil {
		err = json.Unmarshal(encoded, &decoded)
	}
	if err != nil {
		t.Fatal(err)
	}
	return rounded(decoded)
}

// The cases come from testdata/sklearn_cases.py, run with scikit-learn 1.9.1.
func TestAgainstScikitLearn(t *testing.T) {
	cases, err := os.ReadFile("testdata/sklearn_cases.jsonl")
	if len(cases) == 0 {
		t.Fatalf("no cases: %v", err)
	}
	for line := range bytes.Lines(cases) {
		var c struct {
			Name              string
			Matrix, Histogram [][]uint64
			Want              map[string]any
			Curves            any
		}
		if err := json.Unmarshal(line, &c); err != nil {
			t.Fatal(err)
		}
		var bins *binning.Bins
		if c.Histogram != nil { // every record's risk is the middle of its bin
			bins = binningtest.Equal(len(c.Histogram[0]))
		}
		m, err := Counts{Matrix: c.Matrix, Histogram: c.Histogram, Bins: bins}.Metrics()
		got := throughJSON(t, m).(map[string]any)
		delete(got, "intervals")
		delete(got, "bins_could_hide")
		delete(got, "enclosures")
		for _, class := range got["classes"].([]any) {
			delete(class.(map[string]any), "intervals")
		}
		if err != nil || !reflect.DeepEqual(got, rounded(c.Want)) {
			t.Errorf("%s: %v\n got %v\nwant %v", c.Name, err, got, c.Want)
		}
		if got := throughJSON(t, CurvesOf(c.Histogram, bins)); !reflect.DeepEqual(got, rounded(c.Curves)) {
			t.Errorf("%s: curves\n got %v\nwant %v", c.Name, got, c.Curves)
		}
		delete(c.Want, "classes")
		for name, want := range c.Want {
			if Find(name) == nil || throughJSON(t, m.Named(name)) != want {
				t.Errorf("%s: %s is not %v", c.Name, name, want)
			}
		}
	}
}

func TestNoRecordsDefineNothing(t *testing.T) {
	zeros := [][]uint64{{0, 0}, {0, 0}}
	if m, err := (Counts{Matrix: zeros, Histogram: zeros, Bins: binningtest.Equal(2)}).Metrics(); err != nil || !reflect.DeepEqual(m, Metrics{Intervals: map[string]Interval{}, Classes: make([]Class, 2)}) {
		t.Errorf("got %+v, %v", m, err)
	}
}

func TestRefused(t *testing.T) {
	square := [][]uint64{{1, 2}, {3, 4}}
	for _, c := range [][2][][]uint64{
		{{{1, 2}, {3}}, nil},
		{nil, nil},
		{{{1}}, square},
		{square, {{}, {}}},
		{square, {{3, 0}}},
		{square, {{3, 0}, {7}}},
	} {
		if _, err := (Counts{Matrix: c[0], Histogram: c[1], Bins: binningtest.Equal(2)}).Metrics(); err == nil {
			t.Errorf("accepted %v", c)
		}
	}
}

func TestRankings(t *testing.T) {
	for _, c := range []struct {
		name          string
		classes, bins int
		allowed       bool
	}{
		{"mcc", 10, 0, true}, {"f1", 2, 0, true}, {"brier", 2, 8, true},
		{"f1", 3, 0, false}, {"auroc", 2, 0, false}, {"sensitivity", 2, 8, false}, {"classes", 2, 8, false},
	} {
		if err := target.CheckRanking(c.name, target.Tables([]*wire.Target{target.Numbered(c.classes, c.bins)})); (err == nil) != c.allowed {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// The third class has ten records, all missed. Noise hides it, and the mean of the other two is 0.9 for a true 0.6.
func TestAClassThatNoiseSwampsLeavesTheMeanOut(t *testing.T) {
	m, err := Counts{Signed: &Noisy{Matrix: [][]int64{{9000, 1000, 0}, {1000, 9000, 0}, {10, 0, 0}}, Sigma: 20, Records: 20_010}}.Metrics()
	if err != nil || m.BalancedAccuracy != nil || m.LeftOut["balanced_accuracy"] != TooNoisy {
		t.Errorf("got %+v, %v", m, err)
	}
}

func TestTheCatalogueAgreesWithTheRulesOnWhatRanks(t *testing.T) {
	grid := []float32{1, 2}
	for _, table := range target.Tables([]*wire.Target{
		target.Numbered(2, 0), target.Numbered(2, 8), target.Numbered(3, 8),
		{Event: "died", Grid: grid, Bins: 8}, {Grid: grid, Bins: 8}, {Grid: grid, Bins: 8, Clipped: true},
	}) {
		for _, m := range All {
			if want := slices.Contains(table.Rankings(), m.Name); want != (m.Ranks && m.Applies(table)) {
				t.Errorf("%s in a table of kind %d: by the rules, ranks is %v", m.Name, table.Kind, want)
			}
		}
	}
}
