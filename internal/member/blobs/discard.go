package blobs

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs/packs"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A model is stored before the ledger decides, so some are never saved. An offer that has lapsed is
// not dead: a liar can hold vouches back, and order them at any time on the submission's day. So each
// day for which a model was offered is synced in its pack, and the model stays until the ledger is past them all.
// The same goes for feature commitments, whose days are kept apart, so that they need not be sought among all the evidence.

const dayBytes = 4

// PutOffered stores the model of a submission that is not saved yet, and returns once it is synced.
func (k *Keeper) PutOffered(submission *wire.Submission, file []byte) error {
	k.dating.RLock()
	defer k.dating.RUnlock()
	return k.put(k.models, submission.Model, file, binary.BigEndian.AppendUint32(nil, submission.Day))
}

// PutUploaded stores feature commitments that may be enrolled until lastDay, and returns once they are synced.
func (k *Keeper) PutUploaded(commitments []byte, lastDay uint32) error {
	k.dating.RLock()
	defer k.dating.RUnlock()
	if err := k.put(k.uploads, wire.Hash(commitments), binary.BigEndian.AppendUint32(nil, lastDay)); err != nil {
		return err
	}
	return k.put(k.evidence, wire.Hash(commitments), commitments)
}

// discard removes the models that can never be saved, and the feature commitments that can never be enrolled.
func (k *Keeper) discard(ctx context.Context) error {
	return errors.Join(k.discardUnsaved(ctx), k.discardUnenrolled())
}

func (k *Keeper) discardUnsaved(ctx context.Context) error {
	var (
		today  uint32
		agenda *wire.Agenda
	)
	err := k.Replica.Read(func(v *ledger.View) (err error) {
		today = ledger.Day(v.At().TimeMs)
		agenda, err = v.Agenda()
		return err
	})
	if err != nil {
		return err
	}
	saved := map[string]bool{}
	for number := range agenda.Tallies {
		submission, err := replica.Get(k.Replica, func(v *ledger.View) (*wire.Submission, error) {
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
	return k.discardPast(k.models, k.models, saved, today)
}

func (k *Keeper) discardUnenrolled() error {
	var (
		today      uint32
		enrolments []*wire.Enrolment
	)
	err := k.Replica.Read(func(v *ledger.View) (err error) {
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
	return k.discardPast(k.uploads, k.evidence, enrolled, today)
}

// discardPast removes from both stores each pack that the ledger does not name, and whose days are all past.
func (k *Keeper) discardPast(days, store *packs.Store, named map[string]bool, today uint32) error {
	names, err := days.Packs()
	for _, pack := range names {
		if err == nil && !named[string(pack[:])] {
			err = k.discardIfPast(days, store, pack, today)
		}
	}
	return err
}

// discardIfPast keeps a model that has no day. It was fetched for a tally, which may be newer than the caller knows.
func (k *Keeper) discardIfPast(days, store *packs.Store, pack Hash, today uint32) error {
	k.dating.Lock()
	defer k.dating.Unlock()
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
