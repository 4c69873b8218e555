package api

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// A stalledBody says when it is first read, and then gives nothing until its test ends.
type stalledBody struct {
	ctx  context.Context
	held chan<- int
}

func (b stalledBody) Read(p []byte) (int, error) {
	b.held <- cap(p)
	<-b.ctx.Done()
	return 0, b.ctx.Err()
}

// Connect keeps the buffers of finished calls for later ones, and a call is charged only for what it has sent.
func TestAStalledRequestHoldsNoLongOnesBuffer(t *testing.T) {
	handler := newRig(t).server.Handler()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // each core has buffers of its own
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	submit := func(body io.Reader) {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, wireconnect.PublicServiceSubmitProcedure, body)
		request.Header.Set("Content-Type", "application/proto")
		handler.ServeHTTP(httptest.NewRecorder(), request)
	}
	for range 5 {
		submit(bytes.NewReader(make([]byte, 3<<20)))
		held := make(chan int, 2)
		go submit(stalledBody{t.Context(), held})
		if size := <-held; size > requestBytes {
			t.Fatalf("a request that has sent nothing holds %d bytes", size)
		}
	}
}
