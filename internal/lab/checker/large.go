package checker

import (
	"context"
	"encoding/hex"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This file follows "Large images and models" in docs/reference/rules.md.

// largeMiB is the size above which a model travels apart from its submission.
const largeMiB = 8

// borrow has the checker's team submit the first large model of another team's, by its hash alone, through one
// member after another. It never sends the file, which those members come to hold.
func (w *Watcher) borrow(ctx context.Context) {
	i := slices.IndexFunc(w.Plan.Arrivals, func(a workload.Arrival) bool { return a.Expect == workload.Scored && a.Model.PaddingMiB >= largeMiB })
	if i < 0 || !wait.Until(ctx, w.history.Start.Add(w.Plan.Arrivals[i].Due)) {
		return
	}
	model := w.World.Model(i)
	submission := &wire.Submission{
		Challenge: w.Plan.Challenges[w.Plan.Arrivals[i].Challenge].Name, Model: hash(model), ModelBytes: uint32(len(model)), Bins: new(wire.Bins), Day: uint32(day(time.Now())),
	}
	w.mu.Lock()
	w.history.Borrowed = hex.EncodeToString(submissionID(w.Trust.ID, w.Team.Public(), submission))
	w.mu.Unlock()
	for turn := 0; wait.For(ctx, time.Second); turn++ {
		asking, cancel := context.WithTimeout(ctx, time.Second)
		// Whatever the answer, the ledger will show whether it was saved.
		_, _ = w.observers[turn%len(w.observers)].api.Submit(asking, &wire.SubmitRequest{Submission: w.Team.Sign(w.Trust.ID, submission)})
		cancel()
	}
}

func (q *inquiry) checkBorrowed() {
	if t := q.tallies[q.Borrowed]; t != nil {
		q.broken(OwnFile, "tally %d is a large model of which %s knew only the hash", t.Number, t.Team)
	}
}
