package history

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/hospital/auditlog"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A home is a hospital's data folder and its witness, on a ledger.
type home struct {
	*lt.Consortium
	t            *testing.T
	dir, witness string
}

func newHome(t *testing.T) *home {
	return &home{lt.New(4), t, t.TempDir(), filepath.Join(t.TempDir(), "folder", "witness")}
}

func (h *home) start() *Memory {
	s := &site.Site{Trust: h.Trust, Data: h.dir, Witness: h.witness, Client: lt.Must(client.New(h.Trust, ht.Key, link.Routes{}))}
	h.t.Cleanup(s.Close)
	return lt.Must(Open(s, true))
}

// seeABlock returns its height.
func (h *home) seeABlock(m *Memory) uint64 {
	at := h.Block().Checkpoint
	m.site.Client.Remember(link.Seen{Height: at.Height, History: at.History})
	m.site.Certificate.Store(h.Certify(at))
	return at.Height
}

func (h *home) report(m *Memory) { lt.Must(0, m.Witness(h.seeABlock(m))) }

func TestAKilledNodeOfVersion2RecallsItsLastReport(t *testing.T) {
	h := newHome(t)
	seen, earlier := filepath.Join(h.dir, "seen"), time.Now().Add(-time.Hour)
	const line = "\n03 {\"seen\":\"9 02\"}"
	lt.Must(0, errors.Join(original.Stamp(h.dir), os.WriteFile(seen, []byte("7 01\n"), 0o600), os.Chtimes(seen, earlier, earlier), os.WriteFile(auditlog.Path(h.dir), []byte(line[:9]), 0o600)))
	if h.start().IsChecked() {
		t.Error("a folder whose last report is cut short is relied on")
	}
	lt.Must(0, os.WriteFile(auditlog.Path(h.dir), []byte(line), 0o600))
	m := h.start()
	if m.height != 9 || !m.IsChecked() {
		t.Errorf("it has seen height %d, and relies on its folder: %t", m.height, m.IsChecked())
	}
	// From then on the log counts for nothing, as when it is restored for an audit.
	lt.Must(0, errors.Join(m.keepSeen(), os.Chtimes(seen, earlier, earlier), os.WriteFile(auditlog.Path(h.dir), nil, 0o600)))
	if m := h.start(); m.height != 9 || !m.IsChecked() {
		t.Errorf("it has since seen height %d, and relies on its folder: %t", m.height, m.IsChecked())
	}
}

// V9, F303. Heights of one digit and of two take both ways of writing the folder.
func TestAKilledHospitalRecallsItsLastReportWithoutItsWitness(t *testing.T) {
	h := newHome(t)
	lt.Must(0, original.Stamp(h.dir))
	for m := h.start(); h.At.Height < 12; {
		h.report(m)
		without := *h
		without.witness = filepath.Join(t.TempDir(), "none")
		if again := without.start(); again.height != h.At.Height || !again.IsChecked() || WitnessedHeight(h.witness) != h.At.Height {
			t.Fatalf("of height %d, it recalls %d, and relies on its folder: %t", h.At.Height, again.height, again.IsChecked())
		}
	}
}

// A loss of power keeps either of the two writes, and any part of the witness's. The report left only if both were whole.
func TestNoLossOfPowerMakesAFolderACopyOrHidesAReport(t *testing.T) {
	h := newHome(t)
	m, seen := h.start(), filepath.Join(h.dir, "seen")
	lt.Must(0, original.Stamp(h.dir))
	h.report(m)
	oldSeen, synced := lt.Must(os.ReadFile(seen)), len(lt.Must(os.ReadFile(h.witness)))
	h.report(m)
	newSeen, whole := lt.Must(os.ReadFile(seen)), lt.Must(os.ReadFile(h.witness))
	testified := bytes.LastIndexByte(whole, '\n') // what follows is written once the folder has synced
	for _, size := range []int{synced, synced + 5, testified - 1, testified, len(whole) - 1, len(whole)} {
		for _, kept := range [][]byte{newSeen, oldSeen} {
			torn := append(bytes.Clone(whole[:size]), make([]byte, len(whole)-size)...)
			lt.Must(0, errors.Join(original.Stamp(h.dir), os.WriteFile(h.witness, torn, 0o600), os.WriteFile(seen, kept, 0o600)))
			isOld := bytes.Equal(kept, oldSeen)
			isSnapshot, mayForget := isOld && size == len(whole), isOld && size < testified
			again := h.start()
			if again.IsChecked() == isSnapshot || (again.IsChecked() && !mayForget && again.height != h.At.Height) {
				t.Errorf("with %d bytes of %d, and the old folder (%t), it has seen height %d, and relies on that: %t", size, len(whole), isOld, again.height, again.IsChecked())
			}
		}
	}
}

func TestAWitnessThatIsOldLongOrGoneIsBegunAgain(t *testing.T) {
	h := newHome(t)
	lt.Must(0, errors.Join(os.Mkdir(filepath.Dir(h.witness), 0o700), os.WriteFile(h.witness, wire.Encode(h.Certify(h.Block().Checkpoint)), 0o600)))
	if said := readWitness(h.witness); said.kept != h.At.Height || heightOf(said.certificate) != h.At.Height {
		t.Fatalf("one of version 3 says %v", said)
	}
	m := h.start()
	for _, harm := range []func() error{
		func() error { return nil },
		func() error { return os.Truncate(h.witness, longestWitness+1) },
		func() error { return os.RemoveAll(filepath.Dir(h.witness)) },
	} {
		lt.Must(0, harm())
		h.report(m)
		if said := readWitness(h.witness); said.kept != h.At.Height || lt.Must(os.Stat(h.witness)).Size() > 4096 {
			t.Errorf("at height %d it says %d, or is long", h.At.Height, said.kept)
		}
	}
}

// A pipe that nobody reads hangs a write as a disk would. The time that reports have queued for their turn is no part of that.
func TestOnlyOneWritesOwnTimeMakesADiskHung(t *testing.T) {
	h := newHome(t)
	m := h.start()
	h.report(m)
	lt.Must(0, errors.Join(os.Remove(h.witness), syscall.Mkfifo(h.witness, 0o600)))
	m.witnessing.Lock() // as an earlier report's slow write would
	var reporting sync.WaitGroup
	reporting.Go(func() { lt.Must(0, m.Witness(h.seeABlock(m))) })
	time.Sleep(50 * time.Millisecond)
	turn := time.Now()
	if m.hungAt.Load() != nil {
		t.Error("a write that has not begun is being timed")
	}
	m.witnessing.Unlock()
	for m.hungAt.Load() == nil {
		time.Sleep(time.Millisecond)
	}
	if at := *m.hungAt.Load(); at.Before(turn.Add(hungAfter)) || at.After(time.Now().Add(hungAfter)) {
		t.Errorf("it counts as hung after %v", at.Sub(turn))
	}
	m.hungAt.Store(&turn)
	isHung := m.Hangs()
	defer lt.Must(os.OpenFile(h.witness, os.O_RDWR, 0)).Close()
	reporting.Wait()
	if !isHung || m.Hangs() {
		t.Errorf("it hangs when that time has come: %t, and after the write: %t", isHung, m.Hangs())
	}
}

func TestAWitnessWhoseSyncFailsIsWrittenWhole(t *testing.T) {
	h := newHome(t)
	m := h.start()
	m.checked.Store(true)
	h.report(m)
	lt.Must(0, errors.Join(os.Remove(h.witness), syscall.Mkfifo(h.witness, 0o600))) // a pipe takes writes, and fails every sync
	reader := lt.Must(os.OpenFile(h.witness, os.O_RDWR, 0))
	defer reader.Close()
	height := h.seeABlock(m)
	lt.Must(0, m.Witness(height))
	if kept := WitnessedHeight(h.witness); kept != height {
		t.Errorf("the witness has height %d, and not %d", kept, height)
	}
}

func TestAHospitalThatCannotWriteItsWitnessReportsNothingAndStops(t *testing.T) {
	for _, hasReported := range []bool{false, true} {
		h := newHome(t)
		m := h.start()
		m.checked.Store(true)
		if hasReported {
			h.report(m)
		}
		folder := filepath.Dir(h.witness)
		lt.Must(0, errors.Join(os.RemoveAll(folder), os.WriteFile(folder, nil, 0o600))) // not even root can write under a file
		height := h.seeABlock(m)
		for range 2 {
			ht.WantError(t, m.Witness(height), "let it write to the folder "+folder)
		}
		stopped, fail := context.WithCancelCause(t.Context())
		ended, end := context.WithCancel(t.Context())
		end() // so that it keeps what it has seen just once
		m.Guard(ended, slog.Default(), fail)
		ht.WantError(t, context.Cause(stopped), "without its witness")
	}
}

// P80
func TestAWitnessShowsASnapshotAndKeepsTheProofOfWhatItLacks(t *testing.T) {
	h, snapshot := newHome(t), t.TempDir()
	seeABlock := func() {
		m := h.start()
		h.seeABlock(m)
		lt.Must(0, errors.Join(m.keep(), original.Stamp(h.dir)))
	}
	seeABlock()
	lt.Must(0, errors.Join(os.CopyFS(snapshot, os.DirFS(h.dir)), original.Stamp(snapshot)))
	seeABlock()
	if !h.start().checked.Load() {
		t.Error("its own folder is not relied on")
	}
	for _, h.dir = range []string{snapshot, t.TempDir()} {
		if m := h.start(); m.checked.Load() || heightOf(m.site.Certificate.Load()) != h.At.Height {
			t.Error("an old or empty folder is relied on, or has no proof of the last block")
		}
	}
}

// F380.
func TestAnEmptyFolderDoubtsThePixelsOfLargeImagesThatWereScored(t *testing.T) {
	h := newHome(t)
	h.Consortium = lt.FoundedUnder(1, 4)
	record := new(wire.Hospital)
	for name, delivered := range map[string]uint64{"scans": 1, "unscored": 0, "table": 1} {
		spec := h.Spec(name)
		if name != "table" {
			spec.Features, spec.Shape = nil, []uint32{3, 224, 224}
		}
		h.Launch(spec, []uint64{200, 200, 200, 200, 200}, "ada")
		record.Duties = append(record.Duties, &wire.Duty{Panel: form.TestPanel(name), Delivered: delivered})
	}
	lt.Must(0, h.start().doubtPixels(t.Context(), h.View(), record))
	if doubted := lt.Must(filepath.Glob(filepath.Join(h.dir, "first-pixels", "*"))); len(doubted) != 1 || filepath.Base(doubted[0]) != "scans" {
		t.Errorf("it doubts %q", doubted)
	}
}

func TestAFolderKeepsTheNewestCertificateWithoutItsWitness(t *testing.T) {
	h := newHome(t)
	h.seeABlock(h.start())
	lt.Must(0, os.WriteFile(filepath.Join(h.dir, certificateFile), wire.Encode(h.Certify(h.Block().Checkpoint)), 0o600)) // as version 3 did
	for range 3 {
		lt.Must(0, os.RemoveAll(h.witness))
		m := h.start()
		if got := heightOf(m.site.Certificate.Load()); got != h.At.Height {
			t.Fatalf("it has the certificate of height %d, and not %d", got, h.At.Height)
		}
		h.seeABlock(m)
		lt.Must(0, m.keep())
	}
}
