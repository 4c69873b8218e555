// Package membership keeps a member in step with the roster: who its peers are, when it must sign a
// handover, and when it has left and must stop. It also reports members that sign twice.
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
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// farewellBlocks is the least that a retired member stays a peer. It votes for consensus.Lag of them.
	farewellBlocks = 16
)

// ErrRetired is why a member stops once the roster can do without it.
var ErrRetired = errors.New("this member has been replaced or removed, and stops; destroy its identity key, which still gives its old key shares")

// Peers is the links to the other members, which a [mesh.Mesh] provides.
type Peers interface {
	// Meet makes these the peers.
	Meet(consortium []byte, members []*wire.Member) error
	// Receive returns what a message on a peer's stream says, and whose word that is.
	Receive(from []byte, message *wire.GossipMessage) (_ *wire.GossipMessage, author []byte)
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
	// independent is the newest epoch since whose handover this member has fetched what the members that left might alone have held.
	independent atomic.Uint32
	// dependent is an epoch for which it has found that it may need them, or 0. Those are peers only then, since their keys may leak later.
	dependent atomic.Uint32
	changed   chan struct{} // nudged when either changes
	released  bool          // this member has left, and an earlier start was released
}

// Open adds the handovers on this member's disk to its trust file, and links the mesh to the newest roster.
func Open(c Config) (*Tracker, error) {
	trust, err := c.Replica.Trust.Resume(filepath.Join(c.Dir, identity.KeptTrust))
	if err != nil {
		return nil, err
	}
	trust, err = withLedgers(trust, c.Replica.Membership().Handovers)
	if err != nil {
		return nil, err
	}
	t := &Tracker{Config: c, trust: trust, changed: make(chan struct{}, 1)}
	if err := t.recallReleases(); err != nil {
		return nil, err
	}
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

// Count returns how many [Tracker.Member] knows.
func (t *Tracker) Count() int { return len(*t.members.Load()) }

// Learn saves a peer's handovers for the next start, and reports whether they lead to a newer roster.
// False handovers are that peer's lie, and no error.
func (t *Tracker) Learn(handovers []*wire.Handover) (newer bool, _ error) {
	trust, err := t.trust.Extend(handovers)
	if err != nil || trust == t.trust {
		return false, nil
	}
	return true, identityfile.WriteTrust(trust, filepath.Join(t.Dir, identity.KeptTrust))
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
	case t.released:
		return nil, ErrRetired
	default:
		return t.trust.Card(self), nil // the ledger may be waiting for its last votes, and the others for its blobs
	}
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
		members = append(members, membership.Newcomers...)
		if t.Replica.Head().Height < roster.SinceHeight+farewellBlocks || (t.dependent.Load() == roster.Epoch && t.independent.Load() < roster.Epoch) {
			members = append(members, trust.Left()...)
		}
	} else if roster.Epoch+1 == trust.Epoch() && membership.Reconfiguration != nil {
		members = append(members, trust.Left()...) // a handover can be known before its block is decided, which may need these
	}
	for i, member := range members {
		members[i] = &wire.Member{Id: member.Id, Card: trust.Card(member)}
	}
	t.members.Store(&members)
	if node := t.node.Load(); node != nil {
		node.Meet(t.peers())
	}
	return t.Peers.Meet(t.Replica.Trust.ID, t.peers())
}

func (t *Tracker) peers() []*wire.Member {
	isSelf := func(member *wire.Member) bool { return bytes.Equal(member.Card.Key, t.Key.Public()) }
	return slices.DeleteFunc(slices.Clone(*t.members.Load()), isSelf)
}

// Follow keeps this member's links in step with the ledger.
func (t *Tracker) Follow(ctx context.Context) {
	for trust := t.trust; ctx.Err() == nil; {
		advanced, membership := t.Replica.Advanced(), t.Replica.Membership()
		newer, err := withLedgers(trust, membership.Handovers)
		if err == nil && newer != trust {
			t.Log.Info("the members have changed", "roster", newer.Epoch(), "height", membership.Roster.SinceHeight)
			trust, err = newer, identityfile.WriteTrust(newer, filepath.Join(t.Dir, identity.KeptTrust))
		}
		if err == nil {
			err = t.meet(trust)
		}
		if err != nil {
			t.Fail(err)
		}
		select {
		case <-t.changed:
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
		wait.On(ctx, advanced)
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
