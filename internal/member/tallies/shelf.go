package tallies

import (
	"crypto/sha256"
	"errors"
	"os"
	"sync"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// shelvesBytes is the pool for all shelves. It holds some 250 tallies of 200 counts with 12 members.
const shelvesBytes = 48 << 20

// A shelf keeps one tally's encoded sum, shares and counts until it is published. A whole queue can be sealed at once, so
// the shelves share a pool, and one that gives way moves to a scratch file. It drops nothing and waits for no other, so
// members may take their tallies in any order. A restart finds nothing of it. It is safe for concurrent use.
type shelf struct {
	pool   *fair.Pool
	owner  fair.Owner
	folder string
	// Each thing gets at least so much of the file, so that a liar's shares of all sizes take one place.
	leastPlace int

	mu      sync.Mutex
	things  map[shelfKey]shelved
	claim   *fair.Claim // or nil
	gaveWay bool
	closed  bool
	file    *os.File // or nil
	end     int64    // of the places in it
}

type shelfKey struct {
	kind   shelfKind
	member uint32 // of a share
}

type shelfKind int

const (
	packedSum shelfKind = iota
	ownShare
	newShare // which is not checked yet
	goodShare
	plaintext
	shareSet // from which that came
)

type shelved struct {
	bytes []byte // or nil if they are in the file
	size  int
	hash  [sha256.Size]byte // of those in the file
	at    int64             // its place there, which it keeps when it is replaced
	room  int               // of that place, or 0
}

// errShelf ends an attempt. All that a shelf has lost can be made or sent again.
var errShelf = errors.New("the disk has not kept a tally's sum or shares")

// put replaces what is under a key. The caller must not change the bytes.
func (s *shelf) put(key shelfKey, bytes []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return
	}
	thing := s.things[key]
	if thing.bytes == nil && thing.size > 0 && thing.size == len(bytes) && thing.hash == sha256.Sum256(bytes) {
		return // peers repeat their shares
	}
	growth := len(bytes) - len(thing.bytes)
	thing.bytes, thing.size = bytes, len(bytes)
	lists.Put(&s.things, key, thing)
	if s.claim == nil && !s.gaveWay {
		s.claim = s.pool.Claim(s.owner, 0, func() { go s.giveWay() })
	}
	if s.claim == nil || !s.claim.Grow(growth) {
		s.moveToDisk()
	}
}

// get returns what was put under a key.
func (s *shelf) get(key shelfKey) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	thing := s.things[key]
	if thing.bytes != nil {
		return thing.bytes, nil
	}
	if thing.size == 0 {
		return nil, errShelf
	}
	bytes := make([]byte, thing.size)
	if _, err := s.file.ReadAt(bytes, thing.at); err != nil || sha256.Sum256(bytes) != thing.hash {
		thing.size = 0 // so that the same is written again
		s.things[key] = thing
		return nil, errors.Join(errShelf, err)
	}
	return bytes, nil
}

func (s *shelf) share(key shelfKey) (*wire.Signed, error) {
	bytes, err := s.get(key)
	if err != nil {
		return nil, err
	}
	return wire.DecodeInPlace[wire.Signed](bytes)
}

func (s *shelf) giveWay() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.moveToDisk()
}

// moveToDisk needs the lock. What the disk does not take stays in memory, since a member with a full disk must still finish what is saved.
func (s *shelf) moveToDisk() {
	s.release()
	for key, thing := range s.things {
		if len(thing.bytes) == 0 {
			continue
		}
		if thing.room < thing.size {
			thing.at, thing.room = s.end, max(thing.size, s.leastPlace)
			s.end += int64(thing.room)
		}
		if s.write(thing) == nil {
			thing.hash, thing.bytes = sha256.Sum256(thing.bytes), nil
		}
		s.things[key] = thing
	}
}

// write leaves the disk's reserve alone, since the member needs that to finish what is saved, and stops if it cannot write.
func (s *shelf) write(thing shelved) (err error) {
	if _, free, needed := durable.MeasureDisk(s.folder, uint64(thing.size)); free < needed {
		return errShelf
	}
	if s.file == nil {
		s.file, err = durable.Scratch(s.folder)
	}
	if err == nil {
		err = durable.CheckRoom(s.file, int64(thing.size))
	}
	if err == nil {
		_, err = s.file.WriteAt(thing.bytes, thing.at)
	}
	return err
}

// release needs the lock.
func (s *shelf) release() {
	if s.claim != nil {
		s.claim.Release()
	}
	s.claim, s.gaveWay = nil, true
}

// close frees the memory and the file.
func (s *shelf) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.release()
	if s.file != nil {
		_ = s.file.Close() // it has no name, and nothing in it is needed
	}
	s.things, s.file, s.closed = nil, nil, true
}
