package hospital

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Another model waits throughout, so each attempt does one part. The noise follows from the counts.
func TestARunThatGivesWayAfterEveryPartCountsEachSubgroupAsAWholeOneDoes(t *testing.T) {
	pool := must(sandbox.NewPool(sandbox.Options{}))
	defer pool.Close()
	spec := testSpec("sepsis")
	spec.Groupings, spec.MinSubgroupRecords = []*wire.Grouping{{Column: "x", Values: []string{"low", "high"}, Cuts: []float32{0.7}}}, 5
	b := onnx.NewBuilder()
	b.Output(b.Op("Abs", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	m := subject{sandboxed: must(model.Admit(b.Model().Bytes(), model.TaskOf(spec))), layout: must(ledger.LayoutWith(spec, binningtest.Fixed(spec.Targets)))}
	records, file := 2*m.sandboxed.Batch+9, new(strings.Builder)
	for i := range records {
		fmt.Fprintf(file, "%f,%s\n", float64(i*i%1009)/1009, []string{"well", "ill"}[i%7%2])
	}
	set := must(loaderOf(testKey).load(t.Context(), writeFile(t, "records.csv", "x,y\n"+file.String()), ledger.TestPanel("sepsis"), spec))
	h := &hospital{log: slog.New(slog.DiscardHandler), pool: pool, slowness: 1, scheduler: newScheduler(1), duties: new(latest[*duties])}
	h.duties.set(&duties{record: new(wire.Hospital)})
	k := &task{hospital: h, set: set, form: ledger.Form{Spec: spec, Tally: new(wire.Tally)}, tier: large}
	whole := must(k.count(t.Context(), m))

	k.restarts, h.scheduler.heavy.waiting = mostRestarts, []*hold{{}}
	m.sandboxed.Cost = uint64(partTime) * 35 / 100 / uint64(m.sandboxed.Batch) // with its margin, one batch takes over half of a part's time
	for range 2 {
		if _, err := k.count(t.Context(), m); !errors.Is(err, errChangedTier) {
			t.Fatalf("it did not give way: %v", err)
		}
	}
	for range 2 { // the second is as after a report that the members refuse
		if counts, err := k.count(t.Context(), m); !slices.Equal(counts, whole) {
			t.Fatalf("it counts %v and not %v: %v", counts, whole, err)
		}
	}
}

// A model keeps to its cost, but for 3 s more on each record of its choice. A whole run's slot hides up to 200 of those.
// The work is simulated, in the slots that countInParts gives it.
func TestARunInPartsHidesWhatAWholeOneDoes(t *testing.T) {
	if bugtest.StillOpen(t, "R80") {
		return
	}
	m := &model.Model{Outputs: model.Outputs{Heads: model.Classifier(2)}}
	whole := budget{Plan: sandbox.Plan{Model: m, Cost: uint64(10 * time.Millisecond), Batch: 1, MostCores: 1}, records: 120_000, slowness: 1}
	synctest.Test(t, func(t *testing.T) {
		took := func(size, chosen int) time.Duration {
			began := time.Now()
			for first := 0; first < whole.records; first += size {
				b := whole
				b.records = min(size, whole.records-first)
				_ = inSlot(t.Context(), b.slot(1), func() error {
					for i := first; i < first+b.records; i++ {
						if i%1000 == 0 && i/1000 < chosen {
							time.Sleep(3 * time.Second)
						}
					}
					time.Sleep(time.Duration(b.records) * time.Duration(b.Cost))
					return nil
				})
			}
			return time.Since(began)
		}
		for _, size := range []int{whole.records, whole.partRecords(1)} {
			if none, one, ten := took(size, 0), took(size, 1), took(size, 10); one != none || ten != none {
				t.Errorf("in parts of %d records, a run takes %v with no chosen record, %v with one and %v with ten", size, none, one, ten)
			}
		}
	})
}
