package relay

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// echo returns the address of a server that sends its one caller back what it gets.
func echo(t *testing.T) string {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	go func() {
		if conn, err := server.Accept(); err == nil {
			io.Copy(conn, conn)
		}
	}()
	return server.Addr().String()
}

// dialEcho returns a connection through a relay to such a server.
func dialEcho(t *testing.T, way Way) net.Conn {
	way.Target = echo(t)
	address, err := Open(t.Context(), "127.0.0.1:0", way)
	if err != nil {
		t.Fatal(err)
	}
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func receive(conn net.Conn, patience time.Duration) (string, error) {
	conn.SetReadDeadline(time.Now().Add(patience))
	b := make([]byte, 1)
	n, err := conn.Read(b)
	return string(b[:n]), err
}

func TestACutIsSilentAndLosesNothing(t *testing.T) {
	near, far := new(End), new(End)
	far.SetCut(true)
	conn := dialEcho(t, Way{Cuts: []*End{near, far}})
	// The first cut is there before the connection, and the second comes upon it.
	for _, end := range []*End{far, near} {
		end.SetCut(true)
		conn.Write([]byte("a"))
		if got, err := receive(conn, 200*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("through a cut came %q, %v", got, err)
		}
		end.SetCut(false)
		if got, err := receive(conn, time.Minute); got != "a" {
			t.Fatalf("after the cut came %q, %v", got, err)
		}
	}
}

func TestEachEndsDelayIsAdded(t *testing.T) {
	caller, callee := new(End), new(End)
	caller.SetDelay(100 * time.Millisecond)
	callee.SetDelay(200 * time.Millisecond)
	conn, began := dialEcho(t, Way{Caller: caller, Callee: callee}), time.Now()
	conn.Write([]byte("a"))
	if got, err := receive(conn, time.Minute); got != "a" || time.Since(began) < 300*time.Millisecond {
		t.Errorf("got %q, %v after %v", got, err, time.Since(began))
	}
}
