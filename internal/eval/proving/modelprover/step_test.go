package modelprover_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/proving/modelprover"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/centred"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A firstRound is one hospital's part in the finalists' own tallies, as the ledger has it and as the hospital would make it again.
type firstRound struct {
	*hospital
	finalists   []*wire.Tally
	commitments [][]byte
	bins        []int32
	kinds       []int
}

// newFirstRound has the scene's four models take turns as finalists.
func newFirstRound(t testing.TB, records, finalists int, stride uint32, change func(*wire.ChallengeSpec)) *firstRound {
	s := newScene(2, 4+2*32, records, func(*challenge.File) {})
	s.spec.Targets[0].Loss = &wire.Loss{Rule: wire.Loss_RULE_BRIER, Steps: 10_000, Parts: 9}
	s.spec.Noise = &wire.Noise{Budget: 1e9, Teams: 5, Study: true, Withdrawals: 3}
	change(s.spec)
	r := &firstRound{hospital: s.enrol(t, tallytest.New(4, 3), 0, stride), bins: make([]int32, records*finalists)}
	r.kinds = r.Kinds()
	entries := lists.Map([]int{linear, network, forest, deepNetwork}, func(arrival int) *prepare.Entry { return must(prepare.InBins(s.spec, s.Model(arrival), nil)) })
	for i := range finalists {
		own, entry := proto.CloneOf(r.form.Tally), entries[i%len(entries)]
		own.Id, own.Submission.Payload = fmt.Append(nil, "finalist", i), wire.Encode(&wire.Submission{Bins: entry.Bins})
		own.ReportFormat = version.Reports.Newest()
		if i == 1 { // for which the hospital got no coin
			own.Sampling = &wire.Sampling{Stride: 1, RareStride: 1}
		}
		f := r.form.OfFinalist(own)
		results := must(r.Commit(t.Context(), f, entry.Proved, 1))
		for record, bin := range results.Outcomes {
			r.bins[record*finalists+i] = int32(bin)
		}
		own.Seal, own.Result = &wire.Seal{Cohort: []uint32{0}}, &wire.Result{Carried: &wire.Carried{Outcomes: [][]byte{wire.Hash(results.Commitment())}}}
		r.finalists, r.commitments = append(r.finalists, own), append(r.commitments, results.Commitment())
		if i == 0 {
			proof := must(results.Prove(t.Context(), coin.Value{}, [32]byte{}, 1))
			if !slices.Equal(form.OutcomesOf(f, &wire.Report{Inference: proof}), results.Commitment()) {
				t.Fatal("a proof does not start with its commitment")
			}
		}
	}
	return r
}

func (r *firstRound) step(kind wire.Step_Kind, top uint32) *form.Form {
	f := r.form
	f.Finalists = r.finalists
	f.SetTally(&wire.Tally{
		Id: []byte{byte(kind)}, Panel: f.Tally.Panel, Step: &wire.Step{Kind: kind, Top: top, Finalists: lists.UpTo[uint64](len(r.finalists))}, NoiseWidth: 5000,
		Proof: form.StepProof(r.finalists), Sampling: &wire.Sampling{Stride: 1, RareStride: 1}, ReportFormat: version.Reports.Newest(),
	})
	return &f
}

// A stepCheat changes what an honest hospital would do. The zero value changes nothing.
type stepCheat struct {
	by     int  // so many outcomes, for one record
	bin    bool // one feature is not the bin that was committed
	recent bool // and the report brings a commitment to that
	total  bool // one total is not what the outcomes give
}

var stepKey = identity.NewKey()

func (r *firstRound) answer(t testing.TB, f *form.Form, withdrawn []int, c stepCheat) (_ proving.Sent, plaintext []uint64) {
	m, bins, commitments := must(proving.StepModel(f)), slices.Clone(r.bins), slices.Clone(r.commitments)
	if c.bin {
		bins[0] ^= 1
	}
	if c.recent {
		column := lists.Map(lists.UpTo[int](len(r.kinds)), func(record int) uint16 { return uint16(bins[record*len(r.finalists)]) })
		commitments[0] = r.CommitmentTo(t, f.OfFinalist(r.finalists[0]), column)
	}
	results := must(must(r.ForStep(t.Context(), f, m, bins, 1)).Commit(t.Context(), f, m, 1))
	if c.by > 0 {
		results = must(results.Falsified(t.Context(), c.by))
	}
	if c.total {
		results = results.Unchecked()
		results.Counts[0]++
	}
	round := form.RoundOf(f.Spec, f.Tally)
	counts := round.Counts(results.Counts, round.Sum(m.Losses, r.kinds, results.Outcomes, withdrawn), f.Enrolment.Records, uint64(f.Spec.Noise.Withdrawals))
	plaintext = f.Plaintext(counts, f.Noise(stepKey, counts))
	report := &wire.Report{TallyId: f.Tally.Id, NoiseWidth: f.Tally.NoiseWidth, Outcomes: commitments, Attachment: wire.Hash(nil)}
	report.Proved = must(tallyprover.SeededReport(f.Key, must(f.Statement()), plaintext, nil, [32]byte{3}))
	report.Inference = must(results.Prove(t.Context(), coin.Value{}, [32]byte{3}, 1))
	return proving.Sent{Form: f, Model: m, Features: r.features, Report: report, Row: must(f.Sent(report, f.Enrolment.Key))}, plaintext
}

// simply works a step's totals out record by record, less their mean in the sums.
func (r *firstRound) simply(f *form.Form, withdrawn []int) []int64 {
	round, losses := form.RoundOf(f.Spec, f.Tally), must(f.Losses())
	totals := make([]int64, round.Totals())
	for record, kind := range r.kinds {
		bins := r.bins[record*len(losses):][:len(losses)]
		class := round.Class(losses.Spreads(bins))
		for finalist, bin := range bins {
			switch divisor := int64(1) << round.Halvings(class); {
			case slices.Contains(withdrawn, record):
			case round.Weighed:
				totals[finalist] += (losses[finalist][bin][kind%2] + divisor - 1) / divisor
			case finalist == 0:
				totals[class] += 1024
			}
		}
	}
	if mean := lists.Sum(totals) / int64(len(totals)); round.Weighed {
		return lists.Map(totals, func(total int64) int64 { return total - mean })
	}
	return totals
}

var stepScenes = map[string]struct {
	records, finalists int
	stride             uint32
	change             func(*wire.ChallengeSpec)
}{
	"plain":               {300, 5, 1, func(*wire.ChallengeSpec) {}},
	"no withdrawals":      {90, 2, 1, func(s *wire.ChallengeSpec) { s.Noise.Withdrawals = 0 }},
	"three packs, sample": {150, 101, 4, func(s *wire.ChallengeSpec) { s.LongPages = !s.LongPages }},
	"a front":             {400, 6, 3, func(s *wire.ChallengeSpec) { s.RareClasses, s.RarePerMille = []uint32{1}, 450 }},
	"subgroups": {200, 5, 1, func(s *wire.ChallengeSpec) {
		s.Groupings, s.MinSubgroupRecords = []*wire.Grouping{{Column: "sex", Values: []string{"f", "m"}}}, 1
	}},
}

func TestAStepDecryptsToWhatItsRecordsGive(t *testing.T) {
	for name, s := range stepScenes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newFirstRound(t, s.records, s.finalists, s.stride, s.change)
			withdrawn := []int{1, 8, 60}[:r.form.Spec.Noise.Withdrawals]
			for _, f := range []*form.Form{r.step(wire.Step_KIND_LENGTHS, 0), r.step(wire.Step_KIND_SUMS, 0), r.step(wire.Step_KIND_SUMS, 22), r.step(wire.Step_KIND_SUMS, centred.Classes-1)} {
				sent, plaintext := r.answer(t, f, withdrawn, stepCheat{})
				v := proving.Check([]proving.Sent{sent})[0]
				if v.Inference != nil || sent.IsTooLarge() {
					t.Fatalf("%v: the verdict is %v", f.Tally.Step, v.Inference)
				}
				toss := [tally.CoinSize]byte{7}
				sum := must(must(f.Key.Sum(nil, []*tally.Report{v.Report})).WithNoise(toss[:]))
				shares, _ := sum.CheckShares(lists.Map(r.members, func(m *tally.KeyShare) tally.SentShare {
					return tally.SentShare{Member: m.Member(), Bytes: must(tallyprover.Share(m, sum))}
				}))
				f.Tally.Seal, f.Tally.Result = &wire.Seal{Cohort: []uint32{0}}, &wire.Result{Counts: must(sum.DecryptCentred(shares))}
				want, mean := r.simply(f, withdrawn), int64(form.WidthOf(f.Spec, f.Tally).Mean())
				for i, isMirrored := range tally.Mirrored(toss, f.Enrolment.Key, len(want)) {
					noise := int64(plaintext[len(plaintext)-len(want)+i]) - mean
					if isMirrored {
						noise = -noise
					}
					want[i] += noise
				}
				if got := form.SignedOfStep(f.Spec, f.Tally, f.Enrolment.Records); !slices.Equal(got, want) {
					t.Errorf("%v decrypts to %v, and not %v", f.Tally.Step, got, want)
				}
			}
		})
	}
}

func TestOneFalseClassBinOrWeightIsRefused(t *testing.T) {
	for _, name := range []string{"plain", "a front"} {
		s := stepScenes[name]
		r := newFirstRound(t, s.records, s.finalists, s.stride, s.change)
		lengths, sums := r.step(wire.Step_KIND_LENGTHS, 0), r.step(wire.Step_KIND_SUMS, 14)
		for lie, c := range map[string]struct {
			*form.Form
			stepCheat
		}{
			"the next class":             {lengths, stepCheat{by: 1}},
			"the class before":           {lengths, stepCheat{by: centred.Classes - 1}},
			"a count of lengths":         {lengths, stepCheat{total: true}},
			"a bin read for the lengths": {lengths, stepCheat{bin: true}},
			"a bin read for the sums":    {sums, stepCheat{bin: true}},
			"a bin committed anew":       {sums, stepCheat{bin: true, recent: true}},
			"a bin counted":              {sums, stepCheat{by: 1}},
			"one finalist's weight":      {sums, stepCheat{by: 32}},
			"a sum":                      {sums, stepCheat{total: true}},
		} {
			good, _ := r.answer(t, c.Form, nil, stepCheat{})
			bad, _ := r.answer(t, c.Form, nil, c.stepCheat)
			if v := proving.Check([]proving.Sent{good, bad}); v[0].Inference != nil || v[1].Row != nil || !errors.Is(v[1].Inference, proving.ErrFalse) {
				t.Errorf("%s, %s: the verdicts are %v", name, lie, v)
			}
		}
	}
}

func TestAStepsReportAnswersOnlyItsOwnQuestion(t *testing.T) {
	r := newFirstRound(t, 100, 5, 1, func(*wire.ChallengeSpec) {})
	f := r.step(wire.Step_KIND_SUMS, 14)
	sent, _ := r.answer(t, f, nil, stepCheat{})
	otherTop := sent
	otherTop.Model = must(proving.StepModel(r.step(wire.Step_KIND_SUMS, 15)))
	swapped := sent
	swapped.Report = proto.CloneOf(sent.Report)
	slices.Reverse(swapped.Report.Outcomes)
	for i, err := range check([]proving.Sent{otherTop, swapped}) {
		if !errors.Is(err, proving.ErrFalse) {
			t.Errorf("the verdict on case %d is %v", i, err)
		}
	}
	swapped.Report.Outcomes = swapped.Report.Outcomes[1:]
	if _, err := f.Sent(swapped.Report, f.Enrolment.Key); err == nil {
		t.Error("a report that lacks a commitment is well formed")
	}
	if _, err := r.step(wire.Step_KIND_SPARE, 0).Statement(); err == nil {
		t.Error("the spare takes reports")
	}
}

// BenchmarkStep gives each stage's time as a share of its estimate, by which a hospital's time slots go. Run it with -cpu 1.
func BenchmarkStep(b *testing.B) {
	for _, size := range [][2]int{{5, 300}, {100, 300}, {100, 2857}, {1000, 2857}, {100, 50_000}} {
		r := newFirstRound(b, size[1], size[0], 1, func(*wire.ChallengeSpec) {})
		for _, kind := range []wire.Step_Kind{wire.Step_KIND_LENGTHS, wire.Step_KIND_SUMS} {
			b.Run(fmt.Sprint(size, kind), func(b *testing.B) {
				f := r.step(kind, 14)
				sent, _ := r.answer(b, f, nil, stepCheat{}) // which also makes the tables
				work := must(modelprover.WorkOf(sent.Model, size[1], f.Tally.Sampling))
				for b.Loop() {
					began := time.Now()
					results := must(must(r.ForStep(b.Context(), f, sent.Model, r.bins, 1)).Commit(b.Context(), f, sent.Model, 1))
					b.ReportMetric(float64(time.Since(began))/float64(work.Commit.Total()+work.Evaluation), "commit")
					must(results.ProveIn(func(stage inferenceprover.Stage, run func(context.Context, int) error) error {
						began := time.Now()
						err := run(b.Context(), 1)
						b.ReportMetric(float64(time.Since(began))/float64(work.Stages[stage].Total()), fmt.Sprint("stage-", stage))
						return err
					}, coin.Value{}, [32]byte{}))
				}
				began := time.Now()
				sent.Model = must(proving.StepModel(f))
				must(0, check([]proving.Sent{sent})[0])
				b.ReportMetric(time.Since(began).Seconds(), "s-to-check")
				b.ReportMetric(float64(proto.Size(sent.Report))/1000, "kB")
			})
		}
	}
}
