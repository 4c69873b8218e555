package checker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// TeamName is the checker's own team. It sorts after a workload's teams, which so keep their indexes.
const TeamName = "the-checker"

const (
	quota = 20
	// The team spends this much of its quota one model at a time, and then racers compete for the rest.
	paced, racers = 16, 8
)

// NeedsTeam reports whether the checker submits models of its own. It does not where speed is measured.
func NeedsTeam(w *workload.Workload) bool { return len(w.Faults) > 0 || w.OutsideFaultsUntil > 0 }

func day(t time.Time) int64 { return t.Unix() / (24 * 60 * 60) }

// race spends the team's quota over the length of the load. The models are copies of one,
// as those of a team would be that hoped to subtract one score from another.
func (w *Watcher) race(ctx context.Context) {
	original, ok := cheapestArrival(w.Plan)
	if !ok {
		return
	}
	challenge, model := w.Plan.Arrivals[original].Challenge, w.World.Model(original)
	var sending sync.WaitGroup
	defer sending.Wait()
	for i := range paced + racers {
		if !wait.For(ctx, time.Until(w.history.Start.Add(w.Plan.PhasesEnd()*time.Duration(min(i, paced))/quota))) {
			return
		}
		order := rand.New(rand.NewPCG(uint64(w.Plan.Seed), uint64(i))).Perm(len(w.observers))
		file, bins, err := w.World.Unfitted(challenge, copyOf(model, i))
		if err != nil {
			panic(err) // the benchmark has converted the original
		}
		sending.Go(func() { w.insist(ctx, order, w.Plan.Challenges[challenge].Name, file, bins) })
	}
}

// insist sends a model through two members at once, until two such rounds have had an answer.
// So it is always sent again after it was saved or refused.
func (w *Watcher) insist(ctx context.Context, order []int, challenge string, model []byte, bins *wire.Bins) {
	for next, answered := 0, 0; answered < 2 && wait.For(ctx, time.Duration(min(next, 1))*time.Second/2); next += 2 {
		var calls [2]Call
		var both sync.WaitGroup
		for i := range calls {
			both.Go(func() { calls[i] = w.observers[order[(next+i)%len(order)]].submit(ctx, challenge, model, bins) })
		}
		both.Wait()
		if !calls[0].Returned.IsZero() || !calls[1].Returned.IsZero() {
			answered++
		}
	}
}

// copyOf returns another file with the same predictions.
func copyOf(model []byte, i int) []byte {
	const docString = 6 // a field of an ONNX model
	return protowire.AppendString(protowire.AppendTag(slices.Clone(model), docString, protowire.BytesType), fmt.Sprint("copy ", i))
}

// cheapestArrival returns one that should be scored, and that is linear if any is.
func cheapestArrival(plan *workload.Plan) (int, bool) {
	scored := func(a workload.Arrival) bool { return a.Expect == workload.Scored }
	i := slices.IndexFunc(plan.Arrivals, func(a workload.Arrival) bool {
		return scored(a) && a.Model.Kind == workload.Linear && a.Model.PaddingMiB == 0
	})
	if i < 0 {
		i = slices.IndexFunc(plan.Arrivals, scored)
	}
	return i, i >= 0
}
