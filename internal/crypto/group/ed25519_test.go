package group

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func verdictOfBoth(t *testing.T, key, message, signature []byte) bool {
	t.Helper()
	prepared, err := NewEd25519Key([32]byte(key))
	want := ed25519.Verify(key, message, signature)
	if got := err == nil && prepared.Verify(message, signature); got != want {
		t.Fatalf("key %x, message %x, signature %x: got %v, and the standard library %v", key, message, signature, got, want)
	}
	return want
}

func hashedScalar(parts ...[]byte) *Scalar {
	hash := sha512.Sum512(slices.Concat(parts...))
	s, _ := new(Scalar).SetUniformBytes(hash[:])
	return s
}

// Libraries differ on parts of small order, on encodings that are not canonical, and on an S past the order.
func TestEd25519KeyAgreesOnTheEdgeCases(t *testing.T) {
	ofOrder8, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	small, _ := new(edwards25519.Point).SetBytes(ofOrder8)
	order, _ := new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	plus := func(littleEndian []byte, n *big.Int) []byte {
		b := slices.Clone(littleEndian)
		slices.Reverse(b)
		b = new(big.Int).Add(new(big.Int).SetBytes(b), n).FillBytes(make([]byte, 33))
		slices.Reverse(b)
		return b[:32]
	}
	encodings := func(s *Scalar) (all [][]byte) {
		p := new(edwards25519.Point).ScalarBaseMult(s)
		for range 8 {
			all = append(all, p.Add(p, small).Bytes())
			if s.Equal(new(Scalar)) == 1 {
				all = append(all, plus(p.Bytes(), prime), plus(p.Bytes(), new(big.Int).Lsh(big.NewInt(1), 255)))
			}
		}
		return all
	}
	verdicts := map[bool]int{}
	for _, secret := range []*Scalar{new(Scalar), hashedScalar([]byte("secret"))} {
		for _, nonce := range []*Scalar{new(Scalar), hashedScalar([]byte("nonce"))} {
			for _, key := range encodings(secret) {
				for _, r := range encodings(nonce) {
					s := new(Scalar).MultiplyAdd(hashedScalar(r, key), secret, nonce).Bytes()
					good := verdictOfBoth(t, key, nil, slices.Concat(r, s))
					verdicts[good]++
					if good {
						verdictOfBoth(t, key, nil, slices.Concat(r, plus(s, order)))
					}
				}
			}
		}
	}
	if verdicts[true] < 20 || verdicts[false] < 20 {
		t.Errorf("too few cases of one verdict: %v", verdicts)
	}
}

func FuzzEd25519Key(f *testing.F) {
	for i := range 128 {
		f.Add([]byte{byte(i)}, uint16(6*i))
	}
	f.Fuzz(func(t *testing.T, message []byte, bit uint16) {
		secret := ed25519.NewKeyFromSeed(hashedScalar(message).Bytes())
		both := slices.Concat([]byte(secret[32:]), ed25519.Sign(secret, message))
		if !verdictOfBoth(t, both[:32], message, both[32:]) {
			t.Fatal("a good signature is refused")
		}
		verdictOfBoth(t, both[:32], message, both[32:][:bit%64])
		both[bit/8%96] ^= 1 << (bit % 8)
		verdictOfBoth(t, both[:32], message, both[32:])
	})
}

func BenchmarkEd25519(b *testing.B) {
	secret := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	key, signature := [32]byte(secret[32:]), ed25519.Sign(secret, nil)
	prepared, _ := NewEd25519Key(key)
	// A member's tables have left the cache by the time that it needs them again.
	many, next := make([]*Ed25519Key, 2000), 0
	for i := range many {
		many[i], _ = NewEd25519Key(key)
	}
	for name, run := range map[string]func(){
		"standard": func() { ed25519.Verify(key[:], nil, signature) },
		"ready":    func() { prepared.Verify(nil, signature) },
		"cold":     func() { next++; many[next%len(many)].Verify(nil, signature) },
		"making":   func() { _, _ = NewEd25519Key(key) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}

// Under the identity as a key, a signer can choose S. These carry through every window of the tables, up to the last.
func TestEd25519KeyAgreesOnEveryRunOfOnesInS(t *testing.T) {
	key := edwards25519.NewIdentityPoint().Bytes()
	power := ScalarFromUint64(1)
	for range 254 {
		for _, less := range []uint64{0, 1, 64} {
			s := new(Scalar).Subtract(power, ScalarFromUint64(less))
			if !verdictOfBoth(t, key, nil, slices.Concat(new(edwards25519.Point).ScalarBaseMult(s).Bytes(), s.Bytes())) {
				t.Errorf("%x is refused", s.Bytes())
			}
		}
		power = new(Scalar).Add(power, power)
	}
}
