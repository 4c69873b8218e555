package e2e

import (
	"context"
	"encoding/json"
	"flag"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/jobfile"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/config"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/ledger/training/trainingtest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/jobreceipt"
)

// This covers a larger job on real nodes, and is off because it is slow. Run make test-training after a change to training. No gain was measured,
// and no journal entry covers it.
var long = flag.Bool("long", false, "also train on the digits")

// trial is a consortium whose ten hospitals hold one of scikit-learn's data sets.
type trial struct {
	*cluster
	data *trainingtest.Data
	team *client.Client
}

func startTrial(t *testing.T, name string, policy hospital.Training) *trial {
	c := layOutTrial(t, name, policy)
	ok(t, c.Up(c.ctx, nil))
	return c
}

func layOutTrial(t *testing.T, name string, policy hospital.Training) *trial {
	return layOutTrialWith(t, name, policy, challenge.InferenceOff)
}

func layOutTrialWith(t *testing.T, name string, policy hospital.Training, inference string) *trial {
	d := trainingtest.Deal(t, name, 0)
	c := layOut(t, setup{hospitals: len(d.Training), challenges: []local.Challenge{{
		// A hospital that is killed is waited for, or the sums would not be those of the clear.
		File:    &challenge.File{Name: name, Noise: challenge.NoNoise(), Features: d.Schema.Features, Label: d.Schema.Targets[0].Label, Classes: d.Schema.Targets[0].Classes, Silence: "5m", Stall: "5m", Inference: inference},
		Records: func(h int, _ string) (string, error) { return d.TestFiles[h], nil },
		Training: func(h int, _ string) (hospital.Training, error) {
			own := policy
			own.Records = d.TrainingFiles[h]
			return own, nil
		},
	}}})
	team, err := client.New(c.Trust, c.Teams[0].Key, link.Routes{})
	ok(t, err)
	t.Cleanup(team.Close)
	return &trial{c, d, team}
}

var exactSums = hospital.Training{Teams: []string{settings.AnyTeam}, AllowExactSums: true}

func (c *trial) plan(f *jobfile.File) *training.Plan {
	plan, err := f.Plan(c.Challenges[0])
	ok(c.t, err)
	return plan
}

// train runs "tallyboard train" as the first team, with a job file unless f is nil.
func (c *trial) train(f *jobfile.File, args ...string) (string, int) {
	if f != nil {
		args = append(args, filepath.Join(c.Dir, "job.toml"))
		ok(c.t, config.Write(args[len(args)-1], f))
	}
	return c.run(slices.Concat([]string{"train"}, args, []string{"--trust", c.TrustFile(), "--key", c.Teams[0].KeyFile})...)
}

func (c *trial) wantFailure(words string, f *jobfile.File, args ...string) {
	c.t.Helper()
	if out, code := c.train(f, args...); code != 1 || !strings.Contains(out, words) {
		c.t.Errorf("want a failure with %q, got status %d:\n%s", words, code, out)
	}
}

// awaitRounds returns the job once it has finished so many rounds.
func (c *trial) awaitRounds(id []byte, rounds int) (job *client.Job) {
	c.await(func() (err error) {
		job, err = c.team.Job(c.ctx, id)
		ok(c.t, err)
		return atLeast(rounds, int(job.Rounds), "rounds have finished")
	})
	return job
}

// checkAgainstClear compares a job with the same training in one process, from the same lots.
func (c *trial) checkAgainstClear(plan *training.Plan, id []byte, trained *jobreceipt.Trained) {
	c.t.Helper()
	view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Job{Job: id}})
	ok(c.t, err)
	job, err := view.Job(id)
	ok(c.t, err)
	view, err = c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Tally{Tally: job.Tallies[0]}})
	ok(c.t, err)
	lots, err := view.Tally(job.Tallies[0])
	ok(c.t, err)
	want, err := trainingtest.Clear(plan, lots.Result.Counts, c.data.Training)
	ok(c.t, err)
	if !slices.Equal(trained.Weights, want) {
		c.t.Errorf("the weights are not those of the clear:\n%v\n%v", trained.Weights, want)
	}
}

func TestJointTrainingMatchesTheClearAndScikitLearn(t *testing.T) {
	models := map[string]string{"cancer": "logistic"}
	if *long {
		models["digits"] = "softmax"
	}
	t.Parallel()
	for name, model := range models {
		t.Run(name, func(t *testing.T) {
			c := startTrial(t, name, exactSums)
			f := c.data.Job(model)
			if out, code := c.train(f, "--out", "joint.onnx"); code != 0 || !strings.Contains(out, "40 of 40") {
				t.Fatal(out)
			}
			file, err := os.Open(filepath.Join(c.Dir, "joint.receipt"))
			ok(t, err)
			defer file.Close()
			trained, err := jobreceipt.Verify(c.Trust, file)
			ok(t, err)
			team, err := c.team.Team(c.ctx, c.Teams[0].Key.Public())
			ok(t, err)
			c.checkAgainstClear(c.plan(f), team.LatestJob, trained)

			c.write("other.onnx", append(trained.Model, 0))
			for model, want := range map[string]int{"joint.onnx": 0, "other.onnx": 1} {
				if out, code := c.run("verify", "joint.receipt", "--trust", c.TrustFile(), "--model", model); code != want {
					t.Errorf("verifying %s:\n%s", model, out)
				}
			}
			saved, err := c.team.Submit(c.ctx, c.Teams[0].Key, name, trained.Model, "")
			ok(t, err)
			scored, err := c.team.Wait(c.ctx, saved.ID, nil)
			ok(t, err)
			accuracy := *scored.Score.Metric("accuracy")
			t.Logf("joint %.4f, pooled scikit-learn %.4f, each alone %.3f", accuracy, c.data.PooledLinear, c.data.Alone)
			if accuracy < c.data.PooledLinear-0.02 || len(scored.Score.Hospitals) != 10 {
				t.Error("the trained model scores over 2 points below scikit-learn, or not at every hospital")
			}
			c.audit()
		})
	}
}

// One huge step makes the weights too large to prove as they are.
func TestAJobIsRefusedAtOnceOrItsModelCanBeProved(t *testing.T) {
	c := layOutTrialWith(t, "cancer", exactSums, challenge.InferenceRequired)
	ok(t, c.Up(c.ctx, nil))
	misfit, wild := c.data.Job("softmax"), c.data.Job("softmax")
	misfit.Rounds, misfit.Scaling = 1, map[string][2]float32{c.data.Schema.Features[0]: {0, 1e-30}}
	c.wantFailure("this job's model could not be submitted", misfit)
	wild.Rounds, wild.LearningRate, wild.Clip = 1, 400, 64
	if out, code := c.train(wild, "--out", "joint.onnx"); code != 0 || strings.Contains(out, "divided by") {
		t.Fatal(out)
	}
	if out, code := c.run("verify", "joint.receipt", "--trust", c.TrustFile(), "--model", "joint.onnx"); code != 0 {
		t.Error(out)
	}
	file, err := os.ReadFile(filepath.Join(c.Dir, "joint.onnx"))
	ok(t, err)
	_, err = prepare.InBins(c.Challenges[0], file, nil)
	ok(t, err)
}

func TestAJobWaitsAndCarriesOnThroughKills(t *testing.T) {
	c := startTrial(t, "cancer", exactSums)
	f := c.data.Job("network")
	f.Hidden, f.Rounds = 4, 24
	plan := c.plan(f)
	job, err := c.team.Train(c.ctx, plan.Spec)
	ok(t, err)

	for i, victims := range [][]*local.Node{c.Hospitals[:6], c.Members[:2], c.nodes()} {
		c.awaitRounds(job.ID, 1+2*i)
		each(victims, (*local.Node).Kill)
		if i == 0 {
			// The round under way may have its reports already, but the next cannot.
			before := c.awaitRounds(job.ID, 0)
			brief, cancel := context.WithTimeout(c.ctx, watchFor)
			_, _ = c.team.WaitJob(brief, job.ID, nil)
			cancel()
			if after := c.awaitRounds(job.ID, 0); after.Rounds > before.Rounds+1 || !after.Ended.IsZero() {
				t.Fatalf("with four hospitals up, the job went from %+v to %+v", before, after)
			}
			ok(t, os.RemoveAll(victims[0].Data()))
		}
		c.restart(victims...)
	}
	_, err = c.team.WaitJob(c.ctx, job.ID, nil)
	ok(t, err)
	trained, err := c.team.JobReceipt(c.ctx, job.ID, io.Discard)
	ok(t, err)
	c.checkAgainstClear(plan, job.ID, trained)
	c.audit()
}

func TestABudgetOutlivesTheDiskAndBadJobsAreRefused(t *testing.T) {
	c := startTrial(t, "cancer", hospital.Training{Teams: []string{"team-1"}, Epsilon: 4, Delta: 1e-6})
	noisy := func(title string, epsilon float64, rounds uint32) *jobfile.File {
		f := c.data.Job("logistic")
		f.Title, f.ExactSums, f.Epsilon, f.Delta, f.Rounds = title, false, epsilon, 1e-6, rounds
		return f
	}
	c.wantFailure("at 10, the policy allows no job without noise", c.data.Job("logistic"))
	wide, strange, wild := noisy("", 1, 2), noisy("", 1, 2), noisy("", 0.5, 10)
	wide.Model, wide.Hidden = "network", 63
	c.wantFailure("has 2017 parameters, and the most is 2000", wide)
	strange.Scaling = map[string][2]float32{"age": {60, 20}}
	c.wantFailure(`cancer has no feature "age"`, strange)
	wild.LearningRate = 1000
	c.wantFailure("the weights diverged", wild)

	// A job that is stopped keeps its rounds, and pays for no others.
	job, err := c.team.Train(c.ctx, c.plan(noisy("stopped", 2, 500)).Spec)
	ok(t, err)
	c.awaitRounds(job.ID, 2)
	if out, code := c.train(nil, "stop"); code != 0 {
		t.Fatal(out)
	}
	c.wantFailure("of 500 rounds: its team stopped it", nil, "wait", "--out", "stopped.onnx")
	c.wantFailure(`"error": "the job stopped after`, nil, "wait", "--json", "--out", "again.onnx")
	if out, code := c.run("verify", "stopped.receipt", "--trust", c.TrustFile(), "--model", "stopped.onnx"); code != 0 {
		t.Error(out)
	}
	if out, code := c.train(noisy("first", 3.5, 2)); code != 0 || !strings.Contains(out, "epsilon 3.5, delta 1e-06") {
		t.Fatal(out)
	}

	each(c.Hospitals, (*local.Node).Kill)
	for _, n := range c.Hospitals {
		ok(t, os.RemoveAll(n.Data()))
	}
	c.restart(c.Hospitals...)
	c.wantFailure("at 10, too little of the privacy budget is left", noisy("second", 3.5, 2))
	out, _ := c.run("hospital", "enrol", "--config", c.Hospitals[0].Config(), "--json")
	var enrolments []enrolment.Enrolment
	ok(t, json.Unmarshal([]byte(out), &enrolments))
	if spent := enrolments[1].EpsilonSpent; spent == nil || *spent < 3.5 || *spent > 4 {
		t.Errorf("the hospital reads back %s", out)
	}
	if out, code := c.train(noisy("third", 1, 2)); code != 0 {
		t.Error(out)
	}

	// An operator withdraws a running hospital.
	cfg, err := settings.ReadConfig(c.Hospitals[0].Config())
	ok(t, err)
	cfg.Challenges[0].Training = hospital.Training{}
	ok(t, cfg.Write(c.Hospitals[0].Config()))
	ok(t, c.Enrol(c.ctx, c.Hospitals[0]))
	c.await(func() error {
		view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Hospital{Hospital: cfg.Name}})
		ok(t, err)
		consent, err := view.Consent("cancer/training", cfg.Name)
		ok(t, err)
		return atLeast(2, int(consent.Revision), "policies are posted")
	})
	if out, code := c.train(noisy("fourth", 0.5, 1)); code != 0 || !strings.Contains(out, "at 5 hospitals") {
		t.Error(out)
	}
	c.audit()
}

func TestATrainingSetMustNotOverlapATestSet(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	cfg, err := settings.ReadConfig(c.Hospitals[0].Config())
	ok(t, err)
	cfg.Challenges[0].Training = hospital.Training{Records: cfg.Challenges[0].Records}
	_, err = enrolment.Enrol(c.ctx, cfg, local.Fingerprints(c.ctx, cfg), func(*enrolment.Exposure) {})
	if err == nil || !strings.Contains(err.Error(), "shares records with") {
		t.Errorf("got %v", err)
	}
}

// An operator withdraws a team and turns exact sums off, and the hospital is then restored with its earlier settings.
func TestARestoreAllowsNoTrainingThatWasWithdrawn(t *testing.T) {
	c := startTrial(t, "cancer", hospital.Training{Teams: []string{settings.AnyTeam}, Epsilon: 8, Delta: 1e-6, AllowExactSums: true})
	n := c.Hospitals[0]
	cfg, err := settings.ReadConfig(n.Config())
	ok(t, err)
	old := cfg.Challenges[0].Training
	posted := func(revision uint32) (consent *wire.Consent) {
		c.await(func() error {
			view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Hospital{Hospital: cfg.Name}})
			ok(t, err)
			consent, err = view.Consent("cancer/training", cfg.Name)
			ok(t, err)
			return atLeast(int(revision), int(consent.Revision), "policies are posted")
		})
		return consent
	}
	set := func(training hospital.Training) {
		cfg.Challenges[0].Training = training
		ok(t, cfg.Write(n.Config()))
	}
	set(hospital.Training{Records: old.Records, Teams: []string{"owls"}, Epsilon: 1, Delta: 1e-6})
	ok(t, c.Enrol(c.ctx, n))
	posted(2)

	n.Kill()
	set(old)
	readyBefore := timesInLog(n, "enrolled and ready to report")
	c.restart(n)
	c.await(func() error {
		return atLeast(readyBefore+2, timesInLog(n, "enrolled and ready to report"), "sets are ready")
	})
	if consent := posted(2); consent.Revision != 2 {
		t.Fatalf("the restored hospital has posted %v", consent.Policy)
	}
	c.expectInLog(n, "the ledger has another policy than the settings")

	// Only the command is the operator's own word.
	ok(t, c.Enrol(c.ctx, n))
	if policy := posted(3).Policy; !policy.AnyTeam || !policy.ExactSums {
		t.Errorf("the command has posted %v", policy)
	}
}

// Nothing holds a job's rounds back once it has started, and all members store the same.
func TestMembersTakeNoJobThatWouldFillTheirDisks(t *testing.T) {
	c := layOutTrial(t, "cancer", exactSums)
	c.smallDisk(c.Members[0])
	ok(t, c.Up(c.ctx, nil))
	post := func(team int, rounds uint32) error {
		f := c.data.Job("network")
		f.Hidden, f.Rounds = 4, rounds
		key := c.Teams[team].Key
		entry := &wire.Entry{ExpiresMs: time.Now().Add(time.Minute).UnixMilli(), Step: &wire.Entry_Train{Train: c.plan(f).Spec}}
		_, err := c.doors(key)[0].Post(c.ctx, key.SignEntry(c.Trust.ID, entry))
		return err
	}
	wantNoRoom := func(err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), "disk is nearly full") {
			t.Fatalf("got %v", err)
		}
	}
	// The disk has 32 MiB, and a round takes an eighth of one.
	wantNoRoom(post(0, 500))
	each(c.Hospitals, (*local.Node).Kill)
	ok(t, post(0, 64))
	wantNoRoom(post(1, 64))
}
