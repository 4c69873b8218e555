package modelprover_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/proving/admission"
	"github.com/tallyboard/tallyboard/internal/eval/proving/modelprover"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A rush is one challenge of workloads/rush-template.json: 40 hospitals with 2 million records by Zipf's law,
// a sample of 14,000, noise, withdrawals, and 12 members of whom 9 decrypt.
type rush struct {
	scene
	*tallytest.Consortium
	hospitals []*hospital
	signer    *identity.Key
	roots     map[*byte][]byte // by the start of each report
}

const rushStride, rushNoiseWidth, rushQuorum = 143, 63, 9

var rushModels = []string{"linear", "network", "trees", "deep-network", "500-trees"}

func rushSizes() (sizes []int) {
	for rank := range 40 {
		sizes = append(sizes, 467_448/(rank+1))
	}
	return sizes
}

// networkSizes are those of workloads/network-250.json.
func networkSizes() (sizes []int) {
	for rank := range 250 {
		sizes = append(sizes, int(187_700/math.Pow(float64(rank+1), 0.8)))
	}
	return sizes
}

func newRush(b *testing.B, classes int, sizes ...int) *rush {
	return newRushAt(b, classes, rushStride, sizes)
}

func newRushAt(b *testing.B, classes int, stride uint32, sizes []int) *rush {
	c := workload.Challenge{Name: "sepsis", Classes: classes, Features: 32, Ciphertexts: 220, LabelSkew: 1, ProveInference: true, Sample: 14000, Noise: true, Withdrawals: 10}
	models := []workload.Model{
		{Kind: workload.Linear}, {Kind: workload.MLP, Hidden: []int{64}}, {Kind: workload.Trees, Trees: 100, Depth: 6},
		{Kind: workload.MLP, Hidden: []int{128, 64, 32}}, {Kind: workload.Trees, Trees: 500, Depth: 6},
	}
	r := &rush{scene: sceneAt(c, sizes, models, func(*challenge.File) {}), Consortium: tallytest.New(12, rushQuorum), hospitals: make([]*hospital, len(sizes)), signer: identity.NewKey(), roots: map[*byte][]byte{}}
	r.spec.LongPages = true
	var enrolling sync.WaitGroup
	for i := range r.hospitals {
		enrolling.Go(func() {
			r.hospitals[i] = r.enrol(b, r.Consortium, i, stride)
			r.hospitals[i].form.Tally.NoiseWidth, r.hospitals[i].form.Tally.ReportFormat = rushNoiseWidth, version.Reports.Newest()
		})
	}
	enrolling.Wait()
	return r
}

// A stopwatch adds up the processor time of each step, the collector's included, and reports it for one round of the benchmark.
type stopwatch map[string]time.Duration

func (s stopwatch) time(step string, run func()) {
	began := processorTime()
	run()
	took := processorTime() - began
	s[step] += took
	s["all"] += took
}

func processorTime() time.Duration {
	var used unix.Timespec
	must(0, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used))
	return time.Duration(used.Nano())
}

func (s stopwatch) report(b *testing.B) {
	for step, took := range s {
		b.ReportMetric(took.Seconds()*1000/float64(b.N), step+"-ms")
	}
}

// send does all that a hospital does for a score, on one core, and returns its report.
func (r *rush) send(b *testing.B, h *hospital, m *proving.Model, watch stopwatch) []byte {
	var results *modelprover.Results
	var proved, proof []byte
	watch.time("commit", func() { results = must(h.Commit(b.Context(), &h.form, m, 1)) })
	sample, tossed := h.toss(must(h.form.Toss(form.Sharing(r.Key), results.Digest())), rushQuorum)
	plaintext := h.form.Plaintext(results.Counts, h.form.Noise(r.signer, results.Counts))
	watch.time("row", func() {
		proved = must(tallyprover.SeededReport(r.Key, must(h.form.Statement()), plaintext, h.anchors, [32]byte{3}))
	})
	watch.time("prove", func() { proof = must(results.Prove(b.Context(), sample, [32]byte{3}, 1)) })
	watch.time("roots", func() { proving.Roots(&wire.Report{Proved: proved, Inference: proof}) })
	return h.form.Blob(r.signer, proved, proof, tossed, nil)
}

// sendAll returns every hospital's report, with their coins from one block.
func (r *rush) sendAll(b *testing.B, m *proving.Model) (blobs [][]byte) {
	var results []*modelprover.Results
	var leaves [][]byte
	for i, h := range r.hospitals {
		results = append(results, must(h.Commit(b.Context(), &h.form, m, 1)))
		leaves = append(leaves, h.form.Root(results[i].Digest(), nil))
	}
	set, first := merkle.NewSet(leaves), r.hospitals[0]
	value, block := first.toss(must(first.form.BlockToss(form.Sharing(r.Key), set.Root())), rushQuorum)
	for i, h := range r.hospitals {
		c, counts := &wire.Coin{Sharing: block.Sharing, Proof: block.Proof, InBlock: true, Path: set.Path(i)}, results[i].Counts
		proved := must(tallyprover.SeededReport(r.Key, must(h.form.Statement()), h.form.Plaintext(counts, h.form.Noise(r.signer, counts)), h.anchors, [32]byte{3}))
		proof := must(results[i].Prove(b.Context(), h.form.SampleCoin(c, value, results[i].Digest()), [32]byte{3}, 1))
		blobs = append(blobs, h.form.Blob(r.signer, proved, proof, c, nil))
		r.roots[&blobs[i][0]] = proving.Roots(&wire.Report{Proved: proved, Inference: proof})
	}
	return blobs
}

// take does a member's arithmetic for a score, with the reports in batches of a size, up to the sum.
func (r *rush) take(b *testing.B, m *proving.Model, blobs [][]byte, batch int, watch stopwatch) *tally.Sum {
	accumulator, left := r.Key.NewAccumulator(), new(proving.Remainder)
	for from := 0; from < len(blobs); from += batch {
		var sent []proving.Sent
		for i, h := range r.hospitals[from:min(from+batch, len(blobs))] {
			watch.time("parse", func() {
				report, _, err := form.ParseReport(nil, blobs[from+i])
				row := must(h.form.Sent(must(report, err), h.form.Enrolment.Key))
				sent = append(sent, proving.Sent{Form: &h.form, Model: m, Features: h.features, Report: report, Row: row, Roots: r.roots[&blobs[from+i][0]]})
			})
		}
		watch.time("proofs", func() {
			verdicts, own := proving.Begin(sent)
			left.Add(own)
			for _, v := range verdicts {
				must(0, accumulator.Add(must(v.Report, v.Inference)))
				v.Report.Release()
			}
		})
	}
	watch.time("proofs", func() {
		if !left.Holds() {
			b.Fatal("a proof is false")
		}
	})
	var sum *tally.Sum
	watch.time("sum", func() { sum = must(must(accumulator.Sum(nil)).WithNoise(make([]byte, tally.CoinSize))) })
	return sum
}

// open does the rest of a member's arithmetic, given the others' shares.
func (r *rush) open(sum *tally.Sum, sent []tally.SentShare) {
	must(tallyprover.Share(r.Shares[0], sum))
	shares, errs := sum.CheckShares(sent)
	must(sum.Decrypt(must(shares, errors.Join(errs...))))
}

// BenchmarkTally times the arithmetic of one score of the rush, on one core: that of all hospitals, of the
// smallest, of the largest, and of one member.
func BenchmarkTally(b *testing.B) { benchmarkTallies(b, rushSizes()) }

// BenchmarkNetwork is [BenchmarkTally] with the same records at 250 hospitals.
func BenchmarkNetwork(b *testing.B) { benchmarkTallies(b, networkSizes()) }

func benchmarkTallies(b *testing.B, sizes []int) {
	for _, classes := range []int{10, 2} {
		b.Run(fmt.Sprint(classes, "-classes"), func(b *testing.B) {
			r := newRush(b, classes, sizes...)
			for arrival, name := range rushModels {
				b.Run(name, func(b *testing.B) { r.benchmark(b, arrival) })
			}
		})
	}
}

func (r *rush) benchmark(b *testing.B, arrival int) {
	m := r.model(arrival)
	for name, hospitals := range map[string][]*hospital{"hospitals": r.hospitals, "largest": r.hospitals[:1], "smallest": r.hospitals[len(r.hospitals)-1:]} {
		b.Run(name, func(b *testing.B) {
			r.send(b, hospitals[0], m, stopwatch{}) // tables of generators are made once
			watch := stopwatch{}
			for b.Loop() {
				for _, h := range hospitals {
					r.send(b, h, m, watch)
				}
			}
			watch.report(b)
		})
	}
	b.Run("member", func(b *testing.B) {
		blobs := r.sendAll(b, m)
		const batch = 8 // as in a rush
		var shares []tally.SentShare
		sum, watch := r.take(b, m, blobs, batch, stopwatch{}), stopwatch{}
		for _, s := range r.Shares[:rushQuorum] {
			shares = append(shares, tally.SentShare{Member: s.Member(), Bytes: must(tallyprover.Share(s, sum))})
		}
		r.open(sum, shares) // and so is the table of logarithms
		b.ReportAllocs()
		for b.Loop() {
			sum := r.take(b, r.model(arrival), blobs, batch, watch) // what a model keeps for its checks is made for each score
			watch.time("shares", func() { r.open(sum, shares) })
		}
		watch.report(b)
		b.ReportMetric(float64(len(slices.Concat(blobs...)))/1000, "kB")
		parts := map[string]int{}
		for _, blob := range blobs {
			report, _, err := form.ParseReport(nil, blob)
			parts["row"] += len(must(report, err).Proved)
			parts["inference"] += len(report.Inference)
		}
		for part, size := range parts {
			b.ReportMetric(float64(size)/1000, part+"-kB")
		}
	})
}

// BenchmarkHospital times one report on one core, at the median of 1,000 hospitals and at the median and the largest of 40.
// It gives the estimate too, from which the report's time slots follow.
func BenchmarkHospital(b *testing.B) {
	for _, records := range []int{534, 23_372, 467_448} {
		b.Run(fmt.Sprint(records), func(b *testing.B) {
			r := newRush(b, 10, records)
			for arrival, name := range rushModels {
				b.Run(name, func(b *testing.B) {
					entry := must(prepare.InBins(r.spec, r.Model(arrival), nil))
					h, m, watch := r.hospitals[0], entry.Proved, stopwatch{}
					r.send(b, h, m, stopwatch{}) // tables of generators are made once
					b.ReportAllocs()
					for b.Loop() {
						watch.time("compile", func() { m = must(admission.Admit(r.spec, entry.File, entry.Bins)).Proved })
						r.send(b, h, m, watch)
					}
					watch.report(b)
					b.ReportMetric(must(modelprover.WorkOf(m, records, h.form.Tally.Sampling)).Total().Seconds()*1000, "estimate-ms")
				})
			}
		})
	}
}
