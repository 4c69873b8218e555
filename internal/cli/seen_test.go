package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/client"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// W537: a command may be killed as soon as it has printed, and the disk may fail while it runs.
func TestWhatWasSeenIsKeptBeforeAResultOrElseThereIsAWarning(t *testing.T) {
	dir, trust := t.TempDir(), lt.New(1).Trust
	t.Setenv(client.StateVariable, dir)
	remote := &Remote{TrustFile: filepath.Join(dir, "trust.json")}
	if err := identityfile.WriteTrust(trust, remote.TrustFile); err != nil {
		t.Fatal(err)
	}
	var notes strings.Builder
	a, cmd := &App{Stdout: io.Discard, Stderr: &notes}, new(cobra.Command)
	cmd.SetContext(t.Context())
	err := a.Connect(cmd, remote, func(_ context.Context, c *Connection) error {
		seen := link.Seen{Height: 7, History: make([]byte, 32)}
		c.Remember(seen)
		defer t.Setenv(client.StateVariable, remote.TrustFile) // which is no folder
		return a.Print(nil, func(io.Writer) {
			kept, _ := os.ReadFile(filepath.Join(dir, identity.Fingerprint(trust.ID)+".seen"))
			if strings.TrimSpace(string(kept)) != seen.String() {
				t.Errorf("as the result is printed, the disk has %q", kept)
			}
		})
	})
	if err != nil || strings.Count(notes.String(), "heights cannot be kept") != 1 {
		t.Errorf("it ends with %v, and says %q", err, notes.String())
	}
}
