package member

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A model is stored before the ledger decides, so some are never saved. An offer that has lapsed is
// not dead: a liar can hold vouches back, and order them at any time on the submission's day. So each
// day for which a model was offered is synced in its pack, and the model stays until the ledger is past them all.
// The same goes for columns, whose days are kept apart, so that they need not be sought among all the evidence.

const dayBytes = 4

func (m *member) keepOffered(submission *wire.Submission, file []byte) error {
	m.offering.RLock()
	defer m.offering.RUnlock()
	return m.put(m.models, submission.Model, file, binary.BigEndian.AppendUint32(nil, submission.Day))
}

func (m *member) keepUploaded(columns []byte, lastDay uint32) error {
	m.offering.RLock()
	defer m.offering.RUnlock()
	if err := m.put(m.uploads, wire.Hash(columns), binary.BigEndian.AppendUint32(nil, lastDay)); err != nil {
		return err
	}
	return m.put(m.evidence, wire.Hash(columns), columns)
}

func (m *member) discard(ctx context.Context) {
	for ok := true; ok; ok = sleep(ctx, scrubEvery) {
		if err := errors.Join(m.discardUnsaved(ctx), m.discardUnenrolled()); err != nil && ctx.Err() == nil {
			m.log.Warn("discarding models that were never saved, and columns that were never enrolled", "error", err)
		}
	}
}

func (m *member) discardUnsaved(ctx context.Context) error {
	var (
		today  uint32
		agenda *wire.Agenda
	)
	err := m.replica.Read(func(v *ledger.View) (err error) {
		today = ledger.Day(v.At().TimeMs)
		agenda, err = v.Agenda()
		return err
	})
	if err != nil {
		return err
	}
	saved := map[string]bool{}
	for number := range agenda.Tallies {
		submission, err := read(m.replica, func(v *ledger.View) (*wire.Submission, error) {
			t, err := v.Tally(number + 1)
			if err != nil || t.Job != nil {
				return nil, err
			}
			return ledger.SubmissionOf(t)
		})
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		saved[string(submission.GetModel())] = true
	}
	return m.discardPast(m.models, m.models, saved, today)
}

func (m *member) discardUnenrolled() error {
	var (
		today      uint32
		enrolments []*wire.Enrolment
	)
	err := m.replica.Read(func(v *ledger.View) (err error) {
		today = ledger.Day(v.At().TimeMs)
		enrolments, err = v.EnrolmentsWithColumns()
		return err
	})
	if err != nil {
		return err
	}
	enrolled := map[string]bool{}
	for _, e := range enrolments {
		enrolled[string(e.Columns)] = true
	}
	return m.discardPast(m.uploads, m.evidence, enrolled, today)
}

// discardPast removes from both stores each pack that the ledger does not name, and whose days are all past.
func (m *member) discardPast(days, store *blobs.Store, named map[string]bool, today uint32) error {
	packs, err := days.Packs()
	for _, pack := range packs {
		if err == nil && !named[string(pack[:])] {
			err = m.discardIfPast(days, store, pack, today)
		}
	}
	return err
}

// discardIfPast keeps a model that has no day. It was fetched for a tally, which may be newer than the caller knows.
func (m *member) discardIfPast(days, store *blobs.Store, pack blobs.Hash, today uint32) error {
	m.offering.Lock()
	defer m.offering.Unlock()
	hashes, err := days.List(pack)
	dated := false
	for _, hash := range hashes {
		if hash == pack {
			continue
		}
		day, err := days.Get(pack, hash)
		if err != nil || len(day) != dayBytes || binary.BigEndian.Uint32(day) >= today {
			return err
		}
		dated = true
	}
	if !dated {
		return err
	}
	if err := store.Remove(pack); err != nil {
		return err
	}
	return days.Remove(pack)
}
