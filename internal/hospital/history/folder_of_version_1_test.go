package history

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/original"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Version 1 stamped a folder without noting what had been reported on before.
func TestAFolderOfVersion1ThatServedNothingRetiresNoNewChallenge(t *testing.T) {
	check := func(errs ...error) {
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	trust, record, listed := lt.New(4).Trust, new(wire.Hospital), []settings.Listing{{Challenge: "new"}}
	start := func(data string) *Memory {
		c, err := client.New(trust, nil, link.Routes{})
		check(err)
		t.Cleanup(c.Close)
		m, err := Open(&site.Site{Data: data, Client: c}, true)
		check(err)
		return m
	}
	retiresAfterAFork := func(isOfVersion1 bool) bool {
		data := t.TempDir()
		seen := filepath.Join(data, "seen")
		check(os.WriteFile(seen, fmt.Appendln(nil, link.Seen{Height: 9, History: wire.Hash(nil)}), 0o600), original.Stamp(data))
		m := start(data)
		if !m.checked.Load() {
			t.Fatal("the folder is doubted before the fork")
		}
		if !isOfVersion1 {
			check(m.noteEarlier(record))
		}
		check(m.Check(t.Context(), nil, record, nil, 0), os.Remove(seen))
		m = start(data)
		if !m.checked.Load() { // Check then asks the members for the restore
			check(m.retireAfterRestore(&wire.Restore{Height: 5}, record, listed))
		}
		return m.IsRetired(listed[0].Challenge)
	}
	if retiresAfterAFork(false) {
		t.Fatal("a folder of this version retires it too")
	}
	if retiresAfterAFork(true) {
		t.Error("a challenge that was admitted after the fork is retired")
	}
}
