package trial

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// logistic is a model of [patients]. Max keeps it from being proved.
func logistic(slope, offset float32, proved bool) []byte {
	b := onnx.NewBuilder()
	product := b.Op("Mul", []string{b.Input("x", onnx.DataType_FLOAT, 1), b.Constant(onnx.NewTensor([]float32{slope}))})
	risk := b.Op("Sigmoid", []string{b.Op("Add", []string{product, b.Constant(onnx.NewTensor([]float32{offset}))})})
	if !proved {
		risk = b.Op("Max", []string{risk})
	}
	b.Output(risk, onnx.DataType_FLOAT, 1)
	return b.Model().Bytes()
}

func TestGivenBinsAreStoppedOnlyIfTheyDoNotFitTheModel(t *testing.T) {
	for _, bins := range []uint32{8, 128} {
		spec := defaultTerms(bins, "x")
		labelled, other := patients(spec, rand.New(rand.NewPCG(1, 2))), patients(spec, rand.New(rand.NewPCG(3, 4)))
		for _, proved := range []bool{true, false} {
			binsOf := func(slope, offset float32) *wire.Bins {
				return must(try(t, spec, logistic(slope, offset, proved), rows(other, 0, 300), nil)).Bins
			}
			for name, c := range map[string]struct {
				slope, offset float32
				bins          *wire.Bins
				fits          bool
			}{
				"its own, from other records": {1, 0, binsOf(1, 0), true},
				"a like model's":              {1, 0, binsOf(0.9, -0.1), true},
				"a timid model's":             {1, -2, binsOf(0.01, 0), false},
				"a bold model's":              {0.002, -1, binsOf(1, 0), false},
				"those of far lower risks":    {1, -3, binsOf(0.3, -9), false},
			} {
				for _, sample := range []*records.Set{labelled, {Schema: labelled.Schema, Features: labelled.Features}} {
					r := must(try(t, spec, logistic(c.slope, c.offset, proved), sample, c.bins))
					if (r.FarOff == nil) != c.fits || strings.Contains(fmt.Sprint(r.FarOff), "bins that were given") == c.fits {
						t.Errorf("%d bins, proved %v, %s, %d labels: got %v", bins, proved, name, len(sample.Labels), r.FarOff)
					}
				}
			}
		}
	}
}

func TestGivenRisksAreStoppedUnlessTheyAreLikeTheModels(t *testing.T) {
	for _, bins := range []uint32{8, 128} {
		spec := defaultTerms(bins, "x")
		sample, validation := patients(spec, rand.New(rand.NewPCG(1, 2))), patients(spec, rand.New(rand.NewPCG(3, 4)))
		for name, c := range map[string]struct {
			of   func(record int, risk float64) float64
			says string
		}{
			"its own":           {func(_ int, risk float64) float64 { return risk }, "<nil>"},
			"its classes":       {func(_ int, risk float64) float64 { return one(risk > 0.1) }, "risks that were given"},
			"to one decimal":    {func(_ int, risk float64) float64 { return math.Round(10*risk) / 10 }, "risks that were given"},
			"spread evenly":     {func(record int, _ float64) float64 { return float64(record) / 499 }, "risks that were given"},
			"the other class's": {func(_ int, risk float64) float64 { return 1 - risk }, "beyond all the risks"},
		} {
			o := Options{Sample: sample}
			for record, x := range validation.Features[:500] {
				o.Predictions = append(o.Predictions, float32(c.of(record, 1/(1+math.Exp(3-float64(x))))))
			}
			for _, proved := range []bool{true, false} {
				if r := must(here.Run(t.Context(), must(prepare.Convert(spec, logistic(1, -3, proved))), o)); !strings.Contains(fmt.Sprint(r.FarOff), c.says) {
					t.Errorf("%d bins, proved %v, %s: got %v", bins, proved, name, r.FarOff)
				}
			}
		}
	}
}
