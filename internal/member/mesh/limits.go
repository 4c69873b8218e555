package mesh

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// Both pools are shared by peer. So one that is paused, or that lies, is the first to give way.
const (
	// relayBytes is for the relays under way, each of which has a copy of its model, and callBytes more.
	relayBytes, callBytes = 128 << 20, 32 << 10
	// answerBytes is for the answers that are being read. Each is charged answerCopies times its size, for its buffers.
	answerBytes, answerCopies = 192 << 20, 3
)

var errNoRoom = errors.New("too many large answers are on their way from other members")

// A chargedLink charges its peer for each answer as that arrives, since any call can be answered with the most
// that a link allows. It leaves out streams, of which the caller holds one message at a time.
type chargedLink struct {
	link *link.Link
	pool *fair.Pool
	peer fair.Owner
}

func (l chargedLink) Do(request *http.Request) (*http.Response, error) {
	if request.Header.Get("Content-Type") != "application/proto" {
		return l.link.Do(request)
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	response, err := l.link.Do(request.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	// An empty claim is never refused.
	claim := l.pool.Claim(l.peer, 0, func() { cancel(errNoRoom) })
	context.AfterFunc(ctx, claim.Release)
	response.Body = chargedBody{response.Body, claim, cancel}
	return response, nil
}

type chargedBody struct {
	io.ReadCloser
	claim *fair.Claim
	end   context.CancelCauseFunc
}

func (b chargedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if !b.claim.Grow(answerCopies * n) {
		b.end(errNoRoom)
		return 0, errNoRoom
	}
	return n, err
}

func (b chargedBody) Close() error {
	defer b.end(nil)
	return b.ReadCloser.Close()
}
