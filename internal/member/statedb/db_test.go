package statedb

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/vfs"
	"github.com/cockroachdb/pebble/vfs/errorfs"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openTemp(t *testing.T) *DB {
	db, err := Open(t.TempDir())
	must(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

func key(height uint64) []byte   { return fmt.Appendf(nil, "key %04d", height) }
func block(height uint64) []byte { return bytes.Repeat(key(height), 300) }

// commit adds a key at each height and deletes an older one. The head is the root.
func commit(t *testing.T, db *DB, first, last uint64) {
	t.Helper()
	for height := first; height <= last; height++ {
		root, writes, err := merkletree.New(db).Update([]merkle.Write{
			{Key: key(height), Value: block(height)}, {Key: key(height / 2)}, {Key: nil, Value: []byte{}},
		})
		must(t, err)
		must(t, db.Commit(height, root[:], block(height), writes))
	}
}

// check requires that head, blocks, nodes and values all belong to one height.
func check(t *testing.T, v view) uint64 {
	t.Helper()
	height, head, err := v.Head()
	must(t, err)
	var entries []merkle.Write
	must(t, v.Entries(nil, func(key, value []byte) bool {
		entries = append(entries, merkle.Write{Key: key, Value: value})
		return true
	}))
	rebuilt, _, err := merkletree.New(new(merkletree.Memory)).Update(entries)
	must(t, err)
	proof, err := merkletree.New(v).Prove([][]byte{nil, key(height)})
	must(t, err)
	if _, err := merkle.Verify(rebuilt, proof); err != nil || !bytes.Equal(rebuilt[:], head) {
		t.Fatalf("height %d: the entries give %x (%v), but the head is %x", height, rebuilt, err, head)
	}
	var blocks uint64
	must(t, v.Blocks(0, math.MaxUint64, func(h uint64, stored []byte) bool {
		blocks++
		return h == blocks && bytes.Equal(stored, block(h))
	}))
	if blocks != height {
		t.Fatalf("%d good blocks at height %d", blocks, height)
	}
	return height
}

func TestSnapshotOutlivesCommitsAndClose(t *testing.T) {
	db := openTemp(t)
	commit(t, db, 1, 10)
	snapshot, err := db.Snapshot()
	must(t, err)
	commit(t, db, 11, 30)
	must(t, db.pebble.Compact([]byte("a"), []byte("z"), false))
	if check(t, db.view) != 30 || !snapshot.Retain() {
		t.Fatal("wrong height, or not retained")
	}
	must(t, db.Close())
	snapshot.Release()
	if height := check(t, snapshot.view); height != 10 {
		t.Errorf("the snapshot is at height %d", height)
	}
	snapshot.Release()

	_, stale := snapshot.Get(nil)
	_, late := db.Snapshot()
	for _, err := range []error{stale, late, db.Commit(31, nil, nil, nil), db.Put("value", nil), db.Close()} {
		if !errors.Is(err, ErrClosed) || snapshot.Retain() {
			t.Errorf("after the last release: %v", err)
		}
	}
}

func TestSnapshotsDuringCommits(t *testing.T) {
	db := openTemp(t)
	commit(t, db, 1, 1)
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() { commit(t, db, 2, 100) })
	for height := uint64(0); height < 100 && !t.Failed(); {
		snapshot, err := db.Snapshot()
		must(t, err)
		height = check(t, snapshot.view)
		snapshot.Release()
	}
}

func TestRangesAndNotes(t *testing.T) {
	db := openTemp(t)
	if height, head, err := db.Head(); height != 0 || head != nil || err != nil {
		t.Errorf("an empty database has head %d, %x, %v", height, head, err)
	}
	commit(t, db, 1, 8)
	if db.Commit(7, nil, nil, nil) == nil {
		t.Error("the height fell")
	}

	var got []string
	for _, r := range [][2]uint64{{3, 4}, {6, 5}, {8, 20}} {
		must(t, db.Blocks(r[0], r[1], func(h uint64, _ []byte) bool { got = append(got, fmt.Sprint(h)); return true }))
	}
	must(t, db.Entries(key(6), func(k, _ []byte) bool { got = append(got, string(k)); return len(got) < 5 }))
	if want := []string{"3", "4", "8", "key 0006", "key 0007"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}

	for _, value := range [][]byte{[]byte("x"), {}, nil} {
		must(t, db.Put(merkletree.NodePrefix, value))
		if got, err := db.Value(merkletree.NodePrefix); err != nil || !bytes.Equal(got, value) || (got == nil) != (value == nil) {
			t.Errorf("got %q, %v, want %q", got, err, value)
		}
		check(t, db.view)
	}
}

func TestPowerLossKeepsWhatWasSynced(t *testing.T) {
	for name, sync := range map[string]func(*DB) error{
		"Archive": func(db *DB) error { return db.Archive(1000, [][]byte{nil}) },
		"Put":     func(db *DB) error { return db.Put("value", []byte{1}) },
	} {
		fs := vfs.NewStrictMem()
		db, err := OpenOn(fs, "")
		must(t, err)
		commit(t, db, 1, 20)
		must(t, sync(db))
		commit(t, db, 21, 200) // enough to switch logs, which syncs the old one

		fs.SetIgnoreSyncs(true)
		must(t, db.Close())
		fs.ResetToSyncedState()
		fs.SetIgnoreSyncs(false)
		db, err = OpenOn(fs, "")
		must(t, err)
		height := check(t, db.view)

		commit(t, db, height+1, height+3)
		must(t, sync(db))
		fs.SetIgnoreSyncs(true)
		commit(t, db, height+4, height+5)
		must(t, db.Close())
		fs.ResetToSyncedState()
		db, err = OpenOn(fs, "")
		must(t, err)
		if after := check(t, db.view); height < 20 || after != height+3 {
			t.Errorf("%s: came back at height %d, then at %d", name, height, after)
		}
		must(t, db.Close())
	}
}

func TestFullDiskStopsTheProcess(t *testing.T) {
	const variable = "STATEDB_TEST_FULL_DISK"
	if dir := os.Getenv(variable); dir != "" {
		var full atomic.Bool
		db, err := OpenOn(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op, _ string) error {
			if full.Load() && op.OpKind() == errorfs.OpKindWrite {
				return syscall.ENOSPC
			}
			return nil
		})), dir)
		must(t, err)
		commit(t, db, 1, 5)
		must(t, db.Put("value", nil))
		full.Store(true)
		commit(t, db, 6, 1000)
		return
	}

	dir := t.TempDir()
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+dir)
	output, _ := child.CombinedOutput()
	if child.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "the disk is full") {
		t.Fatalf("%v: %s", child.ProcessState, output)
	}
	db, err := Open(dir)
	must(t, err)
	defer db.Close()
	if height := check(t, db.view); height != 5 {
		t.Errorf("came back at height %d", height)
	}
}

func TestSmallStateTakesLittleDisk(t *testing.T) {
	dir := t.TempDir()
	db, err := Open(dir)
	must(t, err)
	defer db.Close()
	for height := range uint64(2) { // Pebble would reserve space at the second write
		commit(t, db, height, height)
		must(t, db.Put("value", nil))
	}
	logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	var stat syscall.Stat_t
	must(t, syscall.Stat(logs[0], &stat))
	if used := stat.Blocks * 512; used > memtableBytes/4 {
		t.Errorf("the log takes %d bytes of disk for %d of data", used, stat.Size)
	}
}

func TestAFailedChecksumIsRememberedAndNamesTheCure(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "ledger", "state")
	for _, blocks := range []uint64{40, 0} { // the second opening moves the blocks into a table
		db, err := Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		for height := range blocks {
			err = errors.Join(err, db.Commit(height+1, []byte("head"), []byte(strings.Repeat(rand.Text(), 400)), nil))
		}
		if err := errors.Join(err, db.Scrub(t.Context()), db.Close()); err != nil {
			t.Fatal(err)
		}
	}
	db, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	tables, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
	for _, name := range tables {
		table, _ := os.OpenFile(name, os.O_WRONLY, 0)
		table.WriteAt([]byte("damage"), 5000)
		table.Close()
	}
	err = db.Scrub(t.Context())
	if err == nil || !strings.Contains(err.Error(), "delete the folder "+filepath.Dir(dir)) || !wait.Closed(db.Damaged()) {
		t.Errorf("a scrub of damaged tables gives %v", err)
	}
}
