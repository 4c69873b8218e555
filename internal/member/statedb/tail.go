package statedb

import (
	"errors"
	"hash/crc32"
	"io"
)

// A note that was synced after its log would make each vote wait for the disk twice. One that was merely synced beside it could
// get ahead of the log in a loss of power, which would pass for damage. So the note carries a copy of what it adds to the log, its tail.
// Nobody is told of a write until both syncs have ended. A loss of power before that leaves one of these:
//
//   - The old slot. The log holds all that this names, and perhaps more.
//   - The new slot with a torn tail. It then counts only for what came before the tail, which was synced earlier.
//   - The new slot and its tail. The next start completes the log from that.
//
// Once both syncs have ended there are two copies, so damage to either loses nothing.

// tailBytes is the room for each slot's tail, after the two slots. A longer write is synced before its note.
const tailBytes = 1 << 20

// A tail is the end of what a note says of one log.
type tail struct {
	File  string
	After extent // what was synced before
	data  []byte
}

func (kept *note) tailOffset() int64 { return 2*slotBytes + int64(kept.Number%2)*tailBytes }

// syncWithTail syncs the note while syncLog runs. It holds the lock until both have ended, since the next note has no copy of this tail.
func (n *notingFS) syncWithTail(t *tail, whole extent, syncLog func() error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	synced := make(chan error)
	go func() { synced <- syncLog() }()
	n.note.Files[t.File], n.note.Tail = whole, t
	err := errors.Join(n.store(), <-synced)
	n.note.Tail = nil
	return err
}

// applyTail leaves the note that was just read with no tail. A log that is harmed before that place is left for harmedLogs to find.
func (n *notingFS) applyTail(notes io.ReaderAt) error {
	t := n.note.Tail
	if t == nil {
		return nil
	}
	n.note.Tail = nil
	whole := n.note.Files[t.File]
	data, err := io.ReadAll(io.NewSectionReader(notes, n.note.tailOffset(), whole.Bytes-t.After.Bytes))
	if err != nil {
		return err
	}
	if t.After.with(data) != whole {
		n.note.Files[t.File] = t.After
		return nil
	}
	if found, _ := n.extentOf(t.File, t.After.Bytes); found != t.After {
		return nil
	}
	// It is written even if it seems to be there, since after a kill or a failed sync it may be only in the kernel's memory.
	log, err := n.FS.OpenReadWrite(n.PathJoin(n.dir, t.File))
	if err != nil {
		return err
	}
	_, err = log.WriteAt(data, t.After.Bytes)
	return errors.Join(err, log.Sync(), log.Close())
}

func (e extent) with(data []byte) extent {
	return extent{e.Bytes + int64(len(data)), crc32.Update(e.CRC, castagnoli, data)}
}
