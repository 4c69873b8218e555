package link

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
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
	if err := iotest.TestReader(&envelopes{ReadCloser: io.NopCloser(bytes.NewReader(sent))}, sent); err != nil {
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
