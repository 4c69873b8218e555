package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// A refusal that is not written within half of hangUpAfter gives way to a reset.
// So the link is in memory, where the clock stands still while anything can run.
func TestARequestIsChargedForWhatHasComeAndEndsIfItStalls(t *testing.T) {
	c := withOneScore()
	synctest.Test(t, func(t *testing.T) {
		listener := bufconn.Listen(1 << 20)
		r := rigAt(t, c, listener)
		l := r.dial(r.Key("ada"))
		l.Transport.(*http.Transport).DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) }
		const sent = 1 << 10
		body, sender := io.Pipe()
		defer sender.Close()
		go sender.Write(make([]byte, sent))
		most, pool := 0, r.server.limits.memory[teams]
		said, _ := during(r, func() ([]byte, error) {
			return io.ReadAll(postOn(t.Context(), l, wireconnect.PublicServiceSubmitProcedure, link.MaxRequest, body).Body)
		}, func() { most = max(most, pool.Held(fair.Owner{"sepsis", "ada"})) })
		if !strings.Contains(string(said), "try again in") || most != requestBytes+2*sent {
			t.Errorf("it held %d bytes, and was told %q", most, said)
		}
		r.Await("its memory to be free", func() bool { return pool.Held(nil) == 0 })
		time.Sleep(2 * hangUpAfter) // for interrupt to end
	})
}
