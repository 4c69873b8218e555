package packs

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

var packA, packB = Hash{1}, Hash{2}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// open returns a store that skips the real syncs, whose effect no test can see.
func open(t *testing.T, dir string) *Store {
	t.Helper()
	s, err := Open(dir)
	must(t, err)
	s.sync = func(*os.File) error { return nil }
	t.Cleanup(func() { s.Close() })
	return s
}

// An Item is a blob and the pack that it belongs in.
type Item struct {
	Pack Hash
	Data []byte
}

// putAll makes one call for each run of items in a pack, and goes on after a failure.
func putAll(s *Store, items ...Item) (err error) {
	for len(items) > 0 {
		pack, blobs := items[0].Pack, [][]byte(nil)
		for len(items) > 0 && items[0].Pack == pack {
			blobs, items = append(blobs, items[0].Data), items[1:]
		}
		err = errors.Join(err, s.Put(pack, blobs...))
	}
	return err
}

func items(pack Hash, blobs ...[]byte) (items []Item) {
	for _, blob := range blobs {
		items = append(items, Item{pack, blob})
	}
	return items
}

// expect requires that a pack holds these blobs, in any order, and no others.
func expect(t *testing.T, s *Store, pack Hash, blobs ...[]byte) {
	t.Helper()
	for _, blob := range blobs {
		if got, err := s.Get(pack, sha256.Sum256(blob)); err != nil || !bytes.Equal(got, blob) {
			t.Fatalf("got %q (%v), want %q", got, err, blob)
		}
	}
	if listed, err := s.List(pack); err != nil || len(listed) != len(blobs) {
		t.Fatalf("listed %d blobs (%v), want %d", len(listed), err, len(blobs))
	}
}

func fileOf(t *testing.T, s *Store, pack Hash) []byte {
	t.Helper()
	stored, err := os.ReadFile(s.path(pack))
	must(t, err)
	return stored
}

func framed(blob []byte) []byte { return appendFrame(nil, sha256.Sum256(blob), blob) }

// awkward has an empty blob, one that holds a frame, and ones that end like the magic.
var awkward = [][]byte{
	[]byte("a report"),
	slices.Concat([]byte("a model"), framed([]byte("smuggled")), escapedMagic, []byte("!")),
	{},
	slices.Concat([]byte("shares"), magic[:3]),
}

func TestOneCopyAcrossRestarts(t *testing.T) {
	dir := t.TempDir()
	blobs := append(slices.Clone(awkward), magic, bytes.Repeat(frameStart, 30_000))
	var want []byte
	for _, blob := range blobs {
		want = append(want, framed(blob)...)
	}
	for range 2 {
		s, err := Open(dir)
		must(t, err)
		must(t, s.Put(packA, slices.Concat(blobs, blobs)...))
		expect(t, s, packA, blobs...)
		expect(t, s, packB)
		if _, err := s.Get(packB, sha256.Sum256(blobs[0])); !errors.Is(err, ErrMissing) {
			t.Errorf("from another pack: %v", err)
		}
		if !bytes.Equal(fileOf(t, s, packA), want) {
			t.Error("the pack is not one frame for each blob")
		}
		must(t, s.Close())
		if s.Put(packB, nil) == nil {
			t.Error("a closed store took a blob")
		}
	}
}

func TestDamageAtEveryOffset(t *testing.T) {
	s := open(t, t.TempDir())
	var whole []byte
	var owner []int // of each byte
	for i, blob := range awkward {
		whole = append(whole, framed(blob)...)
		owner = append(owner, slices.Repeat([]int{i}, len(framed(blob)))...)
	}
	for offset, hit := range owner {
		flipped := bytes.Clone(whole)
		flipped[offset] ^= 0x40
		others := slices.Delete(slices.Clone(awkward), hit, hit+1)
		for _, c := range []struct {
			stored []byte
			intact [][]byte
		}{{flipped, others}, {whole[:offset], awkward[:hit]}} {
			for _, whileOpen := range []bool{false, true} {
				must(t, s.Remove(packA))
				if whileOpen {
					must(t, s.Put(packA, awkward...))
				}
				must(t, os.WriteFile(s.path(packA), c.stored, 0o600))
				expect(t, s, packA, c.intact...)
				if _, err := s.Get(packA, sha256.Sum256(awkward[hit])); !errors.Is(err, ErrMissing) {
					t.Fatalf("offset %d: %v", offset, err)
				}

				must(t, s.Put(packA, awkward...))
				expect(t, s, packA, awkward...)
				repaired := fileOf(t, s, packA)
				if frames, err := scan(bytes.NewReader(repaired), int64(len(repaired))); len(frames) != len(awkward) {
					t.Fatalf("offset %d: a restart would find %d blobs (%v)", offset, len(frames), err)
				}
			}
		}
	}
}

func TestDeletedPackIsNoticed(t *testing.T) {
	s := open(t, t.TempDir())
	must(t, s.Put(packA, awkward[0]))
	must(t, os.Remove(s.path(packA)))
	expect(t, s, packA)

	// Deleted at the worst moment: after the write, while the sync runs.
	var once sync.Once
	s.sync = func(*os.File) (err error) {
		once.Do(func() { err = os.Remove(s.path(packA)) })
		return err
	}
	must(t, s.Put(packA, awkward[1]))
	expect(t, open(t, s.dir.Name()), packA, awkward[1])
}

func TestCallersShareSyncsAndPacksDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, t.TempDir())
		var syncs, done atomic.Int32
		gate := make(chan struct{})
		s.sync = func(f *os.File) error {
			if f.Name() == s.path(packA) {
				syncs.Add(1)
				<-gate
			}
			return nil
		}
		const callers = 20
		for i := range byte(callers) {
			go func() {
				if s.Put(packA, []byte{i}) == nil {
					done.Add(1)
				}
			}()
			synctest.Wait()
		}
		must(t, s.Put(packB, awkward[0]))
		for _, want := range []int32{1, callers} {
			gate <- struct{}{}
			synctest.Wait()
			if done.Load() != want || syncs.Load() != 2 {
				t.Errorf("%d callers returned and %d syncs began, want %d and 2", done.Load(), syncs.Load(), want)
			}
		}
		close(gate)
	})
}

func TestManyPacksAtOnce(t *testing.T) {
	s := open(t, t.TempDir())
	const packs, writers = 2 * maxIdlePacks, 4
	var group sync.WaitGroup
	for w := range writers {
		group.Go(func() {
			for i := range packs {
				err := putAll(s, Item{Hash{0, byte(i)}, fmt.Append(nil, w)}, Item{Hash{0, byte(i)}, nil}, Item{packA, nil})
				if w == 0 && i%16 == 0 {
					err = errors.Join(err, s.Remove(packA))
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	for i := range packs {
		expect(t, s, Hash{0, byte(i)}, nil, []byte("0"), []byte("1"), []byte("2"), []byte("3"))
		if n := bytes.Count(fileOf(t, s, Hash{0, byte(i)}), frameStart); n != writers+1 {
			t.Errorf("pack %d has %d frames", i, n)
		}
	}
	if len(s.packs) > maxIdlePacks {
		t.Errorf("%d packs are open", len(s.packs))
	}
}

// FuzzScan requires that no bytes before or after a frame can hide it.
func FuzzScan(f *testing.F) {
	for _, blob := range awkward {
		f.Add(framed(blob)[:20], blob, magic[3:])
	}
	f.Add(magic, magic, []byte{1})
	f.Fuzz(func(t *testing.T, before, blob, after []byte) {
		// Bytes that complete a frame's start across the join do change the frame.
		tail := slices.Concat(framed(blob), after)
		if i := bytes.Index(tail[1:], frameStart); i >= 0 && i+1 < len(framed(blob)) {
			t.Skip()
		}
		stored := slices.Concat(before, tail)
		frames, err := scan(bytes.NewReader(stored), int64(len(stored)))
		if _, found := frames[sha256.Sum256(blob)]; err != nil || !found {
			t.Fatalf("not found: %v", err)
		}
	})
}

// S921. One sync of a whole gibibyte held the ledger's own for over a second.
func TestALongBlobIsSyncedAsItIsWritten(t *testing.T) {
	s, blob := open(t, t.TempDir()), make([]byte, 5*mostUnsyncedBytes)
	var synced int64
	s.sync = func(f *os.File) error {
		info, err := f.Stat()
		if err == nil && !info.IsDir() {
			if info.Size()-synced > 2*mostUnsyncedBytes {
				t.Errorf("one sync has %d bytes to write", info.Size()-synced)
			}
			synced = info.Size()
		}
		return err
	}
	must(t, s.PutFrom(Hash{1}, sha256.Sum256(blob), io.NewSectionReader(bytes.NewReader(blob), 0, int64(len(blob)))))
	expect(t, s, Hash{1}, blob)

	s.sync = func(*os.File) error { return errors.New("the disk has failed") }
	if err := s.PutFrom(Hash{2}, sha256.Sum256(blob), io.NewSectionReader(bytes.NewReader(blob), 0, int64(len(blob)))); !errors.Is(err, ErrFailed) || len(fileOf(t, s, Hash{2})) > 0 {
		t.Errorf("a failed sync gave %v, and left %d bytes", err, len(fileOf(t, s, Hash{2})))
	}
}

// List returns the hashes of a pack's intact blobs, in the order they were stored.
func (s *Store) List(packID Hash) ([]Hash, error) {
	hashes, err := s.Index(packID)
	return slices.DeleteFunc(hashes, func(hash Hash) bool { _, err := s.Check(packID, hash); return err != nil }), err
}
