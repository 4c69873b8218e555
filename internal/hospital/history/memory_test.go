package history

import (
	"errors"
	"log/slog"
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

// V9
func TestAKilledHospitalRecallsItsLastReportThoughTheClockWentBack(t *testing.T) {
	dir, trust, height := t.TempDir(), lt.New(4).Trust, uint64(7)
	start := func() *Memory {
		s := &site.Site{Data: dir, Client: lt.Must(client.New(trust, ht.Key, link.Routes{}))}
		t.Cleanup(s.Close)
		return lt.Must(Open(s, true))
	}
	m := start()
	m.site.Client.Remember(link.Seen{Height: height, History: []byte{1}})
	reports, earlier := lt.Must(auditlog.Open(dir, func() link.Seen { return link.Seen{Height: height + 2, History: []byte{2}} })), time.Now().Add(-time.Hour)
	lt.Must(0, errors.Join(original.Stamp(dir), m.keepSeen(), reports.Keep([]byte{3}, auditlog.Record{}), reports.Close(), os.Chtimes(auditlog.Path(dir), earlier, earlier)))
	if m := start(); m.height != height+2 {
		t.Errorf("it has seen only height %d", m.height)
	}

	// F43: a full disk leaves half a line, whose report was never sent.
	whole := lt.Must(os.ReadFile(auditlog.Path(dir)))
	lt.Must(0, os.WriteFile(auditlog.Path(dir), append(whole, whole[:20]...), 0o600))
	m = start()
	if m.height != height+2 || !m.checked.Load() {
		t.Errorf("after a torn line it has seen height %d, and relies on its folder: %t", m.height, m.checked.Load())
	}
	lt.Must(0, errors.Join(m.keepSeen(), os.Truncate(auditlog.Path(dir), 20), os.Chtimes(auditlog.Path(dir), earlier, earlier)))
	if start().checked.Load() {
		t.Error("a folder whose last report is cut short is relied on")
	}
}

// P80
func TestAWitnessShowsASnapshotAndKeepsTheProofOfWhatItLacks(t *testing.T) {
	c, dir, witness := lt.New(4), t.TempDir(), filepath.Join(t.TempDir(), "witness")
	start := func() *Memory {
		s := &site.Site{Data: dir, Witness: witness, Client: lt.Must(client.New(c.Trust, ht.Key, link.Routes{}))}
		t.Cleanup(s.Close)
		return lt.Must(Open(s, true))
	}
	seeABlock := func() {
		m, at := start(), c.Block().Checkpoint
		m.site.Client.Remember(link.Seen{Height: at.Height, History: at.History})
		m.site.Certificate.Store(c.Certify(at))
		lt.Must(0, errors.Join(m.keep(slog.Default()), original.Stamp(dir)))
	}
	snapshot := t.TempDir()
	seeABlock()
	lt.Must(0, errors.Join(os.CopyFS(snapshot, os.DirFS(dir)), original.Stamp(snapshot)))
	seeABlock()
	if !start().checked.Load() {
		t.Error("its own folder is not relied on")
	}
	for _, dir = range []string{snapshot, t.TempDir()} {
		if m := start(); m.checked.Load() || m.site.Certificate.Load().GetCheckpoint().GetHeight() != c.At.Height {
			t.Error("an old or empty folder is relied on, or has no proof of the last block")
		}
	}
}
