package identity

import (
	"crypto/ed25519"
	"testing"
)

func TestAKeyThatSignsOftenKeepsItsVerdicts(t *testing.T) {
	key, other := NewKey(), NewKey()
	for i := range 2 * readyAfter {
		digest := []byte{byte(i)}
		good := ed25519.Sign(key.signing, digest)
		if !VerifyDigest(key.Public(), digest, good) {
			t.Fatalf("signature %d is refused", i)
		}
		if VerifyDigest(key.Public(), nil, good) || VerifyDigest(key.Public(), digest, ed25519.Sign(other.signing, digest)) || VerifyDigest(key.Public()[1:], digest, good) {
			t.Fatalf("a false signature passes after %d good ones", i)
		}
	}
	if !ready.Contains([ed25519.PublicKeySize]byte(key.Public())) {
		t.Error("the key was never made ready")
	}
}
