package replica

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// network holds every note until the test delivers it. Members 0 to 2 are replicas, and 3 is the test itself, lying.
type network struct {
	*ledgertest.Consortium
	t        *testing.T
	caught   []*wire.DoubleSigning
	replicas []*Replica
	notes    []note
}

const liar = 3

type note struct {
	from, to uint32
	*wire.GossipMessage
}

type peers struct {
	*network
	self uint32
}

func (p peers) Send(to uint32, n *wire.GossipMessage) { p.notes = append(p.notes, note{p.self, to, n}) }

func (p peers) Broadcast(n *wire.GossipMessage) {
	for _, to := range p.Everyone() {
		if to != p.self {
			p.Send(to, n)
		}
	}
}

func newNetwork(t *testing.T) *network {
	n := &network{Consortium: ledgertest.Found(4, 3), t: t}
	for id := range uint32(liar) {
		db := ledgertest.Must(statedb.Open(t.TempDir()))
		t.Cleanup(func() { db.Close() })
		r := ledgertest.Must(Open(Config{DB: db, Key: n.Member(id), Trust: n.Trust, Peers: peers{n, id}, Committed: func(*wire.Block, []error) {}, Caught: func(d *wire.DoubleSigning) { n.caught = append(n.caught, d) }}))
		t.Cleanup(r.Close)
		r.pollGapEach = time.Hour
		r.afterFunc = func(time.Duration, func()) *time.Timer { return nil } // the network is for one goroutine
		n.replicas = append(n.replicas, r)
	}
	return n
}

// advance gives each of these members its next block.
func (n *network) advance(members ...uint32) {
	for _, id := range members {
		r := n.replicas[id]
		if r.Head().Height == n.At.Height {
			n.Block()
		}
		ledgertest.Must(r.Execute(n.Blocks[r.Head().Height]))
		if err := r.Commit(); err != nil {
			n.t.Fatal(err)
		}
	}
}

// deliver hands over one note. The liar signs whatever others have, and tells every poll that it is at height 0.
func (n *network) deliver(i int) {
	m := n.notes[i]
	n.notes = slices.Delete(n.notes, i, i+1)
	switch {
	case m.to == liar && m.GetPing() != nil:
		n.replicas[m.from].Ponged(liar, &wire.ReadIndex{Nonce: m.GetPing().Nonce})
	case m.to == liar:
	case m.GetEndorsement() != nil:
		n.replicas[m.to].Endorsed(m.from, m.GetEndorsement())
	case m.GetPing() != nil:
		n.replicas[m.to].Pinged(m.from, m.GetPing())
	default:
		n.replicas[m.to].Ponged(m.from, m.GetPong())
	}
}

func (n *network) deliverAll() {
	for len(n.notes) > 0 {
		n.deliver(0)
	}
}

func (n *network) liarEndorses(to uint32) {
	at := n.replicas[to].Head()
	n.replicas[to].Endorsed(liar, &wire.SignedCheckpoint{Checkpoint: at, Signature: checkpoint.Sign(n.Member(liar), at)})
}

// certified returns the height that a member can prove, or -1.
func (n *network) certified(id uint32) int {
	stateProof, err := n.replicas[id].Prove(func(v *ledger.View) error { _, err := v.Roster(); return err })
	if errors.Is(err, ErrNotCurrent) {
		return -1
	}
	at, _, err := checkpoint.NewVerifier(n.Trust).StateProof(ledgertest.Must(stateProof, err))
	return int(ledgertest.Must(at, err).Height)
}

// confirm returns the poll that a caller of AwaitReadIndex would wait for.
func (n *network) confirm(id uint32) *poll {
	p, _ := n.replicas[id].joinPoll(nil)
	if p.isDone() {
		n.t.Fatal("a poll was done before anyone had answered")
	}
	return p
}

func (p *poll) isDone() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func TestALiarNeitherSpoilsNorFakesACertificate(t *testing.T) {
	n := newNetwork(t)
	if got := n.certified(0); got != -1 {
		t.Fatalf("alone, a member proves height %d", got)
	}
	n.deliverAll()
	n.advance(0, 1)
	r := n.replicas[0]
	forged := &wire.Checkpoint{Consortium: n.Trust.ID, Height: 1, Root: wire.Hash(nil)}
	r.Endorsed(liar, nil)
	for i := range uint64(1000) {
		r.Endorsed(liar, &wire.SignedCheckpoint{Checkpoint: &wire.Checkpoint{Height: math.MaxUint64 - i}, Signature: make([]byte, 64)})
	}
	r.Endorsed(liar, &wire.SignedCheckpoint{Checkpoint: forged, Signature: checkpoint.Sign(n.Member(liar), forged)})
	r.Endorsed(liar, &wire.SignedCheckpoint{Checkpoint: n.At, Signature: checkpoint.Sign(n.Member(1), n.At)})
	n.deliverAll()
	if got := n.certified(0); got != 0 || len(r.endorsements[liar]) > window {
		t.Fatalf("with two good signatures it proves height %d, and keeps %d of the liar's", got, len(r.endorsements[liar]))
	}
	if len(n.caught) != 1 || n.caught[0].Member != liar {
		t.Errorf("of the liar's two checkpoints at one height, it caught %v", n.caught)
	}
	n.advance(2)
	n.deliverAll()
	if got := n.certified(0); got != 1 {
		t.Fatalf("with three it proves height %d", got)
	}
}

func TestTwoCheckpointsAreCaughtBehindAnUnsignedOne(t *testing.T) {
	n := newNetwork(t)
	for i, signer := range []uint32{1, liar, 1, liar, 1} {
		at := &wire.Checkpoint{Consortium: n.Trust.ID, Height: 5, Root: wire.Hash([]byte{byte(i)})}
		n.replicas[0].Endorsed(liar, &wire.SignedCheckpoint{Checkpoint: at, Signature: checkpoint.Sign(n.Member(signer), at)})
	}
	entry := n.Member(0).SignEntry(n.Trust.ID, &wire.Entry{Step: &wire.Entry_Expose{Expose: n.caught[len(n.caught)-1]}})
	if err := n.Block(wire.Encode(entry)).Verdicts[0]; err != nil {
		t.Errorf("the ledger refuses the evidence: %v", err)
	}
}

func TestAMemberFarBehindCatchesUp(t *testing.T) {
	n := newNetwork(t)
	for range 2 * window {
		n.advance(0, 1)
	}
	n.deliverAll()
	for range 2 * window {
		n.advance(2)
		n.deliverAll()
	}
	for id := range uint32(liar) {
		if got := n.certified(id); got != 2*window {
			t.Errorf("member %d proves height %d", id, got)
		}
	}
}

func TestAnOldAnswerConfirmsNothing(t *testing.T) {
	n := newNetwork(t)
	n.deliverAll()
	first := n.confirm(0)
	for range 3 {
		n.deliver(0) // the pings
	}
	oldPongs := slices.Clone(n.notes)
	n.notes = nil
	n.advance(1, 2)
	n.liarEndorses(1)
	n.deliverAll()

	second := n.confirm(0)
	n.notes = slices.Concat(oldPongs, oldPongs)
	n.deliverAll()
	if !first.isDone() || second.isDone() || n.certified(1) != 1 {
		t.Fatalf("the poll from before height 1 is done: %v; the one from after: %v", first.isDone(), second.isDone())
	}
	n.advance(0)
	n.deliverAll()
	if !second.isDone() {
		t.Error("a member that has caught up cannot confirm it")
	}
}

// The freshness rule: whatever the order of notes and blocks, and with the liar helping any member to
// certify or to confirm, a confirmed member can prove all that anyone could when it was asked.
func TestConfirmNeverSucceedsOnAStaleMember(t *testing.T) {
	t.Run("one poll at a time", func(t *testing.T) { confirmAtRandom(t, time.Hour) })
	t.Run("polls that overlap", func(t *testing.T) { confirmAtRandom(t, 0) })
}

func confirmAtRandom(t *testing.T, pollGapEach time.Duration) {
	type request struct {
		member uint32
		poll   *poll
		seen   int
	}
	n, random := newNetwork(t), rand.New(rand.NewPCG(1, 0))
	for _, r := range n.replicas {
		r.pollGapEach = pollGapEach
	}
	height := func(id uint32) int {
		if s := n.replicas[id].certified; s != nil {
			return int(s.at.Height)
		}
		return -1
	}
	var requests []request
	confirmed, wereStale := 0, 0
	for range 20_000 {
		switch id, choice := random.Uint32N(liar), random.IntN(100); {
		case choice < 6 && n.replicas[id].Head().Height < uint64(height(0)+height(1)+height(2))/3+4:
			n.advance(id)
		case choice < 16:
			n.liarEndorses(id)
		case choice < 22:
			seen := max(height(0), height(1), height(2))
			requests = append(requests, request{id, n.confirm(id), seen})
			wereStale += min(seen-height(id), 1)
		case len(n.notes) > 0:
			n.deliver(random.IntN(len(n.notes)))
		}
		requests = slices.DeleteFunc(requests, func(r request) bool {
			if !r.poll.isDone() {
				return false
			}
			confirmed++
			if height(r.member) < r.seen {
				t.Fatalf("member %d confirms height %d, and %d had been proved", r.member, height(r.member), r.seen)
			}
			return true
		})
	}
	if confirmed < 500 || wereStale < 50 {
		t.Errorf("only %d requests were confirmed, and %d came to a stale member", confirmed, wereStale)
	}
}

func TestOpenRefusesAnotherConsortiumsData(t *testing.T) {
	n, other := newNetwork(t), ledgertest.Found(4, 3)
	config := n.replicas[0].Config
	config.Key = other.Member(0)
	config.Trust = other.Trust
	if _, err := Open(config); err == nil {
		t.Error("a member opened another consortium's data")
	}
}

func TestAPollAsksAgainOnlyThoseWhoHaveNotAnswered(t *testing.T) {
	n := newNetwork(t)
	r := n.replicas[0]
	n.notes = nil
	p, _ := r.joinPoll(nil)
	n.deliver(0) // the ping to member 1
	n.deliver(len(n.notes) - 1)
	n.notes = nil
	r.mu.Lock()
	r.ping(p)
	r.mu.Unlock()
	if len(n.notes) != 2 || n.notes[0].to != 2 || n.notes[1].to != liar {
		t.Errorf("it sent %v", n.notes)
	}
}
