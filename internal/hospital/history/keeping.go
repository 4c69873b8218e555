package history

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This file writes how far the ledger has got, in the data folder and in the witness. A report waits for that, so it takes one wait for the disk.

const (
	// certificateFile, in the data folder, has a recent one, for a hospital whose witness is lost. It is a log like the witness.
	certificateFile = "certificate"
	// hungAfter is how long one sync may take.
	hungAfter = 3 * time.Second
)

var errNoWitness = errors.New("a hospital does not report without its witness, by which it notices a restored snapshot of its disk")

// Witness returns once the folder and the witness know of a height at which the ledger has asked for a report.
// Call it before that report leaves. Reports that wait together share one write.
func (m *Memory) Witness(height uint64) error {
	if m.witnessed.Load() >= height {
		return nil
	}
	m.witnessing.Lock()
	defer m.witnessing.Unlock()
	if m.witnessed.Load() >= height {
		return nil
	}
	defer m.hungAt.Store(nil)
	newest := m.site.Certificate.Load() // first, so that the folder gets at least its height
	noFolder, noWitness := m.testify(newest)
	if noFolder == nil && noWitness != nil && m.hasBegunWitness {
		// After a failed sync nobody knows what the log holds, but a new one may still be written whole.
		m.hasBegunWitness = false
		noFolder, noWitness = m.testify(newest)
	}
	m.hasBegunWitness = noFolder == nil && noWitness == nil
	if noFolder != nil {
		return noFolder
	}
	if noWitness != nil {
		return fmt.Errorf("%w (%w); let it write to the folder %s, or set witness at the top of its settings to a folder that it can write, best on another disk; "+
			"under systemd, that folder must be in the unit's StateDirectory or ReadWritePaths", errNoWitness, noWitness, filepath.Dir(m.site.Witness))
	}
	m.witnessed.Store(heightOf(newest))
	return nil
}

// testify syncs the folder and the witness at once, so a loss of power may keep either alone. The witness therefore says that the folder
// has the new height only afterwards, with no sync. If a snapshot comes back without that line, the start takes the height from the certificate.
func (m *Memory) testify(newest *wire.Certificate) (noFolder, noWitness error) {
	var file *os.File
	if m.hasBegunWitness {
		m.expectSyncs(1)
		file, _ = openWitness(m.site.Witness)
	}
	if file == nil {
		m.expectSyncs(5)
		if err := m.syncSeen(); err != nil {
			return err, nil
		}
		return nil, durable.WritePrivate(m.site.Witness, testimony{heightOf(newest), newest}.line()) // which replaces the log, or makes it
	}
	defer file.Close()
	var folder errgroup.Group
	folder.Go(m.syncSeen)
	_, err := file.Write(testimony{m.witnessed.Load(), newest}.line())
	noWitness = errors.Join(err, file.Sync())
	noFolder = folder.Wait()
	if noFolder == nil && noWitness == nil {
		_, noWitness = file.Write(testimony{kept: heightOf(newest)}.line())
	}
	return noFolder, noWitness
}

func (m *Memory) expectSyncs(inTurn time.Duration) {
	m.hungAt.Store(new(time.Now().Add(inTurn * hungAfter)))
}

// Hangs reports whether a write of [Memory.Witness] is taking longer than a slow disk explains. A wait behind other writes does not count.
func (m *Memory) Hangs() bool {
	at := m.hungAt.Load()
	return at != nil && !time.Now().Before(*at)
}

// syncSeen brings the file of what was seen up to date. It is within one sector, so no loss of power tears a write in place that keeps its length.
func (m *Memory) syncSeen() error {
	m.keeping.Lock() // or a slower writer would put an older checkpoint back
	defer m.keeping.Unlock()
	seen := m.site.Client.Seen()
	text := fmt.Appendln(nil, seen)
	info, err := os.Stat(m.keptSeen)
	switch {
	case seen.Height == 0 || (err == nil && seen.Height == m.syncedHeight):
		return nil
	case err == nil && info.Size() == int64(len(text)):
		err = durable.Overwrite(m.keptSeen, text)
	default:
		err = durable.WriteFile(m.keptSeen, text, 0o600)
	}
	if err == nil {
		m.syncedHeight = seen.Height
	}
	return err
}

// keepSeen is syncSeen for a folder that has been checked.
func (m *Memory) keepSeen() error {
	if err := m.syncSeen(); err != nil {
		return err
	}
	return m.note(nil, coveredFile)
}

// keep is for a hospital between reports.
func (m *Memory) keep() error {
	if newest := m.site.Certificate.Load(); newest != m.keptCertificate {
		if err := m.Witness(heightOf(newest)); err != nil {
			return err
		}
		if err := addTo(filepath.Join(m.site.Data, certificateFile), testimony{certificate: newest}); err != nil {
			return err
		}
		m.keptCertificate = newest
	}
	return m.keepSeen()
}
