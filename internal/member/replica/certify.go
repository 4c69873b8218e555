package replica

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// window is how many recent states, and recent signatures from each peer, a replica keeps. It can make
// a certificate only while it is within that many blocks of a quorum.
const window = 32

// restAfter is how long a certificate waits to be stored with the next block.
const restAfter = 500 * time.Millisecond

// endorsement is a member's signature on a checkpoint, which may be one that this member has not
// reached. It is checked only if a certificate needs it.
type endorsement struct {
	*wire.SignedCheckpoint
	checked, good bool
}

func (e *endorsement) statement() *wire.Statement {
	return &wire.Statement{Text: wire.Encode(e.Checkpoint), Signature: e.Signature}
}

// advance makes the database's present content the latest state, and announces it.
func (r *Replica) advance(at *wire.Checkpoint, writes []merkle.Write) error {
	snapshot, err := r.DB.Snapshot()
	if err != nil {
		return err
	}
	membership, err := r.readMembership(at, snapshot)
	if err != nil {
		snapshot.Release()
		return err
	}
	own := &wire.SignedCheckpoint{Checkpoint: at, Signature: checkpoint.Sign(r.Key, at)}
	latest := &state{at: at, snapshot: snapshot, memo: newMemo(snapshot, writes, r.lastMemo), membership: membership, written: recordKeys(writes)}
	r.lastMemo = latest.memo
	r.mu.Lock()
	r.recent = append(r.recent, latest)
	if len(r.recent) > keptMemos {
		r.recent[len(r.recent)-1-keptMemos].memo.empty()
	}
	if len(r.recent) > window {
		r.recent[0].snapshot.Release()
		r.recent = slices.Delete(r.recent, 0, 1)
	}
	r.own = own
	announcement := r.announce()
	r.mu.Unlock()

	r.Peers.Broadcast(announcement)
	r.advanced.Fire()
	return nil
}

// announce counts this member's latest signature, and returns it for the peers. One that abstains gives them the checkpoint alone. It needs mu.
func (r *Replica) announce() *wire.GossipMessage {
	own := r.own
	if r.abstaining {
		own = &wire.SignedCheckpoint{Checkpoint: own.Checkpoint}
	} else {
		r.endorse(r.latest().membership.self, &endorsement{SignedCheckpoint: own, checked: true, good: true})
	}
	return &wire.GossipMessage{Is: &wire.GossipMessage_Endorsement{Endorsement: own}}
}

// Run repeats this member's latest signature until ctx ends, for peers that have restarted or missed it.
// It also stores the last certificate once the ledger has come to rest.
func (r *Replica) Run(ctx context.Context) {
	rest := time.NewTimer(restAfter)
	defer rest.Stop()
	for tick, certified := time.Tick(time.Second), r.Certified(); ; {
		select {
		case <-tick:
		case <-certified:
			certified = r.Certified()
			rest.Reset(restAfter)
			continue
		case <-rest.C:
			_ = r.StoreCertificate() // a failed write ends the process, unless the database is closed
			continue
		case <-ctx.Done():
			return
		}
		r.mu.Lock()
		announcement := r.announce()
		r.mu.Unlock()
		r.Peers.Broadcast(announcement)
	}
}

// Endorsed takes a peer's checkpoint, which has its signature unless it abstains.
func (r *Replica) Endorsed(from uint32, signed *wire.SignedCheckpoint) {
	if signed.GetCheckpoint() == nil || proto.Size(signed.Checkpoint) > ledger.MaxStatementBytes {
		return
	}
	differs := r.IsOfOtherHistory(signed.Checkpoint)
	if differs {
		r.showDifference(from, signed.Checkpoint)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	heard := sighting{time.Now(), signed.Checkpoint.Height, r.heard[from].differed}
	if differs {
		heard.differed = heard.at
	}
	r.heard[from] = heard
	// One of another generation is neither a sign that this member is behind, nor half of a double signing.
	if len(signed.Signature) == ed25519.SignatureSize && bytes.Equal(signed.Checkpoint.Generation, r.generation.At(signed.Checkpoint.Height).ID()) {
		r.endorse(from, &endorsement{SignedCheckpoint: signed})
	}
}

type sighting struct {
	at       time.Time
	height   uint64
	differed time.Time // see IsOfOtherHistory
}

// Heard returns when a peer last sent its signature, and the height that it claimed. Both are zero if it never has.
func (r *Replica) Heard(member uint32) (time.Time, uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.heard[member].at, r.heard[member].height
}

func (r *Replica) endorse(from uint32, e *endorsement) {
	if r.closed {
		return
	}
	height := e.Checkpoint.Height
	if first := r.endorsementAt(from, height); first != nil {
		if !proto.Equal(first.SignedCheckpoint, e.SignedCheckpoint) {
			r.compare(from, first, e)
		}
		return
	}
	held := append(r.endorsements[from], e)
	r.endorsements[from] = held[max(len(held)-window, 0):]

	i := slices.IndexFunc(r.recent, func(s *state) bool { return s.at.Height == height })
	if i < 0 || (r.certified != nil && r.certified.at.Height >= height) {
		return
	}
	s := r.recent[i]
	s.certificate = r.certify(s, s.membership.Roster.Members)
	if s.certificate == nil || !s.snapshot.Retain() {
		return
	}
	if r.certified != nil {
		r.certified.snapshot.Release()
		r.wakeWatchers(r.certified.at.Height, height)
	}
	r.certified = s
	r.settlePoll()
	r.proved.Fire()
}

// compare takes a member's second checkpoint at one height, and reports each such pair until one is proof. If the member
// has not signed the first, the second takes that one's place. It could otherwise hide any number behind it.
func (r *Replica) compare(from uint32, first, second *endorsement) {
	member := identity.ByID(identity.PastAndPresent(r.latest().membership.Roster), from)
	signed := func(e *endorsement) bool {
		return member != nil && bytes.Equal(e.Checkpoint.Consortium, r.Trust.ID) && checkpoint.SignedBy(member, e.Checkpoint, e.Signature)
	}
	switch {
	case slices.Contains(r.caught, from):
	case !signed(first):
		*first = *second
	case !proto.Equal(first.Checkpoint, second.Checkpoint):
		if signed(second) {
			r.caught = append(r.caught, from)
		}
		r.Caught(&wire.DoubleSigning{Member: from, First: first.statement(), Second: second.statement()})
	}
}

// Behind returns how many blocks this member lacks that some honest member has run.
func (r *Replica) Behind() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	var heights []uint64
	members := r.latest().membership.Roster.Members
	for _, member := range members {
		if held := r.endorsements[member.Id]; len(held) > 0 {
			heights = append(heights, held[len(held)-1].Checkpoint.Height)
		}
	}
	head := r.latest().at.Height
	return max(Assured(heights, identity.Faulty(len(members))), r.floor, head) - head
}

// Assured returns the (f+1)th greatest of the members' claimed heights, which some honest member must have reached.
func Assured(heights []uint64, faulty int) uint64 {
	if len(heights) <= faulty {
		return 0
	}
	return slices.Sorted(slices.Values(heights))[len(heights)-1-faulty]
}

func (r *Replica) endorsementAt(member uint32, height uint64) *endorsement {
	for _, e := range slices.Backward(r.endorsements[member]) {
		if e.Checkpoint.Height == height {
			return e
		}
	}
	return nil
}

// certify returns a certificate for a state, or nil if too few members have signed it. It takes the first of the roster's members that have.
func (r *Replica) certify(s *state, members []*wire.Member) *wire.Certificate {
	at := s.at
	// A proof of the base names no recovery, so a hospital that has lost its memory would go on as if there had been none.
	if len(r.generation) > 0 && at.Height <= r.generation.BaseHeight() {
		return nil
	}
	certificate := &wire.Certificate{Checkpoint: at, Handovers: s.membership.Handovers, Recoveries: r.generation.At(at.Height)}
	for _, member := range members {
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
		if len(certificate.Endorsements) == identity.Quorum(len(members)) {
			return certificate
		}
	}
	return nil
}
