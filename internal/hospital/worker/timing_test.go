package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// prompt is the coordinator of a hospital whose members answer after a fixed time.
type prompt struct {
	fakeCoordinator
	file     []byte
	form     form.Form
	coinTime time.Duration
}

func (c *prompt) Model(context.Context) ([]byte, error)  { return c.file, nil }
func (c *prompt) Withdrawn() []int                       { return nil }
func (c *prompt) Noise(counts []uint64) []uint64         { return c.form.Noise(ht.Key, counts) }
func (c *prompt) Deliver(context.Context, *Report) error { return nil }

func (c *prompt) TossCoin(context.Context, []byte) (coin.Value, *wire.Coin, error) {
	time.Sleep(c.coinTime)
	return coin.Value{1}, new(wire.Coin), nil
}

// rushHospital returns a hospital of the rush with so many records, and its forms for a linear model, a network and a forest.
func rushHospital(b testing.TB, records int) (_ *recordset.Set, files [][]byte, forms []form.Form) {
	c := workload.Challenge{Name: "sepsis", Classes: 10, Features: 32, Ciphertexts: 220, LabelSkew: 1, ProveInference: true, Sample: 14000, Noise: true, Withdrawals: 10}
	models := []workload.Model{{Kind: workload.Linear}, {Kind: workload.MLP, Hidden: []int{64}}, {Kind: workload.Trees, Trees: 100, Depth: 6}}
	plan := &workload.Plan{TestRecords: []int{records}, Workload: &workload.Workload{Challenges: []workload.Challenge{c}, Models: models}}
	for i, m := range models {
		plan.Arrivals = append(plan.Arrivals, workload.Arrival{Model: m, Original: i})
	}
	world := synth.New(plan)
	terms := lt.Must(world.Challenge(0))
	terms.OrganiserKey = strings.Repeat("00", 32)
	spec, drawn, key := lt.Must(terms.Spec()), world.TestSet(0, 0), tallytest.New(4, 3).Key
	spec.LongPages = true
	table := fmt.Appendf(nil, "id,%s,%s\n", strings.Join(spec.Features, ","), spec.Targets[0].Label)
	for i, label := range drawn.Labels {
		table = fmt.Appendf(table, "p%d,", i)
		for _, value := range drawn.Features[i*c.Features:][:c.Features] {
			table = fmt.Appendf(table, "%.3f,", value)
		}
		table = fmt.Appendln(table, spec.Targets[0].Classes[label])
	}
	set := lt.Must(recordset.NewLoader(ht.Key, ht.Consortium, 4, b.TempDir(), new(atomic.Int64)).Load(b.Context(), ht.WriteFile(b, "records.csv", string(table)), form.TestPanel(spec.Name), spec))
	enrol := lt.Must(set.Enrolment(key, 0))
	e := &wire.Enrolment{Key: ht.Key.Public(), Commitment: enrol.Commitment, Records: enrol.Records}
	for _, anchor := range lt.Must(key.CheckEnrolment(lt.Must(form.EnrolmentStatement(ht.Consortium, enrol.Panel, spec, e)), enrol.ClassCounts)) {
		e.Anchors = append(e.Anchors, anchor.Ciphertext[:]...)
	}
	for i := range models {
		entry := lt.Must(prepare.InBins(spec, world.Model(i), nil))
		t := &wire.Tally{Id: wire.Hash(nil), Proof: entry.Due(), Sampling: &wire.Sampling{Stride: 143, RareStride: 143}, NoiseWidth: 63, ReportFormat: version.Reports.Newest()}
		t.Submission = &wire.Signed{Payload: wire.Encode(&wire.Submission{Model: wire.Hash(entry.File), ModelBytes: uint32(len(entry.File)), Bins: entry.Bins})}
		files, forms = append(files, entry.File), append(forms, form.Form{Consortium: ht.Consortium, Spec: spec, Enrolment: e, Key: key, Tally: t})
	}
	return set, files, forms
}

func TestOnlyUnprovedModelsWaitUntilTheMachineIsTimed(t *testing.T) {
	set, files, forms := rushHospital(t, 2000)
	w := lt.Must(New(t.Context(), new(settings.Config), slog.New(slog.DiscardHandler), Hooks{}))
	defer w.Close()
	w.timing.Wait()
	w.timed = make(chan struct{})
	k := w.newTask(Job{Coordinator: &prompt{file: files[0], form: forms[0]}, Form: forms[0], Set: set})
	if err := k.score(t.Context(), k.queue()); err != nil {
		t.Errorf("a proved model gives %v", err)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := k.count(ended, recordset.Subject{}); !errors.Is(err, context.Canceled) { // it would panic if it went on
		t.Errorf("an unproved one gives %v", err)
	}
}

// reportCPU reports, when the result is called, the processor time that this process and its children have taken for each round.
func reportCPU(b *testing.B) func() {
	used := func() time.Duration {
		total := cputime.Process(os.Getpid())
		for _, list := range lt.Must(filepath.Glob("/proc/self/task/*/children")) {
			children, _ := os.ReadFile(list) // its thread may have ended
			for pid := range strings.FieldsSeq(string(children)) {
				total += cputime.Process(lt.Must(strconv.Atoi(pid)))
			}
		}
		return total
	}
	before := used()
	return func() { b.ReportMetric((used()-before).Seconds()*1000/float64(b.N), "cpu-ms") }
}

// BenchmarkHospital times a report from its model until it could be sent, with a real prover and time slots, on all the cores.
// A queue has 40 in the rush's mix, whose coins take 0.2 s. Its figure "oldest" is when the first of those was done.
func BenchmarkHospital(b *testing.B) {
	for _, records := range []int{50_000, 467_448} {
		b.Run(fmt.Sprint(records), func(b *testing.B) {
			set, files, forms := rushHospital(b, records)
			w := lt.Must(New(b.Context(), &settings.Config{MemoryMiB: 1230}, slog.New(slog.DiscardHandler), Hooks{}))
			defer w.Close()
			queue := func(model int, coinTime time.Duration) func(context.Context) {
				turn := schedule.Turn{Due: time.Now(), Latest: time.Now()}
				return w.Queue(Job{Coordinator: &prompt{file: files[model], form: forms[model], coinTime: coinTime}, Form: forms[model], Set: set, Turn: turn})
			}
			for model := range 12 {
				lt.Must(0, w.proverSpeed.measure(b.Context(), w.prover))
				queue(model%len(files), 0)(b.Context())
			}
			for model, name := range []string{"linear", "network", "forest"} {
				b.Run(name, func(b *testing.B) {
					defer reportCPU(b)()
					for b.Loop() {
						queue(model, 0)(b.Context())
					}
				})
			}
			b.Run("queue", func(b *testing.B) {
				defer reportCPU(b)()
				var oldest time.Duration
				for b.Loop() {
					var tasks sync.WaitGroup
					began := time.Now()
					for i := range 40 {
						run := queue([]int{0, 1, 0, 1, 2, 0, 1}[i%7], 200*time.Millisecond)
						tasks.Go(func() {
							run(b.Context())
							if i == 0 {
								oldest += time.Since(began)
							}
						})
					}
					tasks.Wait()
				}
				b.ReportMetric(oldest.Seconds()*1000/float64(b.N), "oldest-ms")
			})
		})
	}
}
