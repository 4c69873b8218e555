package packs

import (
	"bytes"
	"crypto/sha256"
	"io"
	"testing"
)

// The magic, and what looks like a frame's start, lie across each boundary at which a blob is cut into pieces.
func TestABlobInPiecesIsStoredAsAWholeOneIs(t *testing.T) {
	for shift := range 2 * len(frameStart) {
		blob := append(make([]byte, shift), bytes.Repeat(append(bytes.Clone(frameStart), escapedMagic...), 70_000)...)
		hash := Hash(sha256.Sum256(blob))
		stored := make([]byte, CopyBytes-shift) // damage, which puts the frame's own start across a boundary
		err := encodeFrom(hash, io.NewSectionReader(bytes.NewReader(blob), 0, int64(len(blob))), func(piece []byte) error {
			stored = append(stored, piece...)
			return nil
		})
		if err != nil || !bytes.Equal(stored[CopyBytes-shift:], appendFrame(nil, hash, blob)) {
			t.Fatalf("shift %d: the frames differ, or %v", shift, err)
		}
		frames, err := scan(bytes.NewReader(stored), int64(len(stored)))
		if want := (frame{hash, int64(CopyBytes - shift), int64(len(stored))}); err != nil || len(frames) != 1 || frames[hash] != want {
			t.Fatalf("shift %d: found %v, %v", shift, frames, err)
		}
	}
}
