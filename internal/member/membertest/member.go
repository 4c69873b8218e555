package membertest

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/member/submitter"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// patience only ends a test that hangs.
const patience = 2 * time.Minute

// A Member is member 0's replica and submitter. The test plays the other members, and its own goroutine
// makes the blocks, in [Member.Await]. A Member also stands in for the links to those others.
type Member struct {
	*lt.Consortium
	Replica   *replica.Replica
	Submitter *submitter.Submitter

	t      testing.TB
	line   *link.Line
	timeMs atomic.Int64  // of the last block
	ahead  atomic.Uint64 // the height with which the others answer a poll
	held   sync.Map      // the blobs that the others hold, by hash

	mu      sync.Mutex
	entries [][]byte
	sent    []*wire.GossipMessage
	forgets bool
	relayed []*wire.SubmitRequest
}

// New returns member 0 of a consortium, at its present height.
func New(t testing.TB, c *lt.Consortium) *Member {
	m := &Member{Consortium: c, t: t, line: link.NewLine()}
	m.Submitter = submitter.New(c.Member(0), c.Trust.ID, m, func(entry []byte) error {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.entries = append(m.entries, entry)
		return nil
	})
	db := lt.Must(statedb.Open(t.TempDir()))
	now := func() time.Time { return time.UnixMilli(m.timeMs.Load()) }
	m.Replica = lt.Must(replica.Open(replica.Config{DB: db, Key: c.Member(0), Trust: c.Trust, Peers: m, Now: now, Committed: m.Submitter.Committed}))
	t.Cleanup(func() { m.Replica.Close(); db.Close(); db.Wait() })
	m.CatchUp()
	return m
}

// Reopen has the member start again as if a recovery had kept the blocks up to a generation's base. It can run no more blocks.
func (m *Member) Reopen(g checkpoint.Generation) {
	config := m.Replica.Config
	m.Replica.Close()
	lt.Must(0, config.DB.PutAllUnsynced(replica.GenerationValues(g)))
	m.Replica = lt.Must(replica.Open(config))
}

// CatchUp runs the consortium's new blocks on the replica, and certifies the last.
func (m *Member) CatchUp() {
	m.timeMs.Store(m.At.TimeMs)
	follow(m.Replica, m.Consortium)
}

// FallBehind has the others answer polls with the consortium's present height. The member is not current until it catches up.
func (m *Member) FallBehind() { m.ahead.Store(m.At.Height) }

func follow(r *replica.Replica, c *lt.Consortium) {
	for _, block := range c.Blocks[r.Head().Height:] {
		lt.Must(r.Execute(block))
		lt.Must(0, r.Commit())
	}
	for _, id := range c.Everyone() {
		r.Endorsed(id, &wire.SignedCheckpoint{Checkpoint: c.At, Signature: checkpoint.Sign(c.Member(id), c.At)})
	}
}

// Await puts whatever the member posts into blocks, until a condition holds.
func (m *Member) Await(what string, holds func() bool) {
	m.t.Helper()
	for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		m.mu.Lock()
		entries := m.entries
		m.entries = nil
		m.mu.Unlock()
		if len(entries) > 0 {
			verdicts := m.Block(entries...).Verdicts
			m.CatchUp() // on the block as it is kept, without the entries that were refused
			m.Submitter.Committed(&wire.Block{Height: m.At.Height, TimeMs: m.At.TimeMs, Entries: entries}, verdicts)
		}
		m.CatchUp()
		if holds() {
			return
		}
		if time.Since(began) > patience {
			m.t.Fatalf("waited in vain for %s", what)
		}
	}
}

// Go runs loops until the test ends.
func (m *Member) Go(loops ...func(context.Context)) {
	var running sync.WaitGroup
	for _, loop := range loops {
		running.Go(func() { loop(m.t.Context()) })
	}
	m.t.Cleanup(running.Wait)
}

// Hold gives the other members a blob, and returns its hash.
func (m *Member) Hold(blob []byte) []byte {
	m.held.Store(string(wire.Hash(blob)), blob)
	return wire.Hash(blob)
}

// Sent returns the messages that the member has sent so far, and the submissions that it has relayed.
func (m *Member) Sent() ([]*wire.GossipMessage, []*wire.SubmitRequest) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.sent, m.relayed
}

// ForgetSent drops what the member has sent, and keeps nothing that it sends later. It is for a test of the member's own memory.
func (m *Member) ForgetSent() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sent, m.forgets = nil, true
}

// Request returns a team's submission of a model's file for today.
func (m *Member) Request(team, challenge string, file []byte) *wire.SubmitRequest {
	submission := &wire.Submission{Challenge: challenge, Model: wire.Hash(file), Bins: new(wire.Bins), Day: ledger.Day(m.At.TimeMs)}
	return &wire.SubmitRequest{Submission: m.Key(team).Sign(m.Trust.ID, submission), Model: file}
}

// Model returns a file that a challenge from [lt.Consortium.Spec] admits.
func Model(weight float32) []byte {
	b := onnx.NewBuilder()
	logit := b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, 1), b.Constant(onnx.NewTensor([]float32{weight}, 1, 1))})
	b.Output(b.Op("Sigmoid", []string{logit}), onnx.DataType_FLOAT, 1)
	return b.Model().Bytes()
}

// The methods below are those of the links. The others answer every poll for a read index, and give the blobs that they hold.

func (m *Member) Broadcast(message *wire.GossipMessage) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.forgets {
		m.sent = append(m.sent, message)
	}
	if ping := message.GetPing(); ping != nil {
		for _, peer := range m.Replica.Trust.Latest().Members {
			go m.Replica.Ponged(peer.Id, &wire.ReadIndex{Nonce: ping.Nonce, Height: m.ahead.Load()})
		}
	}
}

func (m *Member) Send(_ uint32, message *wire.GossipMessage) { m.Broadcast(message) }

func (m *Member) Relay(_ context.Context, request *wire.SubmitRequest) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.relayed = append(m.relayed, request)
}

func (m *Member) FetchModel(_ context.Context, hash []byte, _ []uint32) ([]byte, error) {
	if blob, ok := m.held.Load(string(hash)); ok {
		return blob.([]byte), nil
	}
	return nil, errors.New("no member holds that blob")
}

func (m *Member) Line() *link.Line { return m.line }

func (m *Member) PullModel(ctx context.Context, hash []byte, _ int, holders func() []uint32, to io.WriterAt) error {
	model, err := m.FetchModel(ctx, hash, holders())
	if err == nil {
		_, err = to.WriteAt(model, 0)
	}
	return err
}

func (m *Member) FetchEvidence(ctx context.Context, _ []byte, hashes [][]byte, holders []uint32, keep func(...[]byte) error) (failure error) {
	for _, hash := range hashes {
		blob, err := m.FetchModel(ctx, hash, holders)
		if err == nil {
			err = keep(blob)
		}
		failure = errors.Join(failure, err)
	}
	return failure
}

func (m *Member) Sources(*wire.Roster) []mesh.Source { return nil }
func (m *Member) Peers() int                         { return 1 }
func (m *Member) Ease(time.Duration)                 {}
