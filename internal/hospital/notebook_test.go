package hospital

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func testNote(tally uint64) ([]byte, note) {
	hash := wire.Hash([]byte{byte(tally)})
	return hash, note{Tally: tally, Seed: wire.Hash(hash), Counts: []uint64{tally, 0, 1 << 40}}
}

func wantNote(t *testing.T, dir string, tally uint64) {
	t.Helper()
	hash, want := testNote(tally)
	if got, err := findNote(dir, hash); err != nil || !reflect.DeepEqual(*got, want) {
		t.Errorf("note %d is %+v, with the error %v", tally, got, err)
	}
}

func keepNotes(t *testing.T, dir string, tallies ...uint64) {
	book := must(openNotebook(dir))
	defer book.close()
	var writers sync.WaitGroup
	for _, tally := range tallies {
		writers.Go(func() {
			if err := book.keep(testNote(tally)); err != nil {
				t.Error(err)
			}
			wantNote(t, dir, tally)
		})
	}
	writers.Wait()
}

func TestNotebookIsReadWhileWritten(t *testing.T) {
	dir := t.TempDir()
	if _, err := findNote(dir, wire.Hash(nil)); !errors.Is(err, errNoNote) {
		t.Errorf("an empty folder gave %v", err)
	}
	keepNotes(t, dir, 1, 2, 3, 4, 5, 6, 7, 8)
	if mode := must(os.Stat(filepath.Join(dir, notebookFile))).Mode(); mode.Perm() != 0o600 {
		t.Errorf("the notebook's mode is %v", mode)
	}
}

// A loss of power can cut the last note anywhere, and leave zeros in place of the rest.
func TestTornNoteCostsNoOther(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, notebookFile)
	keepNotes(t, dir, 1)
	synced := len(must(os.ReadFile(path)))
	keepNotes(t, dir, 2)
	whole := must(os.ReadFile(path))
	for cut := synced; cut < len(whole); cut += 7 {
		for _, zeros := range []int{0, len(whole) - cut} {
			if err := os.WriteFile(path, append(bytes.Clone(whole[:cut]), make([]byte, zeros)...), 0o600); err != nil {
				t.Fatal(err)
			}
			keepNotes(t, dir, 3)
			wantNote(t, dir, 1)
			torn, _ := testNote(2)
			if _, err := findNote(dir, torn); !errors.Is(err, errNoNote) {
				t.Errorf("a note cut at byte %d gave %v", cut-synced, err)
			}
		}
	}
}
