package export_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/export"
	v1 "github.com/tallyboard/tallyboard/internal/eval/export/v1"
	"github.com/tallyboard/tallyboard/internal/eval/jobfile"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/quantize"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// onDefaultScales returns a challenge whose features run from −8,000 to 8,000.
func onDefaultScales(features, classes int) *wire.ChallengeSpec {
	spec := &wire.ChallengeSpec{
		Targets: []*wire.Target{{Classes: make([]string, classes)}}, MinHospitals: 5, MaxModelBytes: model.DefaultMaxBytes, MaxModelCost: model.DefaultMaxCost,
	}
	for i := range features {
		spec.Features, spec.Scales = append(spec.Features, fmt.Sprint("x", i)), append(spec.Scales, &wire.Scale{Decimals: 3, Low: -8e6, High: 8e6})
	}
	return spec
}

func convert(spec *wire.ChallengeSpec, file []byte) error {
	_, err := quantize.Convert(must(model.Admit(file, model.TaskOf(spec))), spec.Scales)
	return err
}

// A noisyJob ends with weights of some standard deviation, as noise leaves them on a few hundred records.
type noisyJob struct {
	model             string
	hidden            uint32
	features, classes int
	deviation         float64
}

func (j noisyJob) end(spec *wire.ChallengeSpec) (*training.Plan, []int64) {
	file := jobfile.File{Model: j.model, Hidden: j.hidden, ExactSums: true, Scaling: map[string][2]float32{"x1": {0.004, 0.002}, "x2": {800, 500}, "*": {14, 3}}}
	plan, random := must(file.Plan(spec)), rand.New(rand.NewPCG(1, 2))
	weights := make([]int64, plan.Parameters)
	for i := range weights {
		weights[i] = int64(training.One * min(max(j.deviation*random.NormFloat64(), -training.MaxWeight), training.MaxWeight))
	}
	return plan, weights
}

// canBeProved returns what the file divides its logits by.
func (j noisyJob) canBeProved(t *testing.T) float64 {
	spec := onDefaultScales(j.features, j.classes)
	plan, weights := j.end(spec)
	file, divisor := v1.ONNX(plan, spec, weights)
	if err := errors.Join(convert(spec, file), convert(spec, export.ONNX(plan, spec, weights))); err != nil {
		t.Errorf("%+v: %v", j, err)
	}
	return divisor
}

func TestAModelThatWasTrainedWithNoiseCanBeProved(t *testing.T) {
	for _, j := range []noisyJob{{"softmax", 0, 30, 2, 23}, {"softmax", 0, 64, 10, 6}, {"logistic", 0, 500, 2, 1}, {"network", 16, 30, 2, 11}, {"network", 16, 64, 10, 6}} {
		if divisor := j.canBeProved(t); divisor != 1 {
			t.Errorf("%+v: its logits are divided by %v", j, divisor)
		}
	}
}

func TestAModelThatNoiseHasSwampedCanBeProved(t *testing.T) {
	for _, j := range []noisyJob{{"softmax", 0, 64, 10, 23}, {"logistic", 0, 500, 2, 3}, {"network", 16, 64, 10, 11}, {"logistic", 0, 1999, 2, 200}, {"network", 16, 64, 10, 200}} {
		j.canBeProved(t)
	}
}

// The divisor follows from the limits of drift, so a change to those can disown such a model, as a change to the bytes would.
func TestDividedLogitsKeepEveryClassAndNoAmendmentChangesThem(t *testing.T) {
	const records, features = 500, 64
	spec, random := onDefaultScales(features, 10), rand.New(rand.NewPCG(3, 4))
	plan, weights := noisyJob{"network", 16, features, 10, 23}.end(spec)
	file, divisor := v1.ONNX(plan, spec, weights)
	if divisor != 16 {
		t.Errorf("its logits are divided by %v", divisor)
	}
	values := make([]float32, records*features)
	for i := range values {
		values[i] = plan.Spec.Centres[i%features] + plan.Spec.Scales[i%features]*float32(random.NormFloat64())
	}
	pool, table := must(sandbox.NewPool(sandbox.Options{})), must(sandbox.NewFeatures(values, features))
	defer pool.Close()
	defer table.Close()
	predictions := must(pool.Run(t.Context(), must(model.Admit(file, model.TaskOf(spec))), table, 1))
	for i, want := range plan.Predict(weights, values) {
		if got := predictions.At(i); got.Failed || got.Class != want {
			t.Fatalf("record %d gets %+v, want class %d", i, got, want)
		}
	}
	spec.MaxModelBytes, spec.MaxModelCost = 1, 1
	if before, _ := v1.ONNX(plan, spec, weights); !bytes.Equal(before, file) {
		t.Error("the file depends on limits that an amendment can raise")
	}
	spec.Scales = nil
	if _, divisor := v1.ONNX(plan, spec, weights); divisor != 1 {
		t.Errorf("where nothing is proved, its logits are divided by %v", divisor)
	}
}

// With a threshold, a record's class is 1 exactly if its risk is above that.
func TestDividedLogitsKeepEveryClassAtTheOrganisersThreshold(t *testing.T) {
	const records, features, threshold = 500, 500, 0.05
	pool, random := must(sandbox.NewPool(sandbox.Options{})), rand.New(rand.NewPCG(3, 4))
	defer pool.Close()
	for _, j := range []noisyJob{{"logistic", 0, features, 2, 12}, {"softmax", 0, features, 2, 12}} {
		spec := onDefaultScales(features, 2)
		spec.Targets[0].Bins, spec.Targets[0].Threshold = 32, threshold
		plan, weights := j.end(spec)
		values := make([]float32, records*features)
		for i := range values {
			values[i] = plan.Spec.Centres[i%features] + plan.Spec.Scales[i%features]*float32(random.NormFloat64()/8)
		}
		table := must(sandbox.NewFeatures(values, features))
		defer table.Close()
		classes := func() (above []bool, divisor float64) {
			file, divisor := v1.ONNX(plan, spec, weights)
			predictions := must(pool.Run(t.Context(), must(model.Admit(file, model.TaskOf(spec))), table, 1))
			for i := range records {
				above = append(above, predictions.At(i).Risk > threshold)
			}
			return above, divisor
		}
		divided, divisor := classes()
		spec.Scales = nil
		learnt, _ := classes()
		changed := 0
		for i := range learnt {
			if learnt[i] != divided[i] {
				changed++
			}
		}
		if divisor == 1 || changed > 0 {
			t.Errorf("%s: dividing by %v changes the class of %d records", j.model, divisor, changed)
		}
	}
}

// Centres that are large beside their scales leave a float32 few digits.
func TestAJobWithLargeCentresIsNotRefused(t *testing.T) {
	spec := onTightScales(190, 10)
	spec.Scales = onDefaultScales(190, 10).Scales
	file := jobfile.File{Model: "softmax", ExactSums: true, Scaling: map[string][2]float32{"*": {7000, 0.5}}}
	if err := prepare.CheckJob(must(file.Plan(spec)), spec); err != nil {
		t.Error(err)
	}
}

// onTightScales returns a challenge that requires proofs, with a risk for each class, and features that run from 0 to 30.
func onTightScales(features, classes int) *wire.ChallengeSpec {
	spec := onDefaultScales(features, classes)
	spec.Inference, spec.MaxProofCost, spec.Targets = wire.Inference_INFERENCE_REQUIRED, form.MaxProofCost, []*wire.Target{target.Numbered(classes, 32)}
	spec.Scales = slices.Repeat([]*wire.Scale{{High: 30}}, features)
	return spec
}

func TestOnlyAJobThatCannotGiveAnAdmittedModelIsRefused(t *testing.T) {
	check := func(spec *wire.ChallengeSpec, hidden uint32, scale float32) error {
		file := jobfile.File{Model: "network", Hidden: hidden, ExactSums: true, Scaling: map[string][2]float32{"*": {5, scale}}}
		return prepare.CheckJob(must(file.Plan(spec)), spec)
	}
	for features := 1; features <= 64; features *= 2 {
		for _, hidden := range []uint32{1, 2, 16} {
			if err := errors.Join(check(onTightScales(features, 2), hidden, 6), check(onTightScales(features, 10), hidden, 6)); err != nil {
				t.Errorf("%d features and %d units: %v", features, hidden, err)
			}
		}
	}
	cheap, optional := onTightScales(8, 2), onTightScales(8, 2)
	cheap.MaxProofCost, optional.Inference = 1, wire.Inference_INFERENCE_PROVABLE
	if check(onTightScales(8, 2), 4, 1e-30) == nil || check(cheap, 4, 6) == nil {
		t.Error("a job is let through whose model cannot be proved")
	}
	if err := check(optional, 4, 1e-30); err != nil {
		t.Errorf("where proofs are not required: %v", err)
	}
}

// The weights are so small that all records get nearly the same scores.
func TestAModelThatHasLearntNothingCanBeProved(t *testing.T) {
	spec := onTightScales(64, 10)
	plan, weights := noisyJob{"network", 16, 64, 10, 0.01}.end(spec)
	file := export.ONNX(plan, spec, weights)
	if _, err := prepare.InBins(spec, file, nil); err != nil {
		t.Error(err)
	}
}

func TestMultipliedLogitsKeepEveryClass(t *testing.T) {
	const records, features = 500, 64
	pool, random := must(sandbox.NewPool(sandbox.Options{})), rand.New(rand.NewPCG(3, 4))
	defer pool.Close()
	values := make([]float32, records*features)
	for i := range values {
		values[i] = float32(random.IntN(31))
	}
	table := must(sandbox.NewFeatures(values, features))
	defer table.Close()
	for _, j := range []noisyJob{{"softmax", 0, features, 10, 0.0001}, {"network", 16, features, 10, 0.01}} {
		spec := onTightScales(features, j.classes)
		plan, weights := j.end(spec)
		file, divisor := v1.ONNX(plan, spec, weights)
		if divisor >= 1 {
			t.Errorf("%+v: its logits are divided by %v", j, divisor)
		}
		spec.Scales = nil
		learnt, _ := v1.ONNX(plan, spec, weights)
		got := must(pool.Run(t.Context(), must(model.Admit(file, model.TaskOf(spec))), table, 1))
		want := must(pool.Run(t.Context(), must(model.Admit(learnt, model.TaskOf(spec))), table, 1))
		for i := range records {
			if got.At(i).Failed || got.At(i).Class != want.At(i).Class {
				t.Fatalf("%+v: record %d gets %+v, want class %d", j, i, got.At(i), want.At(i).Class)
			}
		}
	}
}

// Jobs ended with these weights. Their scales are so wide that they learnt little but the bias, which a factor multiplies too.
func TestMultipliedLogitsTakeNoRiskNearZeroOrOne(t *testing.T) {
	pool, table := must(sandbox.NewPool(sandbox.Options{})), must(sandbox.NewFeatures([]float32{15, 15, 15}, 3))
	defer pool.Close()
	defer table.Close()
	for scale, weights := range map[float32][]int64{3e4: {579, -117, 321, -134303}, 1e5: {-37, 373, -67, 3211}} {
		spec := onTightScales(3, 2)
		plan := must((&jobfile.File{Model: "logistic", ExactSums: true, Scaling: map[string][2]float32{"*": {15, scale}}}).Plan(spec))
		file, divisor := v1.ONNX(plan, spec, weights)
		if risk := must(pool.Run(t.Context(), must(model.Admit(file, model.TaskOf(spec))), table, 1)).At(0).Risk; risk < 0.1 || risk > 0.9 {
			t.Errorf("%v: with a factor of %v, the risk is %v", weights, 1/divisor, risk)
		}
	}
}

// The centres are far off the features' scales, so the job clips every value but the greatest.
func TestAJobWhoseInputsAreNearlyAllClippedCanBeProved(t *testing.T) {
	spec := onTightScales(64, 10)
	job := jobfile.File{Model: "softmax", ExactSums: true, Scaling: map[string][2]float32{"*": {125, 6}}}
	plan := must(job.Plan(spec))
	_, weights := noisyJob{"softmax", 0, 64, 10, 10}.end(spec)
	file := export.ONNX(plan, spec, weights)
	if _, err := prepare.InBins(spec, file, nil); err != nil {
		t.Error(err)
	}
}
