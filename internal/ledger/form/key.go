package form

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

// ParseKey reads a collective key that the ledger stores.
func ParseKey(encoding []byte) (*tally.Key, error) {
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

// KeyAsShared returns a stored key in one of the sharings that it has had.
func KeyAsShared(stored *wire.CollectiveKey, sharing uint32) (*tally.Key, error) {
	switch i := slices.Index(stored.GetSharings(), sharing); {
	case i < 0:
		return nil, wire.Refuse(wire.Reason_REASON_NOT_FOUND, "the key has had no sharing %d", sharing)
	case i < len(stored.Earlier):
		return ParseKey(stored.Earlier[i])
	}
	return ParseKey(stored.Key)
}
