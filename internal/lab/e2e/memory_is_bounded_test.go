package e2e

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// One member of four names evidence that does not exist, and answers each request for it with 32 KiB that expand to 32 MiB.
// It does that to one peer only, to spare the machine that runs this test.
func TestOneLyingMemberCannotExhaustAnothersMemoryWithItsAnswers(t *testing.T) {
	k := newTask("sepsis", 5)
	k.file.Silence = "2s"
	c := start(t, setup{tasks: []*task{k}})
	c.Hospitals[4].Kill() // so that the tallies stay open, as many do under load
	pending := c.submitAll(k.linears(0, 12)...)

	var answer bytes.Buffer
	compressor := gzip.NewWriter(&answer)
	compressor.Write(wire.Encode(&wire.Blob{Data: make([]byte, 32<<20)}))
	compressor.Close()
	var (
		victim = c.Members[0]
		key    = ed25519.PublicKey(c.keyOf(victim).Public())
		sent   atomic.Int64
		mux    = http.NewServeMux()
	)
	mux.HandleFunc(wireconnect.PublicServiceGetEvidenceProcedure, func(w http.ResponseWriter, r *http.Request) {
		if !bytes.Equal(link.Caller(r.Context()), key) {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/proto")
		w.Header().Set("Content-Encoding", "gzip")
		n, _ := w.Write(answer.Bytes())
		sent.Add(int64(n))
	})
	c.serveAs(3, mux)
	before, vouch := c.peakMiBOf(victim), new(wire.Vouch)
	for _, s := range pending {
		for seat := range uint32(5) {
			vouch.FalseReports = append(vouch.FalseReports, &wire.ReportRef{Tally: s.tally, Seat: seat, Hash: wire.Hash(fmt.Append(nil, s.tally, seat))})
		}
	}
	ok(t, c.voucherAs(3)(vouch))
	for began := time.Now(); time.Since(began) < 10*time.Second && c.peakMiBOf(victim) < 3<<10; {
		time.Sleep(20 * time.Millisecond)
	}
	peak := c.peakMiBOf(victim)
	victim.Kill()
	t.Logf("one entry and %d KiB of answers took a member from %d MiB to %d MiB", sent.Load()>>10, before, peak)
	if peak >= memberLimit>>20 {
		t.Errorf("a member reached %d MiB", peak)
	}
}

// A stranger opens connections from one address. On each it makes one call that is refused, leaves no room for the
// refusal to be written, and sends as much of a body as the member's window allows. No handler ever reads that.
func TestBodiesThatAreNeverReadTakeNoMoreThanTheStrangersShare(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	const connections, body = 1200, 2<<20 - 64<<10
	victim, before, chunk := c.Members[0], c.peakMiBOf(c.Members[0]), make([]byte, 16<<10)
	var (
		sending sync.WaitGroup
		room    = make(chan struct{}, 32)
		began   = time.Now()
	)
	for range connections {
		room <- struct{}{}
		sending.Go(func() {
			defer func() { <-room }()
			conn, err := tls.Dial("tcp", c.Trust.Genesis.Members[0].ApiAddress, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
			if err != nil {
				return
			}
			t.Cleanup(func() { conn.NetConn().Close() })
			_ = conn.SetWriteDeadline(time.Now().Add(2 * time.Second))
			go io.Copy(io.Discard, conn)
			var headers bytes.Buffer
			encoder, framer := hpack.NewEncoder(&headers), http2.NewFramer(conn, nil)
			for _, field := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":authority", "member"},
				{":path", wireconnect.HospitalServiceGetModelProcedure}, {"content-type", "application/proto"}} {
				encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
			}
			io.WriteString(conn, http2.ClientPreface)
			framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
			framer.WriteSettingsAck()
			err = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: headers.Bytes(), EndHeaders: true})
			for sent := 0; sent < body && err == nil; sent += len(chunk) {
				err = framer.WriteData(1, false, chunk)
			}
		})
	}
	sending.Wait()
	took := time.Since(began)
	time.Sleep(time.Second)
	peak := c.peakMiBOf(victim)
	t.Logf("%d connections in %v took a member from %d MiB to %d MiB", connections, took.Round(time.Millisecond), before, peak)
	if peak >= memberLimit>>20 {
		t.Errorf("a member reached %d MiB", peak)
	}
}

// Three members of twelve are paused, which is allowed. One team sends its day's 20 models, of the size that a challenge allows by default.
func TestOneTeamsQuotaCannotExhaustAMembersMemoryWhileItIsRelayed(t *testing.T) {
	ledgertest.AvoidMidnight(patience)
	k := newTask("sepsis", 5)
	c := start(t, setup{members: 12, tasks: []*task{k}})
	each(c.Hospitals, (*local.Node).Kill) // they have no part in this
	var requests []*wire.SubmitRequest
	for _, m := range k.linears(0, 20) {
		requests = append(requests, c.request(c.Teams[0].Key, padded(m, 16<<20-4096)))
	}
	victim, before, d := c.Members[0], c.peakMiBOf(c.Members[0]), c.doors(c.Teams[0].Key)[0]
	each(c.Members[9:], (*local.Node).Pause)
	defer each(c.Members[9:], (*local.Node).Resume)
	began := time.Now()
	for _, request := range requests {
		ctx, cancel := context.WithTimeout(c.ctx, 400*time.Millisecond) // it does not wait for one to be saved before it sends the next
		_, _ = d.Submit(ctx, request)
		cancel()
	}
	took := time.Since(began)
	time.Sleep(2 * time.Second)
	peak := c.peakMiBOf(victim)
	t.Logf("%d models in %v took a member from %d MiB to %d MiB", len(requests), took.Round(time.Millisecond), before, peak)
	if peak >= memberLimit>>20 {
		t.Errorf("a member reached %d MiB", peak)
	}
}

// Nobody lies. The models are within the size that a challenge allows by default.
func TestAWipedMemberFetchesLargeModelsWithinItsMemory(t *testing.T) {
	ledgertest.AvoidMidnight(patience)
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	each(c.Hospitals, (*local.Node).Kill) // they have no part in this
	for first := 0; first < 33; first += 3 {
		var models []*model
		for _, m := range k.linears(first, 3) {
			models = append(models, padded(m, 16<<20-4096))
		}
		c.submitAll(models...)
	}
	victim := c.Members[3]
	c.wipe(victim)
	c.await(func() error { return atLeast(2, timesInLog(victim, "member is up"), "starts have ended") })
	peak := c.peakMiBOf(victim)
	t.Logf("33 models took it to %d MiB", peak)
	if peak >= memberLimit>>20 {
		t.Errorf("a member reached %d MiB", peak)
	}
}

// A stranger opens connections from one address, and then starts a thousand calls on each, at 14 bytes a call.
func TestCallsThatAreTurnedAwayTakeNoMoreThanTheStrangersShare(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	const connections, calls = 400, 1000
	var burst, headers bytes.Buffer
	encoder, framer := hpack.NewEncoder(&headers), http2.NewFramer(&burst, nil)
	for call := range uint32(calls) {
		headers.Reset()
		for _, field := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":authority", "member"},
			{":path", wireconnect.PublicServiceReadProcedure}, {"content-type", "application/proto"}} {
			encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*call + 1, BlockFragment: headers.Bytes(), EndHeaders: true})
	}
	var conns []*tls.Conn
	for range connections {
		conn, err := tls.Dial("tcp", c.Trust.Genesis.Members[0].ApiAddress, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
		if err != nil {
			continue
		}
		defer conn.NetConn().Close()
		go io.Copy(io.Discard, conn)
		io.WriteString(conn, http2.ClientPreface)
		http2.NewFramer(conn, nil).WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
		conns = append(conns, conn)
	}
	victim, before := c.Members[0], c.peakMiBOf(c.Members[0])
	for _, conn := range conns {
		_, _ = conn.Write(burst.Bytes())
	}
	for began := time.Now(); time.Since(began) < 20*time.Second && c.peakMiBOf(victim) < 3<<10; {
		time.Sleep(20 * time.Millisecond)
	}
	peak := c.peakMiBOf(victim)
	victim.Kill()
	t.Logf("%d KiB from one address took a member from %d MiB to %d MiB", len(conns)*burst.Len()>>10, before, peak)
	if peak >= memberLimit>>20 {
		t.Errorf("a member reached %d MiB", peak)
	}
}
