package clear

import (
	"context"
	"errors"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// echo returns a model whose probabilities are a record's features, so that a test can dictate them.
func echo(classes int) []byte {
	b := onnx.NewBuilder()
	b.Output(b.Op("Identity", []string{b.Input("x", onnx.DataType_FLOAT, classes)}), onnx.DataType_FLOAT, classes)
	return b.Model().Bytes()
}

// labelledEcho is echo for two classes with a label output too, which is the first feature.
func labelledEcho() []byte {
	b := onnx.NewBuilder()
	x := b.Input("x", onnx.DataType_FLOAT, 2)
	first := b.Op("Gather", []string{x, b.Constant(onnx.NewTensor([]int64{0}))}, onnx.Int("axis", 1))
	b.Output(b.Op("Cast", []string{first}, onnx.Int("to", int64(onnx.DataType_INT64))), onnx.DataType_INT64)
	b.Output(b.Op("Identity", []string{x}), onnx.DataType_FLOAT, 2)
	return b.Model().Bytes()
}

func table(classes int, labels []int, features ...float32) *records.Set {
	schema := records.Schema{Features: make([]string, classes), Targets: []*wire.Target{{Classes: make([]string, classes)}}}
	return &records.Set{Schema: schema, Features: features, Labels: labels}
}

func TestOneRecord(t *testing.T) {
	above := func(x float32) float32 { return math.Nextafter32(x, 2) }
	eighths := Job{Bins: 8, Edges: []float32{0.125, 0.25, 0.375, 0.5, 0.625, 0.75, 0.875}}
	for name, c := range map[string]struct {
		model      []byte
		features   []float32
		class, bin int
	}{
		"no risk":                   {echo(2), []float32{1, 0}, 0, 0},
		"an edge closes its bin":    {echo(2), []float32{0.75, 0.25}, 0, 1},
		"just over an edge":         {echo(2), []float32{0.75, above(0.25)}, 0, 2},
		"a tie goes to the first":   {echo(2), []float32{0.5, 0.5}, 0, 3},
		"just over a tie":           {echo(2), []float32{0.5, above(0.5)}, 1, 4},
		"certain":                   {echo(2), []float32{0, 1}, 1, 7},
		"far above 1":               {echo(2), []float32{0, 1e30}, 1, 7},
		"below 0":                   {echo(2), []float32{1, -3}, 0, 0},
		"label 0 with a high risk":  {labelledEcho(), []float32{0, 0.9}, 0, 3},
		"label 1 with a small risk": {labelledEcho(), []float32{1, 0.1}, 1, 4},
	} {
		for truth := range 2 {
			want := make([]uint64, 4+2*8)
			want[2*truth+c.class], want[4+8*truth+c.bin] = 1, 1
			got, err := eighths.run(c.model, []*records.Set{table(2, []int{truth}, c.features...)})
			if err != nil || !slices.Equal(got.Counts, want) {
				t.Errorf("%s, truly %d: got %v, %v; want %v", name, truth, got.Counts, err, want)
			}
		}
	}
}

func TestCountAllSumsTheNamedSets(t *testing.T) {
	repeated := func(n, truth int, features ...float32) *records.Set {
		return table(3, slices.Repeat([]int{truth}, n), slices.Repeat(features, n)...)
	}
	a, b, c := repeated(2049, 0, 0, 0, 1), repeated(1024, 1, 0, 1, 1), repeated(5, 2, 1, 0, 0)
	a.Labels[2048], a.Features[2048*3] = 2, 9 // alone in the last batch
	model := func() []byte { return echo(3) }
	jobs := []Job{{Model: model, Sets: []*records.Set{a, b, c}}, {Model: model, Sets: []*records.Set{c, b}}}
	results, err := CountAll(t.Context(), jobs)
	if err != nil {
		t.Fatal(err)
	}
	for i, want := range [][]uint64{{0, 0, 2048, 0, 1024, 0, 6, 0, 0}, {0, 0, 0, 0, 1024, 0, 5, 0, 0}} {
		if !slices.Equal(results[i].Counts, want) || results[i].CPU <= 0 {
			t.Errorf("job %d: got %+v, want %v and some CPU time", i, results[i], want)
		}
	}

	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := CountAll(cancelled, jobs); !errors.Is(err, context.Canceled) {
		t.Errorf("after cancelling: %v", err)
	}
}

func TestRefusals(t *testing.T) {
	one := func(features ...float32) []*records.Set {
		return []*records.Set{table(len(features), []int{0}, features...)}
	}
	for _, c := range []struct {
		model []byte
		sets  []*records.Set
		bins  int
		want  string
	}{
		{nil, one(0, 1), 0, "load the model"},
		{[]byte("not a model"), one(0, 1), 0, "load the model"},
		{echo(3), one(0, 1), 0, "run the model"},
		{echo(2), one(0, float32(math.NaN())), 0, "NaN"},
		{labelledEcho(), one(2, 1), 0, "no class"},
		{labelledEcho(), one(-1, 1), 0, "no class"},
		{echo(2), nil, 0, "no records"},
		{echo(2), one(0, 1), 3, "even number"},
		{echo(3), one(0, 1, 0), 2, "two classes"},
		{echo(2), append(one(0, 1), one(0, 1, 0)...), 0, "set 1: is not labelled records"},
	} {
		job := Job{Model: func() []byte { return c.model }, Sets: c.sets, Bins: c.bins}
		if _, err := CountAll(t.Context(), []Job{job}); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

// The two are written apart, and must agree to the last bit.
func TestStandardEdgesAreTheLedgers(t *testing.T) {
	for bins := 2; bins <= 64; bins += 2 {
		theirs, err := binning.New(&wire.Target{Bins: uint32(bins)}, nil)
		if err != nil || !slices.Equal(StandardEdges(bins), theirs.Edges) {
			t.Errorf("%d bins: %v, %v", bins, StandardEdges(bins), err)
		}
	}
}

func TestBins(t *testing.T) {
	for _, c := range [][3]int{{2, 200, 64}, {2, 132, 64}, {2, 131, 62}, {2, 8, 2}, {2, 7, 0}, {2, 4, 0}, {10, 200, 0}} {
		if got := Bins(c[0], c[1], false); got != c[2] {
			t.Errorf("%d classes in %d ciphertexts: %d bins, want %d", c[0], c[1], got, c[2])
		}
	}
}

func TestSharesNoCodeWithHospitals(t *testing.T) {
	imports, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"hospital", "eval/model", "eval/sandbox", "ledger/counts"} {
		if _, err := os.Stat("../../" + name); err != nil {
			t.Errorf("%s has moved, so this test would miss an import of it: %v", name, err)
		}
		if strings.Contains(string(imports), "tallyboard/internal/"+name+"\n") {
			t.Errorf("this package imports %s, so it is no second opinion", name)
		}
	}
}
