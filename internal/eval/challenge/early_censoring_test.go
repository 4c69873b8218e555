package challenge

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The first interval of the events alone would hold most of the censored, and the score would have no C-index.
func TestIntervalsAllowForRecordsThatAreCensoredBeforeTheEvents(t *testing.T) {
	for shape, isPlain := range map[float64]bool{0.6: true, 1: true, 3: false} {
		random, text := rand.New(rand.NewPCG(1, 2)), new(strings.Builder)
		text.WriteString("days,died\n")
		for range 2000 {
			event, end, died := 25*math.Pow(random.ExpFloat64()/math.Exp(random.NormFloat64()), 1/shape), 6*random.ExpFloat64(), 0
			if event <= end {
				died = 1
			}
			fmt.Fprintf(text, "%g,%d\n", float32(min(event, end)), died)
		}
		sample, spec, made := filepath.Join(t.TempDir(), "sample.csv"), Target{Label: "days", Event: "died"}, new(wire.Target)
		if err := os.WriteFile(sample, []byte(text.String()), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := spec.setGrid(made, sample, 8, true); err != nil {
			t.Fatal(err)
		}
		times, ofEvents := spec.valuesIn(sample)
		if slices.Equal(made.Grid, binning.TimeGrid(ofEvents, 8, 0, binning.Resolution(times))) != isPlain {
			t.Errorf("with a hazard of shape %v, the grid is %v", shape, made.Grid)
		}
	}
}

// The hazard rises so steeply, among such short stays, that no 8 intervals give a C-index.
func TestIntervalsThatASampleShowsToGiveNoCIndexAreRefused(t *testing.T) {
	random, text := rand.New(rand.NewPCG(1, 2)), new(strings.Builder)
	text.WriteString("days,died\n")
	for range 2000 {
		event, end, died := 25*math.Pow(random.ExpFloat64()/math.Exp(0.8*random.NormFloat64()), 1.0/6), 6*random.ExpFloat64(), 0
		if event <= end {
			died = 1
		}
		fmt.Fprintf(text, "%g,%d\n", float32(min(event, end)), died)
	}
	sample := filepath.Join(t.TempDir(), "sample.csv")
	if err := os.WriteFile(sample, []byte(text.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	if made, err := (Target{Label: "days", Event: "died"}).spec(sample, true, sizesToTry[true][0]); err != nil || len(made.Grid) < 12 {
		t.Errorf("by default, got %v and %v", made, err)
	}
	for _, own := range []Target{{Steps: 8}, {Steps: 4}, {Grid: []float32{30, 60, 90, 120, 150, 180, 210, 240}}} {
		own.Label, own.Event = "days", "died"
		if _, err := own.spec(sample, true, sizesToTry[true][0]); err == nil || !strings.Contains(err.Error(), "leave out steps and grid") {
			t.Errorf("%+v: got %v", own, err)
		}
		own.Bins = new(uint32(8)) // which asks for a coarse figure
		if _, err := own.spec(sample, true, sizesToTry[true][0]); err != nil {
			t.Errorf("%+v: got %v", own, err)
		}
	}
}
