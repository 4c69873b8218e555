package identity

import (
	"crypto/ed25519"
	"math/rand/v2"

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
	if len(s.GetAuthor()) != ed25519.PublicKeySize || !ed25519.Verify(s.GetAuthor(), digest, s.GetSignature()) {
		return wire.Refuse(wire.Reason_REASON_BAD_SIGNATURE,
			"the signature on this %s is wrong; check that the trust file is this consortium's", typeName(kind))
	}
	return nil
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
