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
	// ViaRequest is sent to Via in its place.
	ViaRequest proto.Message
	Size       int
	Hash       []byte
	// OneByOne has it wait for others like it on a narrow line. Set it only if an honest member has the model, or a liar could hold them all up.
	OneByOne bool

	// These are as in a Download.
	Line    *Line
	Members func() []*Link
	Via     *Link
	Faulty  int
}

// pulling is a Pull under way. It is the writer of the model's bytes.
type pulling struct {
	Pull
	to       io.WriterAt
	digest   hash.Hash
	written  atomic.Int64
	latest   *Link // to be asked
	isSpoilt bool  // so each member must now send all of it
}

func (p *pulling) Write(b []byte) (int, error) {
	n, err := p.to.WriteAt(b, p.written.Load())
	p.digest.Write(b[:n])
	p.written.Add(int64(n))
	return n, err
}

func (p *pulling) held() int { return int(p.written.Load()) }

// Into writes the model to the start of a file, or of a [Buffer]. It fails once no member has the model, or none is fast enough.
// Call it in a turn: see [Line.InTurn].
func (pull Pull) Into(ctx context.Context, to io.WriterAt) error {
	p := &pulling{Pull: pull, to: to, digest: sha256.New()}
	download := Download{
		Line: p.Line, Members: p.Members, Via: p.Via, Faulty: p.Faulty, Trials: math.MaxInt, Size: p.Size, Preparing: time.Duration(p.Size) * time.Second / checkRate,
		Rest: p.rest, Held: p.held,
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
		p.startAgain()
	}
	from := p.held()
	request := p.Request
	if member == p.Via {
		request = p.ViaRequest
	}
	p.Via = nil
	err := member.Get(ctx, p.Procedure, request, from, func(body *bufio.Reader) error { return copyBlob(p, body, p.Size-from) })
	switch {
	case err == nil && bytes.Equal(p.digest.Sum(nil), p.Hash):
		return nil
	case err == nil && from > 0:
		p.isSpoilt = true
		return errSpoilt
	case err == nil || errors.Is(err, ErrOtherBytes):
		if p.held() > from {
			p.startAgain()
		}
		return ErrOtherBytes
	}
	return err
}

func (p *pulling) startAgain() {
	p.written.Store(0)
	p.digest.Reset()
}

// copyBlob writes the size bytes that an encoded wire.Blob holds. Shorter data are compressed, which the Blob says only after them.
func copyBlob(to io.Writer, encoded io.Reader, size int) error {
	body := bufio.NewReaderSize(encoded, 64<<10)
	next, err := body.Peek(1)
	if err != nil {
		return err
	}
	if uint64(next[0]) == protowire.EncodeTag(2, protowire.BytesType) {
		return copyParts(to, body, size)
	}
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
