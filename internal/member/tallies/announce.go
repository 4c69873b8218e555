package tallies

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/fragments"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A quorum has vouched for a submission two blocks before any hospital could be shown that it is saved. Members tell hospitals at once,
// so that their commitments are ready for the very next block. Any of this may be lost: a hospital then starts on the saved tally.

const (
	// announcedFor is how long a member keeps an announcement.
	announcedFor = 5 * time.Second
	// mostAnnounced bounds those, and each peer's signatures on any that this member has yet to make.
	mostAnnounced = 256
	// mostWideSeats bounds the seats of those on wide panels. A hospital there starts only a few early, but would read and check a whole burst.
	mostWideSeats = 512
	// savePatience is how long a hospital's request about an announced submission waits for this member to catch up with it.
	savePatience = 2 * time.Second
)

var errNotSavedYet = link.Busy("this submission is not saved yet", 0)

// announcements gathers members' signatures. Its zero value is ready, and it is safe for concurrent use.
type announcements struct {
	changed  wait.Latest[struct{}] // when this member has made another
	complete wait.Latest[uint64]   // how many have had a quorum

	mu    sync.Mutex
	own   []*announcement                          // the oldest first
	ahead map[uint32][]*wire.AnnouncementSignature // by peer, unchecked
}

type announcement struct {
	*wire.Announcement
	digest []byte
	made   time.Time
	roster *wire.Roster

	heard  []uint32 // each member gets one check
	good   []*wire.Endorsement
	number uint64 // its place among those that are complete, from 1
}

// announce signs that this member vouches for a submission, and that the rules would save it now.
func (w *Worker) announce(ref *wire.OfferRef) {
	if ref.Proof == nil || isLarge(ref.Proof) {
		return
	}
	a, nowMs := &announcement{made: time.Now()}, w.Replica.Present().AgreedMs
	isNew, _ := replica.Get(w.Replica, func(v *ledger.View) (bool, error) { // a refusal is the ledger's to give
		request, err := v.CheckSubmission(ref.Submission)
		if err != nil {
			return false, err
		}
		a.Announcement, err = v.Announcement(ref, request, nowMs)
		if err != nil || a.Announcement == nil {
			return false, err
		}
		a.roster, err = v.Roster()
		if err != nil || w.limits.announced.Take(a.Tally.Team, 1) > 0 {
			return false, err
		}
		a.digest = ledger.AnnouncementDigest(w.trust.ID, a.Announcement)
		return w.announcements.add(v, a), nil
	})
	if !isNew {
		return
	}
	own := &wire.AnnouncementSignature{Digest: a.digest, Signature: ed25519.Sign(w.key.Signer(), a.digest)}
	w.Peers.Broadcast(&wire.GossipMessage{Is: &wire.GossipMessage_Announcement{Announcement: own}})
	w.TakeAnnouncement(w.Replica.Self(), own)
}

// add keeps an announcement, unless its team has another that is not saved yet. The two could be racing for its last place.
func (all *announcements) add(v *ledger.View, a *announcement) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.own = slices.DeleteFunc(all.own, func(old *announcement) bool { return time.Since(old.made) > announcedFor })
	isRival := func(old *announcement) bool {
		if old.Tally.Team != a.Tally.Team {
			return false
		}
		_, err := v.Submission(old.Tally.Id)
		return err != nil
	}
	if len(all.own) == mostAnnounced || (a.isWide() && all.wideSeats() >= mostWideSeats) || slices.ContainsFunc(all.own, isRival) {
		return false
	}
	all.own = append(all.own, a)
	all.changed.Set(struct{}{})
	for peer, signatures := range all.ahead {
		if i := slices.IndexFunc(signatures, a.isSignedIn); i >= 0 {
			all.count(a, peer, signatures[i])
		}
	}
	return true
}

func (a *announcement) isWide() bool { return len(a.Seats) > fragments.Crowd }

// wideSeats needs the lock.
func (all *announcements) wideSeats() (seats int) {
	for _, a := range all.own {
		if a.isWide() {
			seats += len(a.Seats)
		}
	}
	return seats
}

func (a *announcement) isSignedIn(s *wire.AnnouncementSignature) bool {
	return bytes.Equal(a.digest, s.Digest)
}

// TakeAnnouncement takes a member's signature, which may come before this member has had the submission.
func (w *Worker) TakeAnnouncement(from uint32, s *wire.AnnouncementSignature) {
	if len(s.GetDigest()) != wire.HashSize || len(s.Signature) != ed25519.SignatureSize {
		return
	}
	all := &w.announcements
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, a := range slices.Backward(all.own) {
		if a.isSignedIn(s) {
			all.count(a, from, s)
			return
		}
	}
	held := append(all.ahead[from], &wire.AnnouncementSignature{Digest: s.Digest, Signature: s.Signature})
	lists.Put(&all.ahead, from, held[max(len(held)-mostAnnounced, 0):])
}

// count needs the lock. An announcement does not change once it is complete.
func (all *announcements) count(a *announcement, from uint32, s *wire.AnnouncementSignature) {
	member := identity.MemberByID(a.roster, from)
	if a.number != 0 || member == nil || slices.Contains(a.heard, from) {
		return
	}
	a.heard = append(a.heard, from)
	if identity.VerifyDigest(member.Card.Key, a.digest, s.Signature) {
		a.good = append(a.good, &wire.Endorsement{Member: from, Signature: s.Signature})
	}
	if len(a.good) == identity.Quorum(len(a.roster.Members)) {
		slices.SortFunc(a.good, func(x, y *wire.Endorsement) int { return cmp.Compare(x.Member, y.Member) })
		before, _ := all.complete.Get()
		a.number = before + 1
		all.complete.Set(a.number)
	}
}

// between returns the announcements that were completed after the one with the first number, up to that with the second.
func (all *announcements) between(after, last uint64) (found []*wire.Announced) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, a := range all.own {
		if after < a.number && a.number <= last {
			found = append(found, &wire.Announced{Announcement: a.Announcement, Endorsements: a.good})
		}
	}
	return found
}

// find returns the tally that this member has announced with an id, or nil.
func (all *announcements) find(id []byte) *wire.Tally {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, a := range all.own {
		if bytes.Equal(a.Tally.Id, id) && time.Since(a.made) <= announcedFor {
			return a.Tally
		}
	}
	return nil
}

// Announcements returns a function for one goroutine. Each call of that gives the announcements that a quorum has signed since the last,
// if the hospital may fetch their models, and a channel that is closed when there may be more.
func (w *Worker) Announcements(hospital string) func() ([]*wire.Announced, <-chan struct{}) {
	given, _ := w.announcements.complete.Get()
	return func() ([]*wire.Announced, <-chan struct{}) {
		last, changed := w.announcements.complete.Get()
		news := w.announcements.between(given, last)
		given = last
		return slices.DeleteFunc(news, func(a *wire.Announced) bool {
			return w.Replica.ReadCached(func(v *ledger.View) error { return v.MayFetchModel(a.Announcement.Tally, hospital) }) != nil
		}), changed
	}
}

// AnnouncedTally returns the tally of a submission that this member has announced or saved, if a hospital may fetch its model.
func (w *Worker) AnnouncedTally(ctx context.Context, id []byte, hospital string) (*wire.Tally, error) {
	for impatient := time.After(savePatience); ; {
		_, announced := w.announcements.changed.Get()
		advanced, t := w.Replica.Advanced(), w.announcements.find(id)
		err := w.Replica.ReadCached(func(v *ledger.View) error {
			if t == nil {
				t, _ = v.Submission(id)
			}
			if t == nil {
				return nil
			}
			return v.MayFetchModel(t, hospital)
		})
		if err != nil || t != nil {
			return t, err
		}
		select {
		case <-announced:
		case <-advanced:
		case <-impatient:
			return nil, errNotSavedYet
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// awaitSaved returns the number of the tally for which a commitment was made before it had one. That may never be saved,
// so the wait must end. But it outlasts this member's own vouches for submissions so far, however slow the blocks are.
func (w *Worker) awaitSaved(ctx context.Context, commitment *wire.ResultCommitment) (number uint64, _ error) {
	var ordered <-chan struct{} // nil until the patience is over
	for impatient, offered := time.After(savePatience), w.vouches.offered(); ; {
		advanced := w.Replica.Advanced()
		err := w.Replica.ReadCached(func(v *ledger.View) (err error) {
			number, err = v.TallyOfCommitment(commitment)
			return err
		})
		if err != nil || number != 0 {
			return number, err
		}
		select {
		case <-advanced:
		case <-impatient:
			ordered = offered
		case <-ordered:
			return 0, errNotSavedYet
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}
