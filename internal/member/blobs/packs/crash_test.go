package packs

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
)

// A disk tracks what a loss of power would keep, and fails one chosen operation.
type disk struct {
	mu      sync.Mutex
	synced  map[string]int64 // bytes of each file
	entered map[string]bool  // files whose directory entry is synced
	left    int              // operations before the one that fails
	lands   bool             // whether that one takes effect despite its error
}

func attach(s *Store, failAfter int, lands bool) *disk {
	d := &disk{synced: map[string]int64{}, entered: map[string]bool{}, left: failAfter, lands: lands}
	s.write, s.sync = d.write, d.sync
	return d
}

func (d *disk) next() error {
	d.left--
	if d.left == -1 {
		return syscall.ENOSPC
	}
	return nil
}

func (d *disk) write(f *os.File, b []byte, offset int64) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	failure := d.next()
	if failure != nil && !d.lands {
		b = b[:len(b)/2]
	}
	n, err := f.WriteAt(b, offset)
	return n, errors.Join(failure, err)
}

func (d *disk) sync(f *os.File) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	failure := d.next()
	if failure != nil && !d.lands {
		return failure
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	d.synced[f.Name()] = info.Size()
	entries, _ := os.ReadDir(f.Name())
	for _, entry := range entries {
		d.entered[filepath.Join(f.Name(), entry.Name())] = true
	}
	return failure
}

// afterPowerLoss returns a store on a copy of only what was synced.
func (d *disk) afterPowerLoss(t *testing.T) *Store {
	dir := t.TempDir()
	for path := range d.entered {
		stored, err := os.ReadFile(path)
		must(t, err)
		kept := stored[:min(int64(len(stored)), d.synced[path])]
		must(t, os.WriteFile(filepath.Join(dir, filepath.Base(path)), kept, 0o600))
	}
	return open(t, dir)
}

func TestEveryCrashPoint(t *testing.T) {
	puts := [][]Item{
		items(packA, awkward[0]),
		items(packA, awkward[0], awkward[1], awkward[2]),
		append(items(packB, awkward[0], awkward[1]), Item{packA, awkward[3]}),
	}
	for point, failed := 0, true; failed; point++ {
		for _, lands := range []bool{false, true} {
			s := open(t, t.TempDir())
			d := attach(s, point, lands)
			var confirmed []Item
			for _, put := range puts {
				err := putAll(s, put...)
				failed = d.left < 0
				if failed != errors.Is(err, ErrFailed) || failed != errors.Is(err, syscall.ENOSPC) {
					t.Fatalf("point %d: the disk failed: %v, but Put gave %v", point, failed, err)
				}
				if err == nil {
					confirmed = append(confirmed, put...)
				}
			}

			for _, restarted := range []*Store{d.afterPowerLoss(t), open(t, s.dir.Name())} {
				for _, item := range confirmed {
					if _, err := restarted.Get(item.Pack, sha256.Sum256(item.Data)); err != nil {
						t.Fatalf("point %d: lost %q: %v", point, item.Data, err)
					}
				}
				for _, put := range puts {
					must(t, putAll(restarted, put...))
				}
				expect(t, restarted, packA, awkward...)
				expect(t, restarted, packB, awkward[:2]...)
			}
		}
	}
}

func TestAnAppendedBlobIsSyncedOnlyWhenItIsReported(t *testing.T) {
	s, hash := open(t, t.TempDir()), sha256.Sum256(awkward[1])
	d := attach(s, 100, false)
	must(t, s.Append(packA, awkward[1]))
	if d.afterPowerLoss(t).Has(packA, hash) {
		t.Error("it waited for the disk")
	}
	if !s.Has(packA, hash) || !d.afterPowerLoss(t).Has(packA, hash) {
		t.Error("it lost the blob, or reported it before it was synced")
	}
}

// A killed process leaves blobs that can be read but were never synced.
func TestFoundBlobIsSyncedBeforeItIsReported(t *testing.T) {
	blob := awkward[0]
	for name, report := range map[string]func(*Store) error{
		"Put":  func(s *Store) error { return s.Put(packA, blob) },
		"Get":  func(s *Store) error { _, err := s.Get(packA, sha256.Sum256(blob)); return err },
		"List": func(s *Store) error { _, err := s.List(packA); return err },
	} {
		t.Run(name, func(t *testing.T) {
			s := open(t, t.TempDir())
			must(t, os.WriteFile(s.path(packA), framed(blob), 0o600))
			d := attach(s, -1, false)
			must(t, report(s))
			expect(t, d.afterPowerLoss(t), packA, blob)
		})
	}
}

func TestBlobWhoseSyncFailedIsNotFoundLater(t *testing.T) {
	s := open(t, t.TempDir())
	must(t, s.Put(packA, awkward[0]))
	s.sync = func(*os.File) error { return syscall.EIO }
	if err := s.Put(packA, awkward[1]); !errors.Is(err, ErrFailed) {
		t.Fatal(err)
	}
	expect(t, open(t, s.dir.Name()), packA, awkward[0])
}
