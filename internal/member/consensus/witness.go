package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Witness is a small file outside the data folder, which says how far its member has voted. Nothing in a snapshot of a disk
// shows that it is one, but a witness that did not go back with it does.
//
// It is written after the database is synced, and before the vote leaves. So it is never ahead of a folder that has lost nothing.
// A nil one knows nothing. It is safe for concurrent use.
type Witness struct {
	mu      sync.Mutex
	file    *os.File
	said    testimony
	garbled bool
	failing bool
}

// A testimony fits in one sector with its checksum, so no loss of power tears it.
type testimony struct {
	Recoveries uint32
	Generation [wire.HashSize]byte
	At         position
}

func (t testimony) encode() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, t) // its size is fixed
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// OpenWitness makes the file if there is none.
func OpenWitness(path string) (*Witness, error) {
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(file, int64(len(testimony{}.encode()))))
	if err := errors.Join(err, durable.SyncDir(filepath.Dir(path))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	w := &Witness{file: file}
	_, _ = binary.Decode(data, binary.BigEndian, &w.said) // the comparison finds any flaw
	w.garbled = len(data) > 0 && !bytes.Equal(data, w.said.encode())
	return w, nil
}

// Close may be called once consensus has stopped.
func (w *Witness) Close() error {
	if w == nil {
		return nil
	}
	return w.file.Close()
}

// KnowsOfVotes reports whether the member may ever have voted.
func (w *Witness) KnowsOfVotes() bool { return w.isAheadOf(testimony{}) }

func (w *Witness) isAheadOf(t testimony) bool {
	if w == nil {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.said.Generation != t.Generation {
		return w.garbled || w.said.Recoveries >= t.Recoveries
	}
	return w.garbled || w.said.At.after(t.At)
}

// set does not sync a proposal or a prevote. Only a loss of power that comes with the rollback could hide one, and it decides no block.
func (w *Witness) set(t testimony) {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if t == w.said && !w.garbled {
		return
	}
	_, err := w.file.WriteAt(t.encode(), 0)
	if isProposalOrPrevote := t.At.Step == 1 || t.At.Step == 2; err == nil && !isProposalOrPrevote {
		err = w.file.Sync()
	}
	if err != nil && !w.failing {
		slog.Warn("the witness cannot be written, so a restored snapshot of this member's disk could go unnoticed", "error", err)
	}
	w.said, w.garbled, w.failing = t, false, err != nil
}

// testimony needs mu.
func (s *Signer) testimony() testimony {
	t := testimony{Recoveries: uint32(len(s.generation)), At: s.last.At}
	copy(t.Generation[:], s.generation.ID())
	return t
}

// Tell has the signer keep a witness up to date. Call it before Start.
func (s *Signer) Tell(w *Witness) { s.witness = w }

// IsBehindWitness reports whether the witness knows of a vote or a generation that the database lacks, or cannot tell.
func (s *Signer) IsBehindWitness() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.witness.isAheadOf(s.testimony())
}

// Witnessed returns a height that the witness knows to have been decided, since a member votes only on the block after one that it holds.
// It is 0 if the witness cannot tell, or is of a generation that a recovery has ended.
func (s *Signer) Witnessed() uint64 {
	w := s.witness
	if w == nil {
		return 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.garbled || int(w.said.Recoveries) < len(s.generation) {
		return 0
	}
	return uint64(max(w.said.At.Height-1, 0))
}

// ResetWitness is for a member whose forgotten votes can no longer matter.
func (s *Signer) ResetWitness() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.witness.set(s.testimony())
}
