package relay

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Real connections show only that nothing comes too soon. That nothing comes late is shown on a clock that stands still.
func TestALineStaysFullAndLetsASmallMessageIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := direction{delay: 40 * time.Millisecond, up: NewDuplex(200).Up, down: NewDuplex(8).Down}
		send := func(size int) time.Duration {
			sender, in := net.Pipe()
			out, receiver := net.Pipe()
			defer sender.Close()
			go Way{}.carry(t.Context(), read(t.Context(), in, d, func() {}), out)
			go sender.Write(make([]byte, size))
			began := time.Now()
			io.ReadFull(receiver, make([]byte, size))
			return time.Since(began)
		}
		var bulk sync.WaitGroup
		for range 2 {
			bulk.Go(func() {
				if took := send(1e6); (took - 2040*time.Millisecond).Abs() > 3*turn {
					t.Errorf("one of two megabytes at 8 Mbit/s took %v", took)
				}
			})
		}
		time.Sleep(time.Second)
		if took := send(100); took > d.delay+4*turn {
			t.Errorf("a small message took %v", took)
		}
		bulk.Wait()
		time.Sleep(time.Second) // the ends of the streams arrive
	})
}

func TestEachPartOfAPathHoldsTrafficBack(t *testing.T) {
	const size, least = 100_000, 390 * time.Millisecond // for two callers at 4 Mbit/s, or a handshake and an answer
	line := func() *Line { return NewDuplex(4).Up }
	for name, path := range map[string]Path{
		"round trip":    {RoundTrip: 200 * time.Millisecond},
		"caller's up":   {From: Duplex{Up: line()}},
		"caller's down": {From: Duplex{Down: line()}},
		"callee's up":   {To: Duplex{Up: line()}},
		"callee's down": {To: Duplex{Down: line()}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			began := time.Now()
			gateway, err := OpenGateway(t.Context(), "127.0.0.1:0", []Way{{}, {Target: echo(t), Path: path}})
			if err != nil {
				t.Fatal(err)
			}
			second, err := DialGateway(t.Context(), new(net.Dialer), gateway, 1)
			if err != nil {
				t.Fatal(err)
			}
			defer second.Close()
			var callers sync.WaitGroup
			for _, conn := range []net.Conn{dialEcho(t, Way{Path: path}), second} {
				callers.Go(func() {
					sent, got := make([]byte, size), make([]byte, size)
					rand.Read(sent)
					go conn.Write(sent)
					if _, err := io.ReadFull(conn, got); !bytes.Equal(got, sent) {
						t.Errorf("other bytes came back: %v", err)
					}
				})
			}
			callers.Wait()
			if took := time.Since(began); took < least {
				t.Errorf("it took only %v", took)
			}
		})
	}
}
