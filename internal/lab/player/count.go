package player

import (
	"context"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/lab/clear"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
)

// A Question asks for the counts of one arrival's model on the records of some hospitals.
type Question struct {
	Arrival   int   `json:"arrival"`
	Hospitals []int `json:"hospitals"`
}

// Answer counts each question on those of its hospitals that are in own. If none is, the answer is empty.
// It makes the records and models afresh, so that nothing comes from a node's disk.
func Answer(ctx context.Context, plan *workload.Plan, world *synth.World, own []int, questions []Question) ([]clear.Result, error) {
	type holding struct{ challenge, hospital int }
	var (
		sets   = map[holding]*records.Set{}
		jobs   []clear.Job
		places []int // of each job's question
	)
	for i, q := range questions {
		challenge := plan.Arrivals[q.Arrival].Challenge
		job, err := world.Job(challenge, func() []byte { return world.Model(q.Arrival) })
		if err != nil {
			return nil, err
		}
		for _, hospital := range q.Hospitals {
			if h := (holding{challenge, hospital}); slices.Contains(own, hospital) {
				if sets[h] == nil {
					sets[h] = world.TestSet(challenge, hospital)
				}
				job.Sets = append(job.Sets, sets[h])
			}
		}
		if len(job.Sets) > 0 {
			jobs, places = append(jobs, job), append(places, i)
		}
	}
	results, err := clear.CountAll(ctx, jobs)
	answers := make([]clear.Result, len(questions))
	for i, result := range results {
		answers[places[i]] = result
	}
	return answers, err
}
