package client_test

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/client"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// F513. A kept file that is there and cannot be read may hold a handover, so that still fails.
func TestAStateFolderThatIsClosedToThisUserCountsAsNone(t *testing.T) {
	dir, trust := t.TempDir(), lt.New(4).Trust
	t.Setenv(client.StateVariable, dir)
	lt.Must(0, os.Chmod(filepath.Dir(dir), 0o755))
	lt.Must(0, os.WriteFile(filepath.Join(dir, identity.Fingerprint(trust.ID)+".json"), nil, 0))
	resume := func(mode os.FileMode) error {
		lt.Must(0, os.Chmod(dir, mode))
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		const nobody = 65534
		_ = unix.Setfsuid(nobody) // for this thread, and only if it is root's, which no mode stops
		defer unix.Setfsuid(os.Geteuid())
		_, err := client.ResumeTrust(trust)
		return err
	}
	if err := resume(0); err != nil {
		t.Errorf("a closed folder: %v", err)
	}
	if err := resume(0o755); err == nil {
		t.Error("a file that cannot be read was passed over")
	}
}
