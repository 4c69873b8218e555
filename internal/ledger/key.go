package ledger

import (
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyboard/tallyboard/internal/dkg"
	"github.com/tallyboard/tallyboard/internal/tally"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// parsedKeys keeps the tables that a key builds on first use. It is looked up by the key's
// whole encoding, so it changes no answer.
var parsedKeys, _ = lru.New[string, *tally.Key](8)

// Key returns the collective key of an epoch.
func (v *View) Key(epoch uint32) (*tally.Key, error) {
	stored, err := v.storedKey(epoch)
	if err != nil {
		return nil, err
	}
	if key, ok := parsedKeys.Get(string(stored.Key)); ok {
		return key, nil
	}
	key, err := tally.ParseKey(stored.Key)
	if err != nil {
		return nil, fmt.Errorf("the key of epoch %d: %w", epoch, err)
	}
	parsedKeys.Add(string(stored.Key), key)
	return key, nil
}

// KeyCeremony returns the ceremony that made the key of an epoch.
func (v *View) KeyCeremony(epoch uint32) (*dkg.Ceremony, error) {
	stored, err := v.storedKey(epoch)
	if err != nil {
		return nil, err
	}
	return v.Ceremony(stored.Ceremony)
}

func (v *View) storedKey(epoch uint32) (*wire.CollectiveKey, error) {
	return keys.find(v, numberID(epoch), "the members have not generated their key yet; wait for a quorum of them to start")
}
