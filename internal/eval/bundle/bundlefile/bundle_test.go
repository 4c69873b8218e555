package bundlefile

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
)

func TestPatientsReadBackAsTheyWereWritten(t *testing.T) {
	nan, long := float32(math.NaN()), make([]float32, 3*chunkBytes+2)
	for i := range long {
		long[i] = float32(i%60001 - 30000)
	}
	series := [][]float32{{0, 255}, {-32768, 32767}, {0, 65535}, {-1, 32768}, {0.5, nan, 1e30, -3e9}, {65536, 1}, long}
	inputs := []bundle.Input{{Name: "series", Least: []int{1, 2}, Most: []int{len(long), 2}}, {Name: "tokens", Least: []int{2}, Most: []int{2}, Integers: true}}
	file, err := os.Create(filepath.Join(t.TempDir(), "patients"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	w := NewWriter(file, len(series))
	for i, values := range series {
		if err := w.Add(AppendTensor(AppendTensor(nil, []int{len(values) / 2, 2}, values), []int{2}, []float32{float32(i), bundle.MaxInteger})); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Finish(); err != nil {
		t.Fatal(err)
	}
	var p Patient
	for i, values := range slices.Backward(series) {
		if err := (Reader{file, inputs}).Read(i, &p); err != nil {
			t.Fatal(err)
		}
		same := slices.EqualFunc(p.Tensors[0].Floats, values, func(a, b float32) bool { return a == b || (a != a && b != b) })
		if !same || !slices.Equal(p.Tensors[0].Shape, []int{len(values) / 2, 2}) || !slices.Equal(p.Tensors[1].Ints, []int64{int64(i), bundle.MaxInteger}) {
			t.Errorf("patient %d reads back otherwise", i)
		}
	}
	if err := file.Truncate(chunkBytes); err != nil {
		t.Fatal(err)
	}
	if (Reader{file, inputs}).Read(len(series)-1, &p) == nil {
		t.Error("a file that was cut short gave a patient")
	}
}

func TestEqualValuesHaveEqualBytes(t *testing.T) {
	plain := AppendTensor(nil, []int{3}, []float32{0, float32(math.NaN()), 0.5})
	odd := AppendTensor(nil, []int{3}, []float32{math.Float32frombits(1 << 31), math.Float32frombits(0xffc00123), 0.5})
	if !bytes.Equal(plain, odd) {
		t.Errorf("got %x and %x", plain, odd)
	}
}
