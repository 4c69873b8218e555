package packs

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"math"
	"slices"
)

// A pack is a run of frames:
//
//	magic 0x01 | escaped(blob's length, 8 bytes big-endian | blob's SHA-256 | blob)
//
// Escaping puts 0x00 after each occurrence of the magic, so "magic 0x01" appears
// only where a frame starts. A reader finds frames by that alone and never skips
// by a length. Damage therefore costs only the frames that it touches, and a blob
// cannot smuggle in frames of its own. The magic's first byte occurs in it only
// once, so two occurrences cannot overlap.
var (
	magic        = []byte("\xf7tally\xb1")
	escapedMagic = slices.Concat(magic, []byte{0})
	frameStart   = slices.Concat(magic, []byte{1})
)

const (
	lengthBytes = 8
	headerBytes = lengthBytes + sha256.Size
)

// A frame is where a blob lies in its pack. Damaged bytes may trail it before end.
type frame struct {
	hash       Hash
	start, end int64
}

func encode(hash Hash, blob []byte) []byte {
	stored := slices.Concat(frameStart, binary.BigEndian.AppendUint64(nil, uint64(len(blob))), hash[:], blob)
	if content := stored[len(frameStart):]; bytes.Contains(content, magic) {
		return slices.Concat(frameStart, bytes.ReplaceAll(content, magic, escapedMagic))
	}
	return stored
}

// decode returns the blob of the frame that starts stored, or nil if it is not intact.
func decode(stored []byte) (Hash, []byte) {
	content, found := bytes.CutPrefix(stored, frameStart)
	content = unescape(content)
	if !found || len(content) < headerBytes {
		return Hash{}, nil
	}
	length, hash, rest := binary.BigEndian.Uint64(content), Hash(content[lengthBytes:]), content[headerBytes:]
	if length > uint64(len(rest)) || sha256.Sum256(rest[:length]) != hash {
		return Hash{}, nil
	}
	return hash, rest[:length:length]
}

func unescape(stored []byte) []byte {
	if bytes.Contains(stored, escapedMagic) {
		return bytes.ReplaceAll(stored, escapedMagic, magic)
	}
	return stored
}

// scan finds the intact frames of a pack, holding about one in memory at a time.
func scan(file io.ReaderAt, size int64) (map[Hash]frame, error) {
	pieces := bufio.NewScanner(io.NewSectionReader(file, 0, size))
	pieces.Buffer(make([]byte, min(size+1, 1<<16)), math.MaxInt)
	pieces.Split(beforeFrameStart)
	frames := map[Hash]frame{}
	for start := int64(0); pieces.Scan(); {
		end := start + int64(len(pieces.Bytes()))
		if hash, blob := decode(pieces.Bytes()); blob != nil {
			frames[hash] = frame{hash, start, end}
		}
		start = end
	}
	return frames, pieces.Err()
}

// beforeFrameStart is a [bufio.SplitFunc] that cuts just before each frame.
func beforeFrameStart(data []byte, atEOF bool) (int, []byte, error) {
	if len(data) == 0 {
		return 0, nil, nil
	}
	if i := bytes.Index(data[1:], frameStart); i >= 0 {
		return i + 1, data[:i+1], nil
	}
	if atEOF {
		return len(data), data, nil
	}
	return 0, nil, nil
}
