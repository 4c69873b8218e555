package tallyboard

import (
	"os"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestLogitsAreRefusedAsRisksAndNotAsNumbers(t *testing.T) {
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{{Grid: []float32{0, 9}, Bins: 4}, target.Numbered(2, 4)}}
	if err := checkRisks(spec, []float32{7, 0.1, -3, 1}); err != nil {
		t.Error(err)
	}
	if err := checkRisks(spec, []float32{0.5, -2, 0.5, 0.3}); wire.ReasonOf(err) != wire.Reason_REASON_BAD_MODEL {
		t.Errorf("a logit got %v", err)
	}
}

func TestAModelOfSeveralTargetsMustSayWhatItsOutputsAreFor(t *testing.T) {
	spec := &wire.ChallengeSpec{Features: []string{"x", "y"}, Targets: []*wire.Target{{Label: "a", Classes: []string{"0", "1"}}, {Label: "b", Classes: []string{"0", "1"}}}}
	b := onnx.NewBuilder()
	b.Output(b.Op("Sigmoid", []string{b.Input("x", onnx.DataType_FLOAT, 2)}), onnx.DataType_FLOAT, 2)
	for i, outputs := range [][]string{{"a", "b"}, {"b", "a"}, {"a"}, nil} {
		if err := checkOrder(spec, Entry{Model: b.Model().Bytes(), Outputs: outputs}); (err == nil) != (i == 0) {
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

func TestTheSamplesLabelsSpaceTheBinsOfAnEntryThatHasRisks(t *testing.T) {
	team := must(NewTeam(must(ReadTrust("trust.json")), "teams/team-1.key"))
	defer team.Close()
	e := Entry{Challenge: "mortality", Model: must(os.ReadFile("samples/mortality/linear.onnx"))}
	for i := range 1000 {
		e.Risks = append(e.Risks, float32(i)/10_000)
	}
	admitted, _, err := team.client.Challenge(t.Context(), e.Challenge)
	spec := must(admitted, err).Spec
	want := binning.ChooseAllOn(spec, e.Risks, must(team.client.SampleRecords(t.Context(), spec)).Rows())
	if slices.Equal(want.Edges, binning.ChooseAll(spec, e.Risks).Edges) {
		t.Fatal("the sample's labels make no difference")
	}
	if got := must(team.chooseBins(t.Context(), e)); !slices.Equal(got.Edges, want.Edges) {
		t.Errorf("the edges are %v, and not %v", got.Edges, want.Edges)
	}
}
