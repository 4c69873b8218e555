package blobs

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A member stores a model before the ledger decides on its submission, so some models are never saved.
// Such a model cannot be deleted as soon as its offer leaves the agenda, because a lying proposer can hold
// vouches back and order them at any time on the submission's day. So the member stores the day of each offer
// in the model's pack, and deletes an unsaved model only once the ledger's time is past all of those days.

const dayBytes = 4

// PutOffered stores the model of a submission that is not saved yet, and returns once it is synced.
func (k *Keeper) PutOffered(submission *wire.Submission, file []byte) error {
	k.dating.RLock()
	defer k.dating.RUnlock()
	return k.put(k.models, submission.Model, file, binary.BigEndian.AppendUint32(nil, submission.Day))
}

// discard removes the models that can never be saved.
func (k *Keeper) discard(ctx context.Context) error {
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
			if err != nil || t.Submission == nil {
				return nil, err
			}
			return form.SubmissionOf(t)
		})
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		saved[string(submission.GetModel())] = true
	}
	models, err := k.models.Packs()
	for _, model := range models {
		if !saved[string(model[:])] {
			err = cmp.Or(err, k.discardIfPast(model, today))
		}
	}
	return err
}

// discardIfPast keeps a model that has no day. It was fetched for a tally, which may be newer than the caller knows.
func (k *Keeper) discardIfPast(pack Hash, today uint32) error {
	k.dating.Lock()
	defer k.dating.Unlock()
	hashes, err := k.models.Reread(pack) // a later day must not be passed over for a read that failed
	dated := false
	for _, hash := range hashes {
		if hash == pack {
			continue
		}
		day, err := k.models.Get(pack, hash)
		if err != nil || len(day) != dayBytes || binary.BigEndian.Uint32(day) >= today {
			return err
		}
		dated = true
	}
	if !dated {
		return err
	}
	return k.models.Remove(pack)
}
