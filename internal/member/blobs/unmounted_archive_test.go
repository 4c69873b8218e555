package blobs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The guide's setting is a mount point, which is an empty folder while its storage is away.
func TestEvidenceStaysInTheDataFolderWhileTheArchiveIsNotMounted(t *testing.T) {
	if bugtest.StillOpen(t, "L9") {
		return
	}
	c := scored(t, 1)
	last := c.Save("ada", "sepsis", "last")
	c.Pass(&wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: &wire.Amendment{Challenge: "sepsis", Revision: 1, Withdraw: true}}})
	k, mount := c.keepers[1], filepath.Join(t.TempDir(), "archive")
	lt.Must(0, os.Mkdir(mount, 0o700))
	k.Archive = filepath.Join(mount, "own")
	k.catchUp()
	k.restart(t)
	lt.Must(0, k.moveToArchive(t.Context()))

	lt.Must(0, os.Rename(mount, mount+".storage"))
	lt.Must(0, os.Mkdir(mount, 0o700))
	c.Collect(last)
	c.Publish(last)
	k.catchUp()
	tally := c.Tally(last)
	lt.Must(0, k.PutEvidence(tally.Id, c.Blobs[string(tally.Seal.Reports[0])]))
	err := k.moveToArchive(t.Context())

	lt.Must(0, os.Rename(mount, mount+".hidden"))
	lt.Must(0, os.Rename(mount+".storage", mount))
	if !k.Holds(Evidence(tally.Id, tally.Seal.Reports[0])) {
		t.Errorf("a move while the storage was away gave %v, and now that it is back the report is gone", err)
	}
}
