package checker

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This file follows "The state tree", "Digests and signatures" and "Checkpoints and state proofs" in docs/reference/protocol.md.

func digest(label string, parts ...[]byte) []byte {
	h := sha256.New()
	for _, part := range append([][]byte{[]byte("tallyboard/v1/" + label)}, parts...) {
		h.Write(binary.BigEndian.AppendUint64(nil, uint64(len(part))))
		h.Write(part)
	}
	return h.Sum(nil)
}

func hash(parts ...[]byte) []byte {
	sum := sha256.Sum256(bytes.Join(parts, nil))
	return sum[:]
}

// encode is canonical for the messages that it gets here, which have no oneof.
func encode(m proto.Message) []byte {
	data, _ := proto.Marshal(m) // only a string that is not UTF-8 fails, and then no hash matches
	return data
}

// open reports whether s is a well signed message of m's type, and decodes it into m.
func open(consortium []byte, s *wire.Signed, m proto.Message) bool {
	signed := digest("signed", consortium, []byte(m.ProtoReflect().Descriptor().Name()), hash(s.GetPayload()))
	return len(s.GetAuthor()) == ed25519.PublicKeySize && ed25519.Verify(s.Author, signed, s.Signature) && proto.Unmarshal(s.Payload, m) == nil
}

func submissionID(consortium, team []byte, s *wire.Submission) []byte {
	return digest("submission", consortium, team, []byte(s.Challenge), s.Model, encode(s.Bins))
}

// A state is what a state proof proves. Its first error sticks, so read all that is needed and then look at err.
type state struct {
	at   *wire.Checkpoint
	root *subtree
	err  error
}

func verifyStateProof(members *succession, w *wire.StateProof) *state {
	s := &state{at: w.GetCertificate().GetCheckpoint(), err: members.checkCertificate(w.GetCertificate())}
	if s.err != nil {
		return s
	}
	proof := bytes.NewBuffer(w.Proof)
	s.root = parseSubtree(proof, 0)
	if s.root == nil || proof.Len() > 0 || !bytes.Equal(s.root.hash, s.at.Root) {
		s.err = errors.New("its proof does not lead to its checkpoint's root")
	}
	return s
}

// read decodes the record at a key into m, and reports whether there is one.
func (s *state) read(m proto.Message, format string, args ...any) bool {
	if s.err != nil {
		return false
	}
	key := fmt.Sprintf(format, args...)
	path, t := hash([]byte(key)), s.root
	for depth := 0; t.kind == openNode; depth++ {
		t = t.halves[path[depth/8]>>(7-depth%8)&1]
	}
	switch mine := bytes.Equal(t.path, path); {
	case t.kind == closedNode || mine && t.kind == hiddenLeaf:
		s.err = fmt.Errorf("it proves nothing about %s", key)
	case mine:
		s.err = proto.Unmarshal(t.value, m)
		return s.err == nil
	}
	return false
}

// tally returns nil if the state has none of that number.
func (s *state) tally(number uint64) *wire.Tally {
	if t := new(wire.Tally); s.read(t, "tally/%d", number) {
		return t
	}
	return nil
}

const (
	noKeys = iota
	hiddenLeaf
	closedNode
	shownLeaf
	openNode
)

type subtree struct {
	kind              byte
	hash, path, value []byte
	halves            [2]*subtree
}

// parseSubtree returns nil for a malformed proof. One that is cut short fails by its hash.
func parseSubtree(proof *bytes.Buffer, depth int) *subtree {
	kind, err := proof.ReadByte()
	t := &subtree{kind: kind}
	switch {
	case err != nil:
		return nil
	case kind == noKeys:
		t.hash = make([]byte, sha256.Size)
	case kind == hiddenLeaf:
		t.path = proof.Next(sha256.Size)
		t.hash = hash([]byte{1}, t.path, proof.Next(sha256.Size))
	case kind == closedNode:
		t.hash = proof.Next(sha256.Size)
	case kind == shownLeaf:
		t.path = proof.Next(sha256.Size)
		size, err := binary.ReadUvarint(proof)
		if err != nil || size > uint64(proof.Len()) {
			return nil
		}
		t.value = proof.Next(int(size))
		t.hash = hash([]byte{1}, t.path, hash(t.value))
	case kind == openNode && depth < 8*sha256.Size:
		for i := range t.halves {
			t.halves[i] = parseSubtree(proof, depth+1)
			if t.halves[i] == nil {
				return nil
			}
		}
		t.hash = hash([]byte{2}, t.halves[0].hash, t.halves[1].hash)
	default:
		return nil
	}
	return t
}
