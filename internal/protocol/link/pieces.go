package link

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Pieces are blobs that are known by their hashes, such as a receipt's reports. Each is checked as it comes, and the start of
// one that breaks off is kept. The zero value is ready, and is safe for concurrent use.
type Pieces struct {
	// WithoutInference means that they are reports, whose proofs of inference may be left out. Set it before any comes.
	WithoutInference bool

	mu    sync.Mutex
	whole map[string][]byte
	bytes wait.Latest[int] // of those
	// The start of one that broke off, and its hash.
	begun, begunHash []byte
}

// Held returns how many bytes have come.
func (p *Pieces) Held() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	held, _ := p.bytes.Get()
	return held + len(p.begun)
}

// Get returns the pieces with these hashes, with nil for each that has not come, and the places of those.
func (p *Pieces) Get(hashes [][]byte) (pieces [][]byte, missing []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	pieces = make([][]byte, len(hashes))
	for i, hash := range hashes {
		pieces[i] = p.whole[string(hash)]
		if pieces[i] == nil {
			missing = append(missing, i)
		}
	}
	return pieces, missing
}

// Await reports whether all but so many of some pieces came before ctx ended.
func (p *Pieces) Await(ctx context.Context, hashes [][]byte, allBut int) bool {
	return p.bytes.Await(ctx, func(int) bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		for len(hashes) > 0 && p.whole[string(hashes[0])] != nil { // they mostly come in order
			hashes = hashes[1:]
		}
		missing := 0
		for i := 0; i < len(hashes) && missing <= allBut; i++ {
			if p.whole[string(hashes[i])] == nil {
				missing++
			}
		}
		return missing <= allBut
	})
}

// From is the Rest of a [Download]. It asks a member for those of some pieces that are missing, a page at a time.
// request names them by their places. The answer must be a message of nothing but the first of those, in order.
func (p *Pieces) From(ctx context.Context, member *Link, procedure string, hashes [][]byte, request func(places []int) proto.Message) error {
	for {
		_, places := p.Get(hashes)
		if len(places) == 0 {
			return nil
		}
		places = places[:min(len(places), wire.PiecesInAPage)]
		wanted := lists.Pick(hashes, places)
		start := p.startOf(wanted[0])
		err := member.Get(ctx, procedure, request(places), len(start), func(body *bufio.Reader) error { return p.read(body, wanted, start) })
		if err != nil {
			return err
		}
	}
}

func (p *Pieces) startOf(hash []byte) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !bytes.Equal(p.begunHash, hash) {
		return nil
	}
	return slices.Clip(p.begun)
}

// ReadPage takes the first of these pieces from the fields of an answer.
func (p *Pieces) ReadPage(body *bufio.Reader, hashes [][]byte) error {
	return p.read(body, hashes, nil)
}

func (p *Pieces) read(body *bufio.Reader, hashes [][]byte, start []byte) error {
	size, hashOf := 0, wire.Hash
	if p.WithoutInference {
		hashOf = wire.HashOfReport
	}
	for _, hash := range hashes {
		// Pages end at a known size, so that a liar cannot dole the pieces out one by one.
		if _, err := body.Peek(1); err == io.EOF && size >= wire.FullReportsBytes {
			return nil
		}
		piece, err := AppendField(start, body, wire.MaxReportBytes-len(start))
		if err == nil && !bytes.Equal(hashOf(piece), hash) {
			err = ErrOtherBytes
		}
		p.keep(hash, piece, err)
		if errors.Is(err, ErrOtherBytes) && len(start) > 0 {
			return errSpoilt
		}
		if err != nil {
			return err
		}
		size, start = size+len(piece), nil
	}
	return nil
}

// keep takes a piece, or as much as came of one before a failure.
func (p *Pieces) keep(hash, piece []byte, failure error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.begun, p.begunHash = nil, nil
	switch {
	case failure == nil:
		lists.Put(&p.whole, string(hash), piece)
		held, _ := p.bytes.Get()
		p.bytes.Set(held + len(piece))
	case !errors.Is(failure, ErrOtherBytes):
		p.begun, p.begunHash = piece, hash
	}
}

// AppendField appends the contents of an answer's next field, or as much of that as comes. The result is never nil.
// It fails with [ErrOtherBytes] if the answer ends without such a field, of at most so many bytes.
func AppendField(to []byte, body *bufio.Reader, most int) (_ []byte, err error) {
	const step = 256 << 10 // so that memory grows with what comes, and not with what is promised
	if to == nil {
		to = []byte{}
	}
	var length uint64
	tag, err := body.ReadByte()
	if err == nil {
		length, err = binary.ReadUvarint(body)
	}
	if _, kind := protowire.DecodeTag(uint64(tag)); err == nil && (kind != protowire.BytesType || length > uint64(most)) {
		return to, ErrOtherBytes
	}
	for end := len(to) + int(length); err == nil && len(to) < end; {
		var n int
		to = slices.Grow(to, min(end-len(to), step))
		n, err = body.Read(to[len(to):min(end, cap(to))])
		to = to[:len(to)+n]
		if len(to) == end {
			return to, nil
		}
	}
	if err == io.EOF { // a broken connection gives another error
		err = ErrOtherBytes
	}
	return to, err
}
