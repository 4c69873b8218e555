// Package compress shrinks models for their way between nodes, with Zstandard.
//
// A forest in ONNX is mostly small integers and repeated words, and each model is sent to every member
// and to every hospital. Models are hashed, stored and run as they were submitted.
package compress

import (
	"cmp"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"
)

// Smaller files gain too little, and larger ones would keep a core for too long.
const leastBytes, mostBytes = 32 << 10, 4 << 20

// None can fail with these options. Each allocates on first use.
var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(1<<20))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(2), zstd.WithDecoderMaxMemory(mostBytes))

	// A network's weights repeat nothing, but their exponents are alike.
	partEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(1<<18))
	partDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(2), zstd.WithDecoderMaxMemory(mostBytes), zstd.WithDecodeAllCapLimit(true))
)

// ErrDamaged is the refusal of bytes that [Shrink] did not make.
var ErrDamaged = errors.New("the compressed model is damaged, or too large")

// Suits reports whether a file of this size is worth trying.
func Suits(size int) bool { return leastBytes <= size && size <= mostBytes }

// Shrink returns a file's compressed form, or nil if that would not save a quarter.
func Shrink(file []byte) []byte {
	if !Suits(len(file)) {
		return nil
	}
	if shrunk := encoder.EncodeAll(file, nil); len(shrunk) <= len(file)/4*3 {
		return shrunk
	}
	return nil
}

// Expand undoes [Shrink] on bytes from anyone. It stops at the largest file that Shrink takes.
func Expand(shrunk []byte) ([]byte, error) {
	file, err := decoder.DecodeAll(shrunk, nil)
	if err != nil {
		return nil, ErrDamaged
	}
	return file, nil
}

// ShrinkPart is [Shrink] for a part of a model on a narrow line, where any saving is worth its work.
func ShrinkPart(part []byte) []byte {
	if shrunk := partEncoder.EncodeAll(part, nil); len(shrunk) < len(part) {
		return shrunk
	}
	return nil
}

// ExpandPart undoes [ShrinkPart] on bytes from anyone, in no more than so many bytes.
func ExpandPart(shrunk []byte, most int) ([]byte, error) {
	part, err := partDecoder.DecodeAll(shrunk, make([]byte, 0, most))
	if err != nil {
		return nil, ErrDamaged
	}
	return part, nil
}

// ExpandTo is [Expand] for a file of a known size, which it writes as the bytes arrive.
func ExpandTo(to io.Writer, shrunk io.Reader, size int) error {
	both := &ends{from: shrunk, to: to}
	stream, err := zstd.NewReader(both, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(mostBytes), zstd.WithDecoderLowmem(true))
	if err != nil {
		return err
	}
	defer stream.Close()
	if _, err := io.CopyN(both, stream, int64(size)); err != nil {
		return cmp.Or(both.err, ErrDamaged)
	}
	return nil
}

// ends keeps the failure of a reader or a writer, which says nothing about the bytes between them.
type ends struct {
	from io.Reader
	to   io.Writer
	err  error
}

func (e *ends) Read(p []byte) (int, error) {
	n, err := e.from.Read(p)
	if err != io.EOF {
		e.err = cmp.Or(e.err, err)
	}
	return n, err
}

func (e *ends) Write(p []byte) (int, error) {
	n, err := e.to.Write(p)
	e.err = cmp.Or(e.err, err)
	return n, err
}
