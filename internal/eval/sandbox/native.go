package sandbox

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/native"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
)

// A Plan says how a pool will run a model. It follows from the model and the machine, and never from the records.
type Plan struct {
	Model *model.Model
	// These are as in the model, but for the evaluator that will run it.
	Cost   uint64
	Uneven bool
	Batch  int
	// MostCores is how many a run can use within its memory.
	MostCores int

	program *native.Program // nil if the runtime runs the model, in a child
}

// childAllowance is the nanoseconds for each record by which package native may cost more than the runtime, which has a child to start.
const childAllowance = 100

// Plan gives a model to package native if that can compile it, and is not much slower at it than admission has allowed for.
// Large images and signals always go to a child, which reads them from their file at under a nanosecond for each value.
func (p *Pool) Plan(m *model.Model) Plan {
	plan := Plan{Model: m, Cost: m.Cost, Uneven: m.Uneven, Batch: m.Batch, MostCores: mostThreads(m)}
	if width := requestFor(m, 1, 1).width(); width > widestInMemory {
		plan.Cost += uint64(width)
	} else if p.native {
		if program, err := native.Compile(m); err == nil && program.Cost <= m.Cost+m.Cost/4+childAllowance {
			return Plan{Model: m, Cost: program.Cost + m.Outputs.ReadingCost(), Uneven: program.Uneven, Batch: model.MaxBatch, MostCores: math.MaxInt, program: program}
		}
	}
	return plan
}

// Native reports whether the pool runs ordinary models with package native. It does not on a processor for which that
// has no kernels, or on which the runtime rounds differently.
func (p *Pool) Native() bool { return p.native }

// A nativeRun is a [Run] on this process's own threads.
type nativeRun struct {
	parallel.Gate
	plan     Plan
	features *Features
	cores    int
	least    time.Duration
}

func (r *nativeRun) Load(context.Context, time.Duration) error { return nil }
func (r *nativeRun) PadTo(least time.Duration)                 { r.least = least }
func (r *nativeRun) Close()                                    {}

// A worker is the memory of one thread.
type worker struct {
	workspace
	evaluator *native.Evaluator
}

func (r *nativeRun) Predict(ctx context.Context, limit time.Duration) (*Predictions, error) {
	ctx, fail := context.WithCancelCause(parallel.WithGate(ctx, &r.Gate))
	defer fail(nil)
	var (
		records     = r.features.Len()
		predictions = newPredictions(requestFor(r.plan.Model, records, r.cores))
		threads     = parallel.New(ctx, r.cores)
		idle        = make(chan *worker, threads.Workers())
		used        atomic.Int64
	)
	_ = threads.Split(records, r.plan.Batch, func(from, to int) { // its error is the context's
		var w *worker
		select {
		case w = <-idle:
		default:
			w = &worker{evaluator: r.plan.program.Evaluator()}
		}
		defer func() { idle <- w }()

		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		began := cputime.Thread()
		if err := r.predictBatch(w, predictions, from, to); err != nil {
			fail(err)
		}
		spent := cputime.Thread() - began
		for share := r.least / time.Duration(records) * time.Duration(to-from); spent < share; {
			spent = cputime.Thread() - began
		}
		if total := used.Add(int64(spent)); limit > 0 && total > int64(limit) {
			fail(ErrOverrun)
		}
	})
	if err := context.Cause(ctx); err != nil {
		return nil, fmt.Errorf("sandbox: %w", err)
	}
	return predictions, nil
}

func (r *nativeRun) predictBatch(w *worker, all *Predictions, from, to int) error {
	outputs, width := r.plan.Model.Outputs, r.features.width
	tables := len(outputs.Tables())
	if outputs.Label != "" {
		sized(&w.labels, to-from)
	}
	w.evaluator.Run(r.features.Values()[from*width:to*width], w.labels, sized(&w.scores, (to-from)*outputs.Width))
	if err := outputs.Predict(sized(&w.predictions, (to-from)*tables), w.labels, w.scores); err != nil {
		return err
	}
	all.put(from*tables, w.predictions...)
	return nil
}

// roundsAlike reports whether package native gives the same risks as the runtime does on this machine. The runtime
// chooses its kernels by the processor, so the network that they are tried on uses every one that package native copies.
func (p *Pool) roundsAlike(ctx context.Context) (bool, error) {
	const width, records = 4, 64
	random := rand.New(rand.NewPCG(0, 0))
	normals := func(count int, scale float64) (values []float32) {
		for range count {
			values = append(values, float32(random.NormFloat64()*scale))
		}
		return values
	}
	b := onnx.NewBuilder()
	x, inputs := b.Input("x", onnx.DataType_FLOAT, width), width
	for _, layer := range []struct {
		units      int
		activation string
	}{{300, "Relu"}, {8, "Tanh"}, {8, "Sigmoid"}, {27, "Softmax"}, {2, "Softmax"}} {
		weights := onnx.NewTensor(normals(inputs*layer.units, 2/math.Sqrt(float64(inputs))), inputs, layer.units)
		x = b.Op("Gemm", []string{x, b.Constant(weights), b.Constant(onnx.NewTensor(normals(layer.units, 0.1), layer.units))})
		x, inputs = b.Op(layer.activation, []string{x}), layer.units
	}
	b.Output(x, onnx.DataType_FLOAT, inputs)
	m, err := model.Admit(b.Model().Bytes(), model.Task{Shape: []int{width}, Heads: model.Classifier(2)})
	if err != nil {
		return false, err
	}
	program, err := native.Compile(m)
	if err != nil {
		return false, nil // there are no kernels for this processor
	}
	features, err := NewFeatures(normals(records*width, 1), width)
	if err != nil {
		return false, err
	}
	defer features.Close()
	return p.predictsAlike(ctx, m, program, features)
}

// predictsAlike reports whether a program gives the same bits as the runtime does for a model.
func (p *Pool) predictsAlike(ctx context.Context, m *model.Model, program *native.Program, features *Features) (bool, error) {
	want, err := p.runPlan(ctx, Plan{Model: m}, features, 1)
	if err != nil {
		return false, err
	}
	got, err := p.runPlan(ctx, Plan{Model: m, Batch: features.records, program: program}, features, 1)
	return err == nil && slices.Equal(got.encoded, want.encoded), err
}
