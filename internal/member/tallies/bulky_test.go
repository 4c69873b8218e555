package tallies

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving/admission"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func deepForest(size int) *admission.Verdict {
	const features, leaves = 32, 1 << 11
	random, b, trees := rand.New(rand.NewPCG(1, 0)), onnx.NewBuilder(), make([]onnx.Tree, size)
	for n := range trees {
		for i := range 2*leaves - 1 {
			node := onnx.TreeNode{Feature: random.IntN(features), Threshold: float32(random.IntN(1000)), Left: 2*i + 1, Right: 2*i + 2}
			if i >= leaves-1 {
				risk := random.Float32()
				node = onnx.TreeNode{Weights: []float32{(1 - risk) / float32(len(trees)), risk / float32(len(trees))}}
			}
			trees[n] = append(trees[n], node)
		}
	}
	_, scores := b.Forest(b.Input("x", onnx.DataType_FLOAT, features), trees, 2, "NONE")
	b.Output(scores, onnx.DataType_FLOAT, 2)
	spec := lt.New(4).Spec("sepsis")
	spec.Features, spec.Scales = make([]string, features), slices.Repeat([]*wire.Scale{{High: 1000}}, features)
	spec.Inference, spec.MaxProofCost, spec.MaxModelBytes = wire.Inference_INFERENCE_REQUIRED, 25_000_000, 16<<20
	return lt.Must(prepare.InBins(spec, b.Model().Bytes(), nil)).Verdict
}

// The forest's file has 7 MiB, and its proof costs less than a large one's. Reports on twenty such would hold nearly 2 GiB that nothing counts.
func TestADeepForestIsCheckedInTheLargeRoom(t *testing.T) {
	admission := deepForest(70)
	cache, tally := newModelCache(), &wire.Tally{Id: []byte("deep"), Proof: admission.Due()}
	cache.add(tally.Id, admission.Proved)
	cache.Remove(string(tally.Id))
	if !cache.needsLargeRoom(tally) {
		t.Errorf("each report can hold a model of %d MiB outside the capacity", admission.Proved.Bytes()>>20)
	}
}

// One team's quota of forests, each just too small for the large room, has a report waiting on each. A copy stands for each compiled model.
func TestABacklogOfSmallerForestsHoldsOnlySoMuchOutsideTheLargeRoom(t *testing.T) {
	admission, w := deepForest(45), &Worker{inference: newInference(new(load), 1)}
	size := admission.Proved.Bytes()
	if size > bulkyModelBytes || isLarge(admission.Due()) {
		t.Fatalf("a model of %d MiB is large by itself", size>>20)
	}
	for round := range 2 { // the second shows that the first gave everything back
		var releases []func()
		for i := range ledger.DailyQuota {
			tally, model := &wire.Tally{Id: fmt.Append(nil, round, i), Proof: admission.Due()}, *admission.Proved
			w.inference.models.add(tally.Id, &model)
			// These tallies name no file, so the way to the large room ends in an error.
			tally.Submission = &wire.Signed{Payload: []byte{0xff}}
			if _, release, err := w.modelFor(t.Context(), &arrival{form: &form.Form{Tally: tally}}); err == nil {
				releases = append(releases, release)
			} else if !w.inference.models.needsLargeRoom(tally) {
				t.Fatal(err)
			}
		}
		if held := len(releases) * size >> 20; held > 256 || held < 128 {
			t.Errorf("waiting reports hold %d MiB of models", held)
		}
		for _, release := range releases {
			release()
		}
	}
}

// One team's forests of falling sizes each have a report waiting, and leave no gap that another's small forest would fit.
func TestOneTeamsBacklogSendsNoOtherTeamsModelToTheLargeRoom(t *testing.T) {
	w, tallies := &Worker{inference: newInference(new(load), 1)}, 0
	checkedOutside := func(team string, admission *admission.Verdict) bool {
		tallies++
		// It names no file, so the way to the large room ends in an error.
		tally := &wire.Tally{Id: fmt.Append(nil, tallies), Team: team, Proof: admission.Due(), Submission: &wire.Signed{Payload: []byte{0xff}}}
		model := *admission.Proved
		w.inference.models.add(tally.Id, &model)
		_, _, err := w.modelFor(t.Context(), &arrival{form: &form.Form{Tally: tally}})
		return err == nil
	}
	small := deepForest(1)
	for _, forest := range []*admission.Verdict{deepForest(45), small} {
		for i := 0; i < ledger.DailyQuota && checkedOutside("eve", forest); i++ {
		}
	}
	if !checkedOutside("ada", small) {
		t.Errorf("behind %d tallies of one team, another's model of %d KiB waits for the large room", tallies-1, small.Proved.Bytes()>>10)
	}
}
