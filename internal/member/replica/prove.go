package replica

import (
	"bytes"
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	ledgerstate "github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Certified returns a channel that is closed when the certified state next changes.
// Take it before reading, so as to miss nothing.
func (r *Replica) Certified() <-chan struct{} { return r.proved.Next() }

// Reach waits until the certified state is at least at this height.
func (r *Replica) Reach(ctx context.Context, height uint64) error {
	hasReached := func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.certified != nil && r.certified.at.Height >= height
	}
	if !await(ctx, &r.proved, patience, hasReached) {
		return ErrNotCurrent
	}
	return nil
}

// await looks now and at each signal, and reports whether it has found what it waits for in time.
func await(ctx context.Context, signal *wait.Signal, within time.Duration, look func() (found bool)) bool {
	for changed, timeout := signal.Next(), time.After(within); !look(); changed = signal.Next() {
		select {
		case <-changed:
		case <-timeout:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// Reading is what a function has read from the certified state.
type Reading struct {
	state *state
	tree  *merkletree.Tree
	keys  *merkletree.Recorder

	withholds func(key string) bool // nil unless its proof is an outline
}

// ReadCertified runs a function on the certified state. The Reading is good until it returns.
func (r *Replica) ReadCertified(read func(*ledger.View, *Reading) error) error {
	s, err := r.hold(func() *state { return r.certified })
	if err != nil {
		return err
	}
	defer s.snapshot.Release()
	tree := merkletree.New(s.memo)
	reading := &Reading{state: s, tree: tree, keys: merkletree.NewRecorder(tree)}
	return read(ledger.NewView(s.at, reading.keys), reading)
}

// Prove runs a function on the certified state, and returns proof of what it read.
func (r *Replica) Prove(read func(*ledger.View) error) (*wire.StateProof, error) {
	return r.prove(read, nil)
}

// Outline is [Replica.Prove] without what hospitals have enrolled, which is most of a receipt's state proof and is the same in the next.
func (r *Replica) Outline(read func(*ledger.View) error) (*wire.StateProof, error) {
	return r.prove(read, func(key string) bool { return ledgerstate.EnrolledOn(key) != "" })
}

func (r *Replica) prove(read func(*ledger.View) error, withholds func(key string) bool) (stateProof *wire.StateProof, err error) {
	err = r.ReadCertified(func(v *ledger.View, reading *Reading) (err error) {
		reading.withholds = withholds
		err = read(v)
		if err == nil {
			stateProof, err = reading.StateProof()
		}
		return err
	})
	return stateProof, err
}

// StateProof returns proof of what has been read so far.
func (g *Reading) StateProof() (*wire.StateProof, error) {
	proof, err := g.tree.Outline(g.keys.Keys(), g.withholds)
	return &wire.StateProof{Certificate: g.state.certificate, Proof: proof}, err
}

// StateProofSince is StateProof for someone who knows the roster of this epoch, and needs no handover before it.
func (g *Reading) StateProofSince(epoch uint32) (*wire.StateProof, error) {
	stateProof, err := g.StateProof()
	stateProof.Certificate = checkpoint.Since(stateProof.Certificate, epoch)
	return stateProof, err
}

// Record returns the encoded record with a key, or nil.
func (g *Reading) Record(key string) ([]byte, error) { return g.tree.Get([]byte(key)) }

// Keys returns the keys of what has been read so far.
func (g *Reading) Keys() []string {
	return lists.Map(g.keys.Keys(), func(key []byte) string { return string(key) })
}

// Mark remembers records, to tell cheaply whether an answer that rests on them still stands.
type Mark map[string][]byte

// Mark returns a mark of what has been read so far.
func (g *Reading) Mark() (Mark, error) {
	mark := Mark{}
	for _, key := range g.keys.Keys() {
		value, err := g.tree.Get(key)
		if err != nil {
			return nil, err
		}
		mark[string(key)] = value
	}
	return mark, nil
}

// Unchanged reports whether every record in an earlier mark is still the same. It is false for nil.
func (g *Reading) Unchanged(mark Mark) bool {
	for key, earlier := range mark {
		if value, err := g.tree.Get([]byte(key)); err != nil || !bytes.Equal(value, earlier) {
			return false
		}
	}
	return mark != nil
}
