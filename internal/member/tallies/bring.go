package tallies

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A hospital sends its commitment to every member, so whoever proposes the next block has it already, and brings it.
// No member passes it to another, and a block holds one copy. If that proposer is dead or leaves it out, the next one brings it.

const (
	// mostBrought commitments take three quarters of [form.MaxEntryBytes] at most.
	mostBrought = 1000
	// mostOverdue is small, since every member would post the same ones, and just when blocks are slow. Among many members they always are.
	mostOverdue, overdueCrowdings = 8, 60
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
	lists.Put(&u.all, c, struct{}{})
}

func (u *unbrought) remove(c *waitingCommitment) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.all, c)
}

func (u *unbrought) inOrder() []*waitingCommitment {
	u.mu.Lock()
	waiting := slices.Collect(maps.Keys(u.all))
	u.mu.Unlock()
	slices.SortFunc(waiting, func(a, b *waitingCommitment) int { return a.since.Compare(b.since) })
	return waiting
}

// oldest returns some of the commitments that have waited for so long and that the ledger lacks, one for each seat of a tally.
func (u *unbrought) oldest(v *ledger.View, most int, waited time.Duration) (commitments []*wire.Signed, _ error) {
	taken := map[seatInTally]bool{}
	for _, c := range u.inOrder() {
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

// early returns commitments on submissions that this member has announced and that are not saved, one for each seat.
// A hospital commits only after a quorum has vouched, so as a rule the next block saves those.
func (w *Worker) early(v *ledger.View) (commitments []*wire.Signed, _ error) {
	taken := map[string]bool{}
	for _, c := range w.unbrought.inOrder() {
		t, name := w.announcements.find(c.commitment.TallyId), string(c.commitment.TallyId)+string(c.signed.Author)
		if t == nil || taken[name] || len(commitments) == mostBrought {
			continue
		}
		number, err := v.TallyOfCommitment(c.commitment)
		if err != nil {
			return nil, err
		}
		if number == 0 && fitsAnnounced(v, t, c) {
			commitments, taken[name] = append(commitments, c.signed), true
		}
	}
	return commitments, nil
}

func fitsAnnounced(v *ledger.View, t *wire.Tally, c *waitingCommitment) bool {
	hospital, err := v.HospitalName(c.signed.Author)
	if err != nil {
		return false
	}
	form, err := v.Form(t, hospital)
	return err == nil && form.CheckCommitment(c.commitment, c.signed.Author) == nil
}

// BringCommitments returns the entries with which this member ends a block that it proposes.
// Early commitments have one of their own, which is refused if the block does not save their submissions after all.
func (w *Worker) BringCommitments() (entries [][]byte) {
	var saved, early []*wire.Signed
	err := w.Replica.ReadCached(func(v *ledger.View) (err error) {
		saved, err = w.unbrought.oldest(v, mostBrought, 0)
		if err == nil {
			early, err = w.early(v)
		}
		return err
	})
	for _, commitments := range [][]*wire.Signed{saved, early} {
		if err == nil && len(commitments) > 0 { // a member that cannot read its state runs no block
			entries = append(entries, wire.Encode(w.key.SignEntry(w.trust.ID, w.Replica.VouchEntry(&wire.Vouch{Commitments: commitments}))))
		}
	}
	return entries
}

// reviewCommitments posts a few of those that no proposer has brought. That wakes a ledger at rest, as it is when all who owe a report are absent.
func (r *reviewer) reviewCommitments(v *ledger.View) error {
	if !r.overdue.lapsed() {
		return nil
	}
	overdue, err := r.unbrought.oldest(v, mostOverdue, resendAfter+overdueCrowdings*consensus.Crowding(len(r.Replica.Roster().Members)))
	if len(overdue) > 0 {
		r.overdue = r.commitments.vouches.add(&wire.Vouch{Commitments: overdue})
	}
	return err
}
