package tallies

import (
	"bytes"
	"context"
	"math"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Twelve members that each check every proof of inference run out of cores before a rush's peak. So a member
// that is busy with those proofs may leave some to the others. It always checks the row proof, which is what
// protects privacy, and a member with time to spare checks everything.
//
// Each tally excuses quorum − f − 1 members in rotation, five of twelve, who may vouch without that check. Any quorum
// of vouchers then has f+1 others, so an honest member has checked the proof of every report that counts.
// Once a report counts, nobody else need check it.

const (
	// A member is busy while checking proofs of inference takes more than this part of each second.
	busyFrom     = 500 * time.Millisecond
	busyHalfLife = time.Second
	// countedWithin is how long a busy member on standby gives the others to make a report count without it.
	countedWithin = 800 * time.Millisecond
)

// A depth says whether a report's proof of inference is checked.
type depth int

const (
	// everyProof is for late reports and accusations, where f+1 members' word is enough.
	everyProof depth = iota
	unlessBusy
	// rowProofOnly is for a report that is being taken out of a sum, whose proof of inference may be why.
	rowProofOnly
)

// A busyness is the time that checking has taken lately. Its zero value is ready, and it is safe for concurrent use.
type busyness struct {
	mu    sync.Mutex
	spent float64 // in seconds, halved with each half-life
	at    time.Time
}

// add notes that some checking took so long, and reports whether the member is busy.
func (b *busyness) add(took time.Duration) (busy bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent, b.at = b.spent*math.Exp2(-float64(time.Since(b.at))/float64(busyHalfLife))+took.Seconds(), time.Now()
	return b.spent*math.Ln2/busyHalfLife.Seconds() > busyFrom.Seconds()
}

// leavesInference reports whether this member leaves a report's proof of inference to the others.
func (w *Worker) leavesInference(ctx context.Context, a *arrival, standby bool) bool {
	if !w.inference.busyness.add(0) {
		return false
	}
	if ledger.Excused(w.Replica.Roster(), w.Replica.Self(), a.form.Tally) || w.counts(ctx, a) {
		return true
	}
	return standby && wait.For(ctx, countedWithin) && w.counts(ctx, a)
}

// counts reports whether a quorum has vouched for a report.
func (w *Worker) counts(ctx context.Context, a *arrival) (counts bool) {
	err := w.Replica.ReadTally(ctx, a.form.Tally.Number, func(v *ledger.View, t *wire.Tally) error {
		if t.Seal != nil {
			counts = inSeal(t.Seal, a.seat(), a.hash)
			return nil
		}
		progress, err := v.Progress(t.Number)
		counts = err == nil && bytes.Equal(ledger.Counted(progress, a.seat()).GetHash(), a.hash[:])
		return err
	})
	return err == nil && counts
}
