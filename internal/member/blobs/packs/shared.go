package packs

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/protocol/protofield"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Hospitals that commit in one block get one toss, so their reports begin with some of the same shares. One write holds each of
// those once, in bytes of no frame that come before its first. A frame with sharingBit set in its length has, in place of its blob's start,
//
//	how far before the frame those bytes begin, in 4 bytes | how many there are, in 2 | a count, in 2 | so many offsets and lengths in them, in 2 each
//
// The blob's hash covers the result. Damage to those bytes costs the reports of that write, which are fetched again like any others.
const sharingBit, sharingHeadBytes, mostSharedBytes = 1 << 63, 8, CopyBytes

// sharedStart cuts up a blob, which may be any bytes, as far as the end of its coin's proof. It returns nil unless it is a report with one.
func sharedStart(blob []byte) [][]byte {
	attachment, _, _ := protofield.Cut(blob)
	proof, _, _ := protofield.Cut(attachment.Contents)
	if attachment.Number != wire.AttachmentField || proof.Number != 1 || len(proof.Contents) < coin.ProofSize(1) || len(proof.Contents) > mostSharedBytes/2 {
		return nil
	}
	before := cap(blob) - cap(proof.Contents) // a field's contents keep the rest of their message as capacity
	return append([][]byte{blob[:before]}, coin.Pieces(proof.Contents)...)
}

// appendFrames appends the frames of one write, and returns them as they lie in a file that has stored at an offset.
func appendFrames(stored []byte, offset int64, hashes []Hash, blobs [][]byte) (_ []byte, frames []frame) {
	var (
		shared  []byte
		offsets = map[string]int{}
		places  = make([][]byte, len(blobs))
		covered = make([]int, len(blobs))
	)
	for i, blob := range blobs {
		for _, piece := range sharedStart(blob) {
			if _, isKnown := offsets[string(piece)]; !isKnown {
				if len(shared)+len(piece) > mostSharedBytes {
					break
				}
				offsets[string(piece)], shared = len(shared), append(shared, piece...)
			}
			places[i] = binary.BigEndian.AppendUint32(places[i], uint32(offsets[string(piece)]<<16|len(piece)))
			covered[i] += len(piece)
		}
	}
	if len(blobs) == 1 || bytes.Contains(shared, magic) { // which could pass for a frame's start
		shared = nil
	}
	begins := len(stored)
	stored = append(stored, shared...)
	for i, blob := range blobs {
		start := len(stored)
		if shared == nil || covered[i] == 0 {
			stored = appendFrame(stored, hashes[i], blob)
		} else {
			head := binary.BigEndian.AppendUint64(nil, uint64(start-begins)<<32|uint64(len(shared)<<16|len(places[i])/4))
			stored = appendContent(stored, sharingBit|uint64(len(blob)), hashes[i], append(head, places[i]...), blob[covered[i]:])
		}
		frames = append(frames, frame{hashes[i], offset + int64(start), offset + int64(len(stored))})
	}
	return stored, frames
}

// restoreStart takes what follows the hash of a frame with sharingBit. It returns the blob's start, and what is left of content.
func restoreStart(file io.ReaderAt, f frame, content []byte) (start, rest []byte, _ error) {
	if len(content) < sharingHeadBytes {
		return nil, nil, ErrMissing
	}
	head, rest := binary.BigEndian.Uint64(content), content[sharingHeadBytes:]
	distance, size, count := int64(head>>32), int(uint16(head>>16)), int(uint16(head))
	if distance > f.start || int64(size) > distance || size > mostSharedBytes || 4*count > len(rest) {
		return nil, nil, ErrMissing
	}
	buffer := buffers.Get().(*[CopyBytes]byte)
	defer buffers.Put(buffer)
	if _, err := file.ReadAt(buffer[:size], f.start-distance); err != nil {
		return nil, nil, err
	}
	for ; count > 0; count, rest = count-1, rest[4:] {
		from, length := int(binary.BigEndian.Uint16(rest)), int(binary.BigEndian.Uint16(rest[2:]))
		if from+length > size || len(start)+length > mostSharedBytes {
			return nil, nil, ErrMissing
		}
		start = append(start, buffer[from:from+length]...)
	}
	return start, rest, nil
}
