package packs

import (
	"cmp"
	"crypto/sha256"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"time"
)

// cachedFor is how long a pack stays in the kernel's cache after it has last grown.
const cachedFor = 15 * time.Second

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
	// cooling is for [pack.coolLater], and nil before the first write.
	cooling *time.Timer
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
	if p.cooling != nil {
		p.cooling.Stop()
	}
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

// check reads a frame in pieces, and returns its blob's size.
func (p *pack) check(f frame) (size int, intact bool) {
	hash, size, err := checkFrame(io.Discard, p.file, f)
	return size, err == nil && hash == f.hash
}

// addFrom is add for a blob that is read in pieces.
func (p *pack) addFrom(hash Hash, blob *io.SectionReader) (frame, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, intact := p.check(p.frames[hash]); intact {
		return p.frames[hash], nil
	}
	start, synced := p.size, p.size
	err := encodeFrom(hash, io.NewSectionReader(blob, 0, blob.Size()), func(piece []byte) error {
		n, err := p.store.write(p.file, piece, p.size)
		p.size += int64(n)
		if err == nil && p.size-synced >= mostUnsyncedBytes {
			synced, err = p.size, p.cutIfUnsynced(p.store.fail(p.store.sync(p.file)))
		}
		return p.store.fail(err)
	})
	if err != nil {
		return frame{}, err
	}
	p.frames[hash] = frame{hash, start, p.size}
	return p.frames[hash], nil
}

// mostUnsyncedBytes bounds what a long blob leaves for the disk at once. Every other sync, such as a block's, waits behind that.
const mostUnsyncedBytes = 8 << 20

// maxSpareBytes bounds a buffer that is kept for the next write.
const maxSpareBytes = 8 << 20

var appended = sync.Pool{New: func() any { return new([]byte) }}

// add appends the blobs of which no intact copy is there, in one write, and returns where the last of
// all ends. A crash here leaves at worst torn frames, which the next one simply follows.
func (p *pack) add(blobs [][]byte) (end int64, _ error) {
	buffer := appended.Get().(*[]byte)
	defer appended.Put(buffer)
	p.mu.Lock()
	defer p.mu.Unlock()
	var (
		size   int
		lacked [][]byte
		hashes []Hash
	)
	for _, blob := range blobs {
		hash := sha256.Sum256(blob)
		if _, intact := p.check(p.frames[hash]); intact {
			end = max(end, p.frames[hash].end)
		} else if !slices.Contains(hashes, hash) {
			lacked, hashes, size = append(lacked, blob), append(hashes, hash), size+len(frameStart)+headerBytes+len(blob)
		}
	}
	stored, added := appendFrames(slices.Grow((*buffer)[:0], size), p.size, hashes, lacked)
	if cap(stored) <= maxSpareBytes {
		*buffer = stored
	}
	if len(stored) == 0 {
		return end, nil
	}
	if _, err := p.store.write(p.file, stored, p.size); err != nil {
		return 0, p.store.fail(err)
	}
	for _, f := range added {
		p.frames[f.hash] = f
	}
	p.size += int64(len(stored))
	p.coolLater()
	return p.size, nil
}

// coolLater takes the pack out of the kernel's cache once it has not grown for a while, by when its readers have come.
// A rush would otherwise push gigabytes through that cache, and each write would wait for memory. It needs the lock.
func (p *pack) coolLater() {
	if p.cooling != nil {
		p.cooling.Reset(cachedFor)
		return
	}
	p.cooling = time.AfterFunc(cachedFor, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if !p.closed {
			dropCachedPages(p.file)
		}
	})
}

// cutIfUnsynced passes on a sync's error. After one, Linux may keep in memory, marked clean, pages that never reached the disk. A restarted
// member would read them, sync without error and vouch for them. So it cuts them off, if the disk still allows it. The caller holds p.mu.
func (p *pack) cutIfUnsynced(err error) error {
	if err != nil {
		p.file.Truncate(p.kept)
	}
	return err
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
		err = p.cutIfUnsynced(err)
		if err != nil {
			return 0, err
		}
		p.kept = size
		return size, nil
	})
}
