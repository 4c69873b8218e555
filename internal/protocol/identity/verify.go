package identity

import (
	"crypto/ed25519"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

const (
	// A key is made ready after readyAfter good signatures. So keys that push each other out add an eighth to the work at most.
	readyAfter = 16
	// readyKeys take 19 MiB, and are enough for the members and 1,200 hospitals.
	readyKeys, countedKeys = 1280, 4096
)

// These refuse only a size below 1.
var (
	ready, _   = lru.New[[ed25519.PublicKeySize]byte, *group.Ed25519Key](readyKeys)
	counted, _ = lru.New[[ed25519.PublicKeySize]byte, int](countedKeys)
)

// VerifyDigest gives the verdict of [ed25519.Verify], in about a third of its time for a key that signs often. It refuses a key of the wrong length.
func VerifyDigest(key, digest, signature []byte) bool {
	if len(key) != ed25519.PublicKeySize {
		return false
	}
	name := [ed25519.PublicKeySize]byte(key)
	if prepared, ok := ready.Get(name); ok {
		return prepared.Verify(digest, signature)
	}
	if !ed25519.Verify(key, digest, signature) {
		return false
	}
	good, _ := counted.Get(name) // a count that a race loses only puts the table off
	counted.Add(name, (good+1)%readyAfter)
	if good+1 == readyAfter {
		if prepared, err := group.NewEd25519Key(name); err == nil {
			ready.Add(name, prepared)
		}
	}
	return true
}
