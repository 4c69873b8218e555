package workload

import (
	"iter"
	"math/rand/v2"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/draw"
)

// A Read is one request for a challenge's leaderboard or a submission's status.
type Read struct {
	Due         time.Duration // since the start of the run
	Leaderboard bool          // otherwise a status read
	Challenge   int
	// Arrival is the submission that the reader cares about: one that is to be scored and is due already, though it may
	// not be saved yet. Until there is one it is -1, and every read is of a leaderboard.
	Arrival int
}

// Reads yields the reads in the order in which they are due, half of each kind, at uniform times within each second.
// It has no end of its own unless the rate is 0. Stop at [Workload.PhasesEnd], or, since a burst's phases take no
// time, when the burst has been scored.
func (p *Plan) Reads() iter.Seq[Read] {
	return func(yield func(Read) bool) {
		r := reader{plan: p, rng: draw.Stream(p.Seed, "reads")}
		for second, sent := 0, 0; p.ReadsPerSecond > 0; second++ {
			n := int(p.ReadsPerSecond*float64(second+1)) - sent
			sent += n
			for _, due := range scatter(r.rng, n, time.Duration(second)*time.Second, time.Second) {
				if !yield(r.read(due)) {
					return
				}
			}
		}
	}
}

type reader struct {
	plan        *Plan
	rng         *rand.Rand
	next        int   // the first arrival that is not yet due
	busy, quiet []int // the due submissions: every tenth, and the rest
}

func (r *reader) read(due time.Duration) Read {
	r.catchUp(due)
	if len(r.busy) == 0 {
		return Read{Due: due, Leaderboard: true, Challenge: r.rng.IntN(len(r.plan.Challenges)), Arrival: -1}
	}
	among := r.busy
	if r.rng.IntN(5) == 0 && len(r.quiet) > 0 {
		among = r.quiet
	}
	arrival := among[r.rng.IntN(len(among))]
	return Read{Due: due, Leaderboard: r.rng.IntN(2) == 0, Challenge: r.plan.Arrivals[arrival].Challenge, Arrival: arrival}
}

func (r *reader) catchUp(now time.Duration) {
	for arrivals := r.plan.Arrivals; r.next < len(arrivals) && arrivals[r.next].Due <= now; r.next++ {
		switch {
		case arrivals[r.next].Expect != Scored:
		case (len(r.busy)+len(r.quiet))%10 == 0:
			r.busy = append(r.busy, r.next)
		default:
			r.quiet = append(r.quiet, r.next)
		}
	}
}
