// Package transcript derives every Fiat-Shamir challenge in Tallyboard.
//
// Start a transcript with the proof's name, append the context, the whole
// statement and every message of the prover, and only then draw a challenge.
// Each field is framed with its label and length, so two different sequences
// of calls never hash the same bytes. Drawing is recorded too: two draws differ
// even under one label. docs/reference/protocol/primitives.md gives the bytes.
//
// The hash is SHA-256, for which most processors have instructions. With SHA-512, hashing was a tenth of checking a proof.
//
// A transcript that holds a secret serves as a key derivation function.
package transcript

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// version begins every transcript. Change it with any change to a hash input.
const version = "tallyboard/v1"

// The kinds of frame.
const (
	frameStart = iota
	frameAppend
	frameDraw
	frameDirect
)

// Transcript is a running hash of a protocol's messages. It is not safe for
// concurrent use.
type Transcript struct {
	hash hash.Hash
	// These are scratch space. A proof draws hundreds of challenges, and allocating would cost as much as hashing.
	header []byte
	input  [sha256.Size + 8]byte
}

// New starts a transcript for the named protocol, such as "row-proof".
func New(protocol string) *Transcript {
	t := &Transcript{hash: sha256.New(), header: make([]byte, 0, 48)}
	t.frame(frameStart, version, []byte(protocol))
	return t
}

func (t *Transcript) frame(kind byte, label string, data []byte) {
	h := binary.LittleEndian.AppendUint64(append(t.header[:0], kind), uint64(len(label)))
	t.header = binary.LittleEndian.AppendUint64(append(h, label...), uint64(len(data)))
	t.hash.Write(t.header)
	t.hash.Write(data)
}

// Append adds a field.
func (t *Transcript) Append(label string, data []byte) {
	t.frame(frameAppend, label, data)
}

// AppendUint64 adds one field that holds the values, 8 little-endian bytes each.
func (t *Transcript) AppendUint64(label string, values ...uint64) {
	data := make([]byte, 0, 8*len(values))
	for _, v := range values {
		data = binary.LittleEndian.AppendUint64(data, v)
	}
	t.Append(label, data)
}

// AppendPoint adds the encoding of p. Encoding costs as much as decoding, so a
// verifier that still has the bytes should Append those.
func (t *Transcript) AppendPoint(label string, p *group.Point) {
	t.Append(label, p.Bytes())
}

// Bytes draws n bytes.
func (t *Transcript) Bytes(label string, n int) []byte {
	t.draw(label, n)
	out := make([]byte, 0, n+sha256.Size)
	for counter := uint64(0); len(out) < n; counter++ {
		block := t.block(counter)
		out = append(out, block[:]...)
	}
	return out[:n]
}

// draw records a draw of n bytes, and sets their seed.
func (t *Transcript) draw(label string, n int) {
	t.frame(frameDraw, label, binary.LittleEndian.AppendUint64(t.input[:0], uint64(n)))
	t.hash.Sum(t.input[:0])
}

func (t *Transcript) block(counter uint64) [sha256.Size]byte {
	binary.LittleEndian.PutUint64(t.input[sha256.Size:], counter)
	return sha256.Sum256(t.input[:])
}

// Challenge draws one scalar, uniform modulo ℓ.
func (t *Transcript) Challenge(label string) *group.Scalar {
	var uniform [2 * sha256.Size]byte
	t.draw(label, len(uniform))
	*(*[sha256.Size]byte)(uniform[:]), *(*[sha256.Size]byte)(uniform[sha256.Size:]) = t.block(0), t.block(1)
	return new(scalars.FromUniform(&uniform))
}

// Direct is a transcript for a proof of hundreds of rounds. Its challenges take one hash in place of three.
type Direct struct{ *Transcript }

// Challenge draws one scalar below 2^252.
func (t Direct) Challenge(label string) *group.Scalar {
	t.frame(frameDirect, label, nil)
	return new(scalars.FromLowBits((*[sha256.Size]byte)(t.hash.Sum(t.input[:0]))))
}

// Challenges draws n scalars, uniform modulo ℓ.
func (t *Transcript) Challenges(label string, n int) []group.Scalar {
	return scalars.FromBytes(t.Bytes(label, 64*n), 64)
}

// Challenges128 draws n scalars below 2^128. They serve to combine equations,
// never to hide a secret.
func (t *Transcript) Challenges128(label string, n int) []group.Scalar {
	return scalars.FromBytes(t.Bytes(label, 16*n), 16)
}
