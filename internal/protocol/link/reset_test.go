package link_test

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// Otherwise the kernel would go on sending reports that a hospital has recalled.
func TestAStreamEndsWithAReset(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	l, err := link.DialUnpinned(listener.Addr().String(), link.Routes{})
	if err != nil {
		t.Fatal(err)
	}
	go l.Open(t.Context(), link.RequestsStream)
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.Write([]byte("no TLS"))
	if _, err := io.ReadAll(conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("it ended with %v", err)
	}
}
