package modelprover_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/proving/modelprover"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
)

// BenchmarkReport holds a hospital's two steps against their estimates, on the rush's models and hospitals. A ratio
// over 1 means that the step misses its time slot. It runs on as many cores as -cpu says.
func BenchmarkReport(b *testing.B) {
	consortium := tallytest.New(7, 5)
	models := map[string]workload.Model{
		"linear": {Kind: workload.Linear}, "network": {Kind: workload.MLP, Hidden: []int{64}}, "trees": {Kind: workload.Trees, Trees: 100, Depth: 6},
	}
	for _, classes := range []int{10, 2} {
		for _, records := range []int{12_000, 60_000, 467_000} {
			for _, name := range []string{"linear", "network", "trees"} {
				b.Run(fmt.Sprint(classes, "-classes/", records, "/", name), func(b *testing.B) {
					c := workload.Challenge{Name: "sepsis", Classes: classes, Features: 32, Ciphertexts: 200, ProveInference: true}
					s := sceneOf(c, records, []workload.Model{models[name]}, func(*challenge.File) {})
					benchmarkReport(b, s.enrol(b, consortium, 0, 250), s.model(0))
				})
			}
		}
	}
}

func benchmarkReport(b *testing.B, h *hospital, m *proving.Model) {
	var committing, proved time.Duration
	cores := runtime.GOMAXPROCS(0)
	for b.Loop() {
		began := time.Now()
		results := must(h.Commit(b.Context(), &h.form, m, cores))
		committing += time.Since(began)

		must(tallyprover.SeededReport(h.form.Key, must(h.form.Statement()), results.Counts, h.anchors, [32]byte{3}))
		began = time.Now()
		must(results.Prove(b.Context(), [32]byte{4}, [32]byte{3}, cores))
		proved += time.Since(began)
	}
	work, n := must(modelprover.WorkOf(m, int(h.form.Enrolment.Records), h.form.Tally.Sampling)), float64(b.N)
	b.ReportMetric(committing.Seconds()*1000/n, "commit-ms")
	b.ReportMetric(float64(committing)/float64((work.Commit.On(cores)+work.Evaluation/time.Duration(cores)))/n, "commit/slot")
	b.ReportMetric(proved.Seconds()*1000/n, "prove-ms")
	b.ReportMetric(float64(proved)/float64((work.On(cores)-work.Commit.On(cores)-work.Evaluation/time.Duration(cores)))/n, "prove/slot")
}

// BenchmarkRehearsal gives the ratio by which a hospital scales its time slots. Those of BenchmarkReport should be no greater.
func BenchmarkRehearsal(b *testing.B) {
	rehearsal := must(modelprover.NewRehearsal(b.Context()))
	for b.Loop() {
		must(0, rehearsal.Run(b.Context()))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(rehearsal.Estimate)/float64(b.N), "run/slot")
}
