package ledger

import (
	"cmp"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// parsedKeys keeps the tables that a key builds on first use. It is looked up by the key's
// whole encoding, so it changes no answer.
var parsedKeys, _ = lru.New[string, *tally.Key](8)

// Key returns the collective key of an epoch, as it is shared now.
func (v *View) Key(epoch uint32) (*tally.Key, error) {
	stored, err := v.storedKey(epoch)
	if err != nil {
		return nil, err
	}
	return parseKey(stored.Key)
}

func parseKey(encoding []byte) (*tally.Key, error) {
	if key, ok := parsedKeys.Get(string(encoding)); ok {
		return key, nil
	}
	key, err := tally.ParseKey(encoding)
	if err != nil {
		return nil, fmt.Errorf("the ledger's collective key: %w", err)
	}
	parsedKeys.Add(string(encoding), key)
	return key, nil
}

// Sharing names the way in which a key is shared: it is the number of the ceremony that dealt the shares.
func Sharing(key *tally.Key) uint32 { return uint32(key.Epoch()) }

// KeyAsShared returns the key of an epoch in one of the sharings that it has had.
func (v *View) KeyAsShared(epoch, sharing uint32) (*tally.Key, error) {
	stored, err := v.storedKey(epoch)
	if err != nil {
		return nil, err
	}
	return asShared(stored, sharing)
}

func asShared(stored *wire.CollectiveKey, sharing uint32) (*tally.Key, error) {
	switch i := slices.Index(stored.GetSharings(), sharing); {
	case i < 0:
		return nil, wire.Refuse(wire.Reason_REASON_NOT_FOUND, "the key has had no sharing %d", sharing)
	case i < len(stored.Earlier):
		return parseKey(stored.Earlier[i])
	}
	return parseKey(stored.Key)
}

// LeastThreshold returns how few members could ever use the key of an epoch. Shares cannot be taken back, so that is the
// least threshold at which any were dealt, whatever the roster's is now.
func (v *View) LeastThreshold(epoch uint32) (int, error) {
	stored, err := v.storedKey(epoch)
	if err != nil || stored.LeastThreshold != 0 {
		return int(stored.GetLeastThreshold()), err
	}
	key, err := parseKey(stored.Key)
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

// noteThreshold is for the start of a resharing, since deals can be opened even if their change is overruled.
func (v *View) noteThreshold(epoch uint32, present *tally.Key, threshold int) {
	if threshold != present.Threshold() {
		stored := keys.edit(v, numberID(epoch))
		stored.LeastThreshold = min(cmp.Or(stored.LeastThreshold, uint32(present.Threshold())), uint32(threshold))
	}
}

// KeyHistory returns the ceremony that made the key of an epoch, and each resharing up to the given one.
func (v *View) KeyHistory(epoch, sharing uint32) (history []*wire.Ceremony, err error) {
	defer catch(&err)
	stored, err := v.storedKey(epoch)
	if err != nil {
		return nil, err
	}
	for _, number := range stored.Sharings {
		history = append(history, ceremonies.must(v, numberID(number)))
		if number == sharing {
			return history, nil
		}
	}
	return nil, fmt.Errorf("the key of epoch %d has had no sharing %d", epoch, sharing)
}

// KeyCeremony returns the ceremony that dealt the present shares of the key of an epoch.
func (v *View) KeyCeremony(epoch uint32) (*dkg.Ceremony, error) {
	key, err := v.Key(epoch)
	if err != nil {
		return nil, err
	}
	return v.Ceremony(Sharing(key))
}

func (v *View) storedKey(epoch uint32) (*wire.CollectiveKey, error) {
	return keys.find(v, numberID(epoch), "the members have not generated their key yet; wait for a quorum of them to start")
}
