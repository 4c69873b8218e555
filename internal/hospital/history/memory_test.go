package history

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/hospital/auditlog"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/original"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

func TestAFolderIsReliedOnOnlyIfItsSeenWasKeptAfterItsLastReport(t *testing.T) {
	dir := t.TempDir()
	s := &Memory{keptSeen: filepath.Join(dir, "seen"), site: &site.Site{Data: dir, Client: lt.Must(client.New(lt.New(4).Trust, ht.Key, link.Routes{}))}}
	defer s.site.Close()
	s.site.Client.Remember(link.Seen{Height: 7, History: []byte{1}})
	reports, kept, reported := auditlog.Path(dir), time.Now().Add(-2*time.Second), time.Now().Add(-time.Second)
	err := errors.Join(original.Stamp(dir), s.keepSeen(), os.Chtimes(s.keptSeen, kept, kept), os.WriteFile(reports, nil, 0o600), os.Chtimes(reports, reported, reported))
	s.recall()
	if err != nil || s.checked.Load() {
		t.Errorf("the folder of a node that was killed after a report is relied on; the error is %v", err)
	}
	err = s.keepSeen() // as at a clean stop, with no newer block
	s.recall()
	if err != nil || !s.checked.Load() {
		t.Errorf("the folder of a node that was stopped is not relied on; the error is %v", err)
	}
}
