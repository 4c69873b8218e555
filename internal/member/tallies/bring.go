package tallies

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A hospital sends its commitment to every member, so whoever proposes the next block has it already, and brings it.
// No member passes it to another, and a block holds one copy. If that proposer is dead or leaves it out, the next one brings it.

const (
	// mostBrought commitments take three quarters of [form.MaxEntryBytes] at most.
	mostBrought = 1000
	// mostOverdue is small, since every member would post the same ones, and just when blocks are slow.
	mostOverdue = 8
)

// unbrought holds the requests for a coin that wait for the ledger. Hospitals' credit bounds them.
// Its zero value is ready, and it is safe for concurrent use.
type unbrought struct {
	mu  sync.Mutex
	all map[*waitingCommitment]struct{}
}

type waitingCommitment struct {
	commitment *wire.ResultCommitment
	signed     *wire.Signed
	since      time.Time
}

func (u *unbrought) add(c *waitingCommitment) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.all == nil {
		u.all = map[*waitingCommitment]struct{}{}
	}
	u.all[c] = struct{}{}
}

func (u *unbrought) remove(c *waitingCommitment) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.all, c)
}

// oldest returns some of the commitments that have waited for so long and that the ledger lacks, one for each seat of a tally.
func (u *unbrought) oldest(v *ledger.View, most int, waited time.Duration) (commitments []*wire.Signed, _ error) {
	u.mu.Lock()
	waiting := slices.Collect(maps.Keys(u.all))
	u.mu.Unlock()
	slices.SortFunc(waiting, func(a, b *waitingCommitment) int { return a.since.Compare(b.since) })
	taken := map[seatInTally]bool{}
	for _, c := range waiting {
		if len(commitments) == most || time.Since(c.since) < waited {
			break
		}
		form, err := v.FormToCommit(c.commitment, c.signed.Author)
		if err != nil {
			return nil, err
		}
		if form == nil {
			continue // its submission is not saved yet
		}
		first, err := v.FirstCommitment(form) // the last block may have brought it
		if err != nil {
			return nil, err
		}
		if from := (seatInTally{form.Tally.Number, form.Enrolment.Seat}); first == nil && !taken[from] {
			commitments, taken[from] = append(commitments, c.signed), true
		}
	}
	return commitments, nil
}

// BringCommitments returns the entry with which this member ends a block that it proposes, or nil if it needs none.
func (w *Worker) BringCommitments() []byte {
	vouch := new(wire.Vouch)
	err := w.Replica.ReadCached(func(v *ledger.View) (err error) {
		vouch.Commitments, err = w.unbrought.oldest(v, mostBrought, 0)
		return err
	})
	if err != nil || len(vouch.Commitments) == 0 {
		return nil // a member that cannot read its state runs no block
	}
	return wire.Encode(w.key.SignEntry(w.trust.ID, w.Replica.VouchEntry(vouch)))
}

// reviewCommitments posts a few of those that no proposer has brought. That wakes a ledger at rest, as it is when all who owe a report are absent.
func (r *reviewer) reviewCommitments(v *ledger.View) error {
	if !r.overdue.lapsed() {
		return nil
	}
	overdue, err := r.unbrought.oldest(v, mostOverdue, resendAfter)
	if len(overdue) > 0 {
		r.overdue = r.commitments.vouches.add(&wire.Vouch{Commitments: overdue})
	}
	return err
}
