package blobs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// recentTallies is how many tallies' blobs a member must hold before it votes, beside the pending ones.
	// It is a day's worth at a deadline.
	recentTallies = 5000

	// A rebuild fetches several tallies at once: up to so many, with about so many reports in all.
	rebuildTallies = 32
	rebuildReports = 2048
)

// A Rebuild fetches the blobs that a member on an old or empty disk must hold before it votes or answers:
// those of the pending and the recent tallies. It is for one goroutine.
type Rebuild struct {
	keeper *Keeper

	mu         sync.Mutex      // for the fetches of one pass
	held       map[uint64]bool // tallies whose blobs were all fetched; true if no more can come
	missing    int
	unanswered bool
}

// NewRebuild returns a rebuild that has fetched nothing yet.
func (k *Keeper) NewRebuild() *Rebuild { return &Rebuild{keeper: k, held: map[uint64]bool{}} }

// Pass tries once for everything that the ledger now names. It returns how many tallies are complete after all passes so far, and how many are not.
func (r *Rebuild) Pass(ctx context.Context) (held, missing int, _ error) {
	wants, atOnce, err := r.wants()
	if err != nil {
		return 0, 0, err
	}
	r.unanswered = false
	r.keeper.satisfyAll(ctx, wants, atOnce, func(w want, final bool, err error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.unanswered = r.unanswered || errors.Is(err, errUnanswered)
		if err == nil && w.tally != 0 {
			r.held[w.tally] = final
			r.missing--
			uncheckedGauge.Set(float64(r.missing))
		}
	})
	return len(r.held), r.missing, ctx.Err()
}

// Unanswered reports whether the last pass missed a blob that peers may well hold: too few of them have said that they lack it.
func (r *Rebuild) Unanswered() bool { return r.unanswered }

// TakeOver fetches the blobs of the pending and the recent tallies after a handover, until ctx ends. It gives one up only
// if a quorum of the former roster lacks it too, since those may have vouched for it. It calls lacks after each pass that leaves it waiting.
func (k *Keeper) TakeOver(ctx context.Context, former *wire.Roster, lacks func()) {
	k.former.Store(former)
	defer k.former.Store(nil)
	recent := k.NewRebuild()
	for ok := true; ok; ok = wait.For(ctx, time.Second) {
		if _, _, err := recent.Pass(ctx); err == nil && !recent.Unanswered() {
			return
		}
		lacks()
	}
}

func (r *Rebuild) wants() (wants []want, atOnce int, err error) {
	err = r.keeper.Replica.Read(func(v *ledger.View) error {
		agenda, agendaErr := v.Agenda()
		directory, directoryErr := v.Directory()
		if err := errors.Join(agendaErr, directoryErr); err != nil {
			return err
		}
		atOnce = min(2+rebuildReports/(1+len(directory.Hospitals)), rebuildTallies)
		for _, offer := range agenda.Offers {
			wants = append(wants, want{offer: offer})
		}
		r.missing = 0
		for _, number := range pendingAndRecent(agenda) {
			if !r.held[number] {
				wants = append(wants, want{tally: number})
				r.missing++
			}
		}
		return nil
	})
	return wants, atOnce, err
}

// pendingAndRecent returns the pending and the recent tallies, newest first.
func pendingAndRecent(agenda *wire.Agenda) []uint64 {
	numbers := slices.Concat(agenda.Collecting, agenda.Decrypting)
	for back := range min(agenda.Tallies, recentTallies) {
		numbers = append(numbers, agenda.Tallies-back)
	}
	slices.Sort(numbers)
	slices.Reverse(numbers)
	return slices.Compact(numbers)
}
