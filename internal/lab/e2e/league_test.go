package e2e

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var leagueSize = flag.Int("league", 64, "how many hospitals attack a member together")

// admitLeague returns the certificates of so many more hospitals, which enrol nothing.
func (c *cluster) admitLeague(size int) []tls.Certificate {
	var (
		shown     []tls.Certificate
		admitting errgroup.Group
	)
	admitting.SetLimit(64)
	for i := range size {
		key, template := identity.NewKey(), new(x509.Certificate)
		der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key.Signer())
		ok(c.t, err)
		shown = append(shown, tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key.Signer()})
		admitting.Go(func() error {
			return c.Pass(c.ctx, &wire.Motion{To: &wire.Motion_AdmitHospital{AdmitHospital: key.Card(fmt.Sprint("league-", i))}})
		})
	}
	ok(c.t, admitting.Wait())
	return shown
}

// floodAsLeague has hospitals keep 4,000 connections to the first member among them, and make each again once it is closed. Each hospital has
// two streams, with a report on each that fills its credit and lacks its last byte. On its other connections it leaves a long request's head unfinished.
func (c *cluster) floodAsLeague(league []tls.Certificate) {
	head := []byte("GET / HTTP/1.1\r\n")
	for i := 0; len(head) < link.MaxHeaderBytes+4000; i++ {
		head = fmt.Appendf(head, "%s:\n", strconv.FormatInt(int64(i), 36))
	}
	const upgrade = "GET " + link.RequestsStream + " HTTP/1.1\r\nHost: member\r\nConnection: Upgrade\r\nUpgrade: tallyboard-stream\r\n\r\n"
	a, junk := &attack{flood: c.newFlood()}, make([]byte, wire.MaxReportBytes)
	for i := range 4000 {
		request, rest := "HEAD / HTTP/1.1\r\nHost: member\r\n\r\n", net.Buffers{head}
		if i < 2*len(league) {
			size := min(max(2048/(len(league)+len(c.Hospitals)), 2), 64)*wire.SlotBytes - 1
			request, rest = upgrade, net.Buffers{binary.BigEndian.AppendUint32(nil, uint32(size)), junk[:size-1]}
		}
		a.start(func(ctx context.Context) error {
			from := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, byte(1+i%4), 0, byte(1+i%16))}, Timeout: 10 * time.Second}
			dialer := tls.Dialer{NetDialer: from, Config: &tls.Config{InsecureSkipVerify: true, Certificates: league[i%len(league):][:1]}}
			conn, err := dialer.DialContext(ctx, "tcp", c.Trust.Genesis.Members[0].ApiAddress)
			if err != nil {
				return err
			}
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			io.WriteString(conn, request)
			if _, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodHead}); err != nil {
				return err
			}
			for _, part := range rest {
				conn.Write(part)
			}
			_, err = io.Copy(io.Discard, conn)
			return err
		})
		time.Sleep(time.Millisecond)
	}
}

// The hospitals are strangers as well, and fill the visitors' connections too.
func TestHospitalsInLeagueCannotExhaustAMembersMemory(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}, patience: 8 * time.Minute})
	c.floodAsLeague(c.admitLeague(*leagueSize))
	c.holdHeads(1900)
	time.Sleep(watchFor)
	c.Members[3].Kill() // so that no score comes without the member that is attacked
	c.scoreOver(5, c.submit(k.linear(0)))
	t.Logf("a member reached %d MiB", c.peakMiBOf(c.Members[0]))
	if c.peakMiBOf(c.Members[0]) >= memberLimit>>20 {
		t.Fail()
	}
}

// Each of 2,000 hospitals keeps two streams, while a team sends the files that take most to admit.
func TestThousandsOfHospitalsBesideALargeAdmissionLeaveAMemberWithinItsMemory(t *testing.T) {
	c := start(t, setup{tasks: []*task{wideTask()}, patience: 8 * time.Minute})
	each(c.Hospitals, (*local.Node).Kill)
	c.floodAsLeague(c.admitLeague(2000))
	c.holdHeads(1900)
	time.Sleep(watchFor)
	key := c.Teams[0].Key
	for _, file := range swellingFiles()[4:6] {
		signed := key.Sign(c.Trust.ID, &wire.Submission{Challenge: "wide", Model: wire.Hash(file), ModelBytes: uint32(len(file)), Bins: new(wire.Bins), Day: ledger.Day(time.Now().UnixMilli())})
		_ = upload(c.ctx, c.doors(key)[0], signed, file, true) // each is refused, once it has been parsed
	}
	if peak := c.peakMiBOf(c.Members[0]); peak >= memberLimit>>20 {
		t.Errorf("a member reached %d MiB", peak)
	}
}
