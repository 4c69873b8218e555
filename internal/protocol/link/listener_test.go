package link

import (
	"bufio"
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// serveWithLimits is serve with our own listener.
func serveWithLimits(t *testing.T, handler http.HandlerFunc) *wire.Card {
	key, listener := identity.NewKey(), must(Listen("127.0.0.1:0"))
	server := NewServer(key, handler, slog.New(slog.DiscardHandler))
	go server.ServeTLS(listener, "", "")
	t.Cleanup(func() { server.Close() })
	return key.MemberCard("m0", listener.Addr().String(), "")
}

// isServed makes a request of HTTP/1.1 with these further headers, on a connection of its own.
func isServed(card *wire.Card, config *tls.Config, headers string) bool {
	config.InsecureSkipVerify = true
	conn, err := tls.Dial("tcp", card.ApiAddress, config)
	if err != nil {
		return false
	}
	defer conn.Close()
	fmt.Fprintf(conn, "GET / HTTP/1.1\r\nHost: m\r\n%s\r\n", headers)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	return err == nil && response.StatusCode == http.StatusOK
}

// Each of these has under 32 KiB, and takes from 250 kB to 1.5 MB once it is parsed. A stranger can open thousands.
func TestNoConnectionIsKeptWhoseGreetingSwellsWhenParsed(t *testing.T) {
	card, key := serveWithLimits(t, func(http.ResponseWriter, *http.Request) {}), identity.NewKey()
	if !isServed(card, &tls.Config{Certificates: []tls.Certificate{certificate(key)}}, "Cookie: "+strings.Repeat("a", 1<<10)+"\r\n") {
		t.Fatal("an honest caller is not served")
	}
	template := &x509.Certificate{URIs: slices.Repeat([]*url.URL{{Path: "a"}}, 9000)}
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key.Signer()))
	if isServed(card, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key.Signer()}}}, "") {
		t.Error("a certificate of 9,000 names is kept")
	}
	if isServed(card, &tls.Config{NextProtos: append(slices.Repeat([]string{"a"}, 14_000), "http/1.1")}, "") {
		t.Error("a hello of 14,000 protocols is kept")
	}
	var headers strings.Builder
	for i := range 3000 {
		fmt.Fprintf(&headers, "%x:\n", i)
	}
	if isServed(card, new(tls.Config), headers.String()) {
		t.Error("a request of 3,000 headers is kept")
	}
}

// TLS gathers a message of its own of up to 256 KiB at any time, and shows nothing of it until it is whole.
func TestNoConnectionIsKeptThatNeverEndsAMessageOfTLS(t *testing.T) {
	card := serveWithLimits(t, func(w http.ResponseWriter, r *http.Request) {
		if s, err := Accept(w, r, echoLimit, nil); err == nil {
			defer s.Close()
			s.Next()
		}
	})
	greetings := map[string]string{
		"h2":       http2.ClientPreface + "\x00\x00\x00\x04\x00\x00\x00\x00\x00",
		"http/1.1": "GET / HTTP/1.1\r\nHost: m\r\nConnection: Upgrade\r\nUpgrade: " + streamProtocol + "\r\n\r\n",
	}
	for protocol, greeting := range greetings {
		var secrets bytes.Buffer
		conn := must(tls.Dial("tcp", card.ApiAddress, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}, KeyLogWriter: &secrets}))
		defer conn.NetConn().Close()
		if conn.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
			t.Skip("this machine prefers another cipher")
		}
		must(io.WriteString(conn, greeting))
		must(conn.Read(make([]byte, 1)))

		_, line, _ := strings.Cut(secrets.String(), "CLIENT_TRAFFIC_SECRET_0")
		expand := func(label string, size int) []byte {
			info := fmt.Sprintf("\x00%c%ctls13 %s\x00", size, 6+len(label), label)
			return must(hkdf.Expand(sha256.New, must(hex.DecodeString(strings.Fields(line)[1])), info, size))
		}
		sealer := must(cipher.NewGCM(must(aes.NewCipher(expand("key", 16)))))
		const handshake, certificateMessage = 22, 11
		part := append(make([]byte, 16_000), handshake)
		copy(part, []byte{certificateMessage, 4, 0, 0})
		for record := byte(1); record <= 16; record++ {
			nonce, header := expand("iv", 12), binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(part)+sealer.Overhead()))
			nonce[11] ^= record
			conn.NetConn().Write(append(header, sealer.Seal(nil, nonce, part, header)...))
		}
		conn.SetReadDeadline(time.Now().Add(30 * time.Second))
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: the server holds 256 kB of it, and waits for more", protocol)
		}
	}
}

func TestLongBodiesAndMessagesPassTheListener(t *testing.T) {
	long := make([]byte, 400<<10)
	card := serveWithLimits(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			echo(w, r)
			return
		}
		n, _ := io.ReadFull(r.Body, make([]byte, len(long)))
		fmt.Fprint(w, n)
	})
	l, old := dial(t, identity.NewKey(), card), &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	for _, client := range []*http.Client{l.Client, old, old} {
		for _, body := range []io.Reader{bytes.NewReader(long), bufio.NewReader(bytes.NewReader(long))} {
			if got := must(io.ReadAll(must(client.Post(l.URL, "text/plain", body)).Body)); string(got) != fmt.Sprint(len(long)) {
				t.Errorf("%s bytes of a body were read", got)
			}
		}
	}
	s := must(l.Open(t.Context(), GossipStream))
	if err := errors.Join(s.Send(&wire.Blob{Data: long}), s.Receive(new(wire.Blob))); err != nil {
		t.Error(err)
	}
}

// fakeListener hands out connections that go nowhere, each from an address of its own.
type fakeListener struct {
	net.Listener
	count int
}

type fakeConn struct {
	net.Conn
	remote net.Addr
}

func (l *fakeListener) Accept() (net.Conn, error) {
	l.count++
	return fakeConn{remote: &net.TCPAddr{IP: net.IPv4(10, byte(l.count), byte(l.count>>8), 1)}}, nil
}

func (c fakeConn) RemoteAddr() net.Addr { return c.remote }
func (fakeConn) Close() error           { return nil }

func fakeListening() *listener {
	l := must(Listen("127.0.0.1:0")).(*listener)
	l.Listener.Close()
	l.Listener = new(fakeListener)
	return l
}

func TestNoFloodOfConnectionsTakesOneFromAThousandHospitals(t *testing.T) {
	l := fakeListening()
	connect := func() *conn { return must(l.Accept()).(*conn) }
	var honest []*conn
	for i := range 3 * 988 {
		honest = append(honest, connect())
		Keep(withConn(t.Context(), honest[i]), fair.Owner{"hospitals", fmt.Sprint(i / 3)})
	}
	for range 6000 {
		connect()
		Own(withConn(t.Context(), connect()), fair.Owner{"teams", "sepsis", "eve"})
		Keep(withConn(t.Context(), connect()), fair.Owner{"hospitals", "liar"})
	}
	lost := 0
	for _, c := range honest {
		if !c.claim.Grow(0) {
			lost++
		}
	}
	if lost > 0 {
		t.Errorf("honest hospitals lost %d connections", lost)
	}
}

// Each hospital keeps as many connections as one may. On each it could leave a request's headers unfinished, as a stranger can.
func TestTheConnectionsOfManyHospitalsFitBesideAMembersBudget(t *testing.T) {
	l, outside := fakeListening(), 0
	for i := range 32 * maxKeptByOne {
		c := must(l.Accept()).(*conn)
		Keep(withConn(t.Context(), c), fair.Owner{"hospitals", fmt.Sprint(i / maxKeptByOne)})
		if c.claim.Grow(0) && !c.memory.Grow(0) {
			outside += connBytes
		}
	}
	if outside >= 1<<30 {
		t.Errorf("32 hospitals can hold %d MiB that no budget counts", outside>>20)
	}
}

// One team has a frame waiting on each of 2,000 connections, and sends the next as soon as it may.
func TestOneTeamsFramesLeaveRoomForItsChallengesOtherTeams(t *testing.T) {
	l := fakeListening()
	// These are never refilled, so a frame that is past either burst waits for good.
	l.frames, l.partyFrames = fair.NewRates(1e-3, frameBurst), fair.NewRates(1e-3, frameBurst/partsOfFrames)
	of := func(team string) *conn {
		c := must(l.Accept()).(*conn)
		c.pacing.Store(&Pacing{Party: team, Group: "sepsis"})
		return c
	}
	waits := func(c *conn) bool {
		for wait := range c.turnsOfFrame(costlyFrame) {
			if wait > 0 {
				return true
			}
		}
		return false
	}
	for range 2000 {
		for c := of("eve"); !waits(c); {
		}
	}
	if waits(of("ada")) {
		t.Error("another team's frame waits behind them")
	}
}

// A hospital's credit counts a short message as 128 KiB, however long it takes to come.
func TestAShortMessageHoldsNoLongOnesBuffer(t *testing.T) {
	var (
		long  = wire.Encode(&wire.Blob{Data: make([]byte, 7<<20)})
		short = wire.Encode(&wire.Blob{Data: make([]byte, 100)})
		sent  []byte
	)
	for _, message := range [][]byte{long, short} {
		sent = append(binary.BigEndian.AppendUint32(sent, uint32(len(message))), message...)
	}
	for range 10 {
		from := &roomNoter{Reader: bytes.NewReader(sent)}
		s := newStream(RequestsStream, nil, bufio.NewReaderSize(from, 16), 8<<20)
		if err := errors.Join(s.Receive(new(wire.Blob)), s.Receive(new(wire.Blob))); err != nil || from.room > 2*wire.SlotBytes {
			t.Fatalf("the short one is read into a buffer of %d bytes: %v", from.room, err)
		}
	}
}

// A roomNoter remembers the capacity of the last buffer that it was given.
type roomNoter struct {
	io.Reader
	room int
}

func (r *roomNoter) Read(p []byte) (int, error) {
	r.room = cap(p)
	return r.Reader.Read(p)
}

func TestAMemberIsSparedHoweverManyHospitalsCameFirst(t *testing.T) {
	l := fakeListening()
	keep := func(owner ...string) *conn {
		c := must(l.Accept()).(*conn)
		Keep(withConn(t.Context(), c), owner)
		return c
	}
	for i := range fair.MostSpared {
		defer keep("hospitals", fmt.Sprint(i)).Close()
	}
	hospital, member := keep("hospitals", "late"), keep(MemberClass, "late")
	defer member.Close()
	fair.Memory.Limit(0, 0)
	defer fair.Memory.Limit(math.MaxInt, 0)
	_ = fair.Memory.Room(1).Do(t.Context(), 1, func() error { return nil })
	if hospital.memory.Grow(0) || !member.memory.Grow(0) {
		t.Error("with no memory left, the hospital must give way and the member must not")
	}
}
