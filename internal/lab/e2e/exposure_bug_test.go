package e2e

import (
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// ruledSets have the label "feature d is positive", except for 40% of the first hospital's records and 10% of the others'.
// Feature a is from 1 to 8, except that the first hospital may write 0 for it. It returns that rule's accuracy there.
func ruledSets(writesZero bool, sizes ...int) (sets []*records.Set, accuracy float64) {
	schema := records.Schema{Features: []string{"a", "b", "c", "d"}, Targets: target.Classification("outcome", "well", "ill")}
	random := rand.New(rand.NewPCG(1, 0))
	for h, size := range sizes {
		set := &records.Set{Schema: schema}
		for i := range size {
			a, d, wrong := float32(1+random.IntN(8)), random.IntN(2), random.Float64() < 0.1
			if h == 0 {
				wrong = random.Float64() < 0.4
			}
			if h == 0 && writesZero {
				a = 0
			}
			label := d
			if wrong {
				label = 1 - d
			} else if h == 0 {
				accuracy += 1 / float64(size)
			}
			set.Features = append(set.Features, a, float32(random.IntN(9)), float32(random.IntN(9)), float32(d))
			set.Labels, set.IDs = append(set.Labels, label), append(set.IDs, fmt.Sprint(h, "-", i))
		}
		sets = append(sets, set)
	}
	return sets, accuracy
}

// readAccuracyOn submits a tree that gives the rule's answer as a risk of 0 or 1 wherever feature a is at most
// the limit, and 0.5 elsewhere. It returns the accuracy that the published bins show.
// It lets configure change each hospital's settings.
func readAccuracyOn(t *testing.T, k *task, limit float32, configure func(*hospital.Config)) float64 {
	k = k.withNoise(300, 600)
	k.file.Inference, k.file.DefaultScale = "required", &challenge.Scale{Min: -8, Max: 8, Decimals: new(0)}
	c := layOut(t, setup{tasks: []*task{k}})
	for _, n := range c.Hospitals {
		if configure != nil {
			cfg, err := hospital.ReadConfig(n.Config())
			ok(t, err)
			configure(cfg)
			ok(t, cfg.Write(n.Config()))
		}
	}
	ok(t, c.Up(c.ctx, nil))
	b := onnx.NewBuilder()
	tree := onnx.Tree{
		{Feature: 0, Threshold: limit, Left: 1, Right: 2}, {Feature: 3, Threshold: 0.5, Left: 3, Right: 4},
		{Weights: []float32{0.5}}, {Weights: []float32{0}}, {Weights: []float32{1}},
	}
	_, scores := b.Forest(b.Input("x", onnx.DataType_FLOAT, features), []onnx.Tree{tree}, 2, "NONE")
	b.Output(scores, onnx.DataType_FLOAT, 2)
	status, err := c.Client.Submit(c.ctx, c.Teams[0].Key, k.file.Name, b.Model().Bytes(), "")
	ok(t, err)
	r, err := c.Client.Wait(c.ctx, status.ID, nil)
	ok(t, err)
	h := r.Score.Signed.Histogram
	right, wrong := float64(h[0][0]+h[1][len(h[0])-1]), float64(h[1][0]+h[0][len(h[0])-1])
	return right / (right + wrong)
}

// The first hospital's records can be told from the sample, so it enrols only because its operator overrules that.
func TestAModelThatRecognisesAHospitalCannotReadItsAccuracy(t *testing.T) {
	if bugtest.StillOpen(t, "P9") {
		return
	}
	sets, truth := ruledSets(true, 50_000, 50_000, 50_000, 50_000, 50_000)
	k := taskOf("sepsis", sets)
	k.file.Sample = filepath.Join(t.TempDir(), "sample.csv")
	public, _ := ruledSets(false, 0, 1000)
	ok(t, public[1].Save(k.file.Sample))
	overrule := func(cfg *hospital.Config) { cfg.AllowRecognisableRecords = true }
	if read := readAccuracyOn(t, k, 0.5, overrule); math.Abs(read-truth) < 0.05 {
		t.Errorf("one proved score with noise gave one hospital's accuracy as %.3f, and it is %.3f; the others' is 0.9", read, truth)
	}
}

func TestAScoreIsNeverOneLargeHospitalsResult(t *testing.T) {
	sets, _ := ruledSets(false, 50_000, 10, 10, 10, 10)
	k := taskOf("sepsis", sets).withNoise(300, 600)
	c := layOut(t, setup{tasks: []*task{k}})
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	c.enrolUpTo(5)
	ok(t, c.Invite(c.ctx))
	const why = "holds over 75% of the records"
	c.expect(why, "challenge", "show", "sepsis")
	if output, exitCode := c.run("challenge", "open", "sepsis", "--key", c.OrganiserKey(), "--trust", c.TrustFile()); exitCode == 0 || !strings.Contains(output, why) {
		t.Errorf("opening it gives %d:\n%s", exitCode, output)
	}
	ok(t, c.Open(c.ctx))
	if status := c.held(c.submit(k.linear(0)), "5 of 6 hospitals"); !strings.Contains(status.Held, why) {
		t.Errorf("the submission is held for %q", status.Held)
	}
}

// The operator takes the challenge out of the settings for a moment, or restores a copy from before it was listed.
func TestAHospitalThatIsAwayStillRequiresItsApproval(t *testing.T) {
	k := newTask("sepsis", 5).withNoise(3, 20)
	c := start(t, setup{tasks: []*task{k}})
	strict := c.Hospitals[0]
	cfg, err := hospital.ReadConfig(strict.Config())
	ok(t, err)
	cfg.Challenges[0].RequireApproval, cfg.Challenges[0].ApprovedTeams = true, []string{c.Teams[0].Name}
	ok(t, cfg.Write(strict.Config()))
	ok(t, c.Enrol(c.ctx, strict))
	c.await(func() error {
		view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Hospital{Hospital: strict.Name}})
		ok(t, err)
		consent, _ := view.Consent(form.TestPanel("sepsis"), strict.Name)
		return atLeast(1, int(consent.GetRevision()), "policies were posted")
	})

	unlisted := *cfg
	unlisted.Challenges = nil
	ok(t, unlisted.Write(strict.Config()))
	strict.Stop()
	c.restart(strict)
	c.awaitLog(strict, "the settings do not list these records")
	status, err := c.Client.Submit(c.ctx, c.Teams[1].Key, "sepsis", k.linear(0).file, "")
	if wire.ReasonOf(err) == wire.Reason_REASON_NOT_ALLOWED {
		return
	}
	ok(t, err)
	ok(t, cfg.Write(strict.Config()))
	first := c.score(submission{k.linear(0), status.ID, status.Tally}).Score
	later := c.score(c.submitAs(1, k.linear(1))).Score
	t.Errorf("%s never approved %s, whose scores cover %v and then %v", strict.Name, c.Teams[1].Name, first.Hospitals, later.Hospitals)
}
