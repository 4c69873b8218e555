package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func serve(t *testing.T, handler http.HandlerFunc) *wire.Card {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key := identity.NewKey()
	server := NewServer(key, handler, slog.New(slog.DiscardHandler))
	go server.ServeTLS(listener, "", "")
	t.Cleanup(func() { server.Close() })
	return key.MemberCard("m0", listener.Addr().String(), "")
}

func dial(t *testing.T, self *identity.Key, card *wire.Card) *Link {
	l, err := Dial(self, card, Routes{})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func post(l *Link) (string, error) {
	response, err := l.Post(l.URL, "text/plain", strings.NewReader("secret"))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func tlsOf(l *Link) *tls.Config { return l.Transport.(*http.Transport).TLSClientConfig }

func TestEachEndIsKnownByItsKey(t *testing.T) {
	var served atomic.Int32
	card := serve(t, func(w http.ResponseWriter, r *http.Request) {
		served.Add(1)
		w.Write(Caller(r.Context()))
	})
	hospital := identity.NewKey()
	if caller, err := post(dial(t, hospital, card)); err != nil || caller != string(hospital.Public()) {
		t.Errorf("a hospital is taken for %x: %v", caller, err)
	}
	if caller, err := post(dial(t, nil, card)); err != nil || caller != "" {
		t.Errorf("a stranger is taken for %x: %v", caller, err)
	}

	impostor := dial(t, identity.NewKey(), card)
	tlsOf(impostor).Certificates[0].Certificate = certificate(hospital).Certificate
	old := dial(t, nil, card)
	tlsOf(old).MinVersion, tlsOf(old).MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	webServer := httptest.NewUnstartedServer(http.NotFoundHandler())
	webServer.EnableHTTP2, webServer.Config.ErrorLog = true, slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)
	webServer.StartTLS()
	defer webServer.Close()
	for name, l := range map[string]*Link{
		"a server with another key":           dial(t, nil, identity.NewKey().MemberCard("m1", card.ApiAddress, "")),
		"a caller with another's certificate": impostor,
		"TLS 1.2":                             old,
		"no key on either side":               dial(t, nil, &wire.Card{ApiAddress: webServer.Listener.Addr().String()}),
	} {
		if _, err := post(l); err == nil || served.Load() != 2 {
			t.Errorf("%s: the call went through", name)
		}
	}
}

func TestAMemberCannotRedirectItsCaller(t *testing.T) {
	inside := httptest.NewUnstartedServer(nil)
	defer inside.Close()
	inside.Config.ConnState = func(net.Conn, http.ConnState) { t.Error("the caller connected where the member sent it") }
	inside.Start()
	card := serve(t, func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, inside.URL, http.StatusTemporaryRedirect)
	})
	_, _ = post(dial(t, nil, card))
}

func TestErrorsCrossALink(t *testing.T) {
	sent := fmt.Errorf("context: %w", &wire.Refusal{Reason: wire.Reason_REASON_WRONG_DAY, Message: "late", Day: 7})
	if got := Refusal(Send(sent)); got.GetReason() != wire.Reason_REASON_WRONG_DAY || got.Day != 7 || got.Message != "context: late" {
		t.Errorf("a refusal arrives as %v", got)
	}
	if Refusal(Send(errors.New("disk full"))) != nil || Refusal(Busy("busy", time.Second)) != nil {
		t.Error("trouble arrives as a refusal")
	}
	if got := RetryAfter(Busy("busy", 1500*time.Millisecond)); got != 2*time.Second {
		t.Errorf("asked to wait %v", got)
	}
	for header, want := range map[string]time.Duration{"86400": 30 * time.Second, "-5": 0, "soon": 0} {
		err := connect.NewError(connect.CodeResourceExhausted, nil)
		err.Meta().Set("Retry-After", header)
		if RetryAfter(err) != want {
			t.Errorf("%q asks to wait %v", header, RetryAfter(err))
		}
	}
}

func TestHedge(t *testing.T) {
	// Each candidate is how it behaves. "slow" answers only once "paused" has been asked.
	hedge := func(ctx context.Context, delay time.Duration, candidates ...string) (string, error) {
		asked, released := make(chan struct{}), make(chan struct{})
		winner, err := Hedge(ctx, candidates, delay, func(ctx context.Context, candidate string) (string, error) {
			switch candidate {
			case "down":
				return "", errors.New("down")
			case "slow":
				<-asked
			case "paused":
				close(asked)
				<-ctx.Done()
				close(released)
				return "", ctx.Err()
			case "spare":
				t.Error("a spare candidate was asked")
			}
			return candidate, nil
		})
		if strings.Contains(fmt.Sprint(candidates), "paused") {
			<-released // the loser's call must end
		}
		return winner, err
	}
	for _, test := range []struct {
		delay      time.Duration
		candidates []string
		want       string
	}{
		{time.Hour, []string{"good", "spare"}, "good"},
		{time.Hour, []string{"down", "down", "good", "spare"}, "good"},
		{time.Millisecond, []string{"paused", "good"}, "good"},
		{time.Millisecond, []string{"slow", "down", "paused"}, "slow"},
		{time.Hour, []string{"down", "down"}, ""},
		{time.Hour, nil, ""},
	} {
		if got, err := hedge(t.Context(), test.delay, test.candidates...); got != test.want || (err == nil) != (got != "") {
			t.Errorf("%v: got %q, %v", test.candidates, got, err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if _, err := hedge(ctx, time.Hour, "paused"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("at the deadline: %v", err)
	}
}

func TestAnEndlessHandshakeIsCutShortAndALargeRequestIsNot(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key, failures := identity.NewKey(), make(lines, 10)
	server := NewServer(key, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n, _ := io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, n)
	}), slog.New(slog.NewTextHandler(failures, &slog.HandlerOptions{Level: slog.LevelDebug})))
	go server.ServeTLS(listener, "", "")
	defer server.Close()

	// The first message claims 64 kB, and comes in records of 16 kB, of which the last is never sent.
	raw, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer raw.Close()
	record := append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xff, 0xff}, make([]byte, 16<<10-4)...)
	raw.Write(slices.Repeat(record, 3))
	if failure := <-failures; !strings.Contains(failure, "too long") {
		t.Errorf("the handshake ends with %s", failure)
	}

	l := dial(t, identity.NewKey(), key.MemberCard("m0", listener.Addr().String(), ""))
	response, err := l.Post(l.URL, "text/plain", strings.NewReader(strings.Repeat("x", 1<<20)))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if said, _ := io.ReadAll(response.Body); string(said) != fmt.Sprint(1<<20) {
		t.Errorf("of a large first request, %s bytes came", said)
	}
}

type lines chan string

func (l lines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}
