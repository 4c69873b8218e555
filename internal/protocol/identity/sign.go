package identity

import (
	"crypto/ed25519"
	"math/rand/v2"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Sign returns m with a signature that holds only in this consortium and for this type of message.
func (k *Key) Sign(consortium []byte, m proto.Message) *wire.Signed {
	payload := wire.Encode(m)
	return &wire.Signed{
		Author:    k.Public(),
		Payload:   payload,
		Signature: ed25519.Sign(k.signing, signedDigest(consortium, m, payload)),
	}
}

// SignEntry gives entry a fresh nonce and signs it.
func (k *Key) SignEntry(consortium []byte, entry *wire.Entry) *wire.Signed {
	entry.Nonce = rand.Uint64()
	return k.Sign(consortium, entry)
}

// Verify checks the signature on s and returns its payload.
// The caller must still decide whether s.Author may say such a thing.
func Verify[T any, P wire.Pointer[T]](consortium []byte, s *wire.Signed) (P, error) {
	if err := CheckSignature(consortium, s, P(nil)); err != nil {
		return nil, err
	}
	return wire.Decode[T, P](s.GetPayload())
}

// CheckSignature is [Verify] for a caller that has parsed the payload already. It uses only the type of kind.
func CheckSignature(consortium []byte, s *wire.Signed, kind proto.Message) error {
	digest := signedDigest(consortium, kind, s.GetPayload())
	if !isSigned(s.GetAuthor(), digest, s.GetSignature()) {
		return wire.Refuse(wire.Reason_REASON_BAD_SIGNATURE,
			"the signature on this %s is wrong; check that the trust file is this consortium's", typeName(kind))
	}
	return nil
}

// goodSignatures holds the latest that passed, each as its key, its digest and itself. A member meets a commitment or an entry when
// it arrives and again in its block, and a submission in every member's vouch. The size is a few seconds' worth at the peak of a rush.
var goodSignatures, _ = lru.New[signature, struct{}](8192) // it refuses only a size below 1

type signature struct {
	key    [ed25519.PublicKeySize]byte
	digest [wire.HashSize]byte
	bytes  [ed25519.SignatureSize]byte
}

func isSigned(key, digest, bytes []byte) bool {
	if len(key) != ed25519.PublicKeySize || len(bytes) != ed25519.SignatureSize {
		return false
	}
	s := signature{[ed25519.PublicKeySize]byte(key), [wire.HashSize]byte(digest), [ed25519.SignatureSize]byte(bytes)}
	if goodSignatures.Contains(s) {
		return true
	}
	if !VerifyDigest(key, digest, bytes) {
		return false
	}
	goodSignatures.Add(s, struct{}{})
	return true
}

// Parse is Verify for a Signed that is still encoded. It also returns the author.
func Parse[T any, P wire.Pointer[T]](consortium, data []byte) (payload P, author []byte, err error) {
	s, err := wire.Decode[wire.Signed](data)
	if err != nil {
		return nil, nil, err
	}
	payload, err = Verify[T, P](consortium, s)
	return payload, s.Author, err
}

func signedDigest(consortium []byte, m proto.Message, payload []byte) []byte {
	return wire.Digest("signed", consortium, []byte(typeName(m)), wire.Hash(payload))
}

func typeName(m proto.Message) string { return string(m.ProtoReflect().Descriptor().Name()) }
