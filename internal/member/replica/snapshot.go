package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A part of a snapshot is full once it reaches either size. Every part but the last must be full,
// so a liar cannot stall a restore by sending one record at a time.
const (
	partKeys  = 512
	partBytes = 2 << 20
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
	if err := send(&wire.SnapshotPart{Checkpoint: s.at}); err != nil {
		return err
	}
	for from := []byte{}; ; {
		part, size := new(wire.SnapshotPart), 0
		err := s.snapshot.Entries(from, func(key, value []byte) bool {
			part.Keys, size = append(part.Keys, key), size+len(value)
			return len(part.Keys) < partKeys && size < partBytes
		})
		if err != nil || len(part.Keys) == 0 {
			return err
		}
		part.Proof, err = merkle.New(s.snapshot).Prove(part.Keys)
		if err != nil {
			return err
		}
		if err := send(part); err != nil {
			return err
		}
		from = append(bytes.Clone(part.Keys[len(part.Keys)-1]), 0)
	}
}

// Recent returns this member's checkpoint at a height that it has lately passed, or nil.
func (r *Replica) Recent(height uint64) *wire.Checkpoint {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.recent, func(s *state) bool { return s.at.Height == height }); i >= 0 {
		return r.recent[i].at
	}
	return nil
}

// Restore fills an empty database with the state at a checkpoint that is known to be true, from the parts
// that next returns. Each record is proved before it is written, and reaching the root shows that none is missing.
func Restore(db *statedb.DB, at *wire.Checkpoint, next func() (*wire.SnapshotPart, error)) error {
	var last []byte
	for {
		part, err := next()
		if err != nil {
			return fmt.Errorf("the snapshot stopped short: %w", err)
		}
		proved, err := merkle.Verify(merkle.Hash(at.Root), part.Proof)
		if err != nil {
			return err
		}
		writes, size := make([]merkle.Write, len(part.Keys)), 0
		for i, key := range part.Keys {
			value, err := proved.Get(key)
			if err != nil || value == nil || bytes.Compare(key, last) <= 0 {
				return errors.New("the snapshot has a record that is out of order, or not in the state")
			}
			writes[i], last, size = merkle.Write{Key: key, Value: value}, key, size+len(value)
		}
		root, storeWrites, err := merkle.New(db).Update(writes)
		if err != nil {
			return err
		}
		if err := db.Commit(at.Height, wire.Encode(at), nil, storeWrites); err != nil {
			return err
		}
		if root == merkle.Hash(at.Root) {
			return setGaps(db, span{Last: markOf(at)})
		}
		if len(part.Keys) < partKeys && size < partBytes {
			return errors.New("the snapshot leaves records out")
		}
	}
}
