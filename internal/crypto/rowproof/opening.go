package rowproof

import "github.com/tallyboard/tallyboard/internal/crypto/group"

// Opening is the secret inside one ciphertext.
type Opening struct {
	Count      uint64
	Randomness group.Scalar
}
