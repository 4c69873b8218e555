package link

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// callAtOnce returns how many of n calls succeed.
func callAtOnce(ctx context.Context, l *Link, n int) int {
	var calls sync.WaitGroup
	var succeeded atomic.Int64
	for range n {
		calls.Go(func() {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, l.URL, nil)
			if response, err := l.Do(request); err == nil {
				response.Body.Close()
				succeeded.Add(1)
			}
		})
	}
	calls.Wait()
	return int(succeeded.Load())
}

func TestCallsToASilentMemberShareAFewDials(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	l, _ := Dial(nil, identity.NewKey().MemberCard("m", listener.Addr().String(), ""), Routes{})
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	callAtOnce(ctx, l, 100)

	dials := 0
	for ; ; dials++ {
		listener.(*net.TCPListener).SetDeadline(time.Now().Add(100 * time.Millisecond))
		conn, err := listener.Accept()
		if err != nil {
			break
		}
		defer conn.Close()
	}
	if dials > 20 {
		t.Errorf("100 calls made %d connections", dials)
	}
}

// A connection that has died must give up its place among the few.
func TestALinkOutlastsManyRestarts(t *testing.T) {
	key := identity.NewKey()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	l, _ := Dial(nil, key.MemberCard("m", listener.Addr().String(), ""), Routes{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range 20 {
		file, _ := listener.(*net.TCPListener).File()
		own, _ := net.FileListener(file)
		file.Close()
		server := NewServer(key, http.NotFoundHandler(), slog.New(slog.DiscardHandler))
		go server.ServeTLS(own, "", "")
		for callAtOnce(ctx, l, 20) < 20 {
			if ctx.Err() != nil {
				t.Fatal("the link does not come back")
			}
		}
		server.Close()
	}
}
