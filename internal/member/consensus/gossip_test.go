package consensus

import (
	"crypto/rand"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/vfs"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmttypes "github.com/cometbft/cometbft/proto/tendermint/types"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// recorder stands in for a reactor and for a peer, and counts what reaches either.
type recorder struct {
	p2p.Reactor
	heights []int64
}

func (r *recorder) Receive(e p2p.Envelope) {
	height, _, _ := heightOf(e)
	r.heights = append(r.heights, height)
}

type idlePeer struct{ p2p.Peer }

func (idlePeer) ID() p2p.ID             { return "peer" }
func (idlePeer) Send(p2p.Envelope) bool { return true }

func voteAt(height int64, round int32) p2p.Envelope {
	return p2p.Envelope{Src: idlePeer{}, Message: &cmtproto.Vote{Vote: &cmttypes.Vote{Height: height, Round: round}}}
}

func TestABoundedNumberOfEarlyMessagesWaitForTheirHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner := new(recorder)
		r := newReactor(inner, 4, nil)
		for _, height := range []int64{6, 5, 7} {
			r.Receive(voteAt(height, 0))
		}
		r.committed(5)
		synctest.Wait()
		if want := []int64{5, 7, 6}; !slices.Equal(inner.heights, want) {
			t.Errorf("consensus got messages for heights %v, want %v", inner.heights, want)
		}
		for range 3 * maxEarlyMessages {
			r.Receive(voteAt(7, 0))
		}
		if kept := len(r.early["peer"]); kept != maxEarlyMessages {
			t.Errorf("it keeps %d messages from one peer", kept)
		}
	})
}

func TestGossipIsHeldOnlyWhereAPushShouldHaveServed(t *testing.T) {
	for name, c := range map[string]struct {
		message   p2p.Envelope
		allLinked bool
		held      time.Duration
	}{
		"the present height":       {voteAt(5, 0), true, holdGossipFor},
		"the height just decided":  {voteAt(4, 0), true, holdGossipFor},
		"a peer that is behind":    {voteAt(3, 0), true, 0},
		"after a round has failed": {voteAt(5, 1), true, 0},
		"over random links":        {voteAt(5, 0), false, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			peer, began := &heldPeer{Peer: idlePeer{}, reactor: newReactor(nil, 4, func() bool { return c.allLinked })}, time.Now()
			for !peer.Send(c.message) {
			}
			if held := time.Since(began); held != c.held {
				t.Errorf("%s: held for %v, want %v", name, held, c.held)
			}
		})
	}
}

// The peer asks for the next block a round trip after the first copy has come.
func TestAPeerThatIsFarBehindGetsEachBlockAboutOnce(t *testing.T) {
	const members, blocks, roundTrip = 12, 200, 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		r, copies := newReactor(nil, 2*blocks, func() bool { return true }), 0
		r.voters = func(int64) int { return members }
		for height := range int64(blocks) {
			var holds []time.Duration
			for range members - 1 {
				holds = append(holds, (&heldPeer{Peer: idlePeer{}, reactor: r}).heldFor(voteAt(height+1, 0)))
			}
			for _, hold := range holds {
				if hold <= slices.Min(holds)+roundTrip {
					copies++
				}
			}
		}
		if copies > blocks*3/2 {
			t.Errorf("it got %d copies of %d blocks", copies, blocks)
		}
	})
}

// No push is ever delivered, so every proposal and every vote must come by gossip.
func TestGossipRepairsWhatNoPushDelivered(t *testing.T) {
	w := newNetwork(t, 4)
	for id := range uint32(4) {
		w.start(id, func(peer p2p.Peer) p2p.Peer { return unpushed{peer} })
	}
	w.run(func() bool { return w.leastHeight() >= 3 })
}

// Nineteen members are linked at random, and six lie in consensus itself. Three of those each run two nodes
// with one key, which propose different blocks and vote both ways, to whoever is linked to each. The other three
// take up links and send nothing on them.
func TestRandomLinksWithstandLiarsInConsensus(t *testing.T) {
	const members, twins, sinks = 19, 3, 3
	if members-1 <= mostPeers || twins+sinks != identity.Faulty(members) {
		t.Fatal("these members would all be linked, or could bear more liars")
	}
	w := newNetwork(t, members)
	for id := range uint32(members) {
		switch {
		case id < twins:
			w.start(id, nil).lies = true
			w.start(id, nil).lies = true
		case id < twins+sinks:
			w.start(id, func(peer p2p.Peer) p2p.Peer { return mute{peer} }).lies = true
		default:
			w.start(id, nil)
		}
	}
	// Each member has had its turn to propose by then, and an honest one has seen the twins at work.
	w.run(func() bool { return w.leastHeight() > members && w.exposed.Load() })
}

type unpushed struct{ p2p.Peer }

func (p unpushed) TrySend(e p2p.Envelope) bool {
	_, _, isPush := heightOf(e)
	return isPush || p.Peer.TrySend(e)
}

type mute struct{ p2p.Peer }

func (mute) Send(p2p.Envelope) bool    { return true }
func (mute) TrySend(p2p.Envelope) bool { return true }

// tampering changes what a node sends to its peers.
type tampering struct {
	p2p.Reactor
	wrap func(p2p.Peer) p2p.Peer
}

func (r tampering) InitPeer(peer p2p.Peer) p2p.Peer { return r.Reactor.InitPeer(r.wrap(peer)) }

// A network is real nodes in one process, which must never sign two histories.
type network struct {
	*ledgertest.Consortium
	t       *testing.T
	nodes   []*networkNode
	exposed atomic.Bool       // an honest node has seen conflicting votes
	restore func(*statedb.DB) // or nil; fills each node's disk
	prepare func(*Signer)     // or nil; is given the signer of each node before that starts
	closed  atomic.Bool       // [lateEntry] may be late by now

	histories sync.Map // by height
}

type networkNode struct {
	*network
	*Node
	member  *wire.Member
	replica *replica.Replica
	lies    bool
}

func newNetwork(t *testing.T, members int) *network {
	w := &network{Consortium: ledgertest.Found(members, identity.Quorum(members)), t: t}
	w.Trust.Genesis.FoundedMs = time.Now().UnixMilli()
	return w
}

// freeAddress has a loopback host of its own. On the usual one, any connection could take the port before a node listens, or while it restarts.
func freeAddress() string {
	host := net.IPv4(127, 1+mathrand.N[byte](250), mathrand.N[byte](250), 1+mathrand.N[byte](250))
	socket := ledgertest.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: host}))
	defer socket.Close()
	return socket.Addr().String()
}

func (w *network) start(id uint32, wrap func(p2p.Peer) p2p.Peer) *networkNode {
	key, db := w.Member(id), ledgertest.Must(statedb.OpenOn(vfs.NewMem(), ""))
	if w.restore != nil {
		w.restore(db)
	}
	n := &networkNode{network: w, member: proto.CloneOf(w.Trust.Latest().Members[id])}
	n.member.Card.LedgerAddress = freeAddress()
	n.replica = ledgertest.Must(replica.Open(replica.Config{DB: db, Key: key, Trust: w.Trust, Peers: n, Committed: func(*wire.Block, []error) {}}))
	n.open(db)
	if wrap != nil { // it has no peers yet
		own, _ := n.links.Reactor("CONSENSUS")
		own.(*reactor).Reactor = tampering{own.(*reactor).Reactor, wrap}
	}
	w.nodes = append(w.nodes, n)
	return n
}

func (n *networkNode) open(db *statedb.DB) {
	key := n.Member(n.member.Id)
	signer := ledgertest.Must(OpenSigner(db, key, n.Trust))
	if n.prepare != nil {
		n.prepare(signer)
	}
	n.Node = ledgertest.Must(Start(Config{
		DB: db, Dir: n.t.TempDir(), Listen: n.member.Card.LedgerAddress, Key: key, Signer: signer, Trust: n.Trust, InTime: n.inTime,
		Log: slog.New(slog.DiscardHandler), Now: time.Now, RoundTrip: time.Second, Fail: func(err error) { n.t.Error(err) },
	}, n.replica))
}

// run links the nodes, and offers each of them entries of its own until done holds.
func (w *network) run(done func() bool) {
	defer w.stop()
	for _, n := range w.nodes {
		var peers []*wire.Member
		for _, i := range mathrand.Perm(len(w.nodes)) { // of two twins, the last is the one that it dials
			if other := w.nodes[i].member; other.Id != n.member.Id {
				peers = append(peers, other)
			}
		}
		n.Meet(peers)
	}
	// The limit on the whole run catches liars who slow every block without ever stopping one. A run takes about a twentieth of it.
	giveUp := time.Now().Add(5 * time.Minute)
	for height, rose := uint64(0), time.Now(); !done(); time.Sleep(100 * time.Millisecond) {
		if now := w.leastHeight(); now > height {
			height, rose = now, time.Now()
		}
		if time.Now().After(giveUp) || time.Since(rose) > 3*time.Minute || height > 500 {
			w.t.Fatalf("it is not done, and the last honest member has been at height %d for %v", height, time.Since(rose))
		}
		for _, n := range w.nodes {
			_ = n.Offer([]byte(rand.Text()))
			for _, other := range w.nodes {
				n.Heard(other.member.Card) // liars keep up appearances, so nobody passes them over
			}
			if !n.lies && len(n.DoubleVotes()) > 0 {
				w.exposed.Store(true)
			}
		}
	}
}

func (w *network) stop() {
	var stops sync.WaitGroup
	for _, n := range w.nodes {
		stops.Go(func() {
			n.Stop()
			n.replica.Close()
			n.db.Close()
		})
	}
	stops.Wait()
}

func (w *network) leastHeight() uint64 {
	var heights []uint64
	for _, n := range w.nodes {
		if !n.lies {
			heights = append(heights, n.replica.Head().Height)
		}
	}
	return slices.Min(heights)
}

func (n *networkNode) Send(uint32, *wire.GossipMessage) {}

func (n *networkNode) Broadcast(note *wire.GossipMessage) {
	at := note.GetEndorsement().GetCheckpoint()
	if first, _ := n.histories.LoadOrStore(at.GetHeight(), string(at.GetHistory())); first != string(at.GetHistory()) {
		n.t.Errorf("there are two blocks at height %d", at.Height)
	}
}
