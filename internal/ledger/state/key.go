package state

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Key returns the collective key of an epoch, as it is shared now.
func (v *View) Key(epoch uint32) (*tally.Key, error) {
	stored, err := v.storedKey(epoch)
	if err != nil {
		return nil, err
	}
	return form.ParseKey(stored.Key)
}

// KeyAsShared returns the key of an epoch in one of the sharings that it has had.
func (v *View) KeyAsShared(epoch, sharing uint32) (*tally.Key, error) {
	stored, err := v.storedKey(epoch)
	if err != nil {
		return nil, err
	}
	return form.KeyAsShared(stored, sharing)
}

// LeastThreshold returns how few members could ever use the key of an epoch. Shares cannot be taken back, so that is the
// least threshold at which any were dealt, whatever the roster's is now.
func (v *View) LeastThreshold(epoch uint32) (int, error) {
	stored, err := v.storedKey(epoch)
	if err != nil || stored.LeastThreshold != 0 {
		return int(stored.GetLeastThreshold()), err
	}
	key, err := form.ParseKey(stored.Key)
	if err != nil {
		return 0, err
	}
	return key.Threshold(), nil
}

// OutgrownThreshold returns [View.LeastThreshold] for the key of a challenge, or 0 if that is no less than the roster's.
func (v *View) OutgrownThreshold(challenge string) (int, error) {
	admitted, err := v.Challenge(challenge)
	if err != nil {
		return 0, err
	}
	least, err := v.LeastThreshold(admitted.KeyEpoch)
	if err != nil {
		return 0, err
	}
	key, err := v.Key(admitted.KeyEpoch)
	if err != nil || least >= key.Threshold() {
		return 0, err
	}
	return least, nil
}

// KeyHistory returns the ceremony that made the key of an epoch, and each resharing up to the given one.
func (v *View) KeyHistory(epoch, sharing uint32) (history []*wire.Ceremony, err error) {
	defer Catch(&err)
	stored, err := v.storedKey(epoch)
	if err != nil {
		return nil, err
	}
	for _, number := range stored.Sharings {
		history = append(history, Ceremonies.Must(v, NumberID(number)))
		if number == sharing {
			return history, nil
		}
	}
	return nil, fmt.Errorf("the key of epoch %d has had no sharing %d", epoch, sharing)
}

func (v *View) storedKey(epoch uint32) (*wire.CollectiveKey, error) {
	return Keys.Find(v, NumberID(epoch), "the members have not generated their key yet; wait for a quorum of them to start")
}
