package golden

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/client/audit"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// Each file is one of the rules' scenarios or mixed worlds, as the version that its folder names played it: the
// genesis, the last checkpoint, and then every block, with the entries that were refused too.
func TestEverySimulatedLedgerMigratesAndGoesOn(t *testing.T) {
	paths := lt.Must(filepath.Glob("testdata/simulated-v*/*.gz"))
	if len(paths) == 0 {
		t.Fatal("there are no ledgers")
	}
	for _, path := range paths {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			file, last := unzipped(t, path), new(wire.Checkpoint)
			lt.Must(0, errors.Join(protodelim.UnmarshalFrom(file, new(wire.Genesis)), protodelim.UnmarshalFrom(file, last)))
			at, store := readState(t, strings.Replace(path, "testdata", "testdata/states", 1))
			if !proto.Equal(at, last) {
				t.Fatalf("it ended at %v, and the stored state is of %v", last, at)
			}
			auditFromBase(t, at, store)
		})
	}
}

func TestEveryStoredLedgerMigratesAndGoesOn(t *testing.T) {
	eachVersion(t, func(t *testing.T, f Folder, _ *identity.Trust) {
		at, store := readState(t, f.statePath())
		auditFromBase(t, at, store)
	})
}

// auditFromBase migrates a state, runs on, and requires every check of the audit to pass.
func auditFromBase(t *testing.T, at *wire.Checkpoint, store *merkletree.Memory) {
	record := lt.Must(audit.NewRecord().AtBase(0, at, store.Values(), slices.Repeat([]int{4}, int(at.Roster))))
	view := viewAfter(at, store, 50, func(o *ledger.Outcome) { lt.Must(0, record.Observe(o.Checkpoint, o.Writes)) })
	if view.At().Rules != version.Rules {
		t.Errorf("it is under version %d of the rules", view.At().Rules)
	}
	for _, check := range record.Check() {
		if len(check.Findings) > 0 {
			t.Errorf("%s: %v", check.Name, check.Findings)
		}
	}
}

func TestEveryOldBoardKeepsItsFiguresAndRanks(t *testing.T) {
	eachVersion(t, func(t *testing.T, f Folder, _ *identity.Trust) {
		var pinned map[string]any
		lt.Must(0, json.NewDecoder(unzipped(t, string(f)+boardsSuffix)).Decode(&pinned))
		got := f.boards(t)
		if len(pinned) == 0 {
			t.Fatal("no board is pinned")
		}
		if found := Changes("", pinned, got, func(any) bool { return false }); len(found) > 0 {
			t.Errorf("%d things have changed, such as:\n%s", len(found), strings.Join(found[:min(len(found), 10)], "\n"))
		}
	})
}

const boardsSuffix = "-boards.json.gz"

var pin = flag.Bool("pin", false, "pin the boards of the newest version's ledger, as make golden does")

func TestPinTheNewestBoards(t *testing.T) {
	if !*pin {
		t.Skip("run make golden")
	}
	f := Folder(fmt.Sprint("testdata/v", version.Rules))
	boards := f.boards(t)
	dropWording(boards)
	file := lt.Must(os.OpenFile(string(f)+boardsSuffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))
	zipped := gzip.NewWriter(file)
	lt.Must(0, errors.Join(json.NewEncoder(zipped).Encode(boards), zipped.Close(), file.Close()))
}

// dropWording takes out of decoded JSON what a later program may say better.
func dropWording(value any) {
	switch value := value.(type) {
	case map[string]any:
		for _, key := range []string{"words", "warning", "warnings", "not_proved"} {
			delete(value, key)
		}
		for _, inner := range value {
			dropWording(inner)
		}
	case []any:
		for _, inner := range value {
			dropWording(inner)
		}
	}
}

// boards returns those of the folder's ledger once it is migrated, as decoded JSON.
func (f Folder) boards(t *testing.T) (boards map[string]any) {
	at, store := readState(t, f.statePath())
	text := lt.Must(json.Marshal(boardsOf(viewAfter(at, store, 1, func(*ledger.Outcome) {}))))
	lt.Must(0, json.Unmarshal(text, &boards))
	return boards
}

func boardsOf(v *ledger.View) map[string]*board.Board {
	boards := map[string]*board.Board{}
	for _, name := range lt.Must(v.Directory()).Challenges {
		spec := lt.Must(v.Challenge(name)).Spec
		for final, panel := range map[bool]string{false: form.TestPanel(name), true: form.PanelOfFinal(spec)} {
			var scores []*score.Score
			boardName := ledger.BoardName(name, final)
			for i := range lt.Must(v.Board(boardName)).Rows {
				row := lt.Must(wire.Decode[wire.Row](lt.Must(v.EncodedRow(boardName, i))))
				scores = append(scores, lt.Must(score.Of(spec, lt.Must(v.Panel(panel)), row)))
			}
			if scores != nil {
				ranked := board.New(spec, scores, final).On(lt.Must(board.BaseOf(v.View, name)))
				boards[boardName] = lt.Must(ranked.After(lt.Must(v.CentredRound(name))))
			}
		}
	}
	return boards
}

// viewAfter runs empty blocks on a state. The first follows a recovery, as after an upgrade.
func viewAfter(at *wire.Checkpoint, store *merkletree.Memory, blocks int, see func(*ledger.Outcome)) *ledger.View {
	for i := range blocks {
		outcome := lt.Must(ledger.Apply(store, at, &wire.Block{Height: at.Height + 1, TimeMs: at.TimeMs + 500, Recovered: i == 0}))
		store.Apply(outcome.Writes)
		see(outcome)
		at = outcome.Checkpoint
	}
	return ledger.NewView(at, merkletree.New(store))
}

// readState fails unless the records have the checkpoint's root.
func readState(t *testing.T, path string) (*wire.Checkpoint, *merkletree.Memory) {
	state, store := lt.Must(wire.Decode[wire.SnapshotPart](lt.Must(io.ReadAll(unzipped(t, path))))), new(merkletree.Memory)
	var records []merkle.Write
	for i, key := range state.Keys {
		records = append(records, merkle.Write{Key: key, Value: state.Values[i]})
	}
	root, writes, err := merkletree.New(store).Update(records)
	if err != nil || !bytes.Equal(root[:], state.Checkpoint.Root) {
		t.Fatalf("%s does not have its checkpoint's root (%v)", path, err)
	}
	store.Apply(writes)
	return state.Checkpoint, store
}

func readBlocks(file *bufio.Reader) (blocks []*wire.Block) {
	for {
		block := new(wire.Block)
		err := protodelim.UnmarshalFrom(file, block)
		if errors.Is(err, io.EOF) {
			return blocks
		}
		blocks = append(blocks, lt.Must(block, err))
	}
}

func unzipped(t *testing.T, path string) *bufio.Reader {
	file := lt.Must(os.Open(path))
	t.Cleanup(func() { file.Close() })
	return bufio.NewReader(lt.Must(gzip.NewReader(file)))
}
