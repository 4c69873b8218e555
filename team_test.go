package tallyboard

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/trial"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestLogitsAreRefusedAsRisksAndNotAsNumbers(t *testing.T) {
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{{Grid: []float32{0, 9}, Bins: 4}, target.Numbered(2, 4)}}
	if err := (&prepare.Model{Spec: spec}).CheckRisks([]float32{7, 0.1, -3, 1}); err != nil {
		t.Error(err)
	}
	if err := (&prepare.Model{Spec: spec}).CheckRisks([]float32{0.5, -2, 0.5, 0.3}); err == nil {
		t.Errorf("a logit got %v", err)
	}
}

func TestAModelOfSeveralTargetsMustSayWhatItsOutputsAreFor(t *testing.T) {
	spec := &wire.ChallengeSpec{Features: []string{"x", "y"}, Targets: []*wire.Target{{Label: "a", Classes: []string{"0", "1"}}, {Label: "b", Classes: []string{"0", "1"}}}}
	t.Setenv(trial.PythonVariable, python)
	b := onnx.NewBuilder()
	b.Output(b.Op("Sigmoid", []string{b.Input("x", onnx.DataType_FLOAT, 2)}), onnx.DataType_FLOAT, 2)
	for i, outputs := range [][]string{{"a", "b"}, {"b", "a"}, {"a"}, nil} {
		if _, err := tryHere(t.Context(), must(prepare.Convert(spec, b.Model().Bytes())), trial.Options{Outputs: outputs}, false); (err == nil) != (i == 0) {
			t.Errorf("%q: got %v", outputs, err)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAnEntrysRisksPlaceItsBins(t *testing.T) {
	team := must(NewTeam(must(ReadTrust("trust.json")), "teams/team-1.key"))
	defer team.Close()
	e := Entry{Challenge: "mortality", Model: must(os.ReadFile("samples/mortality/linear.onnx"))}
	for i := range 1000 {
		e.Risks = append(e.Risks, float32(i)/10_000)
	}
	if _, _, err := team.prepare(t.Context(), e); wire.ReasonOf(err) != wire.Reason_REASON_BAD_MODEL {
		t.Errorf("without Force, it got %v", err)
	}
	e.Force = true
	_, tried, err := team.prepare(t.Context(), e)
	bins := must(tried, err).bins
	if among, _ := slices.BinarySearch(bins.Edges, 0.1); among < len(bins.Edges)*2/3 {
		t.Errorf("the edges are %v", bins.Edges)
	}
}

func TestAnEntrysSamplePlacesItsBins(t *testing.T) {
	team := must(NewTeam(must(ReadTrust("trust.json")), "teams/team-1.key"))
	defer team.Close()
	e, table := survivalModel(1, "Identity"), "x,y\n"
	for i := range 200 {
		table += fmt.Sprintf("%v,0\n", 5+float64(i)/100)
	}
	e.Challenge, e.Sample = "survival", filepath.Join(t.TempDir(), "own.csv")
	if _, _, err := team.prepare(t.Context(), e); wire.ReasonOf(err) != wire.Reason_REASON_MALFORMED {
		t.Errorf("with no such file, it got %v", err)
	}
	must(0, os.WriteFile(e.Sample, []byte(table), 0o600))
	_, tried, err := team.prepare(t.Context(), e)
	if edges := must(tried, err).bins.Edges; edges[len(edges)/2] < 5 {
		t.Errorf("the edges are %v", edges)
	}
}

func TestARawLogitIsRefusedThoughTheEntryHasRisks(t *testing.T) {
	team := must(NewTeam(must(ReadTrust("trust.json")), "teams/team-1.key"))
	defer team.Close()
	b, width := onnx.NewBuilder(), len(must(team.client.Terms(t.Context(), "mortality")).Features)
	weights := b.Constant(onnx.NewTensor(slices.Repeat([]float32{1}, width), width, 1))
	b.Output(b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, width), weights}), onnx.DataType_FLOAT, 1)
	_, _, err := team.prepare(t.Context(), Entry{Challenge: "mortality", Model: b.Model().Bytes(), Risks: []float32{0.1, 0.4, 0.7}, Force: true})
	if wire.ReasonOf(err) != wire.Reason_REASON_BAD_MODEL {
		t.Errorf("got %v", err)
	}
}

func TestRisksThatCannotBeTheModelsAreRefused(t *testing.T) {
	team := must(NewTeam(must(ReadTrust("trust.json")), "teams/team-1.key"))
	defer team.Close()
	for _, risk := range []float32{7, float32(math.NaN())} {
		e := Entry{Challenge: "mortality", Model: must(os.ReadFile("samples/mortality/linear.onnx")), Risks: slices.Repeat([]float32{0.99, risk}, 400), Force: true}
		if _, _, err := team.prepare(t.Context(), e); wire.ReasonOf(err) != wire.Reason_REASON_BAD_MODEL {
			t.Errorf("%v: got %v", risk, err)
		}
	}
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{{Grid: []float32{0, 9}, Bins: 4}, target.Numbered(2, 4)}}
	if (&prepare.Model{Spec: spec}).CheckRisks([]float32{0.1, 0.2, 0.3}) == nil {
		t.Error("three risks were dealt among two outputs")
	}
}
