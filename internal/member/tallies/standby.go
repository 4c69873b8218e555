package tallies

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A score needs only a quorum of members to check its reports and decrypt their sum. So for each tally the other
// members, in rotation, may stand by: they store its reports unread, vouch for nothing, and make no share.
// That saves a quarter of their work. Only a busy member does so, since the score then waits for the
// slowest of nine members and not for the ninth of twelve.
//
// If the others are late, a member on standby steps in, and reads from its disk what it then has to check.
// Standing by is no risk to a score: such a member is to the ledger what a slow one is.

const (
	// standbyPatience is how long the others have to make a report count, or to publish a sealed tally. It is about
	// twice what that takes them, and ends only after standbyBlocks, since a slow ledger is not their fault.
	standbyPatience = time.Second
	standbyBlocks   = 4
	// A member steps in after so many times its patience, even if there were no blocks or it has no core to spare.
	longestStandby = 3
	// Stepping in costs more than working from the start. So for neededFor afterwards, only a member that is full stands by.
	neededFor = 5 * time.Second

	// A member counts on no peer that has been silent for so long, or is so many blocks behind.
	peerSilence = 1500 * time.Millisecond
	peerLag     = 3
	// Nor does it count on one that has sent it a false share within this time.
	distrustFor = time.Minute

	// maxUnreadBytes bounds a report that is stored unread. Its sender could be filling this member's disk.
	maxUnreadBytes = wire.SlotBytes
)

// placeOf returns how many members that are present come before one in a tally's rotation. A member that
// is not on the roster has the first place, so it leaves nothing to others.
func placeOf(roster *wire.Roster, self uint32, tally uint64, isPresent func(member uint32) bool) (before int) {
	first := len(roster.Members) - int(tally%uint64(len(roster.Members)))
	for _, m := range slices.Concat(roster.Members[first:], roster.Members[:first]) {
		if m.Id == self {
			return before
		}
		if isPresent(m.Id) {
			before++
		}
	}
	return 0
}

// isStandby reports whether a quorum of members come before a place.
func isStandby(roster *wire.Roster, place int) bool {
	return place >= identity.Quorum(len(roster.Members))
}

// takePlace decides what this member leaves to the others. It is for when it first has to do with a tally.
func (w *Worker) takePlace(d *tallyState) {
	roster, height := w.Replica.Roster(), w.Replica.Head().Height
	d.place = placeOf(roster, w.Replica.Self(), d.number, func(member uint32) bool {
		heard, theirs := w.Replica.Heard(member)
		lied, _ := w.falseShares.Load(member)
		liedAt, _ := lied.(time.Time)
		return time.Since(heard) < peerSilence && theirs+peerLag > height && time.Since(liedAt) > distrustFor
	})
	d.idle = w.load.checking() < idleBelow
	d.standby = isStandby(roster, d.place) && w.load.wantsStandby(w.Cores)
}

// storeUnread stores a hospital's own report without checking it, if this member stands by for its tally.
// If it returns false, the report must be taken in the ordinary way.
func (w *Worker) storeUnread(caller []byte, a *arrival) (stored bool, _ error) {
	t := a.form.Tally
	if t.Dropped != nil || t.Result != nil || (t.Seal != nil && !inSeal(t.Seal, a.seat(), a.hash)) {
		return false, nil
	}
	if !bytes.Equal(caller, a.signed.Author) || len(a.blob) > maxUnreadBytes {
		return false, nil
	}
	d := w.unpublished(t.Number)
	if d == nil || !d.claimUnread(a) {
		return false, nil
	}
	_, err := w.storeAndVouch(d, a)
	return true, err
}

// claimUnread lets each seat have one report stored unread.
func (d *tallyState) claimUnread(a *arrival) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, taken := d.unread[a.seat()]
	a.unread = d.standby && !taken
	if a.unread {
		d.unread[a.seat()] = a.hash
	}
	return a.unread
}

// watchUnread sees to it that reports which have been stored unread come to count, if they are good.
// Their hospitals take this member's acknowledgement for that promise, and do not send them again.
func (w *Worker) watchUnread(d *tallyState, reports map[uint32]blobs.Hash) {
	othersHaveThem := func() bool {
		_ = w.Replica.ReadCached(func(v *ledger.View) error { // if that fails, this member steps in
			t, err := v.Tally(d.number)
			if err != nil {
				return err
			}
			progress, err := v.Progress(d.number)
			for seat := range reports {
				if !isCollecting(t) || (err == nil && ledger.Counted(progress, seat) != nil) {
					delete(reports, seat)
				}
			}
			return err
		})
		return len(reports) == 0
	}
	if !w.awaitOthers(d, othersHaveThem) {
		return
	}
	for seat, hash := range reports {
		if w.fetching.Acquire(d.needed, 1) != nil {
			return
		}
		go func() {
			defer w.fetching.Release(1)
			if err := w.fetchReport(d.needed, d.id, &wire.Candidate{Hash: hash[:]}); err != nil {
				w.Log.Debug("checking a report that was stored unread", "tally", d.number, "error", err)
			}
			d.mu.Lock()
			defer d.mu.Unlock()
			delete(d.unread, seat) // so that the reviews fetch it, if it failed and others vouch for it
		}()
	}
}

// awaitOthers gives the other members time to do without this one, for as long as it stands by for a tally.
// It reports whether this member is needed after all, and then it no longer stands by.
func (w *Worker) awaitOthers(d *tallyState, done func() bool) (needed bool) {
	for began, height := time.Now(), w.Replica.Head().Height; d.standsBy(); {
		if !wait.For(d.needed, reviewEvery) || done() {
			return false
		}
		patience := standbyPatience
		if _, slack := w.load.slack(); w.load.isFull(w.Cores) {
			patience = longestStandby * (patience + 2*slack)
		} else if w.Replica.Head().Height < height+standbyBlocks {
			patience *= longestStandby
		}
		if time.Since(began) >= patience {
			d.stepIn()
			w.load.noteNeeded()
		}
	}
	return true
}

func (d *tallyState) standsBy() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.standby
}

func (d *tallyState) stepIn() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.standby {
		steppedIn.Inc()
	}
	d.standby = false
}
