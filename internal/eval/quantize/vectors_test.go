package quantize

import (
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/vectors"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const vectorsFile = "testdata/vectors.json"

// A vector is a file with a challenge's terms, and what the rule makes of it. docs/reference/protocol/earlier-versions.md describes the fields.
type vector struct {
	Name      string         `json:"name"`
	Classes   int            `json:"classes,omitempty"`
	Targets   []*wire.Target `json:"targets,omitempty"`
	Scales    [][3]int32     `json:"scales"`
	Missing   bool           `json:"missing,omitempty"`
	Edges     []float32      `json:"edges,omitempty"`
	Threshold float32        `json:"threshold,omitempty"`
	File      vectors.Hex    `json:"file"`

	Integer  vectors.Hex `json:"integer_model"`
	Bits     int         `json:"bits"`
	Records  []int32     `json:"records"`
	Outcomes []uint16    `json:"outcomes"`
}

// converted returns the vector with its results worked out anew.
func (v vector) converted() vector {
	var scales []*wire.Scale
	for _, s := range v.Scales {
		scales = append(scales, &wire.Scale{Decimals: s[0], Low: s[1], High: s[2], Missing: v.Missing})
	}
	task, bins := model.Task{Shape: []int{len(scales)}, Heads: model.Classifier(v.Classes)}, []*binning.Bins{nil}
	if v.Targets != nil {
		task.Heads, bins = model.TaskOf(&wire.ChallengeSpec{Targets: v.Targets}).Heads, must(binning.All(target.Tables(v.Targets), binning.Waived()))
	}
	if v.Edges != nil {
		bins[0] = binningtest.Checked(v.Threshold, binning.Between(v.Edges...))
	}
	m := must(inBins(must(model.Admit(v.File, task)), scales, bins...))
	program := must(compile.Version1(circuit.MaxBits, m.Integer))
	v.Integer, v.Bits, v.Outcomes = program.Encoding, program.Bits, make([]uint16, len(v.Records)/len(scales)*len(bins))
	program.Evaluate(v.Records, v.Outcomes)
	return v
}

// remade keeps the files that came from real exporters, and adds one for each of the tests' own models.
func remade(list []vector) []vector {
	for _, builds := range []map[string]func(graph) string{provable, curved} {
		for _, name := range slices.Sorted(maps.Keys(builds)) {
			list = slices.DeleteFunc(list, func(v vector) bool { return v.Name == name })
			list = append(list, vector{Name: name, Classes: 2, File: file(builds[name])})
		}
	}
	list = slices.DeleteFunc(list, func(v vector) bool { return v.Missing })
	for _, name := range slices.Sorted(maps.Keys(gappedInputs)) {
		list = append(list, vector{Name: "gaps and categories, " + name, Classes: 2, Missing: true, File: file(func(g graph) string {
			// A sum, and splits for order and for a category that send a missing value each way.
			x := gappedInputs[name](g)
			sum := g.op("Div", g.one(g.imputed(x, 0.25)), g.list(30))
			return g.risks(g.op("Sum", sum, g.stump(x, "BRANCH_LEQ", 0, 1, 0), g.stump(x, "BRANCH_LT", 0, -1, 1), g.stump(x, "BRANCH_EQ", 1, 1, 0), g.stump(x, "BRANCH_GT", 1, 2, 1)))
		})})
	}
	for _, name := range []string{"a number, by Exp", "a tree's probabilities", "one of each, in outputs of their own"} {
		list = slices.DeleteFunc(list, func(v vector) bool { return v.Name == name })
		list = append(list, vector{Name: name, Targets: modelsOfTargets[name].targets, File: modelsOfTargets[name].file()})
	}
	const bagged = "the mean of trees that are each a forest"
	list = slices.DeleteFunc(list, func(v vector) bool { return v.Name == bagged })
	list = append(list, vector{Name: bagged, Classes: 2, File: file(func(g graph) string {
		sum := g.op("Sum", g.stump(g.x, "BRANCH_LEQ", 0, 0, 0), g.stump(g.x, "BRANCH_LEQ", 1, 2, 0), g.stump(g.x, "BRANCH_GT", 1, 2.5, 0))
		return g.risks(g.op("Sub", g.op("Div", sum, g.list(3)), g.list(0.5)))
	})})
	const long = "a sum of over 512 tests of features"
	list = slices.DeleteFunc(list, func(v vector) bool { return v.Name == long })
	list = append(list, vector{Name: long, Classes: 2, File: file(func(g graph) string {
		tests := func(feature int64, count int, first, step float32) string {
			thresholds := make([]float32, count)
			for i := range thresholds {
				thresholds[i] = first + float32(step*float32(i))
			}
			above := g.as(float, g.op("Greater", g.feature(feature), g.list(thresholds...)))
			return g.op("MatMul", above, g.matrix(count, slices.Repeat([]float32{0.01}, count)...))
		}
		return g.risks(g.op("Sum", tests(0, 120, -5.95, 0.1), tests(1, 395, 0.005, 0.01), g.one(g.x), g.list(-1)))
	})})
	for i, v := range list {
		v.Scales, v.Records = [][3]int32{{1, -80, 80}, {2, 0, 400}}, []int32{-80, 0, -13, 100, 1, 230, 7, 300, 80, 400}
		if v.Missing {
			v.Scales, v.Records = [][3]int32{{1, -30, 30}, {0, 0, 4}}, []int32{-31, -1, -31, 0, -30, 1, -10, 2, 10, 3, 11, 4, 30, -1}
		}
		if v.Classes == 2 {
			// No record reaches the outer edges, so their cuts are clamped.
			v.Edges, v.Threshold = []float32{0, 1e-30, 0.1, 0.3, 0.5, 0.9, 0.9999999}, []float32{0, 0, 0.3}[i%3]
		}
		list[i] = v.converted()
	}
	return list
}

func TestVectors(t *testing.T) {
	var list []vector
	vectors.Read(t, vectorsFile, &list)
	if *vectors.Remake {
		list = remade(list)
		vectors.Write(t, vectorsFile, list)
	}
	for _, want := range list {
		if got := want.converted(); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %x, of %d bits, with the outcomes %v", want.Name, got.Integer, got.Bits, got.Outcomes)
		}
	}
}
