package e2e

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// floodFirstMember opens so many connections to the first member, from a few addresses, and uses each.
// It fails the test if that takes the member past its memory, or keeps a team from its score.
func (c *cluster) floodFirstMember(k *task, connections int, use func(*tls.Conn, *http2.Framer)) {
	victim, before := c.Members[0], c.peakMiBOf(c.Members[0])
	var (
		dialling errgroup.Group
		using    sync.WaitGroup
	)
	dialling.SetLimit(16)
	for i := 0; i < connections && c.peakMiBOf(victim) < 3<<10; i++ {
		dialling.Go(func() error {
			dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, 0, byte(1+i%4))}, Timeout: 10 * time.Second}
			conn, err := tls.DialWithDialer(dialer, "tcp", c.Trust.Genesis.Members[0].ApiAddress, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
			if err != nil {
				return nil // a refusal is one way to be safe
			}
			c.t.Cleanup(func() { conn.NetConn().Close() })
			_ = conn.SetWriteDeadline(time.Now().Add(25 * time.Second))
			io.WriteString(conn, http2.ClientPreface)
			using.Go(func() { use(conn, http2.NewFramer(conn, nil)) })
			return nil
		})
	}
	ok(c.t, dialling.Wait())
	using.Wait()
	c.scoreOver(5, c.submit(k.linear(0)))
	peak := c.peakMiBOf(victim)
	c.t.Logf("%d connections took a member from %d MiB to %d MiB", connections, before, peak)
	if peak >= memberLimit>>20 {
		c.t.Errorf("a member reached %d MiB", peak)
	}
}

// Each connection has the member grow every buffer that it keeps for one, and then stays open.
func TestAStrangersIdleConnectionsCannotExhaustAMembersMemory(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.floodFirstMember(k, 8000, func(conn *tls.Conn, framer *http2.Framer) {
		go io.Copy(io.Discard, conn)
		var headers bytes.Buffer
		encoder := hpack.NewEncoder(&headers)
		for _, field := range [][2]string{{":method", "HEAD"}, {":scheme", "https"}, {":authority", "member"}, {":path", "/"}, {"padding", string(bytes.Repeat([]byte("~"), 15<<10))}} {
			encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		framer.WriteSettings()
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: headers.Bytes(), EndHeaders: true, EndStream: true})
		framer.WriteRawFrame(0xf0, 0, 0, make([]byte, 16<<10))
	})
}

// A liar names made-up evidence, answers each request with most of 32 MiB, and then stalls.
func TestOneLyingMemberCannotExhaustAnothersMemoryWithLongAnswers(t *testing.T) {
	ledgertest.AvoidMidnight(patience)
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.Hospitals[4].Kill() // so that the tallies stay open
	pending := c.submitAll(k.linears(0, 12)...)
	answer, mux := wire.Encode(&wire.Blob{Data: make([]byte, 32<<20)}), http.NewServeMux()
	mux.HandleFunc(wireconnect.PublicServiceGetEvidenceProcedure, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/proto")
		w.Write(answer[:len(answer)-1])
		<-r.Context().Done()
	})
	c.serveAs(3, mux)
	vouch := new(wire.Vouch)
	for _, s := range pending {
		for seat := range uint32(5) {
			vouch.FalseReports = append(vouch.FalseReports, &wire.ReportRef{Tally: s.tally, Seat: seat, Hash: wire.Hash(fmt.Append(nil, s.tally, seat))})
		}
	}
	ok(t, c.voucherAs(3)(vouch))
	for began := time.Now(); time.Since(began) < 10*time.Second && c.peakMiBOf(c.Members[0]) < 3<<10; {
		time.Sleep(20 * time.Millisecond)
	}
	peak := c.peakMiBOf(c.Members[0])
	t.Logf("a member reached %d MiB", peak)
	if peak >= memberLimit>>20 {
		t.Fail()
	}
}

// Nobody lies. Each model is just too small to travel as a large one.
func TestAWipedMemberFetchesOrdinaryModelsWithinItsMemory(t *testing.T) {
	ledgertest.AvoidMidnight(patience)
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	for _, n := range c.Hospitals {
		n.Kill() // they have no part in this
	}
	for first := 0; first < 33; first += 3 {
		var models []*model
		for _, m := range k.linears(first, 3) {
			models = append(models, padded(m, wire.LargeModelBytes-4096))
		}
		c.submitAll(models...)
	}
	victim := c.Members[3]
	c.wipe(victim)
	c.await(func() error { return atLeast(2, timesInLog(victim, "member is up"), "starts have ended") })
	peak := c.peakMiBOf(victim)
	t.Logf("33 models took it to %d MiB", peak)
	if peak >= memberLimit>>20 {
		t.Fail()
	}
}

// A stranger sends pings and reads none of the answers, so the member queues them.
func TestAStrangersUnreadPingsCannotExhaustAMembersMemory(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	var pings bytes.Buffer
	for range 900 {
		http2.NewFramer(&pings, nil).WritePing(false, [8]byte{})
	}
	c.floodFirstMember(k, 5000, func(conn *tls.Conn, framer *http2.Framer) {
		conn.NetConn().(*net.TCPConn).SetReadBuffer(1)
		framer.WriteSettings()
		for range 14 {
			conn.Write(pings.Bytes())
		}
		time.Sleep(25 * time.Second)
	})
}
