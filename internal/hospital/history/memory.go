// Package history is what a hospital's data folder remembers of the ledger, and what it does when the ledger has forgotten something.
//
// Call [Open] before the members are asked anything, and [Memory.Check] before anything is enrolled or reported on. A node also runs [Memory.Guard],
// and calls [Memory.Witness] before each report leaves.
package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/auditlog"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A hospital notices a fork by what its data folder has seen. One whose folder is empty, or a copy, may have reported on scores that
// it knows nothing of. So it looks whether the ledger has been recovered since the folder last saw it, and if so,
// retires the challenges on which something may have been forgotten. Otherwise it just starts again.

// Memory is how far the data folder can be relied on to show a fork. All above checked is set before any goroutine starts.
type Memory struct {
	site     *site.Site
	keptSeen string // the path of the newest checkpoint that it has seen

	height     uint64 // that the folder had seen at this start
	ownsFolder bool   // this is the node, and not a command beside it
	checked    atomic.Bool

	keptCertificate *wire.Certificate // the one in the folder; after Open, only Guard uses it

	keeping      sync.Mutex // held while the file of what was seen is written, or an answer noted
	syncedHeight uint64     // under keeping: what this process last wrote there

	witnessing      sync.Mutex    // held while the witness is written
	hasBegunWitness bool          // under witnessing: this process has synced its name, and every write since
	witnessed       atomic.Uint64 // the height that this process last wrote there
	hungAt          atomic.Pointer[time.Time]
}

// Open reads the data folder, before the site has asked the members anything. Only the node owns the folder.
func Open(s *site.Site, ownsFolder bool) (*Memory, error) {
	m := &Memory{site: s, keptSeen: filepath.Join(s.Data, "seen"), ownsFolder: ownsFolder}
	if err := m.retireAfterFork(); err != nil {
		return nil, err
	}
	witness := readWitness(s.Witness) // first, since a running node may be writing both
	m.keptCertificate = readWitness(filepath.Join(s.Data, certificateFile)).certificate
	if heightOf(witness.certificate) > heightOf(m.keptCertificate) {
		m.keptCertificate = witness.certificate
	}
	s.Certificate.Store(m.keptCertificate)
	if err := s.Client.SyncSeen(m.keptSeen); err != nil {
		return nil, err
	}
	reliable := durable.MayExist(m.keptSeen) && original.Is(s.Data)
	if reliable && witness.kept > s.Client.Height() {
		if err := original.Unstamp(s.Data); err != nil {
			return nil, err
		}
		reliable = false
	}
	if at := witness.certificate.GetCheckpoint(); reliable && at.GetHeight() > s.Client.Height() {
		s.Client.Remember(link.Seen{Height: at.Height, History: at.History})
	}
	if reliable && m.reportedSinceKept() { // a copy's times of change say nothing, and its last report may be of a history that it has left
		var seen link.Seen
		seen, reliable = auditlog.SeenAtLastReport(s.Data)
		s.Client.Remember(seen)
	}
	m.height = s.Client.Height()
	m.checked.Store(reliable)
	return m, nil
}

// coveredFile says that the file of what was seen covers every report. Versions 1 and 2 wrote that only on a timer.
const coveredFile = "seen-covers"

// reportedSinceKept reports whether a node of one of those was killed after a report, and before that timer. Its folder has only the files' times to show that.
func (m *Memory) reportedSinceKept() bool {
	seen, noSeen := os.Stat(m.keptSeen)
	reports, noReports := os.Stat(auditlog.Path(m.site.Data))
	return noSeen == nil && noReports == nil && reports.ModTime().After(seen.ModTime()) && !durable.MayExist(filepath.Join(m.site.Data, coveredFile))
}

// Check must succeed before anything is enrolled or reported on. The stamp goes last, so after a crash it is done again.
// The ledger says that an earlier folder, with no doubt, had followed it to a height.
func (m *Memory) Check(ctx context.Context, self *ledger.View, record *wire.Hospital, listed []settings.Listing, followed uint64) error {
	if _, err := m.RetireDoubted(record); err != nil {
		return err
	}
	if m.checked.Load() {
		return m.completeVersion1(self, record)
	}
	m.remindAQuorum(ctx) // its witness may alone know that the members have gone back too
	restore, err := m.lastRestore(ctx, record, followed)
	if err != nil {
		return fmt.Errorf("asking whether the ledger has been recovered: %w", err)
	}
	if err := m.retireAfterRestore(restore, record, listed); err != nil {
		return err
	}
	if m.ownsFolder && !original.Is(m.site.Data) {
		if err := m.doubtPixels(ctx, self, record); err != nil {
			return err
		}
		// Otherwise a command beside the node would doubt the folder again, and retire what was rejoined.
		if err := m.keepSeen(); err != nil {
			return err
		}
		if err := errors.Join(m.noteServedEarlier(self, record), m.noteEarlier(record)); err != nil {
			return err
		}
		// A witness that is still ahead is of a history that a recovery gave up.
		if WitnessedHeight(m.site.Witness) > m.site.Client.Height() {
			if err := m.forgetWitness(); err != nil {
				return err
			}
		}
		if err := original.Stamp(m.site.Data); err != nil {
			return err
		}
	}
	m.checked.Store(true)
	return nil
}

// doubtPixels marks each set of version 1's large images that has been reported on since this folder last saw the ledger.
func (m *Memory) doubtPixels(ctx context.Context, self *ledger.View, record *wire.Hospital) error {
	for _, duty := range record.Duties {
		if duty.Delivered == 0 {
			continue
		}
		challenge, err := self.Challenge(form.ChallengeOf(duty.Panel))
		isLater := false
		if err == nil && m.site.MayHaveFirstPixels(challenge.Spec) {
			isLater, err = m.hasReportedSince(ctx, duty, m.height)
		}
		if isLater {
			err = m.site.DoubtPixels(duty.Panel)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// IsChecked reports whether the folder has noted all that it doubts.
func (m *Memory) IsChecked() bool { return m.checked.Load() }

// lastRestore returns the last recovery that may have lost something, or a restore that version 1 put on the ledger, with the challenges
// that are in doubt. It is nil if there is neither.
func (m *Memory) lastRestore(ctx context.Context, record *wire.Hospital, followed uint64) (*wire.Restore, error) {
	asking, cancel := context.WithTimeout(ctx, site.AskTimeout)
	defer cancel()
	view, err := m.site.Client.Consortium(asking)
	if err != nil {
		return nil, err
	}
	generation := m.site.Client.Generation()
	if !bytes.Equal(generation.ID(), view.At().Generation) {
		return nil, errors.New("the ledger has just been recovered")
	}
	restore, noRestore := view.Restore(untilLastDoubt(generation, m.site.Client.Trust()).Plan())
	byVersion1, noRecord := view.Restore(nil)
	if err := errors.Join(noRestore, noRecord); err != nil || m.hasSeenBeyond(restore) || byVersion1 != nil || !areAllSaidToLoseNothing(generation) {
		return restore, err
	}
	accepted, err := m.servedSince(ctx, record, restore.Height, followed)
	restore.Challenges = slices.DeleteFunc(restore.Challenges, func(name string) bool { return slices.Contains(accepted, name) })
	return restore, err
}

func (m *Memory) hasSeenBeyond(restore *wire.Restore) bool {
	return restore == nil || restore.Height < m.height
}

// retireAfterRestore retires each challenge on which a restore may have forgotten something, unless the folder has seen beyond it. Those
// are the restore's own, and any listed one that the hospital has not joined since, which may have been forgotten, or admitted again.
// One with exact counts has no budget, but its cohorts are forgotten too.
func (m *Memory) retireAfterRestore(restore *wire.Restore, record *wire.Hospital, listed []settings.Listing) (err error) {
	if m.hasSeenBeyond(restore) {
		return nil
	}
	doubted := restore.Challenges
	for _, l := range listed {
		if !slices.ContainsFunc(record.Duties, func(duty *wire.Duty) bool { return form.ChallengeOf(duty.Panel) == l.Challenge }) {
			doubted = append(doubted, l.Challenge)
		}
	}
	for _, name := range doubted {
		if !m.IsRetired(name) {
			err = errors.Join(err, m.retire(name, ownDoubt))
		}
	}
	return err
}

// KeepOriginal renews the folder's stamp until ctx ends. Call it once the hospital has a seat, and so has checked its memory.
func (m *Memory) KeepOriginal(ctx context.Context) { original.Keep(ctx, m.site.Data) }
