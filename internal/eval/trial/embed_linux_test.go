package trial

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAnEncoderGivesUnitVectorsAndOnlyThePinnedFileRuns(t *testing.T) {
	b := onnx.NewBuilder()
	b.Output(b.Op("Neg", []string{b.Input("pixels", onnx.DataType_FLOAT, 2, 2)}), onnx.DataType_FLOAT, 2, 2)
	file := b.Model().Bytes()
	setOf := func(pixels ...byte) *records.Set {
		const header = "\x93NUMPY\x01\x00\x3c\x00{'descr': '|u1', 'fortran_order': False, 'shape': (2, 2), }\n"
		dir := t.TempDir()
		if err := errors.Join(os.WriteFile(filepath.Join(dir, "1.npy"), append([]byte(header), pixels...), 0o600),
			os.WriteFile(filepath.Join(dir, "labels.csv"), []byte("image\n1.npy\n"), 0o600)); err != nil {
			t.Fatal(err)
		}
		set, err := records.LoadUnlabelled(dir, records.Schema{Inputs: model.EncoderInputs(&wire.Encoder{Shape: []uint32{2, 2}})})
		if err != nil {
			t.Fatal(err)
		}
		return set
	}
	pinned := &wire.Encoder{Name: "negation", Sha256: wire.Hash(file), Width: 2, Shape: []uint32{2, 2}}
	if _, err := model.AdmitEncoder(file, pinned, 0); err == nil || !strings.Contains(err.Error(), "shape [1, 2, 2]") {
		t.Errorf("with no pooling: %v", err)
	}
	for pooling, want := range map[wire.Encoder_Pooling][]float32{wire.Encoder_POOLING_MEAN: {-0.6, -0.8}, wire.Encoder_POOLING_FIRST: {-0.4472, -0.8944}} {
		pinned.Pooling = pooling
		m, err := model.AdmitEncoder(file, pinned, 0)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := here.Embed(t.Context(), pinned, m, setOf(1, 2, 5, 6)); err != nil || !slices.Equal(got.Rows[0], want) {
			t.Errorf("%v: got %v, %v", pooling, got, err)
		}
		if _, err := here.Embed(t.Context(), pinned, m, setOf(0, 0, 0, 0)); err == nil {
			t.Errorf("%v: a vector of no length passes", pooling)
		}
	}
	b.Model().ProducerName = "another"
	if _, err := model.AdmitEncoder(b.Model().Bytes(), pinned, 0); err == nil || !strings.Contains(err.Error(), "pins negation") {
		t.Errorf("another file: %v", err)
	}
}
