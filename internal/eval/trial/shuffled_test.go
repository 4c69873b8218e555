package trial

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// rises draws records of two correlated measures, and their risks, which grow with the first's excess over the second.
func rises(spec *wire.ChallengeSpec, rng *rand.Rand, size int) (set *records.Set, risks []float32) {
	set = &records.Set{Schema: challenge.Schema(spec)}
	for range size {
		level := 0.9 * rng.NormFloat64()
		now, before := level+0.4*rng.NormFloat64(), level+0.4*rng.NormFloat64()
		risk := 1 / (1 + math.Exp(3.5-3*(now-before)))
		set.Features, set.Labels = append(set.Features, float32(now), float32(before)), append(set.Labels, int(one(rng.Float64() < risk)))
		risks = append(risks, float32(risk))
	}
	return set, risks
}

func shuffleColumns(set *records.Set, rng *rand.Rand) {
	for column := range 2 {
		rng.Shuffle(set.Len(), func(i, j int) {
			set.Row(i)[column], set.Row(j)[column] = set.Row(j)[column], set.Row(i)[column]
		})
	}
	rng.Shuffle(set.Len(), func(i, j int) { set.Labels[i], set.Labels[j] = set.Labels[j], set.Labels[i] })
}

func TestAShuffledSampleStopsOnlyRisksAndBinsThatAreNotTheModels(t *testing.T) {
	b := onnx.NewBuilder()
	rise := b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, 2), b.Constant(onnx.NewTensor([]float32{3, -3}, 2, 1))})
	b.Output(b.Op("Sigmoid", []string{b.Op("Add", []string{rise, b.Constant(onnx.NewTensor([]float32{-3.5}))})}), onnx.DataType_FLOAT, 1)
	spec, rng := defaultTerms(128, "now", "before"), rand.New(rand.NewPCG(1, 2))
	m := must(prepare.Convert(spec, b.Model().Bytes()))
	_, validation := rises(spec, rng, 3000)
	shuffled, _ := rises(spec, rng, 1000)
	shuffleColumns(shuffled, rng)
	for name, c := range map[string]struct {
		of   func(risk float64) float64
		fits bool
	}{
		"its own":        {func(risk float64) float64 { return risk }, true},
		"its classes":    {math.Round, false},
		"to one decimal": {func(risk float64) float64 { return math.Round(10*risk) / 10 }, false},
		"spread evenly":  {func(float64) float64 { return rng.Float64() }, false},
	} {
		var risks []float32
		for _, risk := range validation {
			risks = append(risks, float32(c.of(float64(risk))))
		}
		for _, sample := range []*records.Set{shuffled, {Schema: shuffled.Schema, Features: shuffled.Features}} {
			for _, o := range []Options{{Sample: sample, Predictions: risks}, {Sample: sample, Bins: m.Fit(m.SamplesOf(risks), nil)}} {
				if r := must(here.Run(t.Context(), m, o)); (r.FarOff == nil) != c.fits || strings.Contains(fmt.Sprint(r.FarOff), "that were given") == c.fits {
					t.Errorf("%s, as bins %v, %d labels: got %v", name, o.Bins != nil, len(sample.Labels), r.FarOff)
				}
			}
		}
	}
}

func TestWholeRecordsAreNotTakenForShuffledOnes(t *testing.T) {
	spec, rng := defaultTerms(128, "now", "before"), rand.New(rand.NewPCG(1, 2))
	layout := counts.Layout{Tables: target.Tables(spec.Targets)}
	set, risks := rises(spec, rng, 1000)
	labels := slices.Clone(set.Labels)
	if mayBeShuffled(layout, &records.Set{Schema: set.Schema, Features: set.Features}, 0, risks) {
		t.Error("correlated columns showed nothing")
	}
	shuffleColumns(set, rng)
	if !mayBeShuffled(layout, set, 0, risks) {
		t.Error("a shuffled sample was taken to be whole")
	}
	set.Labels = labels
	if mayBeShuffled(layout, set, 0, risks) {
		t.Error("labels that the outputs predict showed nothing")
	}
}

// F571. A shuffle of each variable keeps a category's columns together.
func TestOneHotColumnsDoNotShowThatRecordsAreWhole(t *testing.T) {
	spec, rng := defaultTerms(128, "now", "before"), rand.New(rand.NewPCG(1, 2))
	layout := counts.Layout{Tables: target.Tables(spec.Targets)}
	for _, isShuffled := range []bool{false, true} {
		set, risks := rises(spec, rng, 1000)
		if isShuffled {
			shuffleColumns(set, rng)
		}
		wide := &records.Set{Schema: challenge.Schema(defaultTerms(128, "now", "before", "ward_0", "ward_1", "ward_2"))}
		for r := range set.Len() {
			wards := make([]float32, 3)
			wards[rng.IntN(3)] = 1
			wide.Features = append(append(wide.Features, set.Row(r)...), wards...)
		}
		if got := mayBeShuffled(layout, wide, 0, risks); got != isShuffled {
			t.Errorf("shuffled is %v, and got %v", isShuffled, got)
		}
	}
}

// F651. A shuffle of each variable keeps a measure with the columns that were computed from it.
func TestComputedColumnsDoNotShowThatRecordsAreWhole(t *testing.T) {
	spec, rng := defaultTerms(128, "now", "before"), rand.New(rand.NewPCG(1, 2))
	layout := counts.Layout{Tables: target.Tables(spec.Targets)}
	for name, computed := range map[string]func(age float64) float64{
		"its square":           func(age float64) float64 { return age * age },
		"its square about 45":  func(age float64) float64 { return (age - 45) * (age - 45) },
		"whether it is 65":     func(age float64) float64 { return one(age >= 65) },
		"its decade, negative": func(age float64) float64 { return -math.Floor(age / 10) },
	} {
		for _, isShuffled := range []bool{false, true} {
			set, risks := rises(spec, rng, 300)
			if isShuffled {
				shuffleColumns(set, rng)
			}
			wide := &records.Set{Schema: challenge.Schema(defaultTerms(128, "now", "before", "age", "of_age", "weight", "of_weight"))}
			for r := range set.Len() {
				age, weight := 20+70*rng.Float64(), 50+50*rng.Float64()
				wide.Features = append(append(wide.Features, set.Row(r)...), float32(math.Round(age)), float32(computed(age)), float32(weight), float32(math.Log(weight)))
			}
			if got := mayBeShuffled(layout, wide, 0, risks); got != isShuffled {
				t.Errorf("with %s, shuffled is %v, and got %v", name, isShuffled, got)
			}
		}
	}
}

// F651
func TestASampleOfImagesOrNamedInputsMayBeShuffledToo(t *testing.T) {
	spec, rng := defaultTerms(128, "now", "before"), rand.New(rand.NewPCG(1, 2))
	layout := counts.Layout{Tables: target.Tables(spec.Targets)}
	// named gives each measure to a feature, or to an input that holds it twice.
	named := func(set *records.Set, features int) *records.Set {
		schema := records.Schema{Features: spec.Features[:features]}
		for _, name := range spec.Features[features:] {
			schema.Inputs = append(schema.Inputs, bundle.Input{Name: name, Least: []int{2}, Most: []int{2}})
		}
		if features > 0 {
			schema.Inputs = append(schema.Inputs, bundle.Input{Name: bundle.RowName, Least: []int{features}, Most: []int{features}})
		}
		folder, table := t.TempDir(), "now,before\n"
		for r := range set.Len() {
			cells := []string{fmt.Sprint(set.Row(r)[0]), fmt.Sprint(set.Row(r)[1])}
			for c := features; c < 2; c++ {
				cells[c] = fmt.Sprintf("%d-%d.npy", r, c)
				header := fmt.Appendf([]byte("\x93NUMPY\x01\x00\x76\x00"), "%-117s\n", "{'descr': '<f4', 'fortran_order': False, 'shape': (2,), }")
				must(0, os.WriteFile(filepath.Join(folder, cells[c]), must(binary.Append(header, binary.LittleEndian, slices.Repeat(set.Row(r)[c:c+1], 2))), 0o600))
			}
			table += strings.Join(cells, ",") + "\n"
		}
		must(0, os.WriteFile(filepath.Join(folder, "labels.csv"), []byte(table), 0o600))
		schema.Scratch = t.TempDir()
		return must(records.LoadUnlabelled(folder, schema))
	}
	for _, isShuffled := range []bool{false, true} {
		set, risks := rises(spec, rng, 200)
		if isShuffled {
			shuffleColumns(set, rng)
		}
		image := &records.Set{Schema: records.Schema{Features: spec.Features, Shape: []int{1, 1, 2}}, Features: set.Features}
		for name, sample := range map[string]*records.Set{"an image": image, "two inputs": named(set, 0), "a feature and an input": named(set, 1)} {
			if got := mayBeShuffled(layout, sample, 0, risks); got != isShuffled {
				t.Errorf("for %s, shuffled is %v, and got %v", name, isShuffled, got)
			}
		}
	}
}
