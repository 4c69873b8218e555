package tallyboard

import (
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/trial"
)

// survivalModel gives a multiple of the first feature. Events come sooner as that feature rises.
func survivalModel(weight float32) Entry {
	b := onnx.NewBuilder()
	sum := b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, 2), b.Constant(onnx.NewTensor([]float32{weight, 0}, 2, 1))})
	b.Output(sum, onnx.DataType_FLOAT, 1)
	e, random := Entry{Model: b.Model().Bytes()}, rand.New(rand.NewPCG(1, 2))
	for range 200 {
		e.Risks = append(e.Risks, weight*float32(random.NormFloat64()))
	}
	return e
}

func TestAReversedSurvivalModelIsRefusedWithNoRuntime(t *testing.T) {
	t.Setenv(trial.PythonVariable, os.DevNull)
	team := must(NewTeam(must(ReadTrust("trust.json")), "teams/team-1.key"))
	defer team.Close()
	for _, name := range []string{"survival", "survival-unproved"} {
		right, reversed := survivalModel(1), survivalModel(-1)
		right.Challenge, reversed.Challenge = name, name
		if _, bins, err := team.prepare(t.Context(), right); err != nil || bins == nil {
			t.Errorf("%s: the right model got %v", name, err)
		}
		_, err := team.Submit(t.Context(), reversed)
		if r, ok := err.(*Refusal); !ok || r.Reason != "bad_model" || !strings.Contains(r.Message, "worse than chance") {
			t.Errorf("%s: the reversed model got %v", name, err)
		}
		reversed.Force = true
		if _, bins, err := team.prepare(t.Context(), reversed); err != nil || bins == nil {
			t.Errorf("%s: with Force, it got %v", name, err)
		}
	}
}
