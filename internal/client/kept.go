package client

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
)

// StateVariable names the folder in which a team's programs keep what they have seen of each ledger.
const StateVariable = "TALLYBOARD_STATE"

// Keep merges what the client has seen of the ledger with what earlier runs kept on disk, so that
// no answer goes back in time, and no fork goes unnoticed, from one run to the next. It keeps new handovers too.
func (c *Client) Keep() error {
	dir, err := stateFolder()
	if err != nil {
		return err
	}
	// Without the lock, two runs that end together could leave the lower of their heights.
	lock := flock.New(filepath.Join(dir, "lock"))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	if kept, err := c.trust.Resume(keptTrust(dir, c.trust)); err == nil && kept.Epoch() < c.Trust().Epoch() {
		if err := identityfile.WriteTrust(c.Trust(), keptTrust(dir, c.trust)); err != nil {
			return err
		}
	}
	return c.SyncSeen(filepath.Join(dir, identity.Fingerprint(c.trust.ID)+".seen"))
}

// ReadTrust reads a trust file, and resumes it.
func ReadTrust(path string) (*identity.Trust, error) {
	trust, err := identity.ReadTrust(path)
	if err != nil {
		return nil, err
	}
	return ResumeTrust(trust)
}

// ResumeTrust adds the handovers that earlier runs have seen.
func ResumeTrust(trust *identity.Trust) (*identity.Trust, error) {
	dir, err := stateFolder()
	if err != nil {
		return trust, nil // Keep reports this
	}
	if _, err := os.Lstat(keptTrust(dir, trust)); errors.Is(err, fs.ErrPermission) {
		return trust, nil // the folder is another user's, so no run of this one has kept anything there
	}
	return trust.Resume(keptTrust(dir, trust))
}

func keptTrust(dir string, trust *identity.Trust) string {
	return filepath.Join(dir, identity.Fingerprint(trust.ID)+".json")
}

func stateFolder() (string, error) {
	dir := os.Getenv(StateVariable)
	if base := os.Getenv("XDG_STATE_HOME"); dir == "" && base != "" {
		dir = filepath.Join(base, "tallyboard")
	}
	if dir == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", err
		}
		dir = filepath.Join(home, ".local", "state", "tallyboard")
	}
	if info, err := os.Stat(dir); err == nil && info.IsDir() {
		return dir, nil // making it syncs each folder above it
	}
	return dir, durable.MkdirAll(dir, 0o700)
}
