package ledger

import (
	"cmp"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
)

// noteThreshold is for the start of a resharing, since deals can be opened even if their change is overruled.
func (v *View) noteThreshold(epoch uint32, present *tally.Key, threshold int) {
	if threshold != present.Threshold() {
		stored := state.Keys.Edit(v, state.NumberID(epoch))
		stored.LeastThreshold = min(cmp.Or(stored.LeastThreshold, uint32(present.Threshold())), uint32(threshold))
	}
}

// KeyCeremony returns the ceremony that dealt the present shares of the key of an epoch.
func (v *View) KeyCeremony(epoch uint32) (*dkg.Ceremony, error) {
	key, err := v.Key(epoch)
	if err != nil {
		return nil, err
	}
	return v.Ceremony(form.Sharing(key))
}
