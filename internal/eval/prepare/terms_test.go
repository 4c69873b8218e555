package prepare_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/quantize"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAKeptModelFitsOnlyItsOwnTerms(t *testing.T) {
	spec, _ := terms()
	spec.Features, spec.Scales = []string{"x", "y", "ward"}, append(spec.Scales, proto.CloneOf(spec.Scales[0]), &wire.Scale{High: 1})
	spec.Columns = []*wire.Column{{Name: "x", Unit: "mg"}, {Name: "ward", Categories: []string{"north", "south"}}}
	b := onnx.NewBuilder()
	logit := b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, 3), b.Constant(onnx.NewTensor([]float32{0.1, -0.2, 1}, 3, 1))})
	b.Output(b.Op("Sigmoid", []string{logit}), onnx.DataType_FLOAT, 1)
	kept := lt.Must(prepare.Convert(spec, b.Model().Bytes())).File
	for name, change := range map[string]func(*wire.ChallengeSpec){
		"decimals":            func(s *wire.ChallengeSpec) { s.Scales[1].Decimals-- },
		"order of features":   func(s *wire.ChallengeSpec) { slices.Reverse(s.Features[:2]) },
		"feature":             func(s *wire.ChallengeSpec) { s.Features[1] = "z" },
		"unit":                func(s *wire.ChallengeSpec) { s.Columns[0].Unit = "g" },
		"order of categories": func(s *wire.ChallengeSpec) { slices.Reverse(s.Columns[1].Categories) },
		"order of classes":    func(s *wire.ChallengeSpec) { slices.Reverse(s.Targets[0].Classes) },
		"scale of the target": func(s *wire.ChallengeSpec) { s.Targets[0].ErrorScale = &wire.Scale{High: 100} },
		"label":               func(s *wire.ChallengeSpec) { s.Targets[0].Label = "survived" },
	} {
		other := proto.CloneOf(spec)
		change(other)
		if _, err := prepare.Convert(other, kept); !errors.Is(err, stepmodel.ErrOtherTerms) {
			t.Errorf("with another %s: %v", name, err)
		}
	}
	spec.Name, spec.Targets[0].Bins, spec.Columns[0].Description = "later", 32, "The dose."
	if m, err := prepare.Convert(spec, kept); err != nil || m.Doubt != nil || !bytes.Equal(m.File, kept) {
		t.Errorf("a challenge with the same terms does not take it as it is: %v", err)
	}
}

func TestAFileOfVersion2IsInDoubtAndStillStandsForItsSubmission(t *testing.T) {
	spec, _ := terms()
	integer := *lt.Must(prepare.Convert(spec, regression(1))).Integer
	copy(integer.Salt[:], wire.Digest("salt of an integer model", regression(1)))
	old := integer.Bytes()
	if m := lt.Must(prepare.Convert(spec, old)); m.Doubt == nil || !bytes.Equal(m.File, old) {
		t.Errorf("it was changed, or taken on trust: %v", m.Doubt)
	}
	for i, file := range [][]byte{old, regression(1)} {
		if !bytes.Equal(quantize.Submitted(spec, wire.Hash(old), file), old) {
			t.Errorf("file %d would not check an old receipt", i)
		}
	}
}

func TestEachPaddedArrayNeedsItsOwnValidity(t *testing.T) {
	spec, _ := terms()
	spec.Features, spec.Scales, spec.Inference = nil, nil, wire.Inference_INFERENCE_OFF
	for _, name := range []string{"vitals", "note"} {
		spec.Inputs = append(spec.Inputs, &wire.Input{Name: name, Shape: []uint32{9}, MinShape: []uint32{1}})
	}
	for taken := 1; taken < 16; taken++ {
		b, sums := onnx.NewBuilder(), []string(nil)
		for bit, name := range []string{"vitals", "note", "vitals_valid", "note_valid"} {
			if taken>>bit&1 == 1 {
				sums = append(sums, b.Op("ReduceSum", []string{b.Input(name, onnx.DataType_FLOAT, 9)}))
			}
		}
		b.Output(b.Op("Sum", sums), onnx.DataType_FLOAT, 1)
		_, err := prepare.Convert(spec, b.Model().Bytes())
		if untold := taken & 3 &^ (taken >> 2); (err != nil) != (untold != 0) || (err != nil && !strings.Contains(err.Error(), "cannot tell where")) {
			t.Errorf("the inputs %04b give %v", taken, err)
		}
	}
}
