package proving

import (
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit/circuittest"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/centred"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A cheat who picks a class has no other freedom than the bit that names the greater spread: the slacks follow from those.
func TestAStepsCircuitAllowsARecordOnlyItsOwnClass(t *testing.T) {
	const bins, steps = 6, 100_000
	random, seen := rand.New(rand.NewPCG(5, 6)), map[int]bool{}
	for trial := range 600 {
		r := centred.Round{Finalists: 2 + random.IntN(5), Steps: steps, Weighed: trial%2 == 0, Top: random.IntN(centred.Classes)}
		losses, features, most := make(centred.Losses, r.Finalists), make([]int32, r.Finalists), int64(steps>>random.IntN(9))
		for finalist := range losses {
			for range bins {
				losses[finalist] = append(losses[finalist], [2]int64{most * random.Int64N(2), random.Int64N(most)})
			}
			features[finalist] = random.Int32N(bins)
		}
		p, outcomes := stepProgram(r, losses), make([]uint16, r.Tables())
		wires := make([]int64, len(p.Wires))
		wires[circuit.One] = 1
		for finalist, bin := range features {
			wires[circuit.Feature(finalist)] = int64(bin)
		}
		p.Assigner()(features, wires)
		if err := circuittest.Check(p.Circuit, wires); err != nil {
			t.Fatalf("%v: %v", r, err)
		}
		p.Evaluate(features, outcomes)
		for table, outcome := range p.Outcomes {
			if wires[outcome.Wire] != int64(outcomes[table]) || int(outcomes[table]) >= outcome.Values {
				t.Fatalf("%v: table %d has the outcome %d of %d, and its wire %d", r, table, outcomes[table], outcome.Values, wires[outcome.Wire])
			}
		}

		spreads := losses.Spreads(features)
		own, firstClass := r.Class(spreads), 1+r.Finalists*(1+bins)
		inClass, numbers := wires[firstClass:][:centred.Classes], wires[firstClass+centred.Classes:]
		seen[own] = true
		for class := range centred.Classes {
			passes := false
			for greater := range spreads {
				clear(inClass)
				inClass[class], numbers[0], numbers[1], numbers[2], numbers[3] = 1, r.Cut(class)-spreads[0], r.Cut(class)-spreads[1], int64(greater), spreads[greater]
				if class > 0 {
					numbers[3] -= r.Cut(class-1) + 1
				}
				passes = passes || circuittest.Check(p.Circuit, wires) == nil
			}
			if passes != (class == own) {
				t.Fatalf("%v: for a record of class %d, that class %d passes is %t", r, own, class, passes)
			}
		}
	}
	if len(seen) < centred.Classes-2 {
		t.Errorf("only %d classes were tried", len(seen))
	}
}

// The rules cannot build a circuit, so [form.StepFits] goes by simple limits. At each of those, a report must still fit.
func TestEveryStepThatFitsHasRoomInAReport(t *testing.T) {
	largest := 0
	for _, bins := range []uint32{2, 32, target.MaxLoneBins} {
		spec := &wire.ChallengeSpec{
			Features: []string{"x"}, Scales: []*wire.Scale{{High: 1}}, RareClasses: []uint32{1}, RarePerMille: 1, Noise: &wire.Noise{Budget: 1e9, Withdrawals: 100},
			Targets: []*wire.Target{{Classes: []string{"0", "1"}, Bins: bins, Loss: &wire.Loss{Rule: wire.Loss_RULE_BRIER, Steps: loss.MinSteps}}},
		}
		finalist := &wire.Tally{Submission: &wire.Signed{Payload: wire.Encode(&wire.Submission{Bins: binningtest.Fixed(spec.Targets)})}}
		mostFinalists := sort.Search(2000, func(k int) bool { return k > 2 && !form.StepFits(spec, k+1, []uint64{1, 1}) })
		for _, finalists := range []int{2, 100, mostFinalists} {
			records := sort.Search(1<<25, func(n int) bool { return !form.StepFits(spec, finalists, []uint64{uint64(n + 1), 1}) })
			for _, kind := range []wire.Step_Kind{wire.Step_KIND_LENGTHS, wire.Step_KIND_SUMS} {
				f := &form.Form{Spec: spec, Enrolment: &wire.Enrolment{Records: uint64(records)}, Finalists: slices.Repeat([]*wire.Tally{finalist}, finalists)}
				f.Tally = &wire.Tally{Step: &wire.Step{Kind: kind, Finalists: make([]uint64, finalists)}, NoiseWidth: 1 << 20, Proof: form.StepProof(f.Finalists), ReportFormat: version.Reports.Newest()}
				size, pages := must(must(StepModel(f)).Circuit.Size(records, exact, inference.Padded)), must(form.Schema(spec).Paginate(records))
				bytes := size.Bytes + finalists*(pages.CommitmentSize()+8) + must(must(f.Statement()).ReportSize()) + otherBytes
				largest = max(largest, bytes)
				if bytes > wire.MaxReportBytes {
					t.Errorf("%v for %d finalists in %d bins, on %d records, takes %d bytes", kind, finalists, bins, records, bytes)
				}
			}
		}
	}
	t.Log("the largest report takes", largest)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
