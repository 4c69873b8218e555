package statedb

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble"
	"github.com/cockroachdb/pebble/vfs"
	"github.com/cockroachdb/pebble/vfs/errorfs"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

var harms = map[string]func(path string, data []byte) error{
	"a bit in the middle": func(path string, data []byte) error { return flip(path, data, len(data)/2) },
	"a bit near the end":  func(path string, data []byte) error { return flip(path, data, max(len(data)-15, 0)) },
	"a cut":               func(path string, data []byte) error { return os.Truncate(path, int64(len(data)*3/4)) },
	"a deletion":          func(path string, _ []byte) error { return os.Remove(path) },
}

func flip(path string, data []byte, at int) error {
	if at < len(data) {
		data[at] ^= 1
	}
	return os.WriteFile(path, data, 0o600)
}

const syncedValues = 12

// eachHarm gives a test an open database, with values in a table and in its log, and a function that harms its newest file of one kind.
// Tables are left out: Pebble checks those itself, and a bad one ends the process.
func eachHarm(t *testing.T, test func(t *testing.T, db *DB, harm func())) {
	for _, kind := range []string{"*.log", "MANIFEST-*", "OPTIONS-*", "marker.manifest.*", syncedFile} {
		for name, harm := range harms {
			t.Run(name+" in "+strings.Trim(kind, "*.-"), func(t *testing.T) {
				t.Parallel()
				dir := filepath.Join(t.TempDir(), "state")
				db := lt.Must(Open(dir))
				for i := range syncedValues {
					lt.Must(0, db.Put(fmt.Sprint(i), []byte("a vote")))
					if i == syncedValues/2 {
						lt.Must(0, db.pebble.Flush())
					}
				}
				test(t, db, func() {
					paths := lt.Must(filepath.Glob(filepath.Join(dir, kind)))
					lt.Must(0, harm(paths[len(paths)-1], lt.Must(os.ReadFile(paths[len(paths)-1]))))
				})
			})
		}
	}
}

// losesSilently reports whether a database lacks a value, and shows no sign of that.
func losesSilently(dir string) bool {
	db, err := Open(dir)
	if err != nil {
		return false
	}
	defer db.Close()
	for i := range syncedValues {
		if value, err := db.Value(fmt.Sprint(i)); value == nil && err == nil {
			return !db.LostWrites()
		}
	}
	return false
}

// V3
func TestNoHarmToAFileLosesASyncedWriteUnnoticed(t *testing.T) {
	eachHarm(t, func(t *testing.T, db *DB, harm func()) {
		lt.Must(0, db.Close())
		harm()
		if losesSilently(db.files.dir) {
			t.Error("it opens at an earlier state")
		}
	})
}

// O2
func TestNoHarmToAFileMakesACopyEndEarly(t *testing.T) {
	eachHarm(t, func(t *testing.T, db *DB, harm func()) {
		defer db.Close()
		harm()
		if copied := filepath.Join(t.TempDir(), "copy"); db.CopyTo(copied) == nil && losesSilently(copied) {
			t.Error("the copy is of an earlier state")
		}
	})
}

func TestAScrubMendsOrReportsAnyHarmToAnOpenDatabase(t *testing.T) {
	eachHarm(t, func(t *testing.T, db *DB, harm func()) {
		harm()
		reported := db.Scrub(t.Context()) != nil
		lt.Must(0, db.Close())
		if again, err := Open(db.files.dir); err == nil {
			defer again.Close()
			if !reported && again.LostWrites() && !strings.Contains(t.Name(), syncedFile) {
				t.Error("it passed a scrub, and has lost writes")
			}
		}
	})
}

func TestHarmToALogIsALossOnlyUntilItIsFlushed(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		dir := filepath.Join(t.TempDir(), "state")
		db := lt.Must(Open(dir))
		lt.Must(0, errors.Join(db.Put("flushed", []byte{1}), db.pebble.Flush()))
		if isKilled {
			defer db.Close()
			lt.Must(0, errors.Join(db.Put("a", nil), db.Put("b", nil)))
		} else {
			lt.Must(0, db.Close())
		}
		logs := lt.Must(filepath.Glob(filepath.Join(dir, "*.log")))
		if len(logs) < 2 {
			t.Fatal("Pebble has kept no flushed log")
		}
		for i, log := range logs {
			harmed := filepath.Join(t.TempDir(), "state")
			lt.Must(0, errors.Join(os.CopyFS(harmed, os.DirFS(dir)), flip(filepath.Join(harmed, filepath.Base(log)), lt.Must(os.ReadFile(log)), 5)))
			again := lt.Must(Open(harmed))
			if isNeeded := i == len(logs)-1; again.LostWrites() != isNeeded || lt.Must(again.Value("flushed")) == nil {
				t.Errorf("killed %t: with harm to log %d of %d, writes are lost: %t", isKilled, i+1, len(logs), again.LostWrites())
			}
			lt.Must(0, again.Close())
		}
	}
}

func TestALossIsRememberedUntilItIsAcceptedAndAnEarlierVersionsDatabaseHasNone(t *testing.T) {
	dir := t.TempDir()
	lt.Must(0, lt.Must(pebble.Open(dir, &pebble.Options{FormatMajorVersion: pebble.FormatVirtualSSTables})).Close())
	for opening, want := range []bool{false, false, true, true, false} {
		if opening == 2 {
			lt.Must(0, os.Remove(filepath.Join(dir, syncedFile)))
		}
		db := lt.Must(Open(dir))
		if db.LostWrites() != want {
			t.Errorf("at opening %d, writes are lost: %t", opening, !want)
		}
		if opening == 3 {
			lt.Must(0, db.AcceptLoss())
		}
		lt.Must(0, db.Close())
	}
}

// Otherwise a loss of power at every member would stop the ledger.
func TestNoLossOfPowerPassesForLostWrites(t *testing.T) {
	for cut, wasCut := int64(1), true; wasCut; cut++ {
		var (
			disk  = vfs.NewStrictMem()
			syncs atomic.Int64
			saved []byte
		)
		lt.Must(0, lt.Must(OpenOn(disk, "")).Close())
		db := lt.Must(OpenOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op, _ string) error {
			if op == errorfs.OpFileSync && syncs.Add(1) >= cut {
				disk.SetIgnoreSyncs(true)
			}
			return nil
		})), ""))
		for i := range byte(6) {
			lt.Must(0, db.Put("last", []byte{i}))
			if syncs.Load() < cut {
				saved = []byte{i}
			}
			lt.Must(0, db.pebble.Flush())
		}
		err := db.Close()
		wasCut = syncs.Load() >= cut
		disk.ResetToSyncedState()
		disk.SetIgnoreSyncs(false)
		db = lt.Must(OpenOn(disk, ""))
		if db.LostWrites() || bytes.Compare(lt.Must(db.Value("last")), saved) < 0 {
			t.Fatalf("after a cut at sync %d, writes are lost or pass for lost", cut)
		}
		lt.Must(0, errors.Join(err, db.Close()))
	}
}
