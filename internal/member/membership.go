package member

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// keptTrust is a copy of the trust file with every handover that this member has seen.
	keptTrust = "trust.json"
	// farewellBlocks is how long a retired member stays a peer. It votes for consensus.Lag of them.
	farewellBlocks = 16
)

var errRetired = errors.New("this member has been replaced, and stops; destroy its identity key, which still gives its old key shares")

// resumeTrust adds the handovers on this member's disk to its trust file.
func (m *member) resumeTrust() (err error) {
	if m.trust, err = m.trust.Resume(m.path(keptTrust)); err == nil {
		m.trust, err = m.trust.Extend(m.replica.Membership().Handovers)
	}
	return err
}

// learn starts the member again if a peer knows of newer members, who may be needed for a quorum.
func (m *member) learn(handovers []*wire.Handover) error {
	newer, err := m.trust.Extend(handovers)
	if err != nil || newer == m.trust {
		return nil // false ones are that peer's lie, and no trouble of ours
	}
	if err := newer.Write(m.path(keptTrust)); err != nil {
		return err
	}
	return fmt.Errorf("the members have changed, and are now roster %d; %w", newer.Epoch(), errStartAgain)
}

// ownCard returns this member's card, or as much of it as a newcomer's settings give.
func (m *member) ownCard() (*wire.Card, error) {
	roster := m.trust.Latest()
	if self := identity.MemberByKey(roster, m.key.Public()); self != nil {
		return m.trust.Card(self), nil
	}
	if self := identity.ByKey(roster.Retired, m.key.Public()); self != nil {
		if m.isReleased(m.key.Public()) {
			return nil, errRetired
		}
		return m.trust.Card(self), nil // the ledger may be waiting for its last votes
	}
	if m.config.APIListen == "" || m.config.LedgerListen == "" {
		return nil, fmt.Errorf("this key is not that of a member of %s; check the key and the trust file, or run \"tallyboard member init --join\" if it is to replace one", m.trust.Genesis.Name)
	}
	return &wire.Card{Name: "newcomer"}, nil
}

// isReleased reports whether this member's ledger has retired a key, and is past the last block that it votes for.
func (m *member) isReleased(key []byte) bool {
	roster := m.replica.Roster()
	return identity.ByKey(roster.Retired, key) != nil && m.replica.Head().Height >= roster.SinceHeight+consensus.Lag
}

// awaitRelease stops a member that starts as a retired one, once f+1 others say that they can do without it.
// Its own ledger may never show that, since they do not stay linked to it.
func (m *member) awaitRelease(ctx context.Context) {
	if identity.ByKey(m.trust.Latest().Retired, m.key.Public()) == nil {
		return
	}
	for released, ok := map[uint32]bool{}, true; ok; ok = sleep(ctx, time.Second) {
		for _, source := range m.mesh.Sources(m.trust.Latest()) {
			ctx, cancel := context.WithTimeout(ctx, partTimeout/5)
			if answer, _ := source.GetLastVotes(ctx, new(wire.Empty)); answer.GetReleased() {
				released[source.ID] = true
			}
			cancel()
			if len(released) > m.faulty() {
				m.fail(errRetired)
			}
		}
	}
}

// meet links this member to the newest roster that it knows of, and to whoever is joining or leaving that.
func (m *member) meet(trust *identity.Trust) error {
	membership, members := m.replica.Membership(), slices.Clone(trust.Latest().Members)
	if roster := membership.Roster; roster.Epoch == trust.Epoch() {
		if membership.Newcomer != nil {
			members = append(members, membership.Newcomer)
		}
		if roster.Epoch > 0 && membership.Handovers[roster.Epoch-1].Change.Admit != nil && m.replica.Head().Height < roster.SinceHeight+farewellBlocks {
			members = append(members, roster.Retired[len(roster.Retired)-1])
		}
	}
	for i, member := range members {
		members[i] = &wire.Member{Id: member.Id, Card: trust.Card(member)}
	}
	m.members.Store(&members)
	if node := m.node.Load(); node != nil {
		node.Meet(m.peers())
	}
	return m.mesh.Meet(m.peers())
}

func (m *member) peers() []*wire.Member {
	isSelf := func(member *wire.Member) bool { return bytes.Equal(member.Card.Key, m.key.Public()) }
	return slices.DeleteFunc(slices.Clone(*m.members.Load()), isSelf)
}

// followMembership keeps this member's links in step with the ledger, and stops the member once it is replaced.
func (m *member) followMembership(ctx context.Context) {
	for trust := m.trust; ctx.Err() == nil; {
		advanced, membership := m.replica.Advanced(), m.replica.Membership()
		newer, err := trust.Extend(membership.Handovers)
		if err == nil && newer != trust {
			m.log.Info("the members have changed", "roster", newer.Epoch(), "height", membership.Roster.SinceHeight)
			trust, err = newer, newer.Write(m.path(keptTrust))
		}
		if err == nil {
			err = m.meet(trust)
		}
		if err != nil {
			m.fail(err)
		}
		if m.isReleased(m.key.Public()) {
			sleep(ctx, resendAfter) // so that its last votes reach everyone
			m.fail(errRetired)
		}
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
}

// handOver signs a change of roster once it is ready. It cannot wait for this member to confirm
// that it is current, since nobody confirms anything meanwhile; and a ready change is never taken back.
func (m *member) handOver(ctx context.Context) {
	for ctx.Err() == nil {
		advanced, membership := m.replica.Advanced(), m.replica.Membership()
		self := identity.MemberByKey(membership.Roster, m.key.Public())
		if s := membership.Reconfiguration; self != nil && s.GetReady() && !ledger.HasEndorsed(s, self.Id) {
			signature := ed25519.Sign(m.key.Signer(), identity.HandoverDigest(m.trust.ID, s.Change))
			_ = m.post(ctx, &wire.Entry{Step: &wire.Entry_HandOver{HandOver: signature}}) // the state shows whether it counted
			continue
		}
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
}

func (m *member) post(ctx context.Context, entry *wire.Entry) error {
	return m.submitter.send(wire.Encode(m.key.SignEntry(m.trust.ID, entry))).wait(ctx)
}

// catch takes what may be evidence of double signing. It never waits.
func (m *member) catch(d *wire.DoubleSigning) {
	select {
	case m.caught <- d:
	default:
	}
}

// expose takes evidence of double signing to the ledger, if the rules would record it.
func (m *member) expose(ctx context.Context) {
	for sleep(ctx, 250*time.Millisecond) {
		caught := m.node.Load().DoubleVotes()
		for range len(m.caught) {
			caught = append(caught, <-m.caught)
		}
		for _, d := range caught {
			entry := &wire.Entry{Step: &wire.Entry_Expose{Expose: d}}
			if m.replica.Try(wire.Encode(m.key.SignEntry(m.trust.ID, entry))) == nil {
				m.log.Warn("a member signed twice", "member", d.Member, "votes", d.Votes)
				_ = m.post(ctx, entry) // another member may be first
			}
		}
	}
}
