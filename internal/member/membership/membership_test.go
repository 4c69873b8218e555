package membership

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A testTracker is member 0's tracker, on a real replica. The test plays the other members.
type testTracker struct {
	*Tracker
	member *membertest.Member
	peers  *membertest.Peers
	life   context.Context // ends when the tracker stops its member
}

func newTracker(t *testing.T, c *lt.Consortium) *testTracker {
	k := &testTracker{member: membertest.New(t, c)}
	k.restart(t, t.TempDir())
	return k
}

func (k *testTracker) restart(t *testing.T, dir string) {
	life, fail := context.WithCancelCause(t.Context())
	k.life, k.peers = life, new(membertest.Peers)
	k.Tracker = lt.Must(Open(Config{
		Dir: dir, Key: k.member.Member(0), Replica: k.member.Replica, Peers: k.peers, Submitter: k.member.Submitter,
		Log: slog.New(slog.DiscardHandler), Fail: fail,
	}))
}

func (k *testTracker) awaitPeers(ids ...uint32) {
	k.member.Await("other peers", func() bool { return slices.Equal(k.peers.Met(), ids) })
}

// handoversAfter returns the handovers of a copy of a consortium in which member 4 has replaced another.
func handoversAfter(c *lt.Consortium, retired uint32) []*wire.Handover {
	later := c.Clone()
	later.Change(later.Replacement(retired, 4))
	return later.Certify(later.At).Handovers
}

func TestItSignsAHandoverAndItsLinksFollowTheRoster(t *testing.T) {
	c := lt.New(4)
	k := newTracker(t, c)
	fetched := make(chan struct{})
	k.member.Go(k.member.Submitter.Run, k.Follow, k.HandOver, func(ctx context.Context) {
		k.Release(ctx, func(_ context.Context, _ *wire.Roster, lacks func()) {
			lacks()
			<-fetched
		})
	})
	change := c.Replacement(3, 4)
	c.Accept(lt.Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, lt.ChangeMotion(change)) })...)
	k.awaitPeers(1, 2, 3, 4)
	if k.Member(c.Member(4).Public()) == nil || k.Member(c.Member(5).Public()) != nil {
		t.Error("the newcomer must be let in as a peer, and a stranger must not")
	}

	c.Reshare()
	c.Accept(c.HandOver(1, change), c.HandOver(2, change))
	k.member.Await("its signature, which completes the quorum", func() bool { return c.Roster().Epoch == 1 })
	k.awaitPeers(1, 2, 4, 3) // the ledger still needs the last votes of the one that leaves

	for range farewellBlocks {
		c.Block()
	}
	k.member.CatchUp()
	leaver := c.Member(3).Public()
	if k.IsReleased(leaver) || k.Member(leaver) == nil {
		t.Error("it has let the one that leaves go, which may alone hold the last blobs")
	}
	close(fetched)
	k.member.Await("it to release the one that leaves", func() bool { return k.IsReleased(leaver) })
	c.Block()
	k.awaitPeers(1, 2, 4)
	if err := context.Cause(k.life); err != nil {
		t.Errorf("a member that stays was stopped: %v", err)
	}
}

func TestAReplacedMemberStopsAndDoesNotStartAgain(t *testing.T) {
	c := lt.New(4)
	k := newTracker(t, c)
	k.peers.Answer(1, &wire.LastVotes{Released: true})
	k.member.Go(k.Follow, k.AwaitRelease)
	c.Change(c.Replacement(0, 4))
	for range 2 * farewellBlocks {
		c.Block()
	}
	k.member.CatchUp()
	time.Sleep(600 * time.Millisecond) // in which it asks twice
	if k.life.Err() != nil {
		t.Fatal("it stopped on its own ledger and one peer's word, though it may alone hold the last blobs")
	}
	early := &testTracker{member: k.member}
	early.restart(t, k.Dir)
	if _, err := early.OwnCard(); err != nil { // F362
		t.Errorf("a restart before its release gave %v", err)
	}
	k.peers.Answer(4, &wire.LastVotes{Released: true})
	k.member.Await("it to stop", func() bool { return k.life.Err() != nil })
	if err := context.Cause(k.life); !errors.Is(err, ErrRetired) {
		t.Errorf("it stopped with %v", err)
	}
	again := &testTracker{member: k.member}
	again.restart(t, k.Dir)
	if _, err := again.OwnCard(); !errors.Is(err, ErrRetired) {
		t.Errorf("its next start gave %v", err)
	}
}

func TestItKeepsTrueHandoversForTheNextStartAndIgnoresFalseOnes(t *testing.T) {
	c := lt.New(4)
	k := newTracker(t, c)
	handovers := handoversAfter(c, 3)
	forged := proto.CloneOf(handovers[0])
	forged.Change.Retire = lt.MemberName(2)
	if newer, err := k.Learn([]*wire.Handover{forged}); newer || err != nil {
		t.Fatalf("a forged handover gave %v, %v", newer, err)
	}
	if newer, err := k.Learn(handovers); !newer || err != nil {
		t.Fatalf("a true handover gave %v, %v", newer, err)
	}
	k.restart(t, k.Dir)
	if got := k.peers.Met(); !slices.Equal(got, []uint32{1, 2, 4}) {
		t.Errorf("with a ledger from before the change, it starts with the peers %v", got)
	}
}

// The member was replaced while it was down, so its own ledger never shows that its votes are no longer needed.
func TestOnePeerCannotMakeARetiredMemberStop(t *testing.T) {
	c := lt.New(4)
	k := newTracker(t, c)
	lt.Must(k.Learn(handoversAfter(c, 0)))
	synctest.Test(t, func(t *testing.T) {
		k.restart(t, k.Dir)
		k.peers.Answer(1, &wire.LastVotes{Released: true})
		k.peers.Answer(2, new(wire.LastVotes))
		go k.AwaitRelease(k.life)
		time.Sleep(time.Minute)
		if card, _ := k.OwnCard(); card == nil || k.life.Err() != nil {
			t.Fatal("it stopped on one peer's word")
		}
		k.peers.Answer(2, &wire.LastVotes{Released: true})
		time.Sleep(time.Minute)
		if err := context.Cause(k.life); !errors.Is(err, ErrRetired) {
			t.Errorf("once f+1 peers had released it, it stopped with %v", err)
		}
	})
}

// Its own ledger still has seven members, of whom three would have to answer.
func TestARemovedMemberGoesByTheSizeOfTheNewRoster(t *testing.T) {
	c := lt.New(7)
	k, later := newTracker(t, c), c.Clone()
	later.Change(later.Removal(0, 1, 2))
	lt.Must(k.Learn(later.Certify(later.At).Handovers))
	synctest.Test(t, func(t *testing.T) {
		k.restart(t, k.Dir)
		k.peers.Answer(3, &wire.LastVotes{Released: true})
		k.peers.Answer(4, &wire.LastVotes{Released: true})
		go k.AwaitRelease(k.life)
		time.Sleep(time.Minute)
		if err := context.Cause(k.life); !errors.Is(err, ErrRetired) {
			t.Errorf("it stopped with %v", err)
		}
	})
}

// S201: the member was paused until its peers had dropped it, so it gets no more blocks, and has no start at which to ask.
func TestAMemberThatSleptThroughItsReplacementStops(t *testing.T) {
	c := lt.New(4)
	k := newTracker(t, c)
	ofAnother, ownHandovers := handoversAfter(c, 3), handoversAfter(c, 0) // member 4 takes its place
	synctest.Test(t, func(t *testing.T) {
		k.restart(t, k.Dir)
		forged := proto.CloneOf(ofAnother[0])
		forged.Change.Retire = lt.MemberName(0)
		for id := range uint32(3) {
			k.peers.Answer(id+1, &wire.LastVotes{Released: true, Handovers: []*wire.Handover{forged}})
		}
		go k.AwaitRelease(k.life)
		time.Sleep(time.Hour)
		if k.life.Err() != nil {
			t.Fatal("it stopped with no handover that a quorum had signed")
		}
		k.peers.Answer(1, nil)
		k.peers.Answer(2, &wire.LastVotes{Released: true, Handovers: ownHandovers})
		k.peers.Answer(3, nil)
		k.peers.Answer(4, &wire.LastVotes{Released: true})
		time.Sleep(time.Minute)
		if err := context.Cause(k.life); !errors.Is(err, ErrRetired) {
			t.Errorf("once a peer had shown its handover, it stopped with %v", err)
		}
	})
}

func TestAMemberWhoseLedgerLostAKnownHandoverAndMadeAnotherNamesTheCure(t *testing.T) {
	c := lt.New(4)
	k := newTracker(t, c)
	lt.Must(k.Learn(handoversAfter(c, 3)))
	k.restart(t, k.Dir)
	k.member.Go(k.Follow)
	c.Change(c.Replacement(2, 4))
	k.member.Await("it to stop", func() bool { return k.life.Err() != nil })
	_, atStart := Open(k.Config)
	for _, err := range []error{context.Cause(k.life), atStart} {
		if err == nil || !strings.Contains(err.Error(), "step 5") {
			t.Errorf("it stopped with %v", err)
		}
	}
}

// F362
func TestARestartReleasesNobody(t *testing.T) {
	c := lt.New(4)
	c.Change(c.Replacement(3, 4))
	for range farewellBlocks {
		c.Block()
	}
	k, leaver := newTracker(t, c), c.Member(3).Public()
	if k.IsReleased(leaver) || k.Member(leaver) != nil {
		t.Fatal("before it has looked for its blobs, it releases the one that left, or lets its key in")
	}
	fetched := make(chan struct{})
	k.member.Go(k.Follow, func(ctx context.Context) {
		k.Release(ctx, func(_ context.Context, former *wire.Roster, lacks func()) {
			if former.Epoch == 0 {
				lacks()
			}
			<-fetched
		})
	})
	k.awaitPeers(1, 2, 4, 3)
	close(fetched)
	k.awaitPeers(1, 2, 4)
	k.member.Await("a restart to recall the release", func() bool {
		again := &testTracker{member: k.member}
		again.restart(t, k.Dir)
		return again.IsReleased(leaver)
	})
}
