package consensus

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/vfs"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Four real nodes lose power together, again and again, each time at a sync drawn at random.
// Their disks keep what was synced and any of the syncs under way, and no peer reminds them of anything.
func TestAllLosePowerAndForgetNothingThatTheyHaveSaid(t *testing.T) {
	g := &grid{Consortium: ledgertest.Found(4, 3), t: t, histories: map[uint64][]byte{}, votes: map[string]types.BlockID{}}
	g.Trust.Genesis.FoundedMs = time.Now().UnixMilli()
	for range 4 {
		g.sites = append(g.sites, &site{grid: g, now: time.Now, disk: vfs.NewStrictMem()})
	}
	for range 8 {
		g.runUntilCut(1 + mathrand.Int64N(90))
	}
	g.runUntilCut(220)
	if len(g.histories) < 3 {
		t.Errorf("only %d blocks were made", len(g.histories))
	}
}

type grid struct {
	*ledgertest.Consortium
	t     *testing.T
	sites []*site

	syncsLeft atomic.Int64
	cut, dark chan struct{} // closed when the power goes, and when nothing more can reach a disk

	mu        sync.Mutex
	histories map[uint64][]byte        // of each checkpoint that was signed
	votes     map[string]types.BlockID // that were heard, by voter and position
}

// site is one member, and what the others have had from it.
type site struct {
	*grid
	now     func() time.Time
	disk    *vfs.MemFS
	db      *statedb.DB
	replica *replica.Replica
	node    *Node

	signed uint64      // the height of its last checkpoint
	voted  *types.Vote // its last
	locked *types.Vote // its last precommit for a block
}

func (g *grid) runUntilCut(syncs int64) {
	g.cut, g.dark = make(chan struct{}), make(chan struct{})
	g.syncsLeft.Store(-1)
	var members []*wire.Member
	for i, s := range g.sites {
		members = append(members, s.start(uint32(i)))
	}
	g.syncsLeft.Store(syncs)
	for _, s := range g.sites {
		s.node.Meet(members)
	}
	for giveUp := time.After(time.Minute); !isClosed(g.cut); time.Sleep(20 * time.Millisecond) {
		select {
		case <-giveUp:
			g.t.Fatal("the ledger does not go on")
		default:
			go g.sites[mathrand.N(4)].node.Offer([]byte(rand.Text()))
		}
	}
	time.Sleep(50 * time.Millisecond) // for whatever has left a node to arrive
	g.mu.Lock()
	for _, s := range g.sites {
		s.disk.SetIgnoreSyncs(true)
	}
	close(g.dark)
	g.mu.Unlock()
	var stops sync.WaitGroup
	for _, s := range g.sites {
		stops.Go(s.stop)
	}
	stops.Wait()
}

func (s *site) start(id uint32) *wire.Member {
	key := s.Member(id)
	s.db = ledgertest.Must(statedb.OpenOn(fusedFS{s.disk, s.grid}, ""))
	signer := ledgertest.Must(OpenSigner(s.db, key, s.Trust))
	witness := ledgertest.Must(openWitnessOn(fusedFS{s.disk, s.grid}, "witness"))
	ledgertest.Must(0, errors.Join(ledgertest.Must(s.disk.OpenDir("")).Sync(), signer.Tell(witness)))
	if s.db.LostWrites() || signer.IsBehindWitness() {
		s.t.Errorf("member %d takes a loss of power for an old disk", id)
	}
	s.mu.Lock()
	if _, stored := StoredBlocks(s.db); stored < s.signed {
		s.t.Errorf("member %d signed for block %d, and has only %d", id, s.signed, stored)
	}
	if s.voted != nil && positionOf(s.voted).after(signer.last.At) {
		s.t.Errorf("member %d has forgotten %v", id, s.voted)
	}
	s.mu.Unlock()

	address := freeAddress()
	s.replica = ledgertest.Must(replica.Open(replica.Config{DB: s.db, Key: key, Trust: s.Trust, Peers: s, Committed: func(*wire.Block, []error) {}}))
	s.node = ledgertest.Must(Start(Config{
		DB: s.db, Dir: s.t.TempDir(), Listen: address, Key: key, Signer: signer, Trust: s.Trust,
		Log: slog.New(slog.DiscardHandler), Now: s.now, RoundTrip: time.Second, Fail: func(err error) { s.t.Error(err) },
	}, s.replica))
	s.checkLock(id)
	votes := ledgertest.Must(s.node.events.SubscribeUnbuffered(s.t.Context(), "test", types.EventQueryVote))
	go func(dark chan struct{}) {
		for {
			select {
			case event := <-votes.Out():
				s.hear(event.Data().(types.EventDataVote).Vote, dark)
			case <-votes.Canceled():
				return
			}
		}
	}(s.dark)
	card := proto.CloneOf(s.Trust.Genesis.Members[id])
	card.LedgerAddress = address
	return &wire.Member{Id: id, Card: card}
}

// checkLock wants consensus, which has heard from nobody yet, to be locked as its last precommit said.
func (s *site) checkLock(id uint32) {
	// This takes consensus's lock, so it comes before ours: consensus holds that one while it commits a block, which takes ours.
	round := s.node.consensus.GetRoundState()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.locked == nil || s.locked.Height != round.Height {
		return
	}
	// Only a quorum's prevotes in a later round undo a lock.
	if quorumRound, _ := round.Votes.POLInfo(); round.LockedRound < s.locked.Round && quorumRound <= s.locked.Round {
		s.t.Errorf("member %d has forgotten its lock, %v", id, s.locked)
	}
}

func (s *site) stop() {
	s.node.Stop()
	s.replica.Close()
	s.db.Close()
	s.db.Wait()
	s.disk.ResetToSyncedState()
	s.disk.SetIgnoreSyncs(false)
}

func (g *grid) hear(vote *types.Vote, dark chan struct{}) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if isClosed(dark) {
		return
	}
	name := fmt.Sprint(vote.ValidatorAddress, positionOf(vote))
	if first, ok := g.votes[name]; ok && !first.Equals(vote.BlockID) {
		g.t.Errorf("a vote for %v, and then %v", first, vote)
	}
	g.votes[name] = vote.BlockID
	if s := g.sites[voter(g.Trust.Roster(), vote.ValidatorAddress).Id]; s.voted == nil || positionOf(vote).after(positionOf(s.voted)) {
		s.voted = vote
		if isLock(vote) {
			s.locked = vote
		}
	}
}

func (s *site) Send(uint32, *wire.GossipMessage) {}

func (s *site) Broadcast(note *wire.GossipMessage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at := note.GetEndorsement().GetCheckpoint(); at != nil && !isClosed(s.dark) {
		if first, ok := s.histories[at.Height]; ok && !bytes.Equal(first, at.History) {
			s.t.Errorf("there are two blocks at height %d", at.Height)
		}
		s.histories[at.Height], s.signed = at.History, at.Height
	}
}

func isClosed(ch chan struct{}) bool {
	select {
	case <-ch:
		return true
	default:
		return false
	}
}

// fusedFS holds up every sync of a log, a note or a witness once the grid's count has run out.
type fusedFS struct {
	vfs.FS
	*grid
}

func (fs fusedFS) Create(name string) (vfs.File, error) {
	f, err := fs.FS.Create(name)
	return fusedFile{f, fs.grid}, err
}

func (fs fusedFS) OpenReadWrite(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, options...)
	return fusedFile{f, fs.grid}, err
}

type fusedFile struct {
	vfs.File
	*grid
}

func (f fusedFile) SyncData() error {
	if f.syncsLeft.Add(-1) == 0 {
		close(f.cut)
	}
	if !isClosed(f.cut) {
		return f.File.SyncData()
	}
	defer func() { <-f.dark }()
	if mathrand.N(2) == 0 {
		return nil
	}
	return f.File.SyncData()
}
