package link

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"io"
	"math"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/compress"
)

// A member reads a model through before it sends any of it, at about this many bytes a second.
const checkRate = 64 << 20

// A Pull is a [Download] of a model.
type Pull struct {
	Procedure string // one that answers with a wire.Blob
	Request   proto.Message
	Size      int
	Hash      []byte
	// OneByOne has it wait for others like it on a narrow line. Set it only if an honest member has the model, or a liar could hold them all up.
	OneByOne bool
	// IDOf, if set, has the error of a pull that fails name its [Deniers].
	IDOf func(*Link) uint32

	// These are as in a Download.
	Line    *Line
	Members func() []*Link
	Faulty  int
}

// pulling is a Pull under way. It is the writer of the model's bytes.
type pulling struct {
	Pull
	to       io.WriterAt
	digest   hash.Cloner
	written  atomic.Int64
	latest   *Link // to be asked
	isSpoilt bool  // so each member must now send all that is not checked

	agreed  atomic.Pointer[[]byte] // the chunks' digests, once an honest member has given them
	chunks  Digester               // of what has been written
	states  []hash.Cloner          // of digest, at the start of each chunk
	checked int                    // how many chunks have matched
}

// errFalseChunk is about the first chunk that is not checked.
var errFalseChunk = errors.New("a chunk does not match its digest")

func (p *pulling) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		var n int
		n, err = p.to.WriteAt(b[written:min(len(b), written+chunkBytes-p.held()%chunkBytes)], p.written.Load())
		p.digest.Write(b[written : written+n])
		written += n
		p.written.Add(int64(n))
		if err == nil && classOf(p.Size) == largeClass {
			err = p.checkChunks(b[written-n : written])
		}
	}
	return written, err
}

// checkChunks follows the writing of a piece that lies within one chunk.
func (p *pulling) checkChunks(piece []byte) error {
	p.chunks.Write(piece)
	if p.held()%chunkBytes == 0 {
		p.states = append(p.states, cloneOf(p.digest))
	}
	agreed, own := p.agreed.Load(), p.chunks.whole
	for at := p.checked * sha256.Size; agreed != nil && at < len(own); at += sha256.Size {
		if !bytes.Equal(own[at:at+sha256.Size], (*agreed)[at:at+sha256.Size]) {
			return errFalseChunk
		}
		p.checked++
	}
	return nil
}

func cloneOf(digest hash.Cloner) hash.Cloner {
	clone, err := digest.Clone()
	if err != nil {
		panic(err) // SHA-256 can always be cloned
	}
	return clone
}

func (p *pulling) held() int { return int(p.written.Load()) }

// Into writes the model to the start of a file, or of a [Buffer]. It fails once no member has the model, or none is fast enough.
// Call it in a turn: see [Line.InTurn].
func (pull Pull) Into(ctx context.Context, to io.WriterAt) error {
	p := &pulling{Pull: pull, to: to, states: []hash.Cloner{sha256.New().(hash.Cloner)}}
	p.dropUnchecked()
	if classOf(p.Size) == largeClass {
		asking, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			if digests := pull.agreedDigests(asking); digests != nil {
				p.agreed.Store(&digests)
			}
		}()
	}
	download := Download{
		Line: p.Line, Members: p.Members, Faulty: p.Faulty, Trials: math.MaxInt, Size: p.Size, Preparing: time.Duration(p.Size) * time.Second / checkRate,
		Rest: p.rest, Held: p.held,
	}
	if p.IDOf != nil {
		download.Rest = func(ctx context.Context, member *Link) error { return FailedAt(p.IDOf(member), p.rest(ctx, member)) }
	}
	if !p.OneByOne {
		return download.Run(ctx)
	}
	return p.Line.oneByOne(ctx, p.Size, func() (*Link, error) {
		err := download.Run(ctx)
		return p.latest, err
	})
}

func (p *pulling) rest(ctx context.Context, member *Link) error {
	p.latest = member
	if p.isSpoilt {
		p.dropUnchecked()
	}
	from := p.held()
	err := member.Get(ctx, p.Procedure, p.Request, from, func(body *bufio.Reader) error { return copyBlob(p, body, p.Size-from) })
	switch {
	case err == nil && bytes.Equal(p.digest.Sum(nil), p.Hash):
		return nil
	case err == nil && from > p.checked*chunkBytes:
		p.isSpoilt = true
		return errSpoilt
	case errors.Is(err, errFalseChunk) && from > p.checked*chunkBytes: // another member began that chunk
		p.dropUnchecked()
		return errSpoilt
	case err == nil || errors.Is(err, ErrOtherBytes) || errors.Is(err, errFalseChunk):
		if p.held() > from {
			p.dropUnchecked()
		}
		return ErrOtherBytes
	}
	return err
}

// dropUnchecked goes back to the end of the last chunk that has matched, or to the start.
func (p *pulling) dropUnchecked() {
	p.written.Store(int64(p.checked * chunkBytes))
	p.chunks = Digester{whole: p.chunks.whole[:p.checked*sha256.Size]}
	p.states, p.digest = p.states[:p.checked+1], cloneOf(p.states[p.checked])
}

// copyBlob writes the size bytes that an encoded wire.Blob holds. Shorter data are compressed, which the Blob says only after them.
func copyBlob(to io.Writer, encoded io.Reader, size int) error {
	body := bufio.NewReaderSize(encoded, 64<<10)
	tag, err := body.ReadByte()
	if err != nil {
		return err
	}
	length, err := binary.ReadUvarint(body)
	if err != nil {
		return err
	}
	isCompressed := length < uint64(size)
	if uint64(tag) != protowire.EncodeTag(1, protowire.BytesType) || length > uint64(size) || (isCompressed && !compress.Suits(size)) {
		return ErrOtherBytes
	}
	if !isCompressed {
		_, err = io.CopyN(to, body, int64(size))
		return err
	}
	err = compress.ExpandTo(to, io.LimitReader(body, int64(length)), size)
	if errors.Is(err, compress.ErrDamaged) {
		return ErrOtherBytes
	}
	return err
}

// A Buffer takes a [Pull] in memory. Its length must be the blob's.
type Buffer []byte

// WriteAt implements [io.WriterAt].
func (b Buffer) WriteAt(p []byte, offset int64) (int, error) { return copy(b[offset:], p), nil }
