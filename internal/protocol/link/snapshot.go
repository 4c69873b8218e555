package link

import (
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// SnapshotPartBytes is the size at which a part of a snapshot is full. Every part but the last must be full,
// so a liar cannot stall its reader by sending one record at a time.
const SnapshotPartBytes = 1 << 20

// ReadSnapshot takes the state at a checkpoint that is known to be true, from the parts that next returns after the first.
// It checks each node and record against the checkpoint's root, and then hands on the writes that store them.
func ReadSnapshot(at *wire.Checkpoint, next func() (*wire.SnapshotPart, error), store func([]merkle.Write) error) error {
	for state := merkletree.NewCopy(merkle.Hash(at.Root)); !state.Done(); {
		part, err := next()
		if err != nil {
			return fmt.Errorf("the snapshot stopped short: %w", err)
		}
		writes, size, err := checkPart(state, part)
		if err != nil {
			return err
		}
		if size < SnapshotPartBytes && !state.Done() {
			return errors.New("the snapshot leaves records out")
		}
		if err := store(writes); err != nil {
			return err
		}
	}
	return nil
}

// checkPart returns the writes that store a part, and its size as the sender counts it.
func checkPart(state *merkletree.Copy, part *wire.SnapshotPart) (writes []merkle.Write, size int, _ error) {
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
