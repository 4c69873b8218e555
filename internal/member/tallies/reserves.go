package tallies

import (
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A score needs the checks and the shares of a quorum. The other members repeat that work only so that nobody waits for the slowest.
// So they take turns to be a tally's reserves. A reserve that is starved stands by, and keeps what the others have had counted
// without checking it. It vouches for none of that, and checks it before it makes a share. If the others are late, it steps in.

const (
	// A reserve's patience is how long a quorum's last member may lag behind its first f+1. It grows by a part of what the queue has waited anyway.
	leastPatience, mostPatience, patiencePart = time.Second, 5 * time.Second, 4
	// It steps in after so many times that whatever it sees, since liars can feign progress.
	longestStandby = 5
	// It counts on no member whose last signature is so much older than its own.
	mostBlocksBehind = 8
)

func (l *load) patience() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return min(leastPatience+l.waited/patiencePart, mostPatience)
}

// reserveRank returns how many of a tally's reserves step in before this member. It is negative if this member is none.
// Those that are down or far behind do not count, so the first reserves take their places at once.
func (w *Worker) reserveRank(number uint64) int {
	const stride = identity.MaxMembers + 1 // a prime, so every member takes every place
	members, own, ahead := w.Replica.Roster().Members, w.Replica.Head().Height, 0
	for place := range members {
		member := members[(place+int(number)*stride)%len(members)].Id
		if member == w.Replica.Self() {
			break
		}
		if _, height := w.Replica.Heard(member); height+mostBlocksBehind >= own {
			ahead++
		}
	}
	return ahead - identity.Quorum(len(members))
}

// standsBy reports whether this member leaves a tally's checks to the others. It stops once it has begun any, since it will then be wanted for a share too.
func (w *Worker) standsBy(d *tallyState) bool {
	isStarved := w.load.isStarved()
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.seats) == 0 && (isStarved || d.hasStoodBy)
}

// takeAsReserve is [Worker.takeReport] for one that its hospital has sent, and that this member may leave to the others.
func (w *Worker) takeAsReserve(a *arrival) (err error) {
	t, rank := a.form.Tally, w.reserveRank(a.form.Tally.Number)
	if rank < 0 || t.Result != nil || t.Dropped != nil || t.ForFinal {
		return w.takeReport(a)
	}
	d := w.unpublished(t.Number)
	if d == nil || int(a.seat()) >= len(d.panel) || !w.standsBy(d) {
		return w.takeReport(a)
	}
	if w.awaitCount(d, a, rank) {
		return w.keepUnchecked(d, a)
	}
	a.form, _, err = w.formOf(w.life, t.Number, a.signed.Author) // as it is by now
	if err != nil {
		return err
	}
	return w.takeReport(a)
}

// awaitCount reports whether the ledger has counted a report before this member had to step in.
func (w *Worker) awaitCount(d *tallyState, a *arrival, rank int) bool {
	defer steps.Time("stand_by")()
	patience := w.load.patience()
	ctx, cancel := context.WithTimeout(d.life, longestStandby*patience)
	defer cancel()
	for lateAt := time.Now().Add(longestStandby * patience); ; {
		advanced := w.Replica.Advanced()
		var (
			seal      *wire.Seal
			candidate *wire.Candidate
		)
		err := w.Replica.ReadCached(func(v *ledger.View) error {
			t, err := v.Tally(d.number)
			if err != nil {
				return err
			}
			progress, err := v.Progress(d.number)
			seal, candidate = t.Seal, candidateFor(progress, a.seat(), a.hash)
			return err
		})
		if err != nil || seal != nil || candidate.GetCounted() {
			return candidate.GetCounted() || (seal != nil && inSeal(seal, a.seat(), a.hash))
		}
		members, vouchers := len(w.Replica.Roster().Members), len(candidate.GetVouchers())
		if vouchers > identity.Faulty(members) && time.Until(lateAt) > patience {
			lateAt = time.Now().Add(patience)
		}
		// As many step in as are lacking. So do the rest a little later, since those may be down too.
		late, isLacking := time.Since(lateAt), vouchers+rank < identity.Quorum(members)
		if (isLacking && late > 0) || late > patience || !w.standsBy(d) || !wait.On(ctx, advanced) {
			return false
		}
	}
}

// keepUnchecked stores a report that counts. It needs no sync, since a quorum has it on the disk.
func (w *Worker) keepUnchecked(d *tallyState, a *arrival) error {
	if err := w.Blobs.AppendEvidence(d.id, a.blob); err != nil {
		return err
	}
	d.mu.Lock()
	d.forgotten[a.seat()], d.hasStoodBy = true, true
	d.came.Set(struct{}{})
	d.mu.Unlock()
	d.noteStored([]*arrival{a})
	return nil
}

// isLeftToOthers reports whether a sealed tally on which this member has stood by is published without it.
func (o *decrypter) isLeftToOthers() bool {
	o.d.mu.Lock()
	hasStoodBy := o.d.hasStoodBy
	o.d.mu.Unlock()
	if !hasStoodBy && (o.reserveRank(o.t.Number) < 0 || !o.standsBy(o.d)) {
		return false
	}
	patience := o.load.patience()
	if wait.For(o.d.needed, patience) && o.d.hasShares(o.d.key.Threshold()) {
		wait.For(o.d.needed, patience) // and no longer, since those are not checked, and their members may never vouch
	}
	return o.d.needed.Err() != nil
}

func (d *tallyState) hasShares(n int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.shares) >= n
}
