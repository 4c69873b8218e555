package golden

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
)

// lastStored is the last version of the rules whose evidence is kept.
const lastStored = 2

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

func TestEveryOldLedgerReplaysToTheSameRoots(t *testing.T) {
	eachVersion(t, func(t *testing.T, f Folder, trust *identity.Trust) {
		roots, err := replay(trust, readBlocks(reader(f.read(blocksFile))))
		got := strings.Split(string(roots), "\n")
		for height, want := range strings.Split(string(f.read(rootsFile)), "\n") {
			if height >= len(got) || got[height] != want {
				t.Fatalf("block %d no longer gives the same state (%v); put the change behind a new version of the rules", height, err)
			}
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
				t.Errorf("%s now proves %s(%v); put the change behind a new version of the rules", name, got, err)
			}
			data[len(data)/2] ^= 1
			if _, err := verify(trust, data, model); err == nil {
				t.Errorf("%s passes with a bit changed", name)
			}
		}
	})
}
