package link

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// In JSON, three bytes would make a whole struct, and nothing would screen them.
func TestOnlyBinaryMessagesAreRead(t *testing.T) {
	for kind, body := range map[string]string{
		"application/proto":               "\x0a\x00",
		"application/json":                `{"notes":[{}]}`,
		"application/json; charset=utf-8": `{"notes":[{}]}`,
	} {
		var read bool
		handler := connect.NewUnaryHandlerSimple("/s/call", func(context.Context, *wire.GossipMessages) (*wire.Empty, error) {
			read = true
			return new(wire.Empty), nil
		}, Reading(1<<10))
		request := httptest.NewRequest(http.MethodPost, "/s/call", strings.NewReader(body))
		request.Header.Set("Content-Type", kind)
		handler.ServeHTTP(httptest.NewRecorder(), request)
		if read != (kind == "application/proto") {
			t.Errorf("%s: read is %v", kind, read)
		}
	}
}
