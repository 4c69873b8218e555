package player

import (
	"context"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/lab/clear"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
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
	// Without has the indexes of the withdrawals whose patients are left out.
	Without []int `json:"without,omitempty"`
}

// A NoiseQuestion also asks for the noise that those hospitals added to a score.
type NoiseQuestion struct {
	TallyID []byte               `json:"tally_id"`
	Width   privacy.Width        `json:"width"`
	Coin    [tally.CoinSize]byte `json:"coin"`
	Counts  int                  `json:"counts"` // how many have noise: the last so many
	// OfSums has the widths for the sums of a loss, which are the last of those.
	OfSums []privacy.Width `json:"of_sums,omitempty"`
}

// Widths returns that of each count's noise.
func (q *NoiseQuestion) Widths() []privacy.Width {
	return append(slices.Repeat([]privacy.Width{q.Width}, q.Counts-len(q.OfSums)), q.OfSums...)
}

// RebuildNoise adds to the results of [Answer] the noise that the hospitals with these keys
// must have drawn, mirrored as the score's coin says. The draws follow from those keys and the counts in the
// clear, and from nothing that a node wrote.
func RebuildNoise(consortium []byte, keys map[int]*identity.Key, noiseKey func(arrival, hospital int) *identity.Key, questions []Question, answers []clear.Result) {
	for i, q := range questions {
		if q.Noise == nil || q.Noise.Counts > len(answers[i].Counts) {
			continue
		}
		answers[i].Noise = make([]uint64, q.Noise.Counts)
		widths := q.Noise.Widths()
		for place, counts := range answers[i].BySet {
			key := noiseKey(q.Arrival, q.Hospitals[place])
			mirrored := mirroredBy(q.Noise.Coin, keys[q.Hospitals[place]].Public(), q.Noise.Counts)
			for j, noise := range form.DrawNoise(key, consortium, q.Noise.TallyID, q.Noise.Width, counts[len(counts)-q.Noise.Counts:], q.Noise.OfSums...) {
				if mirrored[j] {
					noise = widths[j].Bound() - noise
				}
				answers[i].Noise[j] += noise
			}
		}
	}
}

// noiseKeys returns the key from which a hospital draws its noise for an arrival, given the identity keys.
func (p *player) noiseKeys(keys map[int]*identity.Key) func(arrival, hospital int) *identity.Key {
	made := map[[2]int]*identity.Key{}
	return func(arrival, hospital int) *identity.Key {
		challenge := p.Plan.Arrivals[arrival].Challenge
		set := [2]int{challenge, hospital}
		if made[set] == nil {
			made[set] = keys[hospital].WithRecords(p.World.TestSet(challenge, hospital).Digest())
		}
		return made[set]
	}
}

// mirroredBy returns a hospital's signs as docs/reference/protocol/noise.md gives them. Package tally's would agree with its own mistakes.
func mirroredBy(coin [tally.CoinSize]byte, hospital []byte, counts int) (mirrored []bool) {
	t := transcript.New("noise-signs")
	t.Append("coin", coin[:])
	t.Append("hospital", hospital)
	for _, bits := range t.Bytes("signs", (counts+7)/8) {
		for bit := range 8 {
			mirrored = append(mirrored, bits&(1<<bit) != 0)
		}
	}
	return mirrored
}

// QuestionsFor returns the questions with no hospitals in those that another machine answers. The machines take them in
// turn, each as many as it has cores. If each counted its own hospitals, all would wait for the one that has the largest.
func (l *Layout) QuestionsFor(host string, questions []Question) []Question {
	var turns []string
	for _, m := range l.Machines {
		turns = append(turns, slices.Repeat([]string{m.Host}, max(m.Cores, 1))...)
	}
	own := make([]Question, len(questions))
	for i, q := range questions {
		if turns[i%len(turns)] == host {
			own[i] = q
		}
	}
	return own
}

// Answer counts each question on its hospitals. If it has none, the answer is empty.
// It makes the records and models afresh, so that nothing comes from a node's disk.
func Answer(ctx context.Context, plan *workload.Plan, world *synth.World, questions []Question) ([]clear.Result, error) {
	type holding struct{ challenge, hospital int }
	var (
		sets   = map[holding]*records.Set{}
		jobs   []clear.Job
		places []int // of each job's question
	)
	for i, q := range questions {
		if len(q.Hospitals) == 0 {
			continue
		}
		challenge := plan.Arrivals[q.Arrival].Challenge
		job, err := world.Job(challenge, func() []byte { return world.Model(q.Arrival) }, q.Bins)
		if err != nil {
			return nil, err
		}
		job.Loss, job.Risks = clear.Losses[string(plan.Challenges[challenge].Loss)], q.Bins.GetRisks()
		withdrawn := map[int][]int{}
		for _, w := range q.Without {
			hospital := plan.Withdrawals[w].Hospital
			withdrawn[hospital] = append(withdrawn[hospital], plan.Withdrawn(w))
		}
		for _, hospital := range q.Hospitals {
			h := holding{challenge, hospital}
			if sets[h] == nil {
				sets[h] = world.TestSet(challenge, hospital)
			}
			job.Sets = append(job.Sets, without(sets[h], withdrawn[hospital]))
			if plan.Challenges[challenge].Withdrawals > 0 {
				job.Withdrawn = append(job.Withdrawn, len(withdrawn[hospital]))
			}
		}
		jobs, places = append(jobs, job), append(places, i)
	}
	results, err := clear.CountAll(ctx, jobs)
	answers := make([]clear.Result, len(questions))
	for i, result := range results {
		answers[places[i]] = result
	}
	return answers, err
}
