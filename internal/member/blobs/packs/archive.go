package packs

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// An archive keeps the tables that it has last read in memory: so many, with so many entries in all, and always the newest.
const (
	cachedTables  = 16
	cachedEntries = 1 << 19
)

// A read that has not ended after readPatience finds nothing. It cannot be stopped, so while mostHung such reads last, no other begins.
const (
	readPatience = 30 * time.Second
	mostHung     = 8
)

// An Archive keeps packs that no longer grow, many to a file, on storage that may be slow or fail.
// The caller names the volume of each pack, so there is no index across volumes, and nothing is read at start-up.
//
// Every blob is checked against its hash as it is read. Whatever is wrong with the storage, a read
// reports [ErrMissing], so the caller fetches the blob again. Reads are safe for concurrent use,
// but only one goroutine may call [Archive.Move].
type Archive struct {
	dir string
	// Mounted returns an error unless the folder is on the storage that is meant to hold it. A move asks before it
	// writes, and again before it deletes.
	Mounted func() error
	// Patience is how long a read may take, except by [Archive.Copy], whose writer may be the slow one.
	Patience time.Duration
	hung     atomic.Int32 // reads that have outlasted it, and go on
	// Stopped is closed once no read need be waited for.
	Stopped <-chan struct{}

	// Tests replace these to fail the storage.
	write  func(f *os.File, b []byte) (int, error)
	sync   func(f *os.File) error
	rename func(from, to string) error

	mu     sync.Mutex
	tables []cachedTable // newest first; replaced, never changed
}

type cachedTable struct {
	info os.FileInfo // of the file that it was read from
	table
}

// NewArchive returns the archive in dir, without touching the storage. [Archive.Move] makes dir, but never
// its parent, whose absence may mean that the storage is not mounted.
func NewArchive(dir string) *Archive {
	return &Archive{dir: dir, Mounted: func() error { return nil }, Patience: readPatience, write: (*os.File).Write, sync: (*os.File).Sync, rename: os.Rename}
}

// patiently returns what read does, or [ErrMissing] if that fails or the storage hangs.
func patiently[T any](a *Archive, read func() (T, error)) (none T, _ error) {
	if a.hung.Load() >= mostHung {
		return none, ErrMissing
	}
	var (
		found T
		err   error
		done  = make(chan struct{})
	)
	go func() {
		defer close(done)
		found, err = read()
	}()
	select {
	case <-done:
		if err == nil {
			return found, nil
		}
	case <-a.Stopped:
	case <-time.After(a.Patience):
		a.hung.Add(1)
		go func() {
			<-done
			a.hung.Add(-1)
		}()
	}
	return none, ErrMissing
}

// Get returns the blob with this hash, or [ErrMissing].
func (a *Archive) Get(name string, packID, hash Hash) ([]byte, error) {
	return patiently(a, func() (blob []byte, _ error) {
		err := a.use(name, packID, hash, func(v volume, e entry) (err error) {
			blob, err = readFrame(v.file, e.frame())
			return err
		})
		return blob, err
	})
}

// Check reads a blob in pieces, and returns its size if it is intact, or else [ErrMissing].
func (a *Archive) Check(name string, packID, hash Hash) (int, error) {
	return patiently(a, func() (int, error) { return a.Copy(io.Discard, name, packID, hash) })
}

// Copy writes a blob in pieces. It finds damage only after writing it, so call [Archive.Check] first.
func (a *Archive) Copy(w io.Writer, name string, packID, hash Hash) (size int, _ error) {
	err := a.use(name, packID, hash, func(v volume, e entry) (err error) {
		var found Hash
		found, size, err = checkFrame(w, v.file, e.frame())
		if err == nil && found != hash {
			return ErrMissing
		}
		return err
	})
	return size, err
}

// Index returns the hashes of a pack's blobs, without reading the blobs.
func (a *Archive) Index(name string, packID Hash) []Hash {
	hashes, _ := patiently(a, func() ([]Hash, error) {
		v, err := a.open(name)
		if err != nil {
			return nil, err
		}
		defer v.file.Close()
		return v.union(packID, nil), nil
	})
	return hashes
}

func (a *Archive) use(name string, packID, hash Hash, do func(volume, entry) error) error {
	v, err := a.open(name)
	if err != nil {
		return ErrMissing
	}
	defer v.file.Close()
	e, found := v.find(packID, hash)
	if !found {
		return ErrMissing
	}
	return do(v, e)
}

// open returns a volume whose file the caller must close.
func (a *Archive) open(name string) (volume, error) {
	file, err := os.Open(filepath.Join(a.dir, name))
	if err != nil {
		return volume{}, err
	}
	t, err := a.tableOf(file)
	if err != nil {
		return volume{}, errors.Join(err, file.Close())
	}
	return volume{file, t}, nil
}

func (a *Archive) tableOf(file *os.File) (table, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	a.mu.Lock()
	cached := a.tables
	a.mu.Unlock()
	for _, c := range cached {
		if os.SameFile(c.info, info) && c.info.Size() == info.Size() && c.info.ModTime().Equal(info.ModTime()) {
			return c.table, nil
		}
	}
	t, err := readTable(file, info.Size())
	if err != nil {
		return nil, err
	}
	a.remember(cachedTable{info, t})
	return t, nil
}

func (a *Archive) remember(newest cachedTable) {
	a.mu.Lock()
	defer a.mu.Unlock()
	kept, entries := []cachedTable{newest}, len(newest.table)
	for _, c := range a.tables {
		entries += len(c.table)
		if len(kept) < cachedTables && entries <= cachedEntries {
			kept = append(kept, c)
		}
	}
	a.tables = kept
}
