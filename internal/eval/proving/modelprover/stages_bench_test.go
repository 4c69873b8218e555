package modelprover_test

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/proving/modelprover"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// BenchmarkStages gives the best time of each step of a proof, on as many cores as -cpu says, over its estimate.
// A time slot is the estimate times the rehearsal's ratio, and a fifth more.
func BenchmarkStages(b *testing.B) {
	for _, set := range [][2]int{{534, rushStride}, {1000, 3}, {23_372, rushStride}, {467_448, rushStride}} {
		records := set[0]
		b.Run(fmt.Sprint(records), func(b *testing.B) {
			r := newRushAt(b, 10, uint32(set[1]), []int{records})
			for arrival, name := range rushModels {
				b.Run(name, func(b *testing.B) { r.timeStages(b, r.model(arrival), records) })
			}
		})
	}
}

func (r *rush) timeStages(b *testing.B, m *proving.Model, records int) {
	h, cores, best := r.hospitals[0], runtime.GOMAXPROCS(0), bestTimes{}
	work, rehearsal := must(modelprover.WorkOf(m, records, h.form.Tally.Sampling)), must(modelprover.NewRehearsal(b.Context()))
	for b.Loop() {
		best.time("rehearsal", rehearsal.Estimate, func() { must(0, rehearsal.Run(b.Context())) })
		var results *modelprover.Results
		best.time("commit", work.Commit.On(cores)+work.Evaluation/time.Duration(cores), func() { results = must(h.Commit(b.Context(), &h.form, m, cores)) })
		sample, _ := h.toss(must(h.form.Toss(form.Sharing(r.Key), results.Digest())), rushQuorum)
		must(results.ProveIn(func(stage inferenceprover.Stage, run func(context.Context, int) error) (err error) {
			best.time(fmt.Sprint("stage-", stage+1), work.Stages[stage].On(cores), func() { err = run(b.Context(), cores) })
			return err
		}, sample, [32]byte{3}))
	}
	best.report(b)
}

type bestTimes map[string]struct{ took, estimate time.Duration }

func (t bestTimes) time(name string, estimate time.Duration, run func()) {
	began := time.Now()
	run()
	best, known := t[name]
	if !known {
		best.took = math.MaxInt64
	}
	best.took, best.estimate = min(best.took, time.Since(began)), estimate
	t[name] = best
}

func (t bestTimes) report(b *testing.B) {
	var all time.Duration
	for name, best := range t {
		b.ReportMetric(float64(best.took)/float64(best.estimate), name)
		if name != "rehearsal" {
			all += best.took
		}
	}
	b.ReportMetric(all.Seconds()*1000, "best-ms")
}
