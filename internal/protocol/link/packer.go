package link

import (
	"bufio"
	"cmp"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/compress"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A part of an answer holds up to answerPartBytes. Its encoding adds at most partHeadBytes, so a liar cannot pass junk off as progress.
const answerPartBytes, partHeadBytes = 32 << 10, 8

// A Packer makes the parts in which a model crosses a line, from a team or from a member. It compresses them only while they leave at
// less than an ample rate, so a wide line pays nothing. Each part stands alone, so a transfer can resume after any.
// The zero value is ready, and is safe for concurrent use.
type Packer struct {
	mu            sync.Mutex
	began         time.Time
	plain, packed int // the bytes of all its parts
}

// Pack returns the next part, which may share the data.
func (p *Packer) Pack(data []byte) *wire.ModelPart {
	part := &wire.ModelPart{Data: data}
	if plain, _ := p.rates(); plain < ampleRate {
		if shrunk := compress.ShrinkPart(data); shrunk != nil {
			part.Data, part.Compressed = shrunk, true
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.began, p.plain, p.packed = cmp.Or(p.began, time.Now()), p.plain+len(data), p.packed+len(part.Data)
	return part
}

// rates returns the bytes a second so far, before and after compression. A line passes for ample until there has been time to tell.
func (p *Packer) rates() (plain, packed float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	took := time.Since(p.began)
	if p.began.IsZero() || took < shortestFlight {
		return ampleRate, ampleRate
	}
	return float64(p.plain) / took.Seconds(), float64(p.packed) / took.Seconds()
}

// InParts returns a writer that encodes what it is given as the parts of a wire.Blob.
func InParts(to io.Writer) io.Writer { return &partsWriter{to: to} }

type partsWriter struct {
	to     io.Writer
	packer Packer
}

func (w *partsWriter) Write(p []byte) (written int, _ error) {
	for data := range slices.Chunk(p, answerPartBytes) {
		_, err := w.to.Write(wire.Encode(&wire.Blob{Parts: []*wire.ModelPart{w.packer.Pack(data)}}))
		if err != nil {
			return written, err
		}
		written += len(data)
	}
	return written, nil
}

// copyParts undoes [InParts], for so many bytes.
func copyParts(to io.Writer, body *bufio.Reader, size int) (err error) {
	var encoded []byte
	for size > 0 {
		encoded, err = AppendField(encoded[:0], body, answerPartBytes+partHeadBytes)
		if err != nil {
			return err
		}
		part := new(wire.ModelPart)
		err = wire.Unmarshal(encoded, part)
		if err == nil && part.Compressed {
			part.Data, err = compress.ExpandPart(part.Data, answerPartBytes)
		}
		if err != nil || len(part.Data) == 0 || len(part.Data) > size || len(encoded) > len(part.Data)+partHeadBytes {
			return ErrOtherBytes
		}
		_, err = to.Write(part.Data)
		if err != nil {
			return err
		}
		size -= len(part.Data)
	}
	return nil
}
