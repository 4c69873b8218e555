package link

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const offsetHeader = "Tallyboard-Offset"

// Offset returns how many bytes the caller has already, of the first blob that it asks for.
func Offset(r *http.Request) int {
	offset, _ := strconv.ParseUint(r.Header.Get(offsetHeader), 10, 31) // a caller that does not say has none
	return int(offset)
}

// CanResume reports whether a caller keeps what it gets of an answer that breaks off.
func CanResume(r *http.Request) bool { return r.Header.Get(offsetHeader) != "" }

// Get makes a call, and has read take its encoded answer as that arrives. Connect would read it all into memory,
// copy it, and keep nothing of one that breaks off. The answer leaves out the first offset bytes of its first blob.
func (l *Link) Get(ctx context.Context, procedure string, message proto.Message, offset int, read func(*bufio.Reader) error) error {
	// TLS hands on nothing until it has 16 kB. On a narrow line, a member would pass for silent just as all that it has sent is on its way.
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		TLSHandshakeDone:     func(tls.ConnectionState, error) { countStep(ctx) },
		GotFirstResponseByte: func() { countStep(ctx) },
	})
	request, err := http.NewRequestWithContext(traced, http.MethodPost, l.URL+procedure, bytes.NewReader(wire.Encode(message)))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/proto")
	request.Header.Set(offsetHeader, strconv.Itoa(offset))
	part, _ := ctx.Value(limitKey{}).(*limit)
	isPart, asked := part != nil && part.bytes > 0, time.Now()
	if isPart {
		request.Header.Set(limitHeader, strconv.Itoa(part.bytes))
	}
	response, err := l.Do(request)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		if !isPart {
			return read(bufio.NewReader(response.Body))
		}
		begun := time.Now()
		err := read(bufio.NewReader(&partReader{response.Body, part.bytes}))
		if errors.Is(err, ErrPartEnded) {
			part.notePart(begun.Sub(asked), time.Since(begun))
		}
		return err
	case http.StatusNotFound:
		return connect.NewError(connect.CodeNotFound, errors.New("it does not hold that"))
	default:
		_, err := connect.NewClient[wire.Empty, wire.Empty](answered{response}, l.URL+procedure, Calling(maxErrorBytes)).CallUnary(ctx, connect.NewRequest(new(wire.Empty)))
		return err
	}
}

// answered lets Connect parse the error in an answer that has come already.
type answered struct{ response *http.Response }

func (a answered) Do(*http.Request) (*http.Response, error) { return a.response, nil }
