// Package checkpoint turns a member's word into proof.
//
// After each block, every member signs a checkpoint: the block's height and time, and the root
// of the state that it led to. A quorum's signatures make a certificate, and a certificate with
// a Merkle proof makes a witness, which anyone can check with the trust file alone.
//
// A member signs only after the block is on its disk, so whatever a witness shows is saved.
package checkpoint

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/identity"
	"github.com/tallyboard/tallyboard/internal/merkle"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// Sign returns a member's signature on a checkpoint.
func Sign(key *identity.Key, c *wire.Checkpoint) []byte {
	return ed25519.Sign(key.Signer(), digest(c))
}

// SignedBy reports whether signature is this member's, on c.
func SignedBy(member *wire.Member, c *wire.Checkpoint, signature []byte) bool {
	return ed25519.Verify(member.Card.Key, digest(c), signature)
}

func digest(c *wire.Checkpoint) []byte { return wire.Digest("checkpoint", wire.Encode(c)) }

// Verifier checks certificates and witnesses. It is safe for concurrent use.
type Verifier struct {
	trust  *identity.Trust
	roster *wire.Roster

	mu   sync.Mutex
	last *wire.Certificate // many answers in a row rest on the same one
}

// NewVerifier returns a verifier for the consortium that trust names.
func NewVerifier(trust *identity.Trust) *Verifier {
	return &Verifier{trust: trust, roster: trust.Roster()}
}

// Witness checks w and returns the part of the state that it shows.
func (v *Verifier) Witness(w *wire.Witness) (*wire.Checkpoint, *merkle.Partial, error) {
	if err := v.Certificate(w.GetCertificate()); err != nil {
		return nil, nil, err
	}
	c := w.Certificate.Checkpoint
	state, err := merkle.Verify(merkle.Hash(c.Root), w.Proof)
	if err != nil {
		return nil, nil, fmt.Errorf("the ledger records do not match the signed checkpoint: %w", err)
	}
	return c, state, nil
}

// Certificate checks that exactly a quorum signed cert. It allows no spare signature,
// so that no byte of a receipt goes unchecked.
func (v *Verifier) Certificate(cert *wire.Certificate) error {
	c := cert.GetCheckpoint()
	if !bytes.Equal(c.GetConsortium(), v.trust.ID) {
		return fmt.Errorf("the checkpoint is not from the consortium in this trust file (%s)", v.trust.Genesis.Name)
	}
	if len(c.Root) != wire.HashSize {
		return errors.New("the checkpoint has no state root")
	}
	v.mu.Lock()
	last := v.last
	v.mu.Unlock()
	if proto.Equal(cert, last) {
		return nil
	}
	if quorum := identity.Quorum(len(v.roster.Members)); len(cert.Endorsements) != quorum {
		return fmt.Errorf("the checkpoint has %d signatures where it needs %d", len(cert.Endorsements), quorum)
	}
	for i, e := range cert.Endorsements {
		member := identity.MemberByID(v.roster, e.GetMember())
		if member == nil || i > 0 && member.Id <= cert.Endorsements[i-1].GetMember() {
			return errors.New("the checkpoint's signers are not distinct members in order")
		}
		if !SignedBy(member, c, e.GetSignature()) {
			return fmt.Errorf("the signature of %s on the checkpoint is wrong", member.Card.Name)
		}
	}
	last = proto.CloneOf(cert)
	v.mu.Lock()
	v.last = last
	v.mu.Unlock()
	return nil
}
