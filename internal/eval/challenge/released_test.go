package challenge

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Members approve terms by their bytes, and may have read one file before and after an upgrade.
func TestAFileFromAReleasedVersionGivesTheSameTerms(t *testing.T) {
	archive, dir := lt.Must(txtar.ParseFile("testdata/released.txtar")), t.TempDir()
	if err := txtar.Write(archive, dir); err != nil {
		t.Fatal(err)
	}
	for _, file := range archive.Files[:len(archive.Files)-1] { // the last is the sample
		spec, err := Read(filepath.Join(dir, file.Name))
		if err != nil {
			t.Error(err)
		} else if digest := fmt.Sprintf("# %x\n", sha256.Sum256(wire.Encode(spec))); !strings.HasPrefix(string(file.Data), digest) {
			t.Errorf("%s now gives other terms: %v", file.Name, spec)
		}
	}
}
