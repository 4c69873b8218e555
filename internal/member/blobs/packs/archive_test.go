package packs

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
)

const testVolume = "volume"

var (
	earlier = items(packA, []byte("first"), slices.Concat(frameStart, []byte("second")))
	later   = slices.Concat(items(packA, []byte("third")), items(packB, []byte("fourth"), []byte{}))
	both    = slices.Concat(earlier, later)
)

// halfMoved returns an archive that holds the earlier items, and a store that holds the later ones.
func halfMoved(t *testing.T) (*Archive, *Store) {
	a, s := NewArchive(filepath.Join(t.TempDir(), "own")), open(t, t.TempDir())
	a.sync = func(*os.File) error { return nil }
	must(t, putAll(s, earlier...))
	must(t, moveAll(t, a, s))
	must(t, putAll(s, later...))
	return a, s
}

func moveAll(t *testing.T, a *Archive, s *Store) error {
	return a.Move(t.Context(), testVolume, s, []Hash{packA, packB})
}

// archived reports whether the archive gives an item. Every way of reading must agree, and none may give other bytes.
func archived(t *testing.T, a *Archive, item Item) bool {
	t.Helper()
	hash := sha256.Sum256(item.Data)
	blob, err := a.Get(testVolume, item.Pack, hash)
	if (err == nil && !bytes.Equal(blob, item.Data)) || (err != nil && !errors.Is(err, ErrMissing)) {
		t.Fatalf("for %q it gave %q, %v", item.Data, blob, err)
	}
	var copied bytes.Buffer
	size, checkErr := a.Check(testVolume, item.Pack, hash)
	_, copyErr := a.Copy(&copied, testVolume, item.Pack, hash)
	if (err == nil || checkErr == nil) && (checkErr != nil || copyErr != nil || size != len(item.Data) || !bytes.Equal(copied.Bytes(), item.Data)) {
		t.Fatalf("for %q it copied %q: %v, %v", item.Data, copied.Bytes(), checkErr, copyErr)
	}
	return err == nil
}

func expectSomewhere(t *testing.T, a *Archive, s *Store, items []Item) {
	t.Helper()
	for _, item := range items {
		if !s.Has(item.Pack, sha256.Sum256(item.Data)) && !archived(t, a, item) {
			t.Fatalf("%q is lost", item.Data)
		}
	}
}

func expectMoved(t *testing.T, a *Archive, s *Store, items []Item) {
	t.Helper()
	left, err := s.Packs()
	files, _ := os.ReadDir(a.dir)
	if err != nil || len(left) > 0 || len(files) != 1 {
		t.Fatalf("the store has %d packs and the archive %d files: %v", len(left), len(files), err)
	}
	expectSomewhere(t, a, s, items)
}

// Each write, sync and rename of a move fails in turn. Before each, the test also looks at what a crash would leave.
func TestAMoveLosesNothingWhicheverStepFails(t *testing.T) {
	for failAt := 0; ; failAt++ {
		a, s := halfMoved(t)
		var steps []string
		next := func(step string) error {
			expectSomewhere(t, NewArchive(a.dir), s, both)
			expect(t, s, packB, later[1].Data, later[2].Data) // nothing is deleted before the last sync has returned
			steps = append(steps, step)
			if len(steps) == failAt+1 {
				return errors.New("the storage failed")
			}
			return nil
		}
		a.write = func(f *os.File, b []byte) (int, error) {
			if err := next("write"); err != nil {
				n, _ := f.Write(b[:len(b)/2])
				return n, err
			}
			return f.Write(b)
		}
		a.sync = func(f *os.File) error { return next("sync " + filepath.Base(f.Name())) }
		a.rename = func(from, to string) error {
			if err := next("rename"); err != nil {
				return err
			}
			return os.Rename(from, to)
		}
		err := moveAll(t, a, s)
		if len(steps) <= failAt {
			must(t, err)
			expectMoved(t, a, s, both)
			want := []string{"write", "sync " + partialName, "rename", "sync own", "sync " + filepath.Base(filepath.Dir(a.dir))}
			if !slices.Equal(slices.Compact(steps), want) {
				t.Errorf("a loss of power is safe only with the steps %q", want)
			}
			return
		}
		if err == nil || s.Err() != nil {
			t.Fatalf("with step %d failing, the move gave %v and the store %v", failAt, err, s.Err())
		}
		expect(t, s, packB, later[1].Data, later[2].Data)
		again := NewArchive(a.dir)
		again.sync = s.sync
		expectSomewhere(t, again, s, both)
		must(t, os.WriteFile(filepath.Join(a.dir, partialName), make([]byte, 4096), 0o600)) // as a crash leaves it
		must(t, moveAll(t, again, s))
		expectMoved(t, again, s, both)
	}
}

func TestAMoveDeletesNothingIfTheStorageSilentlyChangesAWrite(t *testing.T) {
	for spoilt := range len(both) + 1 { // each blob, and the table
		a, s := halfMoved(t)
		writes := 0
		a.write = func(f *os.File, b []byte) (int, error) {
			if writes == spoilt {
				b[len(b)-1] ^= 1
			}
			writes++
			return f.Write(b)
		}
		if moveAll(t, a, s) == nil {
			t.Errorf("write %d was spoilt, and the move did not notice", spoilt)
		}
		expectSomewhere(t, a, s, both)
	}
}

func TestADamagedVolumeGivesNoWrongBlobAndIsMended(t *testing.T) {
	a, s := halfMoved(t)
	must(t, moveAll(t, a, s))
	path := filepath.Join(a.dir, testVolume)
	intact, err := os.ReadFile(path)
	must(t, err)
	tableStart := len(intact) - trailerBytes - len(both)*entryBytes
	for at := range intact {
		flipped := slices.Clone(intact)
		flipped[at] ^= 0x10
		for _, damaged := range [][]byte{flipped, intact[:at]} {
			must(t, os.WriteFile(path, damaged, 0o600))
			a := NewArchive(a.dir)
			a.sync = s.sync
			lost := slices.DeleteFunc(slices.Clone(both), func(item Item) bool { return archived(t, a, item) })
			if len(lost) == 0 || (len(damaged) == len(intact) && at < tableStart && len(lost) != 1) {
				t.Fatalf("damage at byte %d of %d cost %d blobs", at, len(damaged), len(lost))
			}
			if at%16 == 0 {
				must(t, putAll(s, lost...))
				must(t, moveAll(t, a, s))
				expectMoved(t, a, s, both)
			}
		}
	}
}

func TestABlobThatComesDuringAMoveIsKept(t *testing.T) {
	a, s := halfMoved(t)
	late := items(packB, []byte("late"))
	a.rename = func(from, to string) error { return errors.Join(putAll(s, late...), os.Rename(from, to)) }
	must(t, moveAll(t, a, s))
	expectSomewhere(t, a, s, slices.Concat(both, late))

	a.rename = os.Rename
	var mover sync.WaitGroup
	defer mover.Wait()
	mover.Go(func() {
		for range 50 {
			if err := moveAll(t, a, s); err != nil {
				t.Error(err)
			}
		}
	})
	for i := range 200 {
		late = append(late, Item{packB, []byte{byte(i)}})
		must(t, putAll(s, late[len(late)-1]))
	}
	mover.Wait()
	expectSomewhere(t, a, s, late)
}

func TestAnArchiveThatIsNotMountedIsNotMade(t *testing.T) {
	a, s := halfMoved(t)
	must(t, os.RemoveAll(filepath.Dir(a.dir)))
	if moveAll(t, a, s) == nil || archived(t, a, earlier[0]) {
		t.Error("it moved or gave blobs without its storage")
	}
	expectSomewhere(t, a, s, later)
}
