package tallyboard

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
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
