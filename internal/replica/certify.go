package replica

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/checkpoint"
	"github.com/tallyboard/tallyboard/internal/identity"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// window is how many blocks ahead of a quorum, or behind it, a member can be and still certify.
const window = 32

// endorsement is a member's signature at some height. It may arrive before this member has
// the checkpoint to check it against.
type endorsement struct {
	*wire.SignedHeight
	checked, good bool
}

// advance makes the database's present content the latest state, and signs it.
func (r *Replica) advance(at *wire.Checkpoint) error {
	snapshot, err := r.DB.Snapshot()
	if err != nil {
		return err
	}
	own := &wire.SignedHeight{Height: at.Height, Signature: checkpoint.Sign(r.Key, at)}
	r.mu.Lock()
	r.recent = append(r.recent, &state{at: at, snapshot: snapshot})
	if len(r.recent) > window {
		r.recent[0].snapshot.Release()
		r.recent = slices.Delete(r.recent, 0, 1)
	}
	r.endorse(r.self, &endorsement{SignedHeight: own, checked: true, good: true})
	r.mu.Unlock()

	r.Peers.Broadcast(&wire.Note{Is: &wire.Note_Endorsement{Endorsement: own}})
	r.advanced.fire()
	return nil
}

// Run repeats this member's latest signature until ctx ends, for peers that have restarted or missed it.
func (r *Replica) Run(ctx context.Context) {
	for tick := time.Tick(time.Second); ; {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		r.mu.Lock()
		own := r.endorsements[r.self]
		latest := own[len(own)-1].SignedHeight
		r.mu.Unlock()
		r.Peers.Broadcast(&wire.Note{Is: &wire.Note_Endorsement{Endorsement: latest}})
	}
}

// Endorsed takes a peer's signature on its checkpoint.
func (r *Replica) Endorsed(from uint32, signed *wire.SignedHeight) {
	if len(signed.GetSignature()) != ed25519.SignatureSize {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.endorse(from, &endorsement{SignedHeight: signed})
}

func (r *Replica) endorse(from uint32, e *endorsement) {
	if r.closed || r.endorsementAt(from, e.Height) != nil {
		return
	}
	held := append(r.endorsements[from], e)
	r.endorsements[from] = held[max(len(held)-window, 0):]

	i := slices.IndexFunc(r.recent, func(s *state) bool { return s.at.Height == e.Height })
	if i < 0 || r.certified != nil && r.certified.at.Height >= e.Height {
		return
	}
	s := r.recent[i]
	if s.certificate = r.certify(s.at); s.certificate == nil || !s.snapshot.Retain() {
		return
	}
	if r.certified != nil {
		r.certified.snapshot.Release()
	}
	r.certified = s
	r.settlePoll()
	r.proved.fire()
}

// Behind returns how many blocks this member lacks that some honest member has run.
func (r *Replica) Behind() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	var heights []uint64
	for _, held := range r.endorsements {
		heights = append(heights, held[len(held)-1].Height)
	}
	head := r.latest().at.Height
	return max(Assured(heights, identity.Faulty(len(r.roster.Members))), head) - head
}

// Assured returns the greatest height that some honest member has reached, given each one's claim.
func Assured(heights []uint64, faulty int) uint64 {
	if len(heights) <= faulty {
		return 0
	}
	return slices.Sorted(slices.Values(heights))[len(heights)-1-faulty]
}

func (r *Replica) endorsementAt(member uint32, height uint64) *endorsement {
	for _, e := range slices.Backward(r.endorsements[member]) {
		if e.Height == height {
			return e
		}
	}
	return nil
}

// certify returns a certificate for at, or nil if too few members have signed it.
func (r *Replica) certify(at *wire.Checkpoint) *wire.Certificate {
	certificate := &wire.Certificate{Checkpoint: at}
	for _, member := range r.roster.Members {
		e := r.endorsementAt(member.Id, at.Height)
		if e == nil {
			continue
		}
		if !e.checked {
			e.checked, e.good = true, checkpoint.SignedBy(member, at, e.Signature)
		}
		if e.good {
			certificate.Endorsements = append(certificate.Endorsements, &wire.Endorsement{Member: member.Id, Signature: e.Signature})
		}
		if len(certificate.Endorsements) == identity.Quorum(len(r.roster.Members)) {
			return certificate
		}
	}
	return nil
}
