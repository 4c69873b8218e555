package golden

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// lastStored is the last version of the rules whose evidence is kept.
const lastStored = 4

// eachVersion fails if such a version of the rules has no folder.
func eachVersion(t *testing.T, test func(*testing.T, Folder, *identity.Trust)) {
	for v := 1; v <= max(lastStored, version.Rules-1); v++ {
		t.Run(fmt.Sprint("v", v), func(t *testing.T) {
			f := Folder(fmt.Sprint("testdata/v", v))
			trust, err := identity.ReadTrust(f.path(trustFile))
			if err != nil {
				t.Fatalf(`%v; run "make golden" once a new version of the rules is finished`, err)
			}
			test(t, f, trust)
		})
	}
}

func (f Folder) read(name string) []byte { return lt.Must(os.ReadFile(f.path(name))) }

// A ledger of today's rules is run again. An older one's blocks must lead to the checkpoint of its stored state.
func TestEveryStoredLedgerLeadsToItsStoredState(t *testing.T) {
	eachVersion(t, func(t *testing.T, f Folder, trust *identity.Trust) {
		blocks, pinned := readBlocks(reader(f.read(blocksFile))), f.read(rootsFile)
		at, _ := readState(t, f.statePath())
		var history []byte
		for _, block := range blocks {
			history = ledger.NextHistory(history, wire.Encode(block))
		}
		if !bytes.Equal(history, at.History) || !bytes.HasSuffix(pinned, lineOf(at)) {
			t.Fatal("the stored state is not the last of this ledger")
		}
		if at.Rules < version.Rules {
			return
		}
		if roots, _, err := replay(trust, blocks); !bytes.Equal(roots, pinned) {
			t.Errorf("the blocks no longer give the same states (%v); raise the version of the rules", err)
		}
	})
}

func TestEveryOldReceiptStillProvesTheSame(t *testing.T) {
	eachVersion(t, func(t *testing.T, f Folder, trust *identity.Trust) {
		paths := lt.Must(filepath.Glob(f.path("*.receipt")))
		if len(paths) == 0 {
			t.Fatal("there are no receipts")
		}
		for _, path := range paths {
			name := strings.TrimSuffix(filepath.Base(path), ".receipt")
			data := f.read(name + ".receipt")
			model, _ := os.ReadFile(f.path(name + ".onnx")) // not every receipt has one
			if got, err := verify(trust, data, model); !bytes.Equal(got, f.read(name+".json")) {
				t.Errorf("%s now proves %s(%v)", name, got, err)
			}
			data[len(data)/2] ^= 1
			if _, err := verify(trust, data, model); err == nil {
				t.Errorf("%s passes with a bit changed", name)
			}
		}
	})
}
