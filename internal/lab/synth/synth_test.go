package synth

import (
	"crypto/sha256"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/lab/clear"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
)

var (
	linearModel    = workload.Model{Kind: workload.Linear}
	mlpModel       = workload.Model{Kind: workload.MLP, Hidden: []int{12}}
	treesModel     = workload.Model{Kind: workload.Trees, Trees: 12, Depth: 6}
	malformedModel = workload.Model{Kind: workload.Malformed}
)

// worldOf returns a world with one challenge and an arrival for each model, followed by a repeat of each.
func worldOf(classes, features int, models ...workload.Model) *World {
	plan := &workload.Plan{
		Workload: &workload.Workload{
			Seed:       1,
			Challenges: []workload.Challenge{{Name: "c", Classes: classes, Features: features, LabelSkew: 1}},
			Models:     models,
		},
		TestRecords:     []int{8000, 4000, 4000, 2000, 2000},
		TrainingRecords: []int{800, 400, 400, 200, 200},
	}
	for i, model := range models {
		plan.Arrivals = append(plan.Arrivals, workload.Arrival{Model: model, Original: i})
	}
	for i := range models {
		plan.Arrivals = append(plan.Arrivals, workload.Arrival{Model: workload.Model{Kind: workload.Repeat}, Original: i})
	}
	return New(plan)
}

func testSets(w *World) (sets []*records.Set) {
	for hospital := range w.plan.TestRecords {
		sets = append(sets, w.TestSet(0, hospital))
	}
	return sets
}

// score returns an arrival's confusion matrix and the mean of its classes' recalls, which guessing leaves at 1/classes.
func score(t *testing.T, w *World, arrival int, sets []*records.Set) (matrix []uint64, recall float64) {
	t.Helper()
	result, err := clear.Count(w.Model(arrival), sets, 0)
	if err != nil {
		t.Fatal(err)
	}
	classes := len(w.Schema(0).Targets[0].Classes)
	for class := range classes {
		var total uint64
		for _, count := range result.Counts[class*classes:][:classes] {
			total += count
		}
		recall += float64(result.Counts[class*classes+class]) / float64(total) / float64(classes)
	}
	return result.Counts, recall
}

func TestHospitalsDiffer(t *testing.T) {
	w := worldOf(10, 8)
	sets := testSets(w)
	commonest, means := map[int]bool{}, []float64{}
	for hospital, set := range sets {
		counts := set.ClassCounts()
		top := slices.Max(counts)
		if share := float64(top) / float64(set.Len()); set.Len() != w.plan.TestRecords[hospital] || math.Abs(share-0.341) > 0.04 {
			t.Errorf("hospital %d has the class counts %v", hospital, counts)
		}
		commonest[slices.Index(counts, top)] = true

		mean := 0.0 // of the last feature, less what the label mix explains
		for r, class := range set.Labels {
			mean += float64(set.Row(r)[7]-w.challenges[0].population.centres[class][7]) / float64(set.Len())
		}
		means = append(means, mean)
	}
	if len(commonest) < 3 || slices.Max(means)-slices.Min(means) < 0.15 {
		t.Errorf("the commonest classes are %v and a feature's shifts are %v", commonest, means)
	}
	if err := w.Schema(0).Validate(); err != nil {
		t.Error(err)
	}
	if !reflect.DeepEqual(sets[3], worldOf(10, 8).TestSet(0, 3)) {
		t.Error("a hospital's records depend on what was made before them")
	}
}

func TestNoRecordIsInTwoSets(t *testing.T) {
	w := worldOf(2, 4)
	seen := map[any]bool{}
	for _, set := range append(testSets(w), w.PublicSample(0), w.TrainingSet(0, 0), w.TrainingSet(0, 1)) {
		for r, id := range set.IDs {
			row := [4]float32(set.Row(r))
			if seen[id] || seen[row] {
				t.Fatalf("record %s, %v, is there twice", id, row)
			}
			seen[id], seen[row] = true, true
		}
	}
}

func TestModelsLearn(t *testing.T) {
	for _, classes := range []int{2, 27} {
		w := worldOf(classes, 8, linearModel, mlpModel, treesModel)
		sets := testSets(w)
		_, linear := score(t, w, 0, sets)
		_, mlp := score(t, w, 1, sets)
		_, trees := score(t, w, 2, sets)
		t.Logf("%d classes: linear %.3f, mlp %.3f, trees %.3f", classes, linear, mlp, trees)
		if guess := 1 / float64(classes); linear < guess+0.05 || mlp < linear+0.03 || trees < linear+0.02 {
			t.Errorf("%d classes: linear should beat guessing, and the others linear", classes)
		}
	}
}

func TestEveryArrivalScoresDifferently(t *testing.T) {
	w := worldOf(3, 6, linearModel, linearModel, mlpModel, mlpModel, treesModel, treesModel)
	sets := testSets(w)
	seen := map[string]int{}
	for arrival := range w.plan.Arrivals {
		matrix, _ := score(t, w, arrival, sets)
		if other, ok := seen[fmt.Sprint(matrix)]; ok {
			t.Errorf("arrivals %d and %d both score %v", other, arrival, matrix)
		}
		seen[fmt.Sprint(matrix)] = arrival
	}
}

func TestARepeatDiffersInOneWeight(t *testing.T) {
	w := worldOf(2, 4, linearModel, mlpModel, treesModel)
	for arrival := range 3 {
		original, repeat := w.Model(arrival), w.Model(arrival+3)
		var changed []int
		for i := range min(len(original), len(repeat)) {
			if original[i] != repeat[i] {
				changed = append(changed, i)
			}
		}
		if len(original) != len(repeat) || len(changed) == 0 || changed[len(changed)-1]-changed[0] >= 4 {
			t.Errorf("arrival %d: the repeat differs at bytes %v", arrival, changed)
		}
	}
}

func TestTreesAreOfFullSize(t *testing.T) {
	var m onnx.Model
	if err := proto.Unmarshal(worldOf(3, 1, workload.Model{Kind: workload.Trees, Trees: 2, Depth: 12}).Model(0), &m); err != nil {
		t.Fatal(err)
	}
	sizes := map[string]int{}
	for _, attribute := range m.Graph.Node[0].Attribute {
		sizes[attribute.Name] = len(attribute.Floats)
	}
	if sizes["nodes_values"] != 2*8191 || sizes["class_weights"] != 2*4096*3 {
		t.Errorf("%d nodes and %d weights", sizes["nodes_values"], sizes["class_weights"])
	}
}

// The digest is of this package's own output. It changes only if runs are no longer comparable with earlier ones, or
// if this machine makes other records or models than the one that recorded it.
func TestOutputIsFrozen(t *testing.T) {
	w := worldOf(3, 4, linearModel, mlpModel, treesModel, malformedModel)
	digest := sha256.New()
	set := w.TestSet(0, 4)
	fmt.Fprintf(digest, "&{{%v %v %v} %v %v %v}", set.Schema.Features, set.Schema.Targets[0].Label, set.Schema.Targets[0].Classes, set.Features, set.Labels, set.IDs)
	for arrival := range 7 {
		digest.Write(w.Model(arrival))
	}
	if got, want := fmt.Sprintf("%x", digest.Sum(nil)[:8]), "468997d59dbff563"; got != want {
		t.Errorf("digest %s, want %s", got, want)
	}
}
