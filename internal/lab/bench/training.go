package bench

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/jobfile"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/jobreceipt"
)

// Each job asks for this much privacy, unless that of all together would pass the hospitals' budget.
const jobEpsilon = 2

// A trainingRun is what became of one training job. A time is 0 if that moment never came.
type trainingRun struct {
	workload.Training

	id      []byte // once the team has heard that it started
	sent    time.Duration
	ended   time.Duration // when the team first heard that it had
	checked time.Duration
	trained *jobreceipt.Trained
	trouble error
}

// A trainer is a training job, and what it takes to run it.
type trainer struct {
	*trainingRun
	client *client.Client
	spec   *wire.JobSpec
}

// modelFor returns the challenge and the hidden units, if any, of the largest model within so many parameters.
func modelFor(challenges []workload.Challenge, parameters int) (challenge int, hidden uint32, err error) {
	best := 0
	for i, c := range challenges {
		outputs := c.Classes
		if outputs == 2 {
			outputs = 1
		}
		if linear := (c.Features + 1) * outputs; linear > best && linear <= parameters {
			best, challenge, hidden = linear, i, 0
		}
		perUnit := c.Features + 1 + outputs
		if units := (parameters - outputs) / perUnit; units > 0 && units*perUnit+outputs > best {
			best, challenge, hidden = units*perUnit+outputs, i, uint32(units)
		}
	}
	if best == 0 {
		return 0, 0, fmt.Errorf("no challenge has a model of as few as %d parameters; raise those of the training job", parameters)
	}
	return challenge, hidden, nil
}

// addTrainingSets gives the hospitals their records for each challenge that some job trains on.
func (r *run) addTrainingSets(layout *local.Plan) error {
	for _, job := range r.plan.Training {
		challenge, _, err := modelFor(r.plan.Challenges, job.Parameters)
		if err != nil {
			return err
		}
		layout.Challenges[challenge].Training = local.SyntheticTraining(r.world, challenge)
	}
	return nil
}

// addTrainers gives the jobs to the teams in turn.
func (d *driver) addTrainers(c *local.Consortium) error {
	for i, job := range d.plan.Training {
		t := &trainer{trainingRun: &trainingRun{Training: job}}
		file := &jobfile.File{
			Title: fmt.Sprint("job ", i), Rounds: uint32(job.Rounds), Delta: local.TrainingDelta,
			Epsilon: min(jobEpsilon, privacy.MaxEpsilon/float64(len(d.plan.Training))),
		}
		index, hidden, err := modelFor(d.plan.Challenges, job.Parameters)
		if err != nil {
			return err
		}
		challenge := d.plan.Challenges[index]
		file.Hidden, file.Scaling = hidden, jobfile.ScalingOf(d.world.PublicSample(index))
		switch {
		case file.Hidden > 0:
			file.Model = "network"
		case challenge.Classes == 2:
			file.Model = "logistic"
		default:
			file.Model = "softmax"
		}
		plan, err := file.Plan(c.Challenges[slices.IndexFunc(c.Challenges, func(s *wire.ChallengeSpec) bool { return s.Name == challenge.Name })])
		if err != nil {
			return fmt.Errorf("training[%d]: %w", i, err)
		}
		t.client, err = client.New(d.trust, c.Teams[i%len(c.Teams)].Key, d.routesOf(i%len(c.Teams)))
		if err != nil {
			return err
		}
		t.spec, d.clients = plan.Spec, append(d.clients, t.client)
		d.trainers, d.history.jobs = append(d.trainers, t), append(d.history.jobs, t.trainingRun)
	}
	return nil
}

// train runs one job when it is due, and checks its receipt.
func (d *driver) train(ctx context.Context, t *trainer) error {
	if !wait.Until(ctx, d.start.Add(t.At.Duration())) {
		return nil
	}
	t.sent = d.now()
	job, err := t.client.Train(ctx, t.spec)
	if err == nil {
		t.id = job.ID
		job, err = t.client.WaitJob(ctx, job.ID, nil)
	}
	t.trouble = err
	if err != nil {
		return nil
	}
	t.ended = d.now()
	keep := io.Discard
	if d.Out != "" {
		file, err := os.Create(filepath.Join(d.Out, receiptsFolder, job.Job+".receipt"))
		if err != nil {
			return err
		}
		defer file.Close()
		keep = file
	}
	t.trained, t.trouble = t.client.JobReceipt(ctx, job.ID, keep)
	if t.trouble == nil {
		t.checked = d.now()
	}
	return nil
}

// measureTraining charges a job's start and its round 0 to its other rounds.
func (r *Report) measureTraining(h *history) {
	var took time.Duration
	rounds := 0
	for i, job := range h.jobs {
		switch {
		case job.trained == nil:
			r.untrained = append(r.untrained, fmt.Sprintf("job %d: %v", i, job.trouble))
		case int(job.trained.Rounds) < job.Rounds:
			r.untrained = append(r.untrained, fmt.Sprintf("job %d: %s", i, job.trained.Stopped))
		default:
			r.TrainingJobsDone++
			took, rounds = took+job.ended-job.At.Duration(), rounds+job.Rounds
		}
	}
	if len(r.untrained) > 0 {
		rounds = 0 // an endless job has no time for a round
	}
	r.TrainingRound = ratio(took.Seconds(), rounds)
}
