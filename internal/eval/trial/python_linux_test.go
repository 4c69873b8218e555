package trial

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/records"
)

// F512. The model takes a padded array, its validity, integers and a row, in another order than the challenge's.
func TestPythonGivesNamedInputsTheSandboxsAnswersAndMasks(t *testing.T) {
	t.Setenv(PythonVariable, filepath.Join(must(ort.ModuleRoot()), ".cache/venv/bin/python"))
	folder := t.TempDir()
	write := func(name string, content []byte) string {
		must(0, os.WriteFile(filepath.Join(folder, name), content, 0o600))
		return filepath.Join(folder, name)
	}
	writeArray := func(name, kind, shape string, values any) {
		header := fmt.Appendf([]byte("\x93NUMPY\x01\x00\x76\x00"), "%-117s\n", "{'descr': '"+kind+"', 'fortran_order': False, 'shape': ("+shape+"), }")
		write(name, must(binary.Append(header, binary.LittleEndian, values)))
	}
	spec := must(challenge.Read(write("c.toml", fmt.Appendf(nil, `name = "c"
title = "C"
noise = "off"
organiser_key = "%064d"
features = ["age"]
inputs = [{ name = "scan", shape = [1, 2, 2] }, { name = "pulse", shape = [3], min_shape = [1] }, { name = "codes", shape = [2], integers = true }]
targets = [{ label = "stay", min = 0, max = 1000 }, { label = "lesion", mask = { input = "scan", axes = 2 } }]`, 0))))
	write("labels.csv", []byte("age,scan,pulse,codes\n100,s1.npy,p1.npy,c.npy\n200,s2.npy,p2.npy,c.npy\n"))
	writeArray("s1.npy", "<f4", "1, 2, 2", []float32{1, -1, -1, 1})
	writeArray("s2.npy", "<f4", "1, 2, 2", []float32{-1, 1, -1, -1})
	writeArray("p1.npy", "<f4", "3,", []float32{1, 2, 3})
	writeArray("p2.npy", "<f4", "1,", []float32{4})
	writeArray("c.npy", "<i8", "2,", []int64{5, 7})
	// F570: this Python prints as it starts.
	write("sitecustomize.py", []byte("print('Welcome', flush=True)\nprint('\\1 unflushed')\n"))
	t.Setenv("PYTHONPATH", folder)
	schema := challenge.Schema(spec)
	schema.Scratch = t.TempDir()
	set := must(records.LoadUnlabelled(folder, schema))

	for _, maskType := range []onnx.DataType{onnx.DataType_BOOL, onnx.DataType_FLOAT} {
		b := onnx.NewBuilder()
		real := func(x string) string { return b.Op("Cast", []string{x}, onnx.Int("to", int64(onnx.DataType_FLOAT))) }
		all := b.Op("Concat", []string{b.Input("features", onnx.DataType_FLOAT, 1), real(b.Input("codes", onnx.DataType_INT32, 2)),
			real(b.Input("pulse_valid", onnx.DataType_BOOL, 3)), real(b.Input("pulse", onnx.DataType_DOUBLE, 3))}, onnx.Int("axis", 1))
		b.Output(b.Op("MatMul", []string{all, b.Constant(onnx.NewTensor([]float32{1, 2, 3, 4, 5, 6, 7, 8, 9}, 9, 1))}), onnx.DataType_FLOAT, 1)
		scan := b.Input("scan", onnx.DataType_FLOAT, 1, 2, 2)
		if maskType == onnx.DataType_BOOL {
			b.Output(b.Op("Greater", []string{scan, scalar(b, 0)}), maskType, 1, 2, 2)
		} else {
			b.Output(b.Op("Concat", []string{b.Op("Neg", []string{scan}), scan}, onnx.Int("axis", 1)), maskType, 2, 2, 2)
		}
		m, want, got := must(prepare.Convert(spec, b.Model().Bytes())), new(outcome), new(outcome)
		must(0, new(Result).tryMasks(t.Context(), here, spec, m.Original, set, want))
		err := new(Result).tryMasks(t.Context(), Machine{}, spec, m.Original, set, got)
		if err != nil || !reflect.DeepEqual(got, want) || want.predictions[1].Risk != 263 || want.masks[0][0] == want.masks[1][0] {
			t.Errorf("with a mask of %v, got %v and %v, want %v", maskType, got, err, want)
		}
	}
}

// K6. ONNX Runtime's setting does nothing on other processors than x86, which this Python imitates.
func TestAPythonThatKeepsDenormalsSaysThatTheyWereNotChecked(t *testing.T) {
	t.Setenv(PythonVariable, filepath.Join(must(ort.ModuleRoot()), ".cache/venv/bin/python"))
	folder := t.TempDir()
	must(0, os.WriteFile(filepath.Join(folder, "sitecustomize.py"), []byte("import onnxruntime\nonnxruntime.SessionOptions.add_session_config_entry = lambda *_: None\n"), 0o600))
	for path, keeps := range map[string]bool{folder: true, "": runtime.GOARCH != "amd64"} {
		t.Setenv("PYTHONPATH", path)
		r := must(Machine{}.Run(t.Context(), relyingOn(throughDenormals), Options{Sample: withFeatures(0.05, 0.75)}))
		if strings.Contains(fmt.Sprint(r.Warnings), "Nothing has checked") != keeps || strings.Contains(fmt.Sprint(r.FarOff), "run it otherwise") == keeps {
			t.Errorf("keeping them %v: got %v and %q", keeps, r.FarOff, r.Warnings)
		}
	}
}
