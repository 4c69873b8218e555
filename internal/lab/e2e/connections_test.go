package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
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
		for _, field := range [][2]string{{":method", "HEAD"}, {":scheme", "https"}, {":authority", "member"}, {":path", "/"}, {"padding", string(bytes.Repeat([]byte("~"), link.MaxHeaderBytes-512))}} {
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

// holdHeads keeps so many connections to the first member open until the test ends, from a few addresses. On each it shows the
// certificates, and begins a request with as many empty headers as are read. It makes each connection again once that is closed.
func (c *cluster) holdHeads(connections int, shown ...tls.Certificate) {
	head := []byte("GET / HTTP/1.1\r\n")
	for i := 0; len(head) < link.MaxHeaderBytes+4000; i++ {
		head = fmt.Appendf(head, "%s:\n", strconv.FormatInt(int64(i), 36))
	}
	a := &attack{flood: c.newFlood()}
	var tried sync.WaitGroup
	for i := range connections {
		tried.Add(1)
		done := sync.OnceFunc(tried.Done)
		a.start(func(ctx context.Context) error {
			defer done()
			from := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, 0, byte(1+i%4))}, Timeout: 10 * time.Second}
			dialer := tls.Dialer{NetDialer: from, Config: &tls.Config{InsecureSkipVerify: true, Certificates: shown}}
			conn, err := dialer.DialContext(ctx, "tcp", c.Trust.Genesis.Members[0].ApiAddress)
			if err != nil {
				return err
			}
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			conn.Write(head)
			done()
			_, err = io.Copy(io.Discard, conn)
			return err
		})
		time.Sleep(time.Millisecond)
	}
	tried.Wait()
}

func TestAStrangersCertificatesAndHeadersCannotExhaustAMembersMemory(t *testing.T) {
	key, template := identity.NewKey(), &x509.Certificate{URIs: slices.Repeat([]*url.URL{{Path: "a"}}, 9000)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key.Signer())
	ok(t, err)
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.holdHeads(1000, tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key.Signer()})
	c.holdHeads(3000)
	c.scoreOver(5, c.submit(k.linear(0)))
	t.Logf("a member reached %d MiB", c.checkMembersMemory()>>20)
}

// One team fills the visitors' connections and the strangers' pool. It sends 20 models whose relays wait for three paused members,
// and meanwhile uploads files that are costly to admit.
func TestOneTeamThatFillsEveryBoundAtOnceLeavesAMemberWithinItsMemory(t *testing.T) {
	ledgertest.AvoidMidnight(patience)
	k := newTask("sepsis", 5)
	c := start(t, setup{members: 12, tasks: []*task{k, wideTask()}, patience: 8 * time.Minute})
	each(c.Hospitals, (*local.Node).Kill) // they have no part in this
	each(c.Members[9:], (*local.Node).Pause)
	defer each(c.Members[9:], (*local.Node).Resume)
	team, victim, files := c.Teams[1].Key, c.Trust.Genesis.Members[0], swellingFiles()
	c.holdHeads(1900)
	a := &attack{flood: c.newFlood()}
	for range 60 {
		a.hold(a.dial(nil, victim, nil), heldRequest-1)
	}
	d, models := c.doors(team)[0], k.linears(0, ledger.DailyQuota)
	a.add("models", 2, func(ctx context.Context, n int) error {
		for _, m := range models[n*len(models)/2:][:len(models)/2] {
			_, _ = d.Submit(ctx, c.request(team, padded(m, 16<<20-4096)))
		}
		return nil
	})
	for _, file := range files {
		signed := team.Sign(c.Trust.ID, &wire.Submission{
			Challenge: "wide", Model: wire.Hash(file), ModelBytes: uint32(len(file)), Bins: new(wire.Bins), Day: ledger.Day(time.Now().UnixMilli()),
		})
		for range 5 { // an upload can be evicted
			if err := upload(c.ctx, d, signed, file, true); err == nil || link.Refusal(err) != nil {
				break
			}
		}
		if peak := c.peakMiBOf(c.Members[0]); peak >= memberLimit>>20 {
			t.Fatalf("a member reached %d MiB", peak)
		}
	}
	t.Logf("a member reached %d MiB", c.peakMiBOf(c.Members[0]))
}
