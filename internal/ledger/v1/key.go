package v1

import (
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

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

func (v *View) storedKey(epoch uint32) (*wire.CollectiveKey, error) {
	return keys.find(v, numberID(epoch), "the members have not generated their key yet; wait for a quorum of them to start")
}
