package synth

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
)

func admit(w *World, arrival int) error {
	schema := w.Schema(0)
	_, err := model.Admit(w.Model(arrival), model.Task{Shape: []int{len(schema.Features)}, Heads: model.Classifier(len(schema.Targets[0].Classes))})
	return err
}

func TestSoundModelsAreAdmitted(t *testing.T) {
	deep := workload.Model{Kind: workload.MLP, Hidden: []int{4, 1, 3}}
	stump := workload.Model{Kind: workload.Trees, Trees: 1, Depth: 1}
	for _, w := range []*World{
		worldOf(2, 1, linearModel, deep, stump, treesModel),
		worldOf(27, 3, linearModel, deep, stump, treesModel),
		worldOf(10, 32, workload.Model{Kind: workload.Trees, Trees: 100, Depth: 6}),
	} {
		for arrival, a := range w.plan.Arrivals {
			if err := admit(w, arrival); err != nil {
				t.Errorf("%+v on %+v: %v", a, w.plan.Challenges[0], err)
			}
		}
	}
}

func TestEachFlawIsRefusedForItsOwnReason(t *testing.T) {
	reasons := []string{"not an ONNX model", "not an ONNX model", "of the input has size", "random operators", "external", "the output"}
	for _, w := range []*World{
		worldOf(2, 1, slices.Repeat([]workload.Model{malformedModel}, 2*len(flaws))...),
		worldOf(10, 32, slices.Repeat([]workload.Model{malformedModel}, 2*len(flaws))...),
	} {
		files := map[string]bool{}
		for arrival := range 2 * len(flaws) {
			want := reasons[arrival%len(flaws)]
			if err := admit(w, arrival); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("arrival %d: got %v, want %q", arrival, err, want)
			}
			files[string(w.Model(arrival))] = true
		}
		if len(files) != 2*len(flaws) {
			t.Errorf("%d malformed arrivals sent %d different files", 2*len(flaws), len(files))
		}
	}
}
