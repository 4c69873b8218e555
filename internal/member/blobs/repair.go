package blobs

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// repairEvery is how often the loop looks at what the ledger has newly named.
	repairEvery = 2 * time.Second
	// enrolmentsEvery is how often it looks for new feature commitments, which reads every enrolment.
	enrolmentsEvery = 10 * time.Second
	// retryAfter is how long it leaves a blob that no member gave.
	retryAfter = 10 * time.Second
	// scrubEvery is the pause between two readings of every blob.
	scrubEvery = 6 * time.Hour

	// One step of the loop takes on so many old tallies, and so many retries, a few at a time.
	stepTallies   = 32
	repairsAtOnce = 4
)

var (
	// ErrUnread is the reason why a member that has just started is not known to hold every blob.
	ErrUnread  = errors.New("it has not yet read or fetched every blob")
	errMissing = errors.New("some blobs are missing, and no member has given them")

	uncheckedGauge = monitor.NewGauge("member", "tallies_unchecked", "Tallies whose blobs it has yet to read or fetch, in the present pass.")
)

// backlog is what the repair loop has yet to find on the disk. Its zero value is ready.
type backlog struct {
	mu      sync.Mutex
	pending map[want]struct{}  // not tried yet, or not final when it was
	failed  map[want]time.Time // with when to try again
}

func (b *backlog) add(w want) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.pending == nil {
		b.pending = map[want]struct{}{}
	}
	if _, failed := b.failed[w]; !failed {
		b.pending[w] = struct{}{}
	}
}

// settle records the outcome of a try.
func (b *backlog) settle(w want, final bool, err error) {
	b.mu.Lock()
	delete(b.pending, w)
	delete(b.failed, w)
	if err != nil {
		if b.failed == nil {
			b.failed = map[want]time.Time{}
		}
		b.failed[w] = time.Now().Add(retryAfter)
	}
	b.mu.Unlock()
	if err == nil && !final {
		b.add(w)
	}
}

// due returns what is pending, and the failures that have waited longest for another try.
func (b *backlog) due() []want {
	b.mu.Lock()
	defer b.mu.Unlock()
	var retries []want
	for w, at := range b.failed {
		if time.Now().After(at) {
			retries = append(retries, w)
		}
	}
	slices.SortFunc(retries, func(x, y want) int { return b.failed[x].Compare(b.failed[y]) })
	return slices.AppendSeq(retries[:min(len(retries), stepTallies)], maps.Keys(b.pending))
}

func (b *backlog) failures() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.failed)
}

// noteMissing hands the repair loop a blob that a caller needed, and that no member gave.
func (k *Keeper) noteMissing(w want) {
	k.backlog.settle(w, false, errMissing)
	k.Replicated(errMissing)
}

// A repairer is the state of the repair loop, which is one goroutine.
type repairer struct {
	*Keeper
	inProgress func(tally uint64) bool

	// What the loop has seen the ledger name so far.
	tallies, lies  uint64
	commitments    map[Ref]bool
	followed       time.Time
	readEnrolments time.Time

	// The scrub reads the blobs of tallies from this one down, and starts again at nextScrub.
	unscrubbed uint64
	nextScrub  time.Time
	scrubbed   bool // it has reached the first tally since this member started
}

// Repair keeps every blob that the ledger names on this member's disk, until ctx ends.
//
// It follows the ledger, and fetches the blobs that went by without this member, except for tallies
// that are still in progress here. It also scrubs: at each start, and every few hours, it reads all older
// blobs from the newest down, and fetches those that are missing or damaged. That is how an empty disk gets
// its older blobs back. After each scrub it discards the blobs that the ledger can no longer come to name.
func (k *Keeper) Repair(ctx context.Context, inProgress func(tally uint64) bool) {
	r := &repairer{Keeper: k, inProgress: inProgress}
	for ctx.Err() == nil {
		began := time.Now()
		if err := r.step(ctx); err != nil && ctx.Err() == nil {
			k.Log.Warn("looking for missing blobs", "error", err)
		}
		rest := repairEvery
		if r.unscrubbed > 0 {
			rest = min(time.Since(began), rest) // a scrub works half of the time
		}
		wait.For(ctx, rest)
	}
}

func (r *repairer) step(ctx context.Context) error {
	var wants []want
	if time.Since(r.followed) >= repairEvery {
		if err := r.follow(); err != nil {
			return err
		}
		wants = slices.DeleteFunc(r.backlog.due(), func(w want) bool { return w.tally != 0 && r.inProgress(w.tally) })
	}
	scrubbing := r.unscrubbed > 0 || r.nextScrub.IsZero()
	for range min(r.unscrubbed, stepTallies) {
		r.forgetTally(r.unscrubbed)
		wants = append(wants, want{tally: r.unscrubbed})
		r.unscrubbed--
	}
	r.satisfyAll(ctx, wants, repairsAtOnce, r.backlog.settle)
	if ctx.Err() != nil {
		return nil
	}
	finished := scrubbing && r.unscrubbed == 0
	if finished {
		r.scrubbed, r.nextScrub = true, time.Now().Add(scrubEvery)
	}
	r.report(finished)
	if finished {
		return r.discard(ctx)
	}
	return nil
}

// follow adds to the backlog what the ledger has named since the last call, and starts a scrub if one is due.
func (r *repairer) follow() error {
	r.followed = time.Now()
	return r.Replica.Read(func(v *ledger.View) error {
		agenda, agendaErr := v.Agenda()
		directory, directoryErr := v.Directory()
		if err := errors.Join(agendaErr, directoryErr); err != nil {
			return err
		}
		starting := r.commitments == nil
		if starting {
			r.tallies = agenda.Tallies // the scrub has those
		}
		if starting || (r.unscrubbed == 0 && time.Now().After(r.nextScrub)) {
			r.unscrubbed, r.nextScrub = agenda.Tallies, time.Time{}
			r.lies, r.commitments, r.readEnrolments = 0, map[Ref]bool{}, time.Time{}
		}
		for ; r.tallies < agenda.Tallies; r.tallies++ {
			r.backlog.add(want{tally: r.tallies + 1})
		}
		for ; r.lies < directory.Lies; r.lies++ {
			r.backlog.add(want{lie: r.lies + 1})
		}
		return r.followEnrolments(v)
	})
}

func (r *repairer) followEnrolments(v *ledger.View) error {
	if time.Since(r.readEnrolments) < enrolmentsEvery {
		return nil
	}
	r.readEnrolments = time.Now()
	enrolments, err := v.EnrolmentsWithColumns()
	for _, e := range enrolments {
		if ref := Commitments(e.Columns); !r.commitments[ref] {
			r.commitments[ref] = true
			r.evidence.Forget(ref.pack)
			r.backlog.add(want{blob: ref})
		}
	}
	return err
}

// forgetTally makes the next look at a tally's blobs read them from the disk.
func (r *repairer) forgetTally(number uint64) {
	t, err := replica.Get(r.Replica, func(v *ledger.View) (*wire.Tally, error) { return v.Tally(number) })
	if err != nil {
		return // the repair of this tally meets the same error, and reports it
	}
	r.evidence.Forget(Hash(t.Id))
	if t.Job != nil {
		return
	}
	if submission, err := ledger.SubmissionOf(t); err == nil {
		r.models.Forget(Hash(submission.Model))
	}
}

func (r *repairer) report(warn bool) {
	failures := r.backlog.failures()
	uncheckedGauge.Set(float64(r.unscrubbed) + float64(failures))
	switch {
	case failures > 0:
		r.Replicated(errMissing)
		if warn {
			r.Log.Warn("some blobs are missing here, and no member gave them", "tallies", failures)
		}
	case r.scrubbed:
		r.Replicated(nil)
	}
}
