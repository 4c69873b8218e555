package link

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func envelope(flags byte, message string) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{flags}, uint32(len(message))), message...)
}

func TestAStreamsMessagesPassUnchanged(t *testing.T) {
	sent := slices.Concat(envelope(0, ""), envelope(0, strings.Repeat("\x02", 3*maxErrorBytes)), envelope(2, "{}"))
	body := io.NopCloser(bytes.NewReader(sent))
	if err := iotest.TestReader(&envelopes{ReadCloser: body, messages: body}, sent); err != nil {
		t.Error(err)
	}
}

func TestALongErrorIsNeverParsed(t *testing.T) {
	for details, parsed := range map[int]bool{10: true, maxErrorBytes: false} {
		failure := `{"code":"not_found","details":[null` + strings.Repeat(",{}", details) + `]}`
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if kind := r.Header.Get("Content-Type"); kind != "application/proto" {
				w.Header().Set("Content-Type", kind)
				w.Write(envelope(2, `{"error":`+failure+`}`))
				return
			}
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(http.StatusInternalServerError)
			io.WriteString(w, failure)
		}))
		defer server.Close()
		caller := connect.NewClient[wire.Empty, wire.Empty](&Link{Client: server.Client()}, server.URL+"/s/call", Calling(MaxResponse))
		_, unary := caller.CallUnary(t.Context(), connect.NewRequest(new(wire.Empty)))
		stream, err := caller.CallServerStream(t.Context(), connect.NewRequest(new(wire.Empty)))
		if err != nil || stream.Receive() {
			t.Fatal("the stream did not end in an error:", err)
		}
		for _, err := range []error{unary, stream.Err()} {
			if err == nil || Refusal(err) != nil || (connect.CodeOf(err) == connect.CodeNotFound) != parsed {
				t.Errorf("an error with %d details came as %v", details, err)
			}
		}
	}
}

// E3350. An error is no progress, or a member that has nothing to give would seem quick by saying so at once.
func TestAStreamsMessagesCountAsProgressAndItsErrorDoesNot(t *testing.T) {
	message := string(wire.Encode(&wire.Blob{Data: make([]byte, 100_000)}))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", r.Header.Get("Content-Type"))
		w.Write(slices.Concat(envelope(0, message), envelope(0, message), envelope(2, `{"error":{"code":"not_found"}}`)))
	}))
	defer server.Close()
	var received atomic.Int64
	caller := connect.NewClient[wire.Empty, wire.Blob](&Link{Client: server.Client()}, server.URL+"/s/call", Calling(MaxResponse))
	stream, err := caller.CallServerStream(WithProgress(t.Context(), &received), connect.NewRequest(new(wire.Empty)))
	if err != nil {
		t.Fatal(err)
	}
	for stream.Receive() {
	}
	if got := int(received.Load()); got != 2*len(message) || connect.CodeOf(stream.Err()) != connect.CodeNotFound {
		t.Errorf("it counted %d bytes of %d, and ended with %v", got, 2*len(message), stream.Err())
	}
}
