package link

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/tallyboard/tallyboard/internal/host/fair"
)

// AnswerCopies is how many times its size an answer can take in buffers while it is read.
const AnswerCopies = 3

var errNoRoom = errors.New("too many large answers are on their way")

// Charged is a link that charges its member for each answer as that arrives, since any call can be answered with the most
// that a link allows. It leaves out streams, of which the caller holds one message at a time.
type Charged struct {
	Link  *Link
	Pool  *fair.Pool // of bytes: see AnswerCopies
	Owner fair.Owner
}

// Do is for Connect.
func (l Charged) Do(request *http.Request) (*http.Response, error) {
	if request.Header.Get("Content-Type") != "application/proto" {
		return l.Link.Do(request)
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	response, err := l.Link.Do(request.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	// An empty claim is never refused.
	claim := l.Pool.Claim(l.Owner, 0, func() { cancel(errNoRoom) })
	context.AfterFunc(ctx, claim.Release)
	response.Body = &chargedBody{ReadCloser: response.Body, claim: claim, end: cancel}
	return response, nil
}

type chargedBody struct {
	io.ReadCloser
	claim *fair.Claim
	end   context.CancelCauseFunc

	received, charged int
}

// Read first charges for the room that is left in the caller's buffer. Connect may have kept that from a longer answer.
func (b *chargedBody) Read(p []byte) (int, error) {
	if err := b.charge(b.received + cap(p)); err != nil {
		return 0, err
	}
	n, err := b.ReadCloser.Read(p)
	b.received += n
	if err := b.charge(AnswerCopies * b.received); err != nil {
		return 0, err
	}
	return n, err
}

// charge raises the claim to a size.
func (b *chargedBody) charge(size int) error {
	if !b.claim.Grow(max(size-b.charged, 0)) {
		b.end(errNoRoom)
		return errNoRoom
	}
	b.charged = max(b.charged, size)
	return nil
}

func (b *chargedBody) Close() error {
	defer b.end(nil)
	return b.ReadCloser.Close()
}

// Capped is a link that reads no more of any answer than so many bytes. Connect alone would read on to the end, and discard that.
type Capped struct {
	Link interface {
		Do(*http.Request) (*http.Response, error)
	}
	Bytes int
}

// Do is for Connect.
func (l Capped) Do(request *http.Request) (*http.Response, error) {
	response, err := l.Link.Do(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, int64(l.Bytes))
	}
	return response, err
}
