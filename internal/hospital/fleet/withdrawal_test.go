package fleet

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// withdrawals are those by the time of each report: the first patient's comes as the run begins, and each other's while a report waits to leave.
var withdrawals = [][]int{{7}, {0, 7}, {0, 7, patients - 1}}

const patients = 24

// A withdrawing hospital keeps its reports, and calls back all but the last.
type withdrawing struct {
	worker.KeyHolder
	t        *testing.T
	job      worker.Job
	features []byte // the commitments to them
	file     []byte
	giveUp   context.CancelFunc

	hasBegun atomic.Bool
	reports  []*worker.Report
	counts   [][]uint64 // of each score's, with their noise
}

func (c *withdrawing) Duty() *wire.Duty      { return nil }
func (c *withdrawing) SuspectsTeam() bool    { return false }
func (c *withdrawing) RoundSecret() [32]byte { return [32]byte{1} }
func (c *withdrawing) Reach(s worker.Stage)  { c.hasBegun.CompareAndSwap(false, s == worker.Running) }

func (c *withdrawing) Model(context.Context) ([]byte, error) { return c.file, c.CheckRound() }

func (c *withdrawing) Noise(counts []uint64) []uint64 {
	noise := c.job.Form.Noise(ht.Key, counts)
	c.counts = append(c.counts, c.job.Form.Plaintext(counts, noise))
	return noise
}

func (c *withdrawing) CheckRound() error {
	if c.hasBegun.Load() {
		c.t.Error("the work was begun again")
		c.giveUp()
	}
	return nil
}

func (c *withdrawing) Withdrawn() []int {
	if !c.hasBegun.Load() {
		return nil
	}
	return withdrawals[len(c.reports)]
}

func (c *withdrawing) Deliver(_ context.Context, report *worker.Report) error {
	c.reports = append(c.reports, report)
	if len(c.reports) < len(withdrawals) {
		return worker.ErrWithdrawal
	}
	return nil
}

// run returns the reports as members see them. It requires good row proofs, and that no randomness serves in two places or for two counts.
func (c *withdrawing) run(queue func(worker.Job) func(context.Context)) (sent []proving.Sent) {
	ctx, giveUp := context.WithCancel(c.t.Context())
	defer giveUp()
	c.giveUp = giveUp
	queue(c.job)(ctx)
	if len(c.reports) != len(withdrawals) {
		c.t.Fatalf("it made %d reports", len(c.reports))
	}
	form, uses := &c.job.Form, map[[32]byte]string{}
	for i, r := range c.reports {
		report := &wire.Report{TallyId: form.Tally.Id, NoiseWidth: form.Tally.NoiseWidth, Proved: r.Encrypted, Inference: r.Inference}
		row := lt.Must(form.Sent(report, form.Enrolment.Key))
		if _, errs := form.Key.CheckReports([]tally.SentReport{row}); errs[0] != nil || !slices.Equal(r.Withdrawn, withdrawals[i]) {
			c.t.Fatalf("report %d leaves out %v: %v", i, r.Withdrawn, errs[0])
		}
		for place := range row.Statement.Bounds {
			randomness, use := [32]byte(r.Encrypted[64*place:]), fmt.Sprint(place, r.Encrypted[64*place:][:64])
			if earlier, isUsed := uses[randomness]; isUsed && (earlier != use || place >= row.Statement.Apart) {
				c.t.Errorf("ciphertext %d of report %d has randomness that was used before", place, i)
			}
			uses[randomness] = use
		}
		sent = append(sent, proving.Sent{Form: form, Report: report, Row: row})
	}
	return sent
}

var collectiveKey = tallytest.New(4, 3)

// enrolWithout gives a hospital all the patients but some. Their scans have different sides.
func enrolWithout(t *testing.T, spec *wire.ChallengeSpec, absent []int) *withdrawing {
	folder, table := t.TempDir(), "x,y,scan,lesion\n"
	for i := range patients {
		for more, name := range []string{"lesion", "scan"} {
			rows, columns := 3+i%2, 3+i%3
			header, pixels := fmt.Sprintf("{'descr': '|u1', 'fortran_order': False, 'shape': (%d, %d), }\n", rows, columns), make([]byte, rows*columns)
			copy(pixels, slices.Repeat([]byte{1}, i%5+2*more))
			file := fmt.Appendf(nil, "\x93NUMPY\x01\x00%c\x00%s%s", len(header), header, pixels)
			lt.Must(0, os.WriteFile(filepath.Join(folder, fmt.Sprint(name, i, ".npy")), file, 0o600))
		}
		if !slices.Contains(absent, i) {
			table += fmt.Sprintf("%g,%s,scan%d.npy,lesion%[3]d.npy\n", float64(i-12)/4, []string{"well", "ill"}[i%3%2], i)
		}
	}
	path := filepath.Join(folder, "labels.csv")
	lt.Must(0, os.WriteFile(path, []byte(table), 0o600))
	if spec.Inputs != nil {
		path = folder
	}
	set, key := lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), path, form.TestPanel(spec.Name), spec)), collectiveKey.Key
	enrol := lt.Must(set.Enrolment(key, 0))
	e := &wire.Enrolment{Key: ht.Key.Public(), Commitment: enrol.Commitment, Records: enrol.Records, Subgroups: set.Subgroups}
	for _, anchor := range lt.Must(key.CheckEnrolment(lt.Must(form.EnrolmentStatement(ht.Consortium, enrol.Panel, spec, e)), enrol.ClassCounts)) {
		e.Anchors = append(e.Anchors, anchor.Ciphertext[:]...)
	}
	c := &withdrawing{t: t, features: enrol.FeatureCommitments}
	c.job = worker.Job{Coordinator: c, Set: set, Form: form.Form{Consortium: ht.Consortium, Spec: spec, Enrolment: e, Key: key}}
	return c
}

func termsWith(t *testing.T, lines string) *wire.ChallengeSpec {
	return lt.Must(challenge.Read(ht.WriteFile(t, "challenge.toml", "name = 'sepsis'\norganiser_key = '"+strings.Repeat("00", 32)+`'
features = ['x']
noise = { epsilon = 8, teams = 5, scores_per_team = 5, withdrawals = 3 }
expected_records = 100000
`+lines)))
}

// entryFor returns one model, or a pair of which the second says the opposite.
func entryFor(spec *wire.ChallengeSpec, isPair bool) *prepare.Entry {
	var files [2][]byte
	for i, sign := range []string{"Identity", "Neg"} {
		b := onnx.NewBuilder()
		b.Output(b.Op("Sigmoid", []string{b.Op(sign, []string{b.Input("features", onnx.DataType_FLOAT, 1)})}), onnx.DataType_FLOAT, 1)
		if spec.Inputs != nil {
			b.Input("scan_valid", onnx.DataType_FLOAT, 4, 5)
			b.Output(b.Op([]string{"Greater", "Less"}[i], []string{b.Input("scan", onnx.DataType_FLOAT, 4, 5), b.Constant(onnx.NewTensor([]float32{0.5}))}), onnx.DataType_BOOL)
		}
		files[i] = b.Model().Bytes()
	}
	if !isPair {
		return lt.Must(prepare.InBins(spec, files[0], nil))
	}
	models := lt.Must(prepare.ConvertPair(spec, files[0], files[1]))
	return lt.Must(prepare.Pair(spec, models, [2]*wire.Bins{lt.Must(models[0].Complete(binning.Waived())), lt.Must(models[1].Complete(binning.Waived()))}))
}

// nodeWithAWorker returns a fleet that is linked to another machine.
func nodeWithAWorker(t *testing.T) *Fleet {
	log, key := slog.New(slog.NewTextHandler(t.Output(), nil)), identity.NewKey()
	newWorker := func() *worker.Worker {
		w := lt.Must(worker.New(t.Context(), &settings.Config{Cores: 2}, log, worker.Hooks{}))
		t.Cleanup(w.Close)
		return w
	}
	f, listener := New(ht.Key, newWorker(), log), lt.Must(net.Listen("tcp", "127.0.0.1:0"))
	service := Service{Worker: newWorker(), Key: key, Hospital: ht.Key.Public(), Scratch: t.TempDir(), Log: log}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { Serve(t.Context(), listener, service) })
	running.Go(func() {
		f.Run(t.Context(), func() ([]settings.Worker, error) {
			return []settings.Worker{{Address: listener.Addr().String(), Key: hex.EncodeToString(key.Public())}}, nil
		})
	})
	return f
}

// queueElsewhere takes all the node's own places, so that the job waits until the worker has its set.
func (f *Fleet) queueElsewhere(job worker.Job) func(context.Context) {
	f.change(func() { f.machines[0].places = map[bool]int{false: placesAlone, true: 1} })
	sets, _ := f.sets.Get()
	f.Share(append(slices.Clone(sets), job.Set))
	return f.Queue(job)
}

// Each report must be that of a hospital which never had those patients, but for the constant that each adds to a sum.
func TestEveryKindOfScoreLeavesOutThoseWhoWithdrawDuringIt(t *testing.T) {
	const (
		proved, unproved = "inference = 'required'\ndefault_scale = { min = -4, max = 4 }\n", "inference = 'off'\n"
		ill, subgroups   = "targets = [{ label = 'y', classes = ['well', 'ill']", "subgroups = [{ column = 'x', cuts = [0] }]\n"
		loss             = ill + ", loss = { rule = 'log_loss', clip = 0.01, weights = [1, 4] } }]"
	)
	if testing.Short() {
		t.Skip("it starts sandboxes and provers for two machines")
	}
	f, seeds := nodeWithAWorker(t), map[[32]byte]*withdrawing{}
	for name, lines := range map[string]string{
		"proved":        proved + ill + " }]",
		"proved loss":   proved + subgroups + loss,
		"unproved loss": unproved + subgroups + loss,
		"masks": subgroups + "inputs = [{ name = 'scan', shape = [4, 5], min_shape = [3, 3] }]\n" +
			ill + " }, { label = 'lesion', mask = { input = 'scan', axes = 2 } }]",
	} {
		for _, isPair := range []bool{false, true} {
			for where, queue := range map[string]func(worker.Job) func(context.Context){"on the node": f.here.Queue, "on a worker": f.queueElsewhere} {
				t.Run(fmt.Sprintf("%s %s, in a pair: %t", name, where, isPair), func(t *testing.T) {
					spec := termsWith(t, lines)
					c, entry := enrolWithout(t, spec, nil), entryFor(spec, isPair)
					asked := &c.job.Form
					submission := &wire.Signed{Payload: wire.Encode(&wire.Submission{Model: wire.Hash(entry.File), Bins: entry.Bins})}
					c.file, asked.Tally = entry.File, &wire.Tally{Id: wire.Hash(nil), Submission: submission, Proof: entry.Due(), Sampling: &wire.Sampling{Stride: 1, RareStride: 1}, NoiseWidth: 63, ReportFormat: 2}
					layout := lt.Must(asked.Layout())
					for i, sent := range c.run(queue) {
						kept, counts := lt.Must(c.job.Set.OpenNote(asked, c.reports[i].Note)), c.counts[i]
						if other := seeds[kept.Seed]; other != nil && other != c {
							t.Error("it has another task's seed")
						}
						seeds[kept.Seed] = c
						want, sums := layout.Remaining(countsWithout(t, asked, entry, withdrawals[i])), layout.Sums()
						for j, sum := range sums {
							at := len(want) - len(sums) + j
							want[at] += uint64(i+1) * (sum.Steps - layout.Offsets()[at]/layout.Withdrawals)
						}
						if got := layout.Remaining(counts[:len(counts)-layout.Noised()]); !slices.Equal(got, want) {
							t.Errorf("report %d counts %v, and should count %v", i, got, want)
						}
						sent.Row.Statement.SplitsSeed = true
						if !tallyprover.Encrypts(asked.Key, sent.Row.Statement, sent.Row.Bytes, counts, kept.Seed) || !slices.Equal(kept.Withdrawn, withdrawals[i]) {
							t.Errorf("its note would not open report %d", i)
						}
						if strings.HasPrefix(name, "proved") {
							sent.Model, sent.Features = entry.Proved, lt.Must(inference.ParseEnrolment(form.Schema(spec), patients, c.features))
							ht.WantError(t, proving.Check([]proving.Sent{sent})[0].Inference, "")
						}
					}
				})
			}
		}
	}
}

func countsWithout(t *testing.T, form *form.Form, entry *prepare.Entry, absent []int) []uint64 {
	set := enrolWithout(t, form.Spec, absent).job.Set
	if entry.Proved != nil {
		return lt.Must(set.Integers.Count(entry.Proved))
	}
	pool := lt.Must(worker.NewPool(new(settings.Config)))
	defer pool.Close()
	return lt.Must(set.Count(t.Context(), pool, lt.Must(recordset.Admit(t.Context(), pool, form.Spec, form.Tally, entry.File)), 1)).Counts
}

func TestARoundOfTrainingLeavesOutThoseWhoWithdrawDuringIt(t *testing.T) {
	spec := termsWith(t, "inference = 'off'\ntargets = [{ label = 'y', classes = ['well', 'ill'] }]")
	var noises [][]uint64
	w := lt.Must(worker.New(t.Context(), &settings.Config{Cores: 2}, slog.New(slog.NewTextHandler(t.Output(), nil)), worker.Hooks{
		Noise: func(_ *form.Form, noise []uint64) { noises = append(noises, noise) },
	}))
	defer w.Close()
	for _, isCalibrated := range []bool{false, true} {
		job := &wire.JobSpec{
			Architecture: wire.Architecture_ARCHITECTURE_LOGISTIC, Rounds: 1, LearningRateMilli: 1, ClipMilli: 700,
			Centres: []float32{0}, Scales: []float32{1}, RoundCost: 1e9, Delta: 1e-6, Calibrated: isCalibrated,
		}
		c, plan, weights := enrolWithout(t, spec, nil), lt.Must(training.NewPlan(job, spec)), []int64{training.One / 3, -training.One}
		c.job.Form.Job, c.job.Form.Tally = &wire.Job{Spec: job, Weights: weights}, &wire.Tally{Id: wire.Hash(nil), Round: 1, NoiseWidth: plan.Sigma(1), ReportFormat: 2}
		noises = nil
		for i := range c.run(New(ht.Key, w, nil).Queue) {
			rest := enrolWithout(t, spec, withdrawals[i]).job.Set.Records
			want := plan.Counts(1, weights, training.Records{Features: rest.Features, Labels: rest.Labels}, c.RoundSecret())[plan.Parameters:]
			// The noise follows from a hash of the gradient.
			if !slices.Equal(noises[i], want) || slices.Equal(noises[i], noises[(i+1)%len(noises)]) {
				t.Errorf("report %d has the noise %v, and the others' gradient has %v", i, noises[i], want)
			}
		}
	}
}

// F370.
func TestAWorkersSeedOpensOnlyWhatItsProofCovers(t *testing.T) {
	spec := termsWith(t, "inference = 'required'\ndefault_scale = { min = -4, max = 4 }\ntargets = [{ label = 'y', classes = ['well', 'ill'] }]")
	c, entry := enrolWithout(t, spec, nil), entryFor(spec, false)
	form, submission := &c.job.Form, &wire.Signed{Payload: wire.Encode(&wire.Submission{Model: wire.Hash(entry.File), Bins: entry.Bins})}
	form.Tally = &wire.Tally{Id: wire.Hash(nil), Submission: submission, Proof: entry.Due(), Sampling: &wire.Sampling{Stride: 1, RareStride: 1}, NoiseWidth: 63, ReportFormat: 2}
	cfg := &settings.Config{Cores: 2}
	w, prover := lt.Must(worker.New(t.Context(), cfg, slog.New(slog.DiscardHandler), worker.Hooks{})), worker.NewProver(cfg)
	defer w.Close()
	defer prover.Close()
	c.job.Place = anyPlace{}
	loan := w.Lend(c.job)
	lent := lt.Must(loan.Seed(t.Context()))
	lt.Must(0, loan.Deliver(t.Context(), &worker.Draft{Results: lt.Must(prover.Count(t.Context(), c.job.Set, form, entry.File))}))

	report, statement := c.reports[0], lt.Must(form.Statement())
	if proved, _ := tallyprover.EncryptApart(form.Key, statement.Context, c.counts[0][:statement.Apart], lent); !bytes.HasPrefix(report.Encrypted, proved) {
		t.Error("it cannot make the ciphertexts that it must prove")
	}
	if all, _ := tallyprover.EncryptApart(form.Key, statement.Context, c.counts[0], lent); bytes.Contains(report.Encrypted, all[len(all)-64:]) {
		t.Error("it can confirm a guess at the noise and the withdrawals")
	}
}

type anyPlace struct{}

func (anyPlace) SetAside() {}
func (anyPlace) Leave()    {}
