package hospital

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/host/original"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

func TestAFolderIsReliedOnOnlyIfItsSeenWasKeptAfterItsLastReport(t *testing.T) {
	dir := t.TempDir()
	s := &site{data: dir, keptSeen: filepath.Join(dir, "seen"), client: must(client.New(lt.New(4).Trust, testKey, link.Routes{}))}
	defer s.close()
	s.client.Remember(link.Seen{Height: 7, History: []byte{1}})
	reports, kept, reported := filepath.Join(dir, auditLogFile), time.Now().Add(-2*time.Second), time.Now().Add(-time.Second)
	err := errors.Join(original.Stamp(dir), s.keepSeen(), os.Chtimes(s.keptSeen, kept, kept), os.WriteFile(reports, nil, 0o600), os.Chtimes(reports, reported, reported))
	s.recall()
	if err != nil || s.memory.checked.Load() {
		t.Errorf("the folder of a node that was killed after a report is relied on; the error is %v", err)
	}
	err = s.keepSeen() // as at a clean stop, with no newer block
	s.recall()
	if err != nil || !s.memory.checked.Load() {
		t.Errorf("the folder of a node that was stopped is not relied on; the error is %v", err)
	}
}
