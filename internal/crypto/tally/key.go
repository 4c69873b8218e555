package tally

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
	"github.com/tallyboard/tallyboard/internal/crypto/shamir"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// MaxMembers bounds the number of members who share a key.
const MaxMembers = 256

// A Key is the public side of a shared key: the collective key that hospitals
// encrypt to, the threshold, and each member's public share. It is immutable
// and safe for concurrent use.
//
// It is held as a commitment to the sharing polynomial, so public shares cannot
// disagree with the collective key, and cost nothing until they are needed.
type Key struct {
	epoch        uint64
	members      []uint32
	commitment   shamir.Commitment
	encoding     []byte
	proofKey     *rowproof.Key
	publicShares func() []group.Point // in the order of members
}

// NewKey is for key generation; everyone else uses [ParseKey]. The threshold is
// the length of the commitment.
func NewKey(epoch uint64, members []uint32, commitment shamir.Commitment) (*Key, error) {
	if err := CheckMembers(members); err != nil {
		return nil, fmt.Errorf("key: %w", err)
	}
	if len(commitment) < 1 || len(commitment) > len(members) {
		return nil, fmt.Errorf("key: threshold %d is not from 1 to the number of members, %d", len(commitment), len(members))
	}
	proofKey, err := rowproof.NewKey(&commitment[0])
	if err != nil {
		return nil, errors.New("key: the collective key is the identity, which hides nothing")
	}
	k := &Key{epoch: epoch, members: slices.Clone(members), commitment: slices.Clone(commitment), proofKey: proofKey}
	k.encoding = k.encode()
	k.publicShares = sync.OnceValue(func() []group.Point {
		return lists.Map(k.members, func(member uint32) group.Point { return *k.commitment.PublicShare(member) })
	})
	return k, nil
}

// CheckMembers refuses a list of IDs that cannot share a key.
func CheckMembers(members []uint32) error {
	if len(members) < 1 || len(members) > MaxMembers {
		return fmt.Errorf("%d members are not from 1 to %d", len(members), MaxMembers)
	}
	for i := 1; i < len(members); i++ {
		if members[i] <= members[i-1] {
			return fmt.Errorf("member IDs must rise, but %d follows %d", members[i], members[i-1])
		}
	}
	return nil
}

const keyHeaderSize = 8 + 4 + 4 // epoch, threshold, number of members

func (k *Key) encode() []byte {
	b := binary.LittleEndian.AppendUint64(nil, k.epoch)
	b = binary.LittleEndian.AppendUint32(b, uint32(len(k.commitment)))
	b = binary.LittleEndian.AppendUint32(b, uint32(len(k.members)))
	for _, member := range k.members {
		b = binary.LittleEndian.AppendUint32(b, member)
	}
	return k.commitment.AppendTo(b)
}

// ParseKey accepts only what [Key.Bytes] can return.
func ParseKey(b []byte) (*Key, error) {
	if len(b) < keyHeaderSize {
		return nil, fmt.Errorf("key: wrong length: %d bytes hold no header", len(b))
	}
	epoch, threshold, n := binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint32(b[8:]), binary.LittleEndian.Uint32(b[12:])
	if threshold > MaxMembers || n > MaxMembers {
		return nil, fmt.Errorf("key: threshold %d of %d members is more than %d", threshold, n, MaxMembers)
	}
	if want := int(keyHeaderSize + 4*n + group.PointSize*threshold); len(b) != want {
		return nil, fmt.Errorf("key: wrong length: %d bytes, want %d", len(b), want)
	}
	members := make([]uint32, n)
	for i := range members {
		members[i] = binary.LittleEndian.Uint32(b[keyHeaderSize+4*i:])
	}
	commitment := make(shamir.Commitment, threshold)
	if err := group.DecodePoints(commitment, b[keyHeaderSize+4*n:]); err != nil {
		return nil, fmt.Errorf("key: %w", err)
	}
	return NewKey(epoch, members, commitment)
}

// Bytes returns the key's one encoding: 352 bytes for 9 of 12.
func (k *Key) Bytes() []byte { return bytes.Clone(k.encoding) }

// Equal reports whether k and other are the same sharing of the same key.
func (k *Key) Equal(other *Key) bool { return bytes.Equal(k.encoding, other.encoding) }

// Epoch numbers the ceremony that made the key. Resharing changes the epoch and
// the shares; the collective key stays, and so do the reports made under it.
func (k *Key) Epoch() uint64 { return k.epoch }

// Threshold returns the number of shares that decrypt a sum.
func (k *Key) Threshold() int { return len(k.commitment) }

// Members returns the IDs of those who hold key shares, in rising order.
func (k *Key) Members() []uint32 { return slices.Clone(k.members) }

// Collective returns the encoding of the collective key.
func (k *Key) Collective() [group.PointSize]byte {
	return [group.PointSize]byte(k.encoding[keyHeaderSize+4*len(k.members):])
}

// ProofKey returns the collective key, made ready for row proofs.
func (k *Key) ProofKey() *rowproof.Key { return k.proofKey }

// PublicShare returns a member's key share times G. It may be the identity: a
// dealer who speaks last can make its own share 0, which harms nobody else.
func (k *Key) PublicShare(member uint32) (*group.Point, error) {
	i, found := slices.BinarySearch(k.members, member)
	if !found {
		return nil, fmt.Errorf("member %d holds no share of the key of epoch %d", member, k.epoch)
	}
	return new(group.Point).Set(&k.publicShares()[i]), nil
}

// A KeyShare is one member's secret share of a [Key]. It has no encoding: a
// member rebuilds it from the record of key generation.
type KeyShare struct {
	key    *Key
	member uint32
	secret *group.Scalar
}

// NewKeyShare is for key generation. It refuses a secret that does not match
// the member's public share.
func NewKeyShare(key *Key, member uint32, secret *group.Scalar) (*KeyShare, error) {
	if !slices.Contains(key.members, member) || !key.commitment.Matches(member, secret) {
		return nil, fmt.Errorf("the secret is not member %d's share of the key of epoch %d", member, key.epoch)
	}
	return &KeyShare{key, member, new(group.Scalar).Set(secret)}, nil
}

// Key returns the key of which s is a share.
func (s *KeyShare) Key() *Key { return s.key }

// Member returns the ID of the member who holds s.
func (s *KeyShare) Member() uint32 { return s.member }

// Secret returns the share itself, for the provers of shares. Multiplying it into a point
// that another party chose would decrypt whatever that party likes.
func (s *KeyShare) Secret() *group.Scalar { return new(group.Scalar).Set(s.secret) }

// Reshare returns a fresh polynomial that shares s in turn. It is for key
// generation, and as secret as s.
func (s *KeyShare) Reshare(threshold int) shamir.Polynomial {
	return shamir.NewPolynomial(s.secret, threshold)
}
