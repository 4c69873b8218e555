package link

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAProxysPasswordIsNeverShown(t *testing.T) {
	for _, text := range []string{
		"http://svc:Winter#27@proxy:3128", "http://svc:2727#Winter@proxy:3128", "http://svc:2727/Winter@proxy", "http://svc:2727?Winter@proxy",
		`http://DOMAIN\svc:Winter@proxy`, "svc:Winter@proxy:3128", "ftp://svc:Winter@proxy", "http://svc:Winter%@proxy",
	} {
		_, err := ParseProxy(text)
		if err == nil {
			t.Errorf("%s was taken", text)
		} else if shown := err.Error() + RedactProxy(text); strings.Contains(shown, "Winter") || strings.Contains(shown, "2727") {
			t.Errorf("%s shows as %s", text, shown)
		}
	}
	if shown := RedactProxy("http://svc:Winter%2327@proxy:3128/"); shown != "http://svc:xxxxx@proxy:3128/" {
		t.Errorf("a sound URL shows as %s", shown)
	}
}

func TestAProxyOverTLSIsKnownByItsCertificateAndTheMemberByItsKey(t *testing.T) {
	card := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != RequestsStream {
			io.Copy(w, r.Body)
		} else if s, err := Accept(w, r, 1<<20, nil); err == nil {
			blob := new(wire.Blob)
			s.Receive(blob)
			s.Send(blob)
		}
	})
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		member, err := net.Dial("tcp", card.ApiAddress)
		if err != nil || r.Header.Get("Proxy-Authorization") == "" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		defer member.Close()
		caller, _, _ := http.NewResponseController(w).Hijack()
		defer caller.Close()
		io.WriteString(caller, "HTTP/1.1 200 OK\r\n\r\n")
		go io.Copy(member, caller)
		io.Copy(caller, member)
	}))
	proxy.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)
	proxy.StartTLS()
	defer proxy.Close()
	routes := Routes{Proxy: strings.Replace(proxy.URL, "//", "//svc:Winter@", 1)}
	l, _ := Dial(nil, card, routes)
	if _, err := post(l); err == nil || !strings.Contains(err.Error(), "certificate") || strings.Contains(err.Error(), "Winter") {
		t.Errorf("a proxy that no authority vouches for: %v", err)
	}

	routes.proxyTLS = proxy.Client().Transport.(*http.Transport).TLSClientConfig
	l, _ = Dial(nil, card, routes)
	if got, err := post(l); got != "secret" {
		t.Errorf("a call gave %q, %v", got, err)
	}
	s, err := l.Open(t.Context(), RequestsStream)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	back := new(wire.Blob)
	s.Send(&wire.Blob{Data: make([]byte, 100_000)})
	if err := s.Receive(back); len(back.Data) != 100_000 {
		t.Errorf("a stream gave %d bytes back: %v", len(back.Data), err)
	}
	l, _ = Dial(nil, identity.NewKey().MemberCard("m1", card.ApiAddress, ""), routes)
	if _, err := post(l); err == nil || !strings.Contains(err.Error(), "the server is not m1") {
		t.Errorf("a member with another key: %v", err)
	}
}
