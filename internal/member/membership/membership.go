// Package membership keeps a member in step with the roster: who its peers are, when it must sign a
// handover, and when it has been replaced and must stop. It also reports members that sign twice.
package membership

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/submitter"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// keptTrust is a copy of the trust file with every handover that this member has seen.
	keptTrust = "trust.json"
	// farewellBlocks is how long a retired member stays a peer. It votes for consensus.Lag of them.
	farewellBlocks = 16
	// stillFor is how long a member's ledger stands still before it asks a peer whether it has been replaced.
	stillFor = 10 * time.Second
)

// ErrRetired is why a member stops once the roster can do without it.
var ErrRetired = errors.New("this member has been replaced, and stops; destroy its identity key, which still gives its old key shares")

// Peers is the links to the other members, which a [mesh.Mesh] provides.
type Peers interface {
	// Meet makes these the peers.
	Meet([]*wire.Member) error
	// Sources returns the peers that are on a roster.
	Sources(*wire.Roster) []mesh.Source
}

// Config is what a tracker needs.
type Config struct {
	Dir       string // the member's data folder
	Key       *identity.Key
	Replica   *replica.Replica
	Peers     Peers
	Submitter *submitter.Submitter
	Log       *slog.Logger
	// Fail stops the member.
	Fail func(error)
}

// Tracker is safe for concurrent use.
type Tracker struct {
	Config
	trust   *identity.Trust
	members atomic.Pointer[[]*wire.Member] // who may call as a member, with their addresses
	node    atomic.Pointer[consensus.Node] // nil until consensus runs
}

// Open adds the handovers on this member's disk to its trust file, and links the mesh to the newest roster.
func Open(c Config) (*Tracker, error) {
	trust, err := c.Replica.Trust.Resume(filepath.Join(c.Dir, keptTrust))
	if err != nil {
		return nil, err
	}
	trust, err = withLedgers(trust, c.Replica.Membership().Handovers)
	if err != nil {
		return nil, err
	}
	t := &Tracker{Config: c, trust: trust}
	return t, t.meet(trust)
}

// withLedgers adds the handovers of this member's own ledger, which differ from those known before only after a fork.
func withLedgers(trust *identity.Trust, handovers []*wire.Handover) (*identity.Trust, error) {
	trust, err := trust.Extend(handovers)
	if err != nil {
		return nil, fmt.Errorf(`%w; if a restore has lost a change of members or shares, take step 5 of "After a disaster" in the operations guide`, err)
	}
	return trust, nil
}

// Trust returns the trust file, with the handovers that were known at this start.
func (t *Tracker) Trust() *identity.Trust { return t.trust }

// Member returns the peer that has this key, or nil. Peers include whoever is joining or leaving.
func (t *Tracker) Member(key []byte) *wire.Member { return identity.ByKey(*t.members.Load(), key) }

// Learn saves a peer's handovers for the next start, and reports whether they lead to a newer roster.
// False handovers are that peer's lie, and no error.
func (t *Tracker) Learn(handovers []*wire.Handover) (newer bool, _ error) {
	trust, err := t.trust.Extend(handovers)
	if err != nil || trust == t.trust {
		return false, nil
	}
	return true, trust.Write(filepath.Join(t.Dir, keptTrust))
}

// OwnCard returns this member's card. That is nil for a newcomer, whom no roster names yet.
func (t *Tracker) OwnCard() (*wire.Card, error) {
	roster := t.trust.Latest()
	if self := identity.MemberByKey(roster, t.Key.Public()); self != nil {
		return t.trust.Card(self), nil
	}
	self := identity.ByKey(roster.Retired, t.Key.Public())
	switch {
	case self == nil:
		return nil, nil
	case t.IsReleased(t.Key.Public()):
		return nil, ErrRetired
	default:
		return t.trust.Card(self), nil // the ledger may be waiting for its last votes
	}
}

// IsReleased reports whether this member's ledger has retired a key, and is past the last block that it votes for.
func (t *Tracker) IsReleased(key []byte) bool {
	roster := t.Replica.Roster()
	return identity.ByKey(roster.Retired, key) != nil && t.Replica.Head().Height >= roster.SinceHeight+consensus.Lag
}

// AwaitRelease stops a member that was retired while it was away, once f+1 others say that they can do without it.
// Its own ledger may never show that, since they do not stay linked to it.
func (t *Tracker) AwaitRelease(ctx context.Context) {
	trust := t.awaitRetirement(ctx)
	if trust == nil {
		return
	}
	_, err := link.Gather(ctx, t.Peers.Sources(trust.Latest()), t.Replica.Faulty()+1, nil, func(ctx context.Context, source mesh.Source) (struct{}, error) {
		for ok := true; ok; ok = wait.For(ctx, time.Second) {
			if answer, _ := source.GetLastVotes(ctx, new(wire.Empty)); answer.GetReleased() {
				return struct{}{}, nil
			}
		}
		return struct{}{}, ctx.Err()
	})
	if err == nil {
		t.Fail(ErrRetired)
	}
}

// awaitRetirement returns the handovers by which a quorum has retired this member, or nil if ctx ends first.
// One that was paused or cut off for the whole farewell gets no more blocks. So while its ledger stands still, it asks its peers in turn.
func (t *Tracker) awaitRetirement(ctx context.Context) *identity.Trust {
	trust := t.trust
	for turn, height := 0, t.Replica.Head().Height; identity.ByKey(trust.Latest().Retired, t.Key.Public()) == nil; turn++ {
		if !wait.For(ctx, stillFor) {
			return nil
		}
		before, sources := height, t.Peers.Sources(t.Replica.Roster())
		height = t.Replica.Head().Height
		if height > before || len(sources) == 0 {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, stillFor)
		answer, _ := sources[turn%len(sources)].GetLastVotes(asking, new(wire.Empty))
		cancel()
		if newer, err := trust.Extend(answer.GetHandovers()); err == nil {
			trust = newer
		}
	}
	if trust != t.trust {
		if err := t.meet(trust); err != nil { // too few of its own peers may be left to release it
			t.Fail(err)
		}
	}
	return trust
}

// Attach links a consensus node to the peers, now and whenever they change.
func (t *Tracker) Attach(node *consensus.Node) {
	node.Meet(t.peers())
	t.node.Store(node)
}

// meet links this member to the newest roster that it knows of, and to whoever is joining or leaving that.
func (t *Tracker) meet(trust *identity.Trust) error {
	membership, members := t.Replica.Membership(), slices.Clone(trust.Latest().Members)
	if roster := membership.Roster; roster.Epoch == trust.Epoch() {
		if membership.Newcomer != nil {
			members = append(members, membership.Newcomer)
		}
		if roster.Epoch > 0 && membership.Handovers[roster.Epoch-1].Change.Admit != nil && t.Replica.Head().Height < roster.SinceHeight+farewellBlocks {
			members = append(members, roster.Retired[len(roster.Retired)-1])
		}
	} else if retired := trust.Latest().Retired; roster.Epoch+1 == trust.Epoch() && membership.Newcomer != nil && len(retired) > len(roster.Retired) {
		members = append(members, retired[len(retired)-1]) // a handover can be known before its block is decided, which may need this one
	}
	for i, member := range members {
		members[i] = &wire.Member{Id: member.Id, Card: trust.Card(member)}
	}
	t.members.Store(&members)
	if node := t.node.Load(); node != nil {
		node.Meet(t.peers())
	}
	return t.Peers.Meet(t.peers())
}

// Replaced returns the member that left by the last handover known at this start, or nil if none did.
func (t *Tracker) Replaced() *wire.Member {
	epoch, retired := t.trust.Epoch(), t.trust.Latest().Retired
	if epoch == 0 || t.trust.Genesis.Handovers[epoch-1].Change.Admit == nil {
		return nil
	}
	return retired[len(retired)-1]
}

// MeetFormerVoters returns the peers from before the handover of [Tracker.Replaced]. It is for a start, whose own ledger may not have come so far.
// The one that left can then be called until [Tracker.Follow] begins, and gains no right to call.
func (t *Tracker) MeetFormerVoters() ([]mesh.Source, error) {
	peers, left := t.peers(), t.Replaced()
	if identity.ByKey(peers, left.Card.Key) == nil && !bytes.Equal(left.Card.Key, t.Key.Public()) {
		peers = append(peers, &wire.Member{Id: left.Id, Card: t.trust.Card(left)})
	}
	if err := t.Peers.Meet(peers); err != nil {
		return nil, err
	}
	return t.Peers.Sources(t.trust.RosterAt(t.trust.Epoch() - 1)), nil
}

func (t *Tracker) peers() []*wire.Member {
	isSelf := func(member *wire.Member) bool { return bytes.Equal(member.Card.Key, t.Key.Public()) }
	return slices.DeleteFunc(slices.Clone(*t.members.Load()), isSelf)
}

// Follow keeps this member's links in step with the ledger, and stops the member once it is replaced.
func (t *Tracker) Follow(ctx context.Context) {
	for trust := t.trust; ctx.Err() == nil; {
		advanced, membership := t.Replica.Advanced(), t.Replica.Membership()
		newer, err := withLedgers(trust, membership.Handovers)
		if err == nil && newer != trust {
			t.Log.Info("the members have changed", "roster", newer.Epoch(), "height", membership.Roster.SinceHeight)
			trust, err = newer, newer.Write(filepath.Join(t.Dir, keptTrust))
		}
		if err == nil {
			err = t.meet(trust)
		}
		if err != nil {
			t.Fail(err)
		}
		if t.IsReleased(t.Key.Public()) {
			wait.For(ctx, time.Second) // so that its last votes reach everyone
			t.Fail(ErrRetired)
		}
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
}

// HandOver signs each change of roster once that is ready. It does not wait for a read index first,
// because members answer none during a handover. That is safe, since a ready change is never taken back.
func (t *Tracker) HandOver(ctx context.Context) {
	for ctx.Err() == nil {
		advanced, membership := t.Replica.Advanced(), t.Replica.Membership()
		self := identity.MemberByKey(membership.Roster, t.Key.Public())
		if s := membership.Reconfiguration; self != nil && s.GetReady() && !ledger.HasEndorsed(s, self.Id) {
			signature := ed25519.Sign(t.Key.Signer(), identity.HandoverDigest(t.trust.ID, s.Change))
			_ = t.Submitter.Post(&wire.Entry{Step: &wire.Entry_HandOver{HandOver: signature}}).Wait(ctx) // the state shows whether it counted
			continue
		}
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
}

// Expose takes evidence of double signing to the ledger, if the rules would record it. Conflicting
// votes come from consensus, so call [Tracker.Attach] first, and conflicting checkpoints from the map's values.
// Both keep their evidence, since the ledger may be down for long.
func (t *Tracker) Expose(ctx context.Context, checkpoints *sync.Map) {
	for wait.For(ctx, 250*time.Millisecond) {
		caught := t.node.Load().DoubleVotes()
		for _, d := range checkpoints.Range {
			caught = append(caught, d.(*wire.DoubleSigning))
		}
		for _, d := range caught {
			entry := &wire.Entry{Step: &wire.Entry_Expose{Expose: d}}
			if t.Replica.Try(wire.Encode(t.Key.SignEntry(t.trust.ID, entry))) == nil {
				t.Log.Warn("a member signed twice", "member", d.Member, "votes", d.Votes)
				_ = t.Submitter.Post(entry).Wait(ctx) // another member may be first
			}
		}
	}
}
