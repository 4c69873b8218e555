package link

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// A member has pullStart to begin sending, and must then keep up a rate, in bytes a second.
	pullStart                = 5 * time.Second
	fastestPull, slowestPull = 4 << 20, 16 << 10
)

var errTooSlow = errors.New("it sent too slowly")

// A Pull fetches a blob that is too large to hold several times over, from one member at a time.
//
// [Hedge] would not do: on a slow link it would start every download at once, and finish none. So each member must
// keep up a rate, which is halved whenever one fails to. A liar can then hold a pull back only to a rate that others have failed too.
type Pull struct {
	Procedure string // one that answers with a wire.Blob
	Request   proto.Message
	Size      int
	Hash      []byte
}

// From writes the blob to the start of a file, or of a [Buffer]. It fails once no member has the blob, or none is fast enough.
func (p Pull) From(ctx context.Context, members []*Link, to io.WriterAt) error {
	rate := fastestPull
	for {
		errs, slow := []error{errors.New("no member gave it")}, false
		for _, member := range members {
			err := p.try(ctx, member, io.NewOffsetWriter(to, 0), rate)
			if err == nil || ctx.Err() != nil {
				return err
			}
			if errors.Is(err, errTooSlow) && rate > slowestPull {
				rate, slow = rate/2, true
			}
			errs = append(errs, err)
		}
		if !slow {
			return errors.Join(errs...)
		}
	}
}

// try makes the call by hand, since Connect reads a whole answer into memory, and then copies it.
func (p Pull) try(ctx context.Context, member *Link, to io.Writer, rate int) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	began, stall := time.Now(), time.AfterFunc(pullStart, func() { cancel(errTooSlow) })
	defer stall.Stop()
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
	}()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, member.URL+p.Procedure, bytes.NewReader(wire.Encode(p.Request)))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/proto")
	response, err := member.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, digest := bufio.NewReaderSize(response.Body, 64<<10), sha256.New()
	head := protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.BytesType), uint64(p.Size)) // of Blob.data
	switch got, err := body.Peek(len(head)); {
	case response.StatusCode == http.StatusNotFound:
		return connect.NewError(connect.CodeNotFound, errors.New("it does not hold the blob"))
	case response.StatusCode == http.StatusOK && err == nil && !bytes.Equal(got, head):
		return ErrOtherBytes
	case response.StatusCode != http.StatusOK || err != nil:
		return fmt.Errorf("it answered with status %d, and not with a blob of the right size", response.StatusCode)
	}
	_, _ = body.Discard(len(head)) // those bytes are in the buffer
	for received := 0; received < p.Size; {
		n, err := io.CopyN(io.MultiWriter(to, digest), body, int64(min(p.Size-received, 64<<10)))
		if err != nil {
			return err
		}
		received += int(n)
		stall.Reset(time.Until(began.Add(pullStart + time.Duration(received)*time.Second/time.Duration(rate))))
	}
	if !bytes.Equal(digest.Sum(nil), p.Hash) {
		return ErrOtherBytes
	}
	return nil
}

// A Buffer takes a [Pull] in memory. Its length must be the blob's.
type Buffer []byte

// WriteAt implements [io.WriterAt].
func (b Buffer) WriteAt(p []byte, offset int64) (int, error) { return copy(b[offset:], p), nil }
