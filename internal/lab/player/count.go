package player

import (
	"context"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/lab/clear"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Question asks for the counts of one arrival's model on the records of some hospitals.
type Question struct {
	Arrival   int            `json:"arrival"`
	Hospitals []int          `json:"hospitals"`
	Noise     *NoiseQuestion `json:"noise,omitempty"`
	// Bins are those that the team sent, and not those that the score shows.
	Bins *wire.Bins `json:"bins,omitempty"`
}

// A NoiseQuestion also asks for the noise that those hospitals added to a score.
type NoiseQuestion struct {
	TallyID []byte        `json:"tally_id"`
	Width   privacy.Width `json:"width"`
	Counts  int           `json:"counts"` // how many have noise: the last so many
}

// RebuildNoise adds to the results of [Answer] the noise that the hospitals with these identity keys
// must have drawn. It follows from those keys and the counts in the clear, and from nothing that a node wrote.
func RebuildNoise(consortium []byte, keys map[int]*identity.Key, questions []Question, answers []clear.Result) {
	for i, q := range questions {
		if q.Noise == nil || q.Noise.Counts > len(answers[i].Counts) {
			continue
		}
		own := slices.DeleteFunc(slices.Clone(q.Hospitals), func(hospital int) bool { return keys[hospital] == nil })
		answers[i].Noise = make([]uint64, q.Noise.Counts)
		for place, counts := range answers[i].BySet {
			for j, noise := range ledger.DrawNoise(keys[own[place]], consortium, q.Noise.TallyID, q.Noise.Width, counts[len(counts)-q.Noise.Counts:]) {
				answers[i].Noise[j] += noise
			}
		}
	}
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
		job, err := world.Job(challenge, func() []byte { return world.Model(q.Arrival) }, q.Bins)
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
