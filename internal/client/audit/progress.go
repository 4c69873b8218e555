package audit

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// replayFile has the state that the replay has reached. It is replaced whole, so a crash leaves an earlier one.
	replayFile = "replay"
	// checkedFile has a digest for each piece of evidence that has passed. A crash can lose its last ones, which are then checked again.
	checkedFile = "checked"
	// replayFormat must change with anything that a [Record] learns only by watching. An audit of another format begins again,
	// so it stays while an earlier program's files lack nothing that it could have learnt.
	replayFormat = 1

	saveEvery    = 10 * time.Minute
	valuesAtOnce = 4096
)

// progress is what earlier audits have done, in a folder of the auditor's own. A nil one has nothing, and keeps nothing.
type progress struct {
	folder     string
	consortium []byte
	lock       io.Closer

	mu      sync.Mutex // guards these two
	checked map[[wire.HashSize]byte]bool
	log     *os.File
}

func openProgress(folder string, consortium []byte) (_ *progress, err error) {
	if folder == "" {
		return nil, nil
	}
	p := &progress{folder: folder, consortium: consortium, checked: map[[wire.HashSize]byte]bool{}}
	if err := durable.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	p.lock, err = durable.Lock(folder)
	if err != nil {
		return nil, err
	}
	p.log, err = os.OpenFile(filepath.Join(folder, checkedFile), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, errors.Join(err, p.lock.Close())
	}
	digests, err := io.ReadAll(p.log)
	digests = digests[:len(digests)-len(digests)%wire.HashSize]
	for digest := range slices.Chunk(digests, wire.HashSize) {
		p.checked[[wire.HashSize]byte(digest)] = true
	}
	if err == nil {
		err = p.log.Truncate(int64(len(digests)))
	}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *progress) close() {
	if p != nil {
		_, _ = p.log.Close(), p.lock.Close()
	}
}

// has reports whether the evidence for a record has passed. The kind says which check that was.
func (p *progress) has(kind string, record []byte) bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.checked[p.digest(kind, record)]
}

// note is for evidence that has just passed.
func (p *progress) note(kind string, record []byte) error {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	digest := p.digest(kind, record)
	_, err := p.log.Write(digest[:])
	return err
}

func (p *progress) digest(kind string, record []byte) [wire.HashSize]byte {
	return [wire.HashSize]byte(wire.Digest("audited", p.consortium, []byte(kind), record))
}

// A replayHead opens the file of a replay. The state's values follow in lists, of which the last is empty. The checkpoint's root covers those.
type replayHead struct {
	Format           int
	Checkpoint, Past []byte
	Sum              []byte // of those two
}

// saveReplay keeps the state at a checkpoint, and what the record has learnt on the way there.
func (p *progress) saveReplay(at *wire.Checkpoint, store *merkletree.Memory, past *Past) error {
	if p == nil {
		return nil
	}
	encoded, err := json.Marshal(past)
	if err != nil {
		return err
	}
	return durable.Write(filepath.Join(p.folder, replayFile), 0o600, func(w io.Writer) error {
		buffer := bufio.NewWriter(w)
		out, checkpoint := gob.NewEncoder(buffer), wire.Encode(at)
		if err := out.Encode(replayHead{replayFormat, checkpoint, encoded, wire.Digest("replayed", checkpoint, encoded)}); err != nil {
			return err
		}
		for values := range slices.Chunk(store.Values(), valuesAtOnce) {
			if err := out.Encode(values); err != nil {
				return err
			}
		}
		return errors.Join(out.Encode([]merkle.Write{}), buffer.Flush())
	})
}

// loadReplay fills an empty store, and returns no checkpoint if the replay must begin at the genesis.
func (p *progress) loadReplay(store *merkletree.Memory) (*wire.Checkpoint, *Record, error) {
	if p == nil {
		return nil, nil, nil
	}
	file, err := os.Open(filepath.Join(p.folder, replayFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	at, record, err := p.readReplay(gob.NewDecoder(bufio.NewReader(file)), store)
	if err != nil {
		return nil, nil, fmt.Errorf("%s is damaged, or is not this consortium's (%w); delete it, or name another folder", file.Name(), err)
	}
	return at, record, nil
}

func (p *progress) readReplay(in *gob.Decoder, store *merkletree.Memory) (*wire.Checkpoint, *Record, error) {
	var (
		head replayHead
		past Past
	)
	if err := in.Decode(&head); err != nil || head.Format != replayFormat {
		return nil, nil, err
	}
	at, err := wire.Decode[wire.Checkpoint](head.Checkpoint)
	if err := errors.Join(err, json.Unmarshal(head.Past, &past)); err != nil {
		return nil, nil, err
	}
	if !bytes.Equal(head.Sum, wire.Digest("replayed", head.Checkpoint, head.Past)) || !bytes.Equal(at.Consortium, p.consortium) {
		return nil, nil, errors.New("its checkpoint is another")
	}
	var state []merkle.Write
	for {
		var values []merkle.Write
		if err := in.Decode(&values); err != nil {
			return nil, nil, err
		}
		if len(values) == 0 {
			break
		}
		state = append(state, values...)
	}
	root, writes, err := merkletree.New(store).Update(state)
	if err != nil || !bytes.Equal(root[:], at.Root) {
		return nil, nil, errors.Join(err, errors.New("its state is not that of its checkpoint"))
	}
	store.Apply(writes)
	record, err := ResumeRecord(at, state, &past)
	return at, record, err
}
