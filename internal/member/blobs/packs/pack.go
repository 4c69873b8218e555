package packs

import (
	"cmp"
	"maps"
	"os"
	"slices"
	"sync"
)

// A pack is one open file of frames.
type pack struct {
	store  *Store
	file   *os.File
	info   os.FileInfo // of the file when it was opened
	number int64       // Store.opened just after it was opened
	syncs  flusher     // its marks are offsets

	mu     sync.Mutex
	frames map[Hash]frame // these were intact when last seen, and may not be now
	size   int64
	kept   int64 // no blob beyond this offset has been reported as held
	closed bool
}

func (p *pack) load() (err error) {
	p.info, err = p.file.Stat()
	if err != nil {
		return err
	}
	p.size, p.kept = p.info.Size(), p.info.Size()
	p.frames, err = scan(p.file, p.size)
	return err
}

// stale reports whether the file was closed, deleted, replaced or cut short.
func (p *pack) stale() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, err := os.Stat(p.file.Name())
	return p.closed || err != nil || !os.SameFile(now, p.info) || now.Size() != p.size
}

// close has no error to report: what mattered has been synced.
func (p *pack) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.file.Close()
}

// find returns the zero frame if hash is unknown.
func (p *pack) find(hash Hash) frame {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.frames[hash]
}

// drop takes a damaged frame out of the index, unless an intact copy has replaced it.
func (p *pack) drop(f frame) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.frames[f.hash] == f {
		delete(p.frames, f.hash)
	}
}

func (p *pack) all() []frame {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.SortedFunc(maps.Values(p.frames), func(a, b frame) int { return cmp.Compare(a.start, b.start) })
}

// read returns a frame's blob, or nil if it is damaged or cannot be read.
func (p *pack) read(f frame) []byte {
	stored := make([]byte, f.end-f.start)
	if _, err := p.file.ReadAt(stored, f.start); err != nil {
		return nil
	}
	if hash, blob := decode(stored); hash == f.hash {
		return blob
	}
	return nil
}

// add appends blob unless an intact copy is there. A crash here leaves at worst
// a torn frame, which the next one simply follows.
func (p *pack) add(hash Hash, blob []byte) (frame, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if f := p.frames[hash]; p.read(f) != nil {
		return f, nil
	}
	n, err := p.store.write(p.file, encode(hash, blob), p.size)
	if err != nil {
		return frame{}, p.store.fail(err)
	}
	f := frame{hash, p.size, p.size + int64(n)}
	p.frames[hash], p.size = f, f.end
	return f, nil
}

// syncTo returns once the file is synced up to end.
func (p *pack) syncTo(end int64) error {
	return p.syncs.reach(end, func() (int64, error) {
		p.mu.Lock()
		size := p.size
		p.mu.Unlock()

		err := p.store.fail(p.store.sync(p.file))

		p.mu.Lock()
		defer p.mu.Unlock()
		if err != nil {
			// Linux may now keep in memory, marked clean, pages that never reached
			// the disk. A restarted member would read them, sync without error and
			// vouch for them. Cut them off, if the disk still allows it.
			p.file.Truncate(p.kept)
			return 0, err
		}
		p.kept = size
		return size, nil
	})
}
