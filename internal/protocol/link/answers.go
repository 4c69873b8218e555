package link

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// maxErrorBytes bounds an answer's headers, and the error that fails a call or ends a stream. Connect reads
// errors as JSON, which passes by wire's care in parsing, and can take 200 times its size in memory.
const maxErrorBytes = 32 << 10

var errLongError = fmt.Errorf("the member's error is longer than %d bytes", maxErrorBytes)

// Do is the method of [http.Client], but it cuts the member's errors short.
func (l *Link) Do(request *http.Request) (*http.Response, error) {
	response, err := l.Client.Do(request)
	switch {
	case err != nil:
	case response.StatusCode != http.StatusOK:
		response.Body = http.MaxBytesReader(nil, response.Body, maxErrorBytes)
	case strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect+"):
		response.Body = &envelopes{ReadCloser: response.Body, messages: counted(request.Context(), response.Body)}
	default:
		response.Body = counted(request.Context(), response.Body)
	}
	return response, err
}

// envelopes is the body of one of Connect's streams. Each message in it comes after a byte of flags and four
// of length. The only one with a flag is the last, which is JSON, and envelopes fails at that one if it is long.
type envelopes struct {
	io.ReadCloser
	messages io.Reader // the same body, but counted as progress, which an error is not

	header [5]byte
	unread []byte // the part of header that the caller has yet to get
	left   int64  // of the message after it
}

func (e *envelopes) Read(p []byte) (int, error) {
	if len(e.unread) == 0 && e.left == 0 {
		if _, err := io.ReadFull(e.ReadCloser, e.header[:]); err != nil {
			return 0, err
		}
		length := int64(binary.BigEndian.Uint32(e.header[1:]))
		if e.header[0] != 0 && length > maxErrorBytes {
			e.Close() // or the next read would take the error's text for a header
			return 0, errLongError
		}
		e.unread, e.left = e.header[:], length
	}
	if len(e.unread) > 0 {
		n := copy(p, e.unread)
		e.unread = e.unread[n:]
		return n, nil
	}
	from := e.messages
	if e.header[0] != 0 {
		from = e.ReadCloser
	}
	n, err := from.Read(p[:min(int64(len(p)), e.left)])
	e.left -= int64(n)
	return n, err
}
