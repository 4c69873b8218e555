package segment

import (
	"compress/gzip"
	"encoding/json"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/bundle/bundlefile"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var monaiCases = flag.String("monai", "testdata/monai.jsonl.gz", "what testdata/monai_cases.py printed")

const steps, hd95Cap = 100_000, 40

func tumour(axes int, tolerances []float64) []*wire.Target {
	regions := []*wire.Region{{Name: "whole", Labels: []uint32{1, 2, 4}}, {Name: "core", Labels: []uint32{1, 4}}, {Name: "enhancing", Labels: []uint32{4}}}
	mask := &wire.Mask{Input: "scan", Axes: uint32(axes), Labels: []uint32{0, 1, 2, 4}, Regions: regions, Tolerances: tolerances, Hd95Cap: hd95Cap}
	return []*wire.Target{{Label: "tumour", Mask: mask, Loss: &wire.Loss{Rule: wire.Loss_RULE_MASK, Steps: steps, Parts: 1}}}
}

// judgeOf returns a judge of two patients with the same truth.
func judgeOf(t testing.TB, terms []*wire.Target, sides, most []int, spacing []float64, truth []byte) *Judge {
	t.Helper()
	file, err := os.Create(filepath.Join(t.TempDir(), "truths"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	j, labels := NewJudge(terms, []bundle.Input{{Name: "scan", Least: sides, Most: most}}, file, 2), make([]float32, len(truth))
	for i, label := range truth {
		labels[i] = float32(label)
	}
	stored, known := AppendTruth(j.targets[0], nil, sides, spacing, labels)
	w := bundlefile.NewWriter(file, 2)
	if !known || w.Add(stored) != nil || w.Add(stored) != nil || w.Finish() != nil {
		t.Fatal("the truth was not stored")
	}
	return j
}

func packed[T Value](target bundle.Mask, channels int, values []T) []byte {
	shape, into := []int64{1, int64(channels)}, make([]byte, target.Bytes())
	for _, side := range target.Most {
		shape = append(shape, int64(side))
	}
	if !Pack(target, target.Most, shape, values, into) {
		return nil
	}
	return into
}

func TestScoresAreMONAIsToTheStep(t *testing.T) {
	file, err := os.Open(*monaiCases)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	lines, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	undefined := map[any]int{}
	for number, cases := 1, json.NewDecoder(lines); cases.More(); number++ {
		var c struct {
			Sides               []int
			Spacing, Tolerances []float64
			Truth, Drawn        []byte
			Dice, HD95          []any
			SurfaceDice         []any `json:"surface_dice"`
		}
		if err := cases.Decode(&c); err != nil {
			t.Fatal(err)
		}
		// Most cases are padded, and the model draws on the padding, even with a label that is not the challenge's.
		most, shape, drawn := slices.Clone(c.Sides), []int64{1}, []byte(nil)
		for axis := range most {
			most[axis] += number >> axis % 2 * (1 + 32*axis)
			shape = append(shape, int64(most[axis]))
		}
		for voxel := range bundle.Values(most) {
			drawn = append(drawn, byte(voxel%5))
			if bundle.IsWithin(voxel, c.Sides, most) {
				drawn[voxel], c.Drawn = c.Drawn[0], c.Drawn[1:]
			}
		}
		j := judgeOf(t, tumour(len(c.Sides), c.Tolerances), c.Sides, most, c.Spacing, c.Truth)
		mask := make([]byte, j.targets[0].Bytes())
		if !Pack(j.targets[0], c.Sides, shape, drawn, mask) {
			t.Fatalf("case %d is taken for a failure", number)
		}
		if err := j.Score(1, [][]byte{mask}); err != nil {
			t.Fatal(err)
		}
		for i, got := range j.Integers()[9:] {
			// MONAI gives NaN where both masks are empty, and an infinite distance where one is.
			given := [][]any{c.Dice, c.SurfaceDice, c.HD95}[i%3][i/3]
			want, isNumber := given.(float64)
			if !isNumber {
				undefined[given]++
				want = map[any][3]float64{"nan": {1, 1, 0}, "inf": {0, 0, hd95Cap}}[given][i%3]
			}
			short := want*steps - float64(got)
			if i%3 == 2 {
				short = float64(got) - min(want/hd95Cap, 1)*steps
			}
			const ofFloat32 = 0.02
			if short < -ofFloat32 || short > 1+ofFloat32 {
				t.Errorf("case %d, region %d, score %d: got %d steps, and MONAI %v", number, i/3, i%3, got, given)
			}
		}
	}
	if undefined["nan"] == 0 || undefined["inf"] == 0 {
		t.Errorf("the cases lack empty masks: %v", undefined)
	}
}

func TestEveryFormOfOutputGivesTheSameMask(t *testing.T) {
	random, sides := rand.New(rand.NewPCG(1, 2)), []int{2, 3, 70}
	target, voxels := bundle.MasksIn(tumour(3, nil), []bundle.Input{{Name: "scan", Most: sides}})[0], bundle.Values(sides)
	labels, scores, flags := make([]int64, voxels), make([]float32, 4*voxels), make([]byte, 3*voxels)
	for voxel := range voxels {
		best := 0
		for place := range 4 {
			scores[place*voxels+voxel] = []float32{float32(math.Inf(-1)), -2, 0, 0.5}[random.IntN(4)] // with many ties
			if scores[place*voxels+voxel] > scores[best*voxels+voxel] {
				best = place
			}
		}
		labels[voxel] = int64(target.Labels[best])
		for region, own := range target.Regions {
			flags[region*voxels+voxel] = byte(bit(slices.Contains(own, target.Labels[best])))
		}
	}
	want := packed(target, 1, labels)
	if want == nil || !slices.Equal(packed(target, 4, scores), want) || !slices.Equal(packed(target, 3, flags), want) {
		t.Error("labels, scores and flags give different masks")
	}

	for _, label := range []int64{3, -1, 256, 1 << 32} {
		labels[100] = label
		if packed(target, 1, labels) != nil {
			t.Errorf("the label %d was taken", label)
		}
	}
	scores[100] = float32(math.NaN())
	if packed(target, 4, scores) != nil || packed(target, 3, scores[voxels:]) != nil || packed(target, 3, flags[1:]) != nil {
		t.Error("a NaN, scores for regions or too few values were taken")
	}
	if target.CheckOutput(true, []int64{1, 4, 2, 3, 70}) != nil || target.CheckOutput(false, []int64{1, 2, 3, 70}) != nil || target.CheckOutput(true, []int64{1, 4, 70, 3, 2}) == nil {
		t.Error("CheckOutput disagrees with Pack")
	}
}

func TestWhateverASandboxSendsIsBoundedAndTouchesOnePatient(t *testing.T) {
	sides := []int{3, 3, 5}
	j := judgeOf(t, tumour(3, []float64{1, 1, 1}), sides, sides, []float64{1, 1, 1}, slices.Repeat([]byte{4}, 45))
	worst, best := slices.Repeat([]uint32{0, 0, steps}, 3), slices.Repeat([]uint32{steps, steps, 0}, 3)
	full := slices.Repeat([]byte{0xff}, j.targets[0].Bytes()) // with bits past the end of each row
	for name, c := range map[string]struct {
		masks [][]byte
		want  []uint32
	}{"stray bits": {[][]byte{full}, best}, "none": {nil, worst}, "failed": {[][]byte{nil}, worst}, "short": {[][]byte{full[1:]}, worst}} {
		if err := j.Score(0, c.masks); err != nil || !slices.Equal(j.Integers(), slices.Concat(c.want, worst)) {
			t.Errorf("%s: got %v, %v", name, j.Integers(), err)
		}
	}
}

// BenchmarkJudge gives the share of [Judge.Cost] that some masks of BraTS's size take.
func BenchmarkJudge(b *testing.B) {
	sides, random := []int{240, 240, 155}, rand.New(rand.NewPCG(1, 2))
	speckled := func(share float64) func(int) bool { return func(int) bool { return random.Float64() < share } }
	ball := func(radius int) func(int) bool {
		return func(i int) bool {
			x, y, z := i/155/240-100, i/155%240-120, i%155-70
			return x*x+y*y+z*z < radius*radius
		}
	}
	for name, pair := range map[string][2]func(int) bool{
		"empty": {speckled(0), speckled(0)},
		"balls": {ball(30), ball(28)}, "half": {speckled(0.5), speckled(0.5)}, "fifth": {speckled(0.2), speckled(0.2)},
		"sparse": {speckled(0.02), speckled(0.02)}, "dense on sparse": {speckled(0.02), speckled(0.8)}, "half on a ball": {ball(30), speckled(0.5)},
	} {
		b.Run(name, func(b *testing.B) {
			var masks [2][]byte
			for side, isIn := range pair {
				for i := range bundle.Values(sides) {
					masks[side] = append(masks[side], byte(4*bit(isIn(i))))
				}
			}
			j := judgeOf(b, tumour(3, []float64{1, 1, 1}), sides, sides, []float64{1, 0.9, 1.3}, masks[0])
			drawn := [][]byte{packed(j.targets[0], 1, masks[1])}
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			best := time.Hour
			for b.Loop() {
				began := cputime.Thread()
				if err := j.Score(0, drawn); err != nil {
					b.Fatal(err)
				}
				best = min(best, cputime.Thread()-began)
			}
			b.ReportMetric(best.Seconds(), "cpu-s")
			b.ReportMetric(float64(best)/float64(j.Cost()), "of-cost")
		})
	}
}
