package modelprover_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/proving/admission"
	"github.com/tallyboard/tallyboard/internal/eval/proving/modelprover"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel/steponnx"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestASubmissionWithOneFlawIsRefused(t *testing.T) {
	s := newScene(2, 132, 1, func(*challenge.File) {})
	sound := must(prepare.InBins(s.spec, s.Model(linear), nil))
	type parts struct {
		*stepmodel.Model
		spec *wire.ChallengeSpec
		bins *wire.Bins
		file []byte // in place of the model's
	}
	for says, spoil := range map[string]func(p *parts){
		"challenge's scales":       func(p *parts) { p.Integer.Features[0].Max-- },
		"earlier values":           func(p *parts) { p.Integer.Layers[0].Units[0].Inputs[2] = 3 }, // where a truth would be
		"does not fall":            func(p *parts) { p.Links[0].Slope = -1 },
		"finite numbers":           func(p *parts) { p.Links[0].Offset = math.NaN() },
		"one cut in the file":      func(p *parts) { p.Integer.Heads[0].Cuts = []int64{0, 1} },
		"have no cuts":             func(p *parts) { p.bins.Cuts = nil },
		"in order":                 func(p *parts) { slices.Reverse(p.bins.Cuts) },
		"marked as tied":           func(p *parts) { p.bins.Tied = []uint32{1} },
		"only the bins of an":      func(p *parts) { p.file = s.Model(linear) },
		"canonical":                func(p *parts) { p.file = append(p.Bytes(), 0) },
		"does not prove inference": func(p *parts) { p.spec.Inference = wire.Inference_INFERENCE_OFF },
		"bytes and the limit":      func(p *parts) { p.spec.MaxModelBytes = 100 },
		"sent as ONNX": func(p *parts) {
			p.file, p.bins.Cuts, p.spec.Inference = s.Model(linear), nil, wire.Inference_INFERENCE_REQUIRED
		},
		"to run on each record": func(p *parts) {
			p.spec.MaxModelCost, p.Integer.Layers = 10, slices.Insert(p.Integer.Layers, 0, intmodel.Layer{Units: make([]intmodel.Unit, 1000)})
		},
		"2 scores": func(p *parts) {
			p.Integer.Heads[0], p.Integer.Layers[0].Units = intmodel.Head{Scores: 2}, slices.Repeat(p.Integer.Scores(), 2)
		},
	} {
		p := &parts{Model: must(stepmodel.Parse(sound.File, intmodel.MaxSize)), spec: proto.CloneOf(s.spec), bins: proto.CloneOf(sound.Bins)}
		spoil(p)
		if p.file == nil {
			p.file = p.Bytes()
		}
		if _, err := admission.Admit(p.spec, p.file, p.bins); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("want %q, got %v", says, err)
		}
	}
}

func TestTheProofThatIsDueAllowsForTheFinalsBins(t *testing.T) {
	s := newScene(2, 20, 1, func(*challenge.File) {})
	alone := s.model(linear).Due
	s.spec.Targets[0].FinalBins = 64
	saved, file := s.saved(linear)
	for entered, bins := range []int{8, 64} {
		saved.Entered = uint64(entered)
		if m := must(proving.ModelOf(s.spec, saved, file)); m.Integer.Heads[0].Outcomes() != bins || m.Due.Cost > saved.Proof.Cost || saved.Proof.Cost <= alone.Cost {
			t.Errorf("it has %d bins for %d, and costs %d where %d is due", m.Integer.Heads[0].Outcomes(), bins, m.Due.Cost, saved.Proof.Cost)
		}
	}
}

func sumOf(values int) intmodel.Unit {
	u := intmodel.Unit{Weights: slices.Repeat([]int64{1}, values)}
	for input := range int32(values) {
		u.Inputs = append(u.Inputs, input)
	}
	return u
}

// A prover multiplies by every weight, though one of 0 adds nothing to the circuit.
func TestWeightsThatHaveNoBitsAreChargedFor(t *testing.T) {
	const width = 700
	s := newScene(2, 132, 1, func(*challenge.File) {})
	plain := must(prepare.InBins(s.spec, s.Model(linear), nil))
	m, idle := must(stepmodel.Parse(plain.File, intmodel.MaxSize)), sumOf(width)
	clear(idle.Weights)
	// Neighbours have other inputs, since those with the same are summed together, in an eighth of the time.
	other := sumOf(width + 1)
	other.Inputs, other.Weights = other.Inputs[1:], idle.Weights
	m.Integer.Layers = slices.Insert(m.Integer.Layers, 0, intmodel.Layer{Units: make([]intmodel.Unit, width)}, intmodel.Layer{Units: slices.Repeat([]intmodel.Unit{idle, other}, width/2)})
	padded := must(admission.Admit(s.spec, m.Bytes(), plain.Bins)).Proved
	work := must(modelprover.WorkOf(padded, 1000, &wire.Sampling{Stride: 1, RareStride: 1}))
	least := time.Duration(1000 * width * width)
	if group.Accelerated() && !scalars.HasMachine() {
		least /= 2 // with AVX2 alone, a slower rehearsal scales the estimate back up
	}
	if padded.Due.Cost < width*width || (work.Total()-work.Evaluation-work.Commit.Total()) < least {
		t.Errorf("a record costs %d, and a thousand take %v", padded.Due.Cost, (work.Total() - work.Evaluation - work.Commit.Total()))
	}
}

// Each shape takes as much memory as it can for its size. A member sets aside 20 MiB and [admission.Bytes]
// for a small admission. This counts what is thrown away on the way too.
func TestNoShapeOfModelTakesMoreMemoryThanItsSizeSays(t *testing.T) {
	const features, classes = 1000, 32
	spec := &wire.ChallengeSpec{
		Features: make([]string, features), Scales: slices.Repeat([]*wire.Scale{{High: 1}}, features), Targets: []*wire.Target{target.Numbered(classes, 0)},
		Inference: wire.Inference_INFERENCE_REQUIRED, MaxProofCost: form.MaxProofCost,
	}
	forest := func(n, units int, tree intmodel.Tree) []intmodel.Layer {
		return []intmodel.Layer{{Kind: intmodel.Forest, Units: make([]intmodel.Unit, units), Trees: slices.Repeat([]intmodel.Tree{tree}, n)}}
	}
	leaf := intmodel.Tree{Nodes: []intmodel.Node{intmodel.Leaf}, Width: 1, Leaves: []int32{0}}
	chain := intmodel.Tree{Nodes: append(slices.Repeat([]intmodel.Node{{}, intmodel.Leaf}, 255), intmodel.Leaf), Width: 2, Leaves: make([]int32, 512)}
	table := intmodel.Table{Cuts: make([]int64, 255), Slopes: make([]int64, 256), Intercepts: make([]int64, 256)}
	for i := range table.Cuts {
		table.Cuts[i], table.Slopes[i] = int64(i), 1
	}
	for name, hidden := range map[string]func(n int) []intmodel.Layer{
		"shared weights": func(n int) []intmodel.Layer {
			return []intmodel.Layer{{Kind: intmodel.ReLU, Units: slices.Repeat([]intmodel.Unit{sumOf(features)}, n)}}
		},
		"empty units": func(n int) []intmodel.Layer {
			return []intmodel.Layer{{Kind: intmodel.ReLU, Units: make([]intmodel.Unit, n)}}
		},
		"layers":             func(n int) []intmodel.Layer { return slices.Repeat(forest(1, 1, leaf), n) },
		"trees of a leaf":    func(n int) []intmodel.Layer { return forest(n, 1, leaf) },
		"deep trees":         func(n int) []intmodel.Layer { return forest(n, 2, chain) },
		"trees in wide rows": func(n int) []intmodel.Layer { return forest(n, 128, chain) },
		"tables": func(n int) []intmodel.Layer {
			return []intmodel.Layer{{Kind: intmodel.Lookup, Table: table, Units: slices.Repeat([]intmodel.Unit{{Inputs: []int32{0}, Weights: []int64{300}}}, n)}}
		},
	} {
		model := func(n int) *intmodel.Model {
			layers, scores, values := hidden(n), make([]intmodel.Unit, classes), features
			for _, l := range layers {
				values += len(l.Units)
			}
			scores[0] = sumOf(values) // which each other class is compared with
			return &intmodel.Model{Features: scale.Ranges(spec.Scales), Layers: append(layers, intmodel.Layer{Units: scores}), Heads: []intmodel.Head{{Scores: classes}}}
		}
		fileOf := func(n int) []byte {
			return (&stepmodel.Model{Integer: model(n), Links: []stepmodel.Link{{Step: 1, Per: 1}}}).Bytes()
		}
		most := 1 + (intmodel.MaxSize/16-model(1).Size())/(model(2).Size()-model(1).Size())
		small, large := fileOf(most), fileOf(2*most)
		stated, truly := binary.AppendVarint(nil, intmodel.MaxSize/16), binary.AppendVarint(nil, int64(model(2*most).Size()))
		for _, c := range []struct {
			file []byte
			want error
		}{{small, nil}, {large, proving.ErrLarge}, {bytes.Replace(large, truly, stated, 1), intmodel.ErrEncoding}} {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			a, err := admission.AdmitSmall(spec, c.file, nil)
			if err == nil {
				a.Proved.Integer.Evaluator()
			}
			runtime.ReadMemStats(&after)
			used := int(after.TotalAlloc - before.TotalAlloc)
			t.Logf("%s: %d kB take %d MiB: %v", name, len(c.file)>>10, used>>20, err)
			if !errors.Is(err, c.want) || used > 2*(20<<20+admission.Bytes(c.file)) {
				t.Errorf("%s: %d MiB, and %v for %v", name, used>>20, err, c.want)
			}
		}
	}
}

func FuzzAdmit(f *testing.F) {
	s := newScene(2, 12, 1, func(*challenge.File) {})
	for arrival := range 3 {
		f.Add(must(prepare.InBins(s.spec, s.Model(arrival), nil)).File, int64(-5), int64(0), int64(1<<30))
	}
	f.Fuzz(func(t *testing.T, file []byte, a, b, c int64) {
		admission, err := admission.AdmitSmall(s.spec, file, &wire.Bins{Cuts: []int64{a, b, c}})
		if err != nil {
			return
		}
		m := admission.Proved
		if !bytes.Equal(must(stepmodel.Parse(file, intmodel.MaxSize)).Bytes(), file) {
			t.Fatal("a model has two files")
		}
		var features []int32
		for corner := range 1 << len(m.Integer.Features) {
			for f, r := range m.Integer.Features {
				features = append(features, []int32{r.Min, r.Max}[corner>>f&1])
			}
		}
		for i, outcome := range m.Outcomes(features) {
			if score := m.Scores(features)[0][i]; int(outcome) != intmodel.Passed(score, []int64{a, b, c}) || score < m.Reach(0).Min || score > m.Reach(0).Max {
				t.Fatalf("the score %d is in bin %d, and should be within %v", score, outcome, m.Reach(0))
			}
		}
		steponnx.Export(m.Model, []int{len(s.spec.Scales)}, s.spec.Scales)
	})
}
