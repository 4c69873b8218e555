package checkpoint

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// MostSeen is how many of its readers' checkpoints a question may name.
const MostSeen = 16

// ReaderLeaf returns what stands for a reader under the root of a question.
func ReaderLeaf(reader *wire.Reader) []byte { return wire.Digest("reader", reader.Nonce) }

// IsQuestion reports whether q is well formed.
func IsQuestion(q *wire.Question) bool {
	isOdd := func(seen *wire.Seen) bool { return len(seen.GetHistory()) != wire.HashSize }
	return len(q.GetRoot()) == wire.HashSize && len(q.Seen) <= MostSeen && !slices.ContainsFunc(q.Seen, isOdd)
}

// Holders returns how many of so many members must hold a checkpoint, to show that no quorum has gone on without it.
func Holders(members int) int {
	return members - identity.Quorum(members) + identity.Faulty(members) + 1
}

// A Poll is a question to the members of one roster, in one generation.
type Poll struct {
	Consortium, Generation []byte
	Roster                 uint32
	Question               *wire.Question
}

func (p Poll) digest(h *wire.SignedHeight) []byte {
	numbers := binary.LittleEndian.AppendUint32(nil, p.Roster)
	numbers = binary.LittleEndian.AppendUint64(numbers, h.GetHeight())
	numbers = binary.LittleEndian.AppendUint32(numbers, h.GetHolds())
	return wire.Digest("read index", p.Consortium, p.Generation, wire.Encode(p.Question), numbers)
}

// Sign completes a member's answer.
func (p Poll) Sign(key *identity.Key, h *wire.SignedHeight) {
	h.Signature = ed25519.Sign(key.Signer(), p.digest(h))
}

// SignedBy reports whether h is this member's answer.
func (p Poll) SignedBy(member *wire.Member, h *wire.SignedHeight) bool {
	return member != nil && identity.VerifyDigest(member.Card.Key, p.digest(h), h.GetSignature())
}

// Confirmed reports whether a state proof, which the caller has verified, was still the newest after the reader drew
// its nonce, and is of a history that holds what the reader has seen. It is false if w leaves either open, and an error if w lies.
func (v *Verifier) Confirmed(w *wire.StateProof, reader *wire.Reader) (bool, error) {
	c, at := w.Confirmation, w.Certificate.Checkpoint
	if c == nil {
		return false, nil
	}
	if !IsQuestion(c.Question) || !merkle.IsPath(c.Path) || !bytes.Equal(merkle.SetRoot(ReaderLeaf(reader), c.Path), c.Question.Root) {
		return false, errors.New("the confirmation is for another read")
	}
	roster := v.Trust().RosterAt(at.Roster)
	if quorum := identity.Quorum(len(roster.Members)); len(c.Heights) != quorum {
		return false, fmt.Errorf("the confirmation has %d signatures where it needs %d", len(c.Heights), quorum)
	}
	poll := Poll{Consortium: at.Consortium, Generation: at.Generation, Roster: at.Roster, Question: c.Question}
	bit, holders := slices.IndexFunc(c.Question.Seen, func(seen *wire.Seen) bool { return isSame(seen, reader.Seen) }), 0
	for i, h := range c.Heights {
		switch {
		case i > 0 && h.GetMember() <= c.Heights[i-1].GetMember():
			return false, errors.New("the confirmation's signers are not distinct members in order")
		case !poll.SignedBy(identity.MemberByID(roster, h.GetMember()), h):
			return false, errors.New("a signature on the confirmation is wrong")
		case h.Height > at.Height:
			return false, fmt.Errorf("it is from height %d, and its own confirmation names %d", at.Height, h.Height)
		case bit >= 0 && h.Holds>>bit&1 == 1:
			holders++
		}
	}
	if seen := reader.Seen; seen != nil && at.Height <= seen.Height {
		return isSame(seen, &wire.Seen{Height: at.Height, History: at.History}), nil
	}
	return reader.Seen == nil || holders >= Holders(len(roster.Members)), nil
}

func isSame(a, b *wire.Seen) bool {
	return a.GetHeight() == b.GetHeight() && bytes.Equal(a.GetHistory(), b.GetHistory())
}
