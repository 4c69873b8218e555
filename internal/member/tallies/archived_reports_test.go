package tallies_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Reports are public, so any hospital can send a member all that its archive holds.
func TestAHospitalCannotMoveTheArchiveBackToTheDataFolder(t *testing.T) {
	if bugtest.StillOpen(t, "R2") {
		return
	}
	r := unstartedRig(t, filepath.Join(t.TempDir(), "own"))
	scored := r.Tally(r.Score("ada", "sepsis", "model"))
	withdrawal := &wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: &wire.Amendment{Challenge: "sepsis", Revision: 1, Withdraw: true}}}
	r.Pass(withdrawal)
	r.CatchUp()
	for _, hash := range scored.Seal.Reports {
		lt.Must(0, r.Worker.Blobs.PutEvidence(scored.Id, r.Consortium.Blobs[string(hash)]))
	}
	packs := func() []os.DirEntry { return lt.Must(os.ReadDir(filepath.Join(r.Worker.Blobs.Dir, "evidence"))) }
	r.Go(r.Worker.Blobs.KeepArchive)
	r.Await("the move to the archive", func() bool { return len(packs()) == 0 })

	for _, hash := range scored.Seal.Reports {
		_ = r.deliver(0, r.Consortium.Blobs[string(hash)])
	}
	for _, pack := range packs() {
		t.Errorf("one hospital's replay of everyone's reports put %d bytes back in the data folder", lt.Must(pack.Info()).Size())
	}
}
