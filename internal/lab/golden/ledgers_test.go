package golden

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// Each file is one of the rules' scenarios or mixed worlds, as the version that its folder names played it: the
// genesis, the last checkpoint, and then every block, with the entries that were refused too.
func TestEverySimulatedLedgerReplaysToTheSameEnd(t *testing.T) {
	paths := lt.Must(filepath.Glob("testdata/simulated-v*/*.gz"))
	if len(paths) == 0 {
		t.Fatal("there are no ledgers")
	}
	for _, path := range paths {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			file, genesis, last := unzipped(t, path), new(wire.Genesis), new(wire.Checkpoint)
			lt.Must(0, errors.Join(protodelim.UnmarshalFrom(file, genesis), protodelim.UnmarshalFrom(file, last)))
			if got := viewAfter(lt.Must(identity.NewTrust(genesis)), readBlocks(file)).At(); !proto.Equal(got, last) {
				t.Errorf("it ended at %v, and now ends at %v; put the change behind a new version of the rules", last, got)
			}
		})
	}
}

func TestEveryOldBoardKeepsItsFiguresAndRanks(t *testing.T) {
	eachVersion(t, func(t *testing.T, f Folder, trust *identity.Trust) {
		text := lt.Must(json.Marshal(boardsOf(viewAfter(trust, readBlocks(reader(f.read(blocksFile)))))))
		var pinned, got map[string]any
		lt.Must(0, errors.Join(json.NewDecoder(unzipped(t, string(f)+"-boards.json.gz")).Decode(&pinned), json.Unmarshal(text, &got)))
		if len(pinned) == 0 {
			t.Fatal("no board is pinned")
		}
		if found := Changes("", pinned, got, func(any) bool { return false }); len(found) > 0 {
			t.Errorf("%d things have changed, such as:\n%s", len(found), strings.Join(found[:min(len(found), 10)], "\n"))
		}
	})
}

func boardsOf(v *ledger.View) map[string]*board.Board {
	boards := map[string]*board.Board{}
	for _, name := range lt.Must(v.Directory()).Challenges {
		spec := lt.Must(v.Challenge(name)).Spec
		for final, panel := range map[bool]string{false: ledger.TestPanel(name), true: ledger.FinalPanel(name)} {
			var scores []*score.Score
			boardName := ledger.BoardName(name, final)
			for i := range lt.Must(v.Board(boardName)).Rows {
				row := lt.Must(wire.Decode[wire.Row](lt.Must(v.EncodedRow(boardName, i))))
				scores = append(scores, lt.Must(score.Of(spec, lt.Must(v.Panel(panel)), row)))
			}
			if scores != nil {
				boards[boardName] = board.New(spec, scores, final)
			}
		}
	}
	return boards
}

func viewAfter(trust *identity.Trust, blocks []*wire.Block) *ledger.View {
	store, outcome := new(merkle.Memory), lt.Must(ledger.Genesis(trust))
	store.Apply(outcome.Writes)
	for _, block := range blocks {
		outcome = lt.Must(ledger.Apply(store, outcome.Checkpoint, block))
		store.Apply(outcome.Writes)
	}
	return ledger.NewView(outcome.Checkpoint, merkle.New(store))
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
