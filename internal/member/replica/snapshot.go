package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// partBytes is the size at which a part of a snapshot is full. Every part but the last must be full,
// so a liar cannot stall a restore by sending one record at a time.
const partBytes = 1 << 20

// Snapshot sends the latest state in parts. The first has the checkpoint and no records.
// It carries no certificate, because a quorum may not exist until the member that asks is back.
// The caller compares the checkpoint with those of f+1 members instead.
func (r *Replica) Snapshot(send func(*wire.SnapshotPart) error) error {
	s, err := r.hold(r.latest)
	if err != nil {
		return err
	}
	defer s.snapshot.Release()
	return sendState(&wire.SnapshotPart{Checkpoint: s.at}, rewound{later: s.snapshot}, send)
}

func sendState(first *wire.SnapshotPart, s rewound, send func(*wire.SnapshotPart) error) error {
	if err := send(first); err != nil {
		return err
	}
	w := &partWriter{send: send, part: new(wire.SnapshotPart)}
	if err := s.nodes(w.addNode); err != nil {
		return err
	}
	var failure error
	err := s.records(func(key, value []byte) bool {
		failure = w.addRecord(key, value)
		return failure == nil
	})
	if err := cmp.Or(err, failure); err != nil || w.size == 0 {
		return err
	}
	return send(w.part)
}

// A partWriter sends each part of a snapshot once it is full.
type partWriter struct {
	send func(*wire.SnapshotPart) error
	part *wire.SnapshotPart
	size int
}

func (w *partWriter) addNode(node []byte) error {
	w.part.Nodes = append(w.part.Nodes, node)
	return w.grow(len(node))
}

func (w *partWriter) addRecord(key, value []byte) error {
	w.part.Keys, w.part.Values = append(w.part.Keys, key), append(w.part.Values, value)
	return w.grow(len(key) + len(value))
}

func (w *partWriter) grow(size int) error {
	w.size += size
	if w.size < partBytes {
		return nil
	}
	full := w.part
	w.part, w.size = new(wire.SnapshotPart), 0
	return w.send(full)
}

// Recent returns this member's checkpoint at a height that it has lately passed, or nil.
func (r *Replica) Recent(height uint64) *wire.Checkpoint {
	if certificate, _ := r.storedCertificate(); certificate != nil && certificate.Checkpoint.GetHeight() == height {
		return certificate.Checkpoint // which may be from before this start
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.recent, func(s *state) bool { return s.at.Height == height }); i >= 0 {
		return r.recent[i].at
	}
	return nil
}

// Restore fills an empty database with the state at a checkpoint that is known to be true, from the parts
// that next returns. Each node and record is checked against the checkpoint's root before it is written.
func Restore(db *statedb.DB, at *wire.Checkpoint, next func() (*wire.SnapshotPart, error)) error {
	for state := merkle.NewCopy(merkle.Hash(at.Root)); !state.Done(); {
		part, err := next()
		if err != nil {
			return fmt.Errorf("the snapshot stopped short: %w", err)
		}
		writes, size, err := checkPart(state, part)
		if err != nil {
			return err
		}
		if size < partBytes && !state.Done() {
			return errors.New("the snapshot leaves records out")
		}
		if err := db.Commit(at.Height, wire.Encode(at), nil, writes); err != nil {
			return err
		}
	}
	return setGaps(db, span{Last: markOf(at)})
}

// checkPart returns the writes that store a part, and its size as the sender counts it.
func checkPart(state *merkle.Copy, part *wire.SnapshotPart) (writes []merkle.Write, size int, _ error) {
	if len(part.Keys) != len(part.Values) {
		return nil, 0, errors.New("the snapshot's keys and values do not pair up")
	}
	for _, node := range part.Nodes {
		write, err := state.AddNode(node)
		if err != nil {
			return nil, 0, err
		}
		writes, size = append(writes, write), size+len(node)
	}
	for i, key := range part.Keys {
		write, err := state.AddRecord(key, part.Values[i])
		if err != nil {
			return nil, 0, err
		}
		writes, size = append(writes, write), size+len(key)+len(part.Values[i])
	}
	return writes, size, nil
}
