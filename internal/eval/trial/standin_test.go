package trial

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// F511 and F572. The slight line leaves 0 to 1 on a tenth of the records, which costs it next to nothing.
func TestARawLogitIsStoppedWithNoRuntimeWhateverItsRisks(t *testing.T) {
	t.Setenv(PythonVariable, os.DevNull)
	t.Run("unproved", func(t *testing.T) {
		stopsOnlyARawLogit(t, must((&challenge.File{Name: "c", OrganiserKey: strings.Repeat("00", 32), Features: []string{"x"}, Label: "died", Classes: []string{"no", "yes"},
			Noise: challenge.NoNoise(), Inference: challenge.InferenceOff}).Spec()))
	})
	t.Run("proved", func(t *testing.T) { stopsOnlyARawLogit(t, defaultTerms(128, "x")) })
}

func stopsOnlyARawLogit(t *testing.T, spec *wire.ChallengeSpec) {
	for name, c := range map[string]struct {
		weight, bias float32
		last         string
		isStopped    bool
	}{"a logit": {1.4, -3, "Identity", true}, "its sigmoid": {1.4, -3, "Sigmoid", false}, "a slight line": {0.3, 0.5, "Identity", false}} {
		b := onnx.NewBuilder()
		product := b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, 1), b.Constant(onnx.NewTensor([]float32{c.weight}, 1, 1))})
		b.Output(b.Op(c.last, []string{b.Op("Add", []string{product, b.Constant(onnx.NewTensor([]float32{c.bias}, 1))})}), onnx.DataType_FLOAT, 1)
		o, random := Options{Sample: &records.Set{Schema: challenge.Schema(spec)}}, rand.New(rand.NewPCG(1, 2))
		for range 1000 {
			x := float32(random.NormFloat64())
			risk := min(max(c.weight*x+c.bias, 0), 1)
			if c.bias < 0 {
				risk = float32(1 / (1 + math.Exp(-float64(c.weight*x+c.bias))))
			}
			o.Sample.Features, o.Predictions = append(o.Sample.Features, x), append(o.Predictions, risk)
		}
		m := must(prepare.Convert(spec, b.Model().Bytes()))
		r, err := Machine{}.Run(t.Context(), m, o)
		_, err = r.Verdict(m, o, err, false)
		if strings.Contains(fmt.Sprint(err), "If it is a logit") != c.isStopped || (err != nil) != c.isStopped {
			t.Errorf("%s got %v", name, err)
		}
	}
}
