package packs

import (
	"container/list"
	"errors"
	"io/fs"
	"os"
	"sync"
	"syscall"
)

// A slot ensures that a pack is open at most once.
type slot struct {
	id Hash

	// Guarded by Store.mu.
	users int
	idle  *list.Element

	mu   sync.Mutex // needed only while the slot has users
	pack *pack      // nil if not open
}

func (s *Store) acquire(id Hash) *slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	sl := s.packs[id]
	if sl == nil {
		sl = &slot{id: id}
		s.packs[id] = sl
	} else if sl.users == 0 {
		s.idle.Remove(sl.idle)
	}
	sl.users++
	return sl
}

func (s *Store) release(sl *slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sl.users--
	switch {
	case sl.users > 0:
	case sl.pack == nil: // so that asking for packs that do not exist evicts nothing
		delete(s.packs, sl.id)
	default:
		sl.idle = s.idle.PushBack(sl)
		s.trim()
	}
}

// trim closes the oldest idle packs, or all if the store has stopped. It needs s.mu.
func (s *Store) trim() {
	for s.idle.Len() > s.maxIdle || (s.idle.Len() > 0 && s.err != nil) {
		s.evict(s.idle.Front().Value.(*slot))
	}
}

// evict closes an idle pack. It needs s.mu.
//
// Most packs are never read again, and they are nearly all that a member writes. Left in the kernel's cache they would
// push the state out of it. On a virtual machine, a write into memory that was never used also costs several times as much.
func (s *Store) evict(sl *slot) {
	s.idle.Remove(sl.idle)
	dropCachedPages(sl.pack.file)
	sl.close()
	delete(s.packs, sl.id)
}

// current returns the slot's pack as it now is on disk. flag is 0 or os.O_CREATE.
func (s *Store) current(sl *slot, flag int) (*pack, error) {
	sl.mu.Lock()
	defer sl.mu.Unlock()
	if sl.pack != nil && !sl.pack.stale() {
		return sl.pack, nil
	}
	sl.close()

	file, err := os.OpenFile(s.path(sl.id), os.O_RDWR|flag, 0o600)
	switch {
	case err == nil:
	case flag == 0 && errors.Is(err, fs.ErrNotExist):
		return nil, ErrMissing
	case flag == 0, errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
		return nil, err // the disk is not at fault, and nothing on it has changed
	default:
		return nil, s.fail(err)
	}

	s.mu.Lock()
	s.opened++
	p := &pack{store: s, file: file, number: s.opened}
	s.mu.Unlock()
	if err := p.load(); err != nil {
		file.Close()
		return nil, err
	}
	sl.pack = p
	return p, nil
}

func (sl *slot) close() {
	if sl.pack != nil {
		sl.pack.close()
		sl.pack = nil
	}
}
