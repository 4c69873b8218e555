package recovery

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/consensus/consensustest"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// deciders are peers that give the blocks of consensus, one to a page, and no snapshot.
type deciders struct {
	Peers
	blocks map[uint64]*wire.Decision
}

type decider struct {
	wireconnect.RecoveryServiceClient
	deciders
}

func (d deciders) Sources(roster *wire.Roster) []mesh.Source {
	sources := d.Peers.Sources(roster)
	for i := range sources {
		sources[i].RecoveryServiceClient = decider{sources[i].RecoveryServiceClient, d}
	}
	return sources
}

func (d decider) GetDecisions(_ context.Context, after *wire.Moment) (*wire.Decisions, error) {
	if next := d.blocks[after.Height+1]; next != nil {
		return &wire.Decisions{Decisions: []*wire.Decision{next}}, nil
	}
	return new(wire.Decisions), nil
}

func (decider) GetSnapshot(context.Context, *wire.Empty) (*connect.ServerStreamForClient[wire.SnapshotPart], error) {
	return nil, errors.New("it gives none")
}

func (d decider) GetCertifiedSnapshot(ctx context.Context, e *wire.Empty) (*connect.ServerStreamForClient[wire.SnapshotPart], error) {
	return d.GetSnapshot(ctx, e)
}

// decide gives the peers a block, on the votes of the consortium's members.
func (d deciders) decide(t *testing.T, c *lt.Consortium, height uint64, entries ...[]byte) {
	var keys []*identity.Key
	for _, id := range c.Everyone() {
		keys = append(keys, c.Member(id))
	}
	db := lt.Must(statedb.Open(t.TempDir()))
	defer func() { db.Close(); db.Wait() }()
	lt.Must(0, consensustest.Decide(db, c.Trust, keys, &wire.Checkpoint{Height: height, TimeMs: c.At.TimeMs, Root: c.At.Root}, entries...))
	d.blocks[height] = lt.Must(consensus.DecisionAt(db, height))
}

// joinsAbove returns the height above which a start may vote on a ledger that makes no more blocks, or 0.
func (s *testStart) joinsAbove(t *testing.T) (height uint64) {
	s.OrderNonce = func(ctx context.Context) (uint64, bool) {
		wait.For(ctx, time.Minute)
		return 0, false
	}
	synctest.Test(t, func(t *testing.T) { height = lt.Must(s.awaitNonce(t.Context())) })
	return height
}

func newNonce(c *lt.Consortium) []byte { return c.Entry(lt.MemberName(0), new(wire.Entry)) }

// F412. An earlier start sent the nonce, and restored a snapshot from after its block. Then the ledger stopped.
func TestANonceServesTheLaterStartsOfItsProcess(t *testing.T) {
	const heldAt = 2
	for name, test := range map[string]struct {
		ordered, forged, used bool
		want                  uint64
	}{
		"a block holds it":         {ordered: true, want: heldAt},
		"no block holds it":        {},
		"peers forge such a block": {ordered: true, forged: true},
		"it has served already":    {ordered: true, used: true},
	} {
		c := lt.New(4)
		s, nonce := startIn(t, decided(t, c), t.TempDir()), newNonce(c)
		peers := deciders{s.peers, map[uint64]*wire.Decision{}}
		s.Peers = peers
		s.Ticket.Nonces.Add(nonce)
		peers.decide(t, c, 1, newNonce(c))
		peers.decide(t, c, heldAt)
		votesForAnother := peers.blocks[heldAt].Commit
		if test.ordered {
			peers.decide(t, c, heldAt, nonce)
		}
		if test.forged {
			peers.blocks[heldAt].Commit = votesForAnother
		}
		if test.used {
			lt.Must(0, s.joinAbove(heldAt))
			lt.Must(0, s.provedOld("its disk went back"))
			s.Ticket.Nonces.Add(newNonce(c))
		}
		if height := s.joinsAbove(t); height != test.want {
			t.Errorf("%s: it joins above %d, and not %d", name, height, test.want)
		}
	}
}

// F412. By the time that a large snapshot has come, no peer keeps that block.
func TestANonceIsFoundWhileASnapshotIsFetched(t *testing.T) {
	const ledgerAt, heldAt = 1000, 1000 - nonceLead + 1
	c := lt.New(4)
	m, nonce, ticket := decided(t, c), newNonce(c), new(Ticket)
	peers := deciders{blocks: map[uint64]*wire.Decision{}}
	peers.decide(t, c, heldAt, nonce)
	ticket.Nonces.Add(nonce)
	start := func(t *testing.T) *testStart {
		s := startIn(t, m, t.TempDir())
		s.Peers, s.Ticket = deciders{s.peers, peers.blocks}, ticket
		return s
	}
	synctest.Test(t, func(t *testing.T) {
		ahead := &wire.LastVotes{Height: ledgerAt}
		lt.Must(0, start(t).hearFrom(ahead, ahead, ahead))
	})
	clear(peers.blocks)
	synctest.Test(t, func(t *testing.T) {
		minute, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if height := start(t).findNonce(minute); height != heldAt {
			t.Errorf("the next start has its nonce at %d, and not %d", height, heldAt)
		}
	})
}

// unlike are distant deciders that each have their own blocks.
type unlike struct {
	Peers
	each []deciders
}

func (u unlike) Sources(roster *wire.Roster) []mesh.Source {
	sources := u.Peers.Sources(roster)
	for i := range sources {
		sources[i].RecoveryServiceClient = distant{decider{sources[i].RecoveryServiceClient, u.each[i]}}
	}
	return sources
}

// A distant peer cannot be asked for every height within one [partTimeout].
type distant struct{ decider }

func (d distant) GetDecisions(ctx context.Context, after *wire.Moment) (*wire.Decisions, error) {
	if !wait.For(ctx, 200*time.Millisecond) {
		return nil, ctx.Err()
	}
	return d.decider.GetDecisions(ctx, after)
}

// F540. A peer that came from a snapshot has no blocks of consensus below it.
func TestANonceIsFoundAboveBlocksThatNoPeerHas(t *testing.T) {
	const ledgerAt, oldest = 100, 100 - nonceLead + 1
	type span struct{ first, last uint64 }
	for name, test := range map[string]struct {
		peers        [3]span
		heldAt, want uint64
		forged       bool
	}{
		"all came from snapshots":          {peers: [3]span{{95, 101}, {98, 101}}, heldAt: 100, want: 100},
		"its block came after the start":   {peers: [3]span{{101, 102}}, heldAt: 102, want: 102},
		"the first peer begins above it":   {peers: [3]span{{99, 101}, {97, 101}}, heldAt: 97, want: 97},
		"one has only the older blocks":    {peers: [3]span{{oldest, oldest + 1}, {99, 101}}, heldAt: 100, want: 100},
		"no block holds it":                {peers: [3]span{{99, 101}, {99, 101}}},
		"peers forge a block that does so": {peers: [3]span{{99, 101}, {100, 101}}, heldAt: 100, forged: true},
	} {
		c := lt.New(4)
		s, nonce := startIn(t, decided(t, c), t.TempDir()), newNonce(c)
		s.decided = ledgerAt
		s.Ticket.Nonces.Add(nonce)
		peers := unlike{Peers: s.peers}
		for _, has := range test.peers {
			peer := deciders{blocks: map[uint64]*wire.Decision{}}
			for height := max(has.first, 1); height <= has.last; height++ {
				peer.decide(t, c, height, newNonce(c))
			}
			if another := peer.blocks[test.heldAt]; another != nil {
				peer.decide(t, c, test.heldAt, nonce)
				if test.forged {
					peer.blocks[test.heldAt].Commit = another.Commit
				}
			}
			peers.each = append(peers.each, peer)
		}
		s.Peers = peers
		if height := s.findsWithinAMinute(t); height != test.want {
			t.Errorf("%s: it has its nonce at %d, and not %d", name, height, test.want)
		}
	}
}

// F540. The one peer that has the nonce's block gives it only after the others have shown later ones.
func TestLaterBlocksDoNotTakeTheSearchPastANonce(t *testing.T) {
	const ledgerAt, heldAt = 100, 100 - nonceLead + 1
	c := lt.New(4)
	s, nonce := startIn(t, decided(t, c), t.TempDir()), newNonce(c)
	peers := deciders{s.peers, map[uint64]*wire.Decision{}}
	s.Peers, s.decided = peers, ledgerAt
	s.Ticket.Nonces.Add(nonce)
	peers.decide(t, c, ledgerAt)
	before := s.findsWithinAMinute(t)
	peers.decide(t, c, heldAt, nonce)
	if after := s.findsWithinAMinute(t); before != 0 || after != heldAt {
		t.Errorf("it has its nonce at %d and then at %d, and not at 0 and then at %d", before, after, heldAt)
	}
}

func (s *testStart) findsWithinAMinute(t *testing.T) (height uint64) {
	synctest.Test(t, func(t *testing.T) {
		minute, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		height = s.findNonce(minute)
	})
	return height
}

// F680. A trust file proves no block of the members before the former ones.
func TestANonceIsFoundAboveBlocksOfEarlierMembers(t *testing.T) {
	const ledgerAt, firstChange = 5, 3
	for name, test := range map[string]struct{ changes, heldAt, want uint64 }{
		"one change":                     {changes: 1, heldAt: ledgerAt, want: ledgerAt},
		"two changes":                    {changes: 2, heldAt: ledgerAt, want: ledgerAt},
		"former members vouch for it":    {changes: 2, heldAt: firstChange},
		"still earlier members do so":    {changes: 2, heldAt: firstChange - 1},
		"its block came after the start": {changes: 2, heldAt: ledgerAt + 1, want: ledgerAt + 1},
	} {
		c := lt.New(4)
		s, nonce := startIn(t, decided(t, c), t.TempDir()), newNonce(c)
		peers := deciders{s.peers, map[uint64]*wire.Decision{}}
		for height := uint64(1); height <= ledgerAt+1; height++ {
			if height >= firstChange && height < firstChange+test.changes {
				c.Change(c.Replacement(uint32(1+height-firstChange), uint32(4+height-firstChange)))
			}
			peers.decide(t, c, height)
			if height == test.heldAt {
				peers.decide(t, c, height, nonce)
			}
		}
		s.member.CatchUp()
		s.Peers, s.decided = peers, ledgerAt
		s.Ticket.Nonces.Add(nonce)
		if height := s.findsWithinAMinute(t); height != test.want {
			t.Errorf("%s: it has its nonce at %d, and not %d", name, height, test.want)
		}
	}
}
