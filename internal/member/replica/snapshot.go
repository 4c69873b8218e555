package replica

import (
	"cmp"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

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
	if w.size < link.SnapshotPartBytes {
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
	return r.recentAt(height)
}

// Restore fills an empty database with the state at a checkpoint that is known to be true, from the parts
// that next returns. Each node and record is checked against the checkpoint's root before it is written.
func Restore(db *statedb.DB, at *wire.Checkpoint, next func() (*wire.SnapshotPart, error)) error {
	err := link.ReadSnapshot(at, next, func(writes []merkle.Write) error { return db.Commit(at.Height, wire.Encode(at), nil, writes) })
	if err != nil {
		return err
	}
	return setGaps(db, span{Last: markOf(at)})
}
