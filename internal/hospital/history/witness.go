package history

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A hospital keeps its newest certificate in its data folder, and again outside it, as its witness. That one outlasts a lost
// folder, and shows a snapshot for what it is. The hospital believes neither of anything else, and the members check them.

const certificateFile = "certificate"

// readCertificate returns nil if the file is missing or damaged.
func readCertificate(path string) *wire.Certificate {
	stored, _ := os.ReadFile(path)
	if certificate, err := wire.Decode[wire.Certificate](stored); err == nil && certificate.Checkpoint != nil {
		return certificate
	}
	return nil
}

// recallCertificate takes the higher of the two, until the ledger gives a newer. It returns the witness's height.
func (m *Memory) recallCertificate() (witnessed uint64) {
	own, witness := readCertificate(filepath.Join(m.site.Data, certificateFile)), readCertificate(m.site.Witness)
	m.keptCertificate, witnessed = own, witness.GetCheckpoint().GetHeight()
	if witnessed > own.GetCheckpoint().GetHeight() {
		m.keptCertificate = witness
	}
	m.site.Certificate.Store(m.keptCertificate)
	return witnessed
}

// keep stores what was seen before the certificate, so that the witness is never ahead of a folder that has lost nothing.
func (m *Memory) keep(log *slog.Logger) error {
	newest := m.site.Certificate.Load()
	if err := m.keepSeen(); err != nil || newest == m.keptCertificate {
		return err
	}
	if err := durable.WriteFile(filepath.Join(m.site.Data, certificateFile), wire.Encode(newest), 0o600); err != nil {
		return err
	}
	m.keptCertificate = newest
	return m.Witness(newest.GetCheckpoint().GetHeight(), log)
}

// Witness returns once the folder and the witness know of a height at which the ledger has asked for a report.
// Call it before that report leaves. Reports that wait together share one write.
func (m *Memory) Witness(height uint64, log *slog.Logger) error {
	if m.witnessed.Load() >= height {
		return nil
	}
	m.witnessing.Lock()
	defer m.witnessing.Unlock()
	if m.witnessed.Load() >= height {
		return nil
	}
	newest := m.site.Certificate.Load()
	if err := m.syncSeen(); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(filepath.Dir(m.site.Witness), 0o700), durable.WriteFile(m.site.Witness, wire.Encode(newest), 0o600)); err != nil {
		m.noWitness.Do(func() {
			log.Warn("the witness cannot be written, so a restored snapshot of this hospital's disk could go unnoticed; set witness to a folder on another disk", "error", err)
		})
		return nil
	}
	m.witnessed.Store(newest.GetCheckpoint().GetHeight())
	return nil
}

// forgetWitness is for a hospital that goes over to another history.
func (m *Memory) forgetWitness() error {
	if readCertificate(m.site.Witness) == nil {
		return nil
	}
	if err := os.Remove(m.site.Witness); err != nil {
		return fmt.Errorf("leaving the old history: %w", err)
	}
	return nil
}
