// Package identity says who is who: private keys, the public cards that go with them,
// signatures, and the trust file that names a consortium's founding members.
//
// A party has one secret, 32 bytes in one file. Every other secret that it must be able to
// get back is derived from that one, so the file is all that it has to back up.
package identity

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const pemType = "TALLYBOARD IDENTITY KEY"

// Key is a party's private identity key.
type Key struct {
	seed    [32]byte
	signing ed25519.PrivateKey
}

// NewKey returns a fresh random key.
func NewKey() *Key {
	var seed [32]byte
	rand.Read(seed[:])
	return KeyFromSeed(seed)
}

// KeyFromSeed returns the key with this secret.
func KeyFromSeed(seed [32]byte) *Key {
	k := &Key{seed: seed}
	k.signing = k.deriveSigner("signing key")
	return k
}

// ReadKey reads a file that holds what [Key.Encode] gives. It refuses one that is not private, since a key yields a hospital's noise, or a member's share.
func ReadKey(path string) (*Key, error) {
	data, err := readFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the identity key (make one with \"tallyboard keygen\"): %w", err)
	}
	block, _ := pem.Decode(data)
	if block == nil || block.Type != pemType || len(block.Bytes) != 32 {
		return nil, fmt.Errorf("%s is not an identity key; give the .key file that \"tallyboard keygen\" wrote", path)
	}
	if isExposed(path) {
		return nil, fmt.Errorf("%s: %w; run chmod 600 on it, or move it to a disk that keeps permissions, and if anybody may have copied it, have it replaced", path, ErrExposed)
	}
	return KeyFromSeed([32]byte(block.Bytes)), nil
}

// Encode returns the content of the key's file, which is its secret.
func (k *Key) Encode() []byte { return pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: k.seed[:]}) }

// Public returns the key by which others know this party.
func (k *Key) Public() ed25519.PublicKey { return k.signing.Public().(ed25519.PublicKey) }

// Signer returns the private key behind Public, for TLS.
func (k *Key) Signer() ed25519.PrivateKey { return k.signing }

// VoteKey returns the key with which a member signs consensus votes.
func (k *Key) VoteKey() ed25519.PrivateKey { return k.deriveSigner("vote key") }

// LinkKey returns the key with which a member authenticates its consensus links.
func (k *Key) LinkKey() ed25519.PrivateKey { return k.deriveSigner("link key") }

// Derive returns a secret for one purpose. The same arguments give it again.
func (k *Key) Derive(purpose string, parts ...[]byte) [32]byte {
	secret, err := hkdf.Expand(sha256.New, k.seed[:], string(wire.Digest(purpose, parts...)), 32)
	if err != nil {
		panic(err) // only for lengths over 8,160 bytes
	}
	return [32]byte(secret)
}

// WithRecords returns a key for the secrets that must take a digest of a hospital's records too, so that a thief of its identity key lacks them.
func (k *Key) WithRecords(digest [32]byte) *Key {
	return KeyFromSeed(k.Derive("with records", digest[:]))
}

func (k *Key) deriveSigner(purpose string) ed25519.PrivateKey {
	seed := k.Derive(purpose)
	return ed25519.NewKeyFromSeed(seed[:])
}

// String keeps the secret out of logs.
func (k *Key) String() string { return "identity key " + Fingerprint(k.Public()) }

// Fingerprint shortens a public key or a consortium's id for people to compare.
func Fingerprint(key []byte) string { return hex.EncodeToString(key[:min(len(key), 16)]) }

// ErrExposed is wrapped by the error for a good key whose file is not private.
var ErrExposed = errors.New("other users may read or change this key")

// isExposed reports whether other users of this machine may read or change a key's file. Windows has no such bits to go by, and those of a pipe say nothing.
func isExposed(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular() && info.Mode()&0o077 != 0 && runtime.GOOS != "windows"
}
