package web

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func TestASiteWithACertificate(t *testing.T) {
	// httptest has a certificate for this machine, and a client that trusts it.
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	dir, pair := t.TempDir(), donor.TLS.Certificates[0]
	write := func(name, kind string, content []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: content}), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	free := ledgertest.Must(net.Listen("tcp", "127.0.0.1:0"))
	config := Config{
		Listen:      free.Addr().String(),
		Certificate: write("certificate", "CERTIFICATE", pair.Certificate[0]),
		Key:         write("key", "PRIVATE KEY", ledgertest.Must(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))),
	}
	site := newMember(t, ledgertest.Found(1, 1)).site
	for advice, bad := range map[string]Config{"another address": config, "matching pair": {Listen: config.Listen, Key: config.Key}} {
		if _, err := Serve(bad, site); err == nil || !strings.Contains(err.Error(), advice) {
			t.Errorf("serving with %+v: %v", bad, err)
		}
	}
	free.Close()
	defer ledgertest.Must(Serve(config, site))()
	response := ledgertest.Must(donor.Client().Get(config.URL()))
	response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Errorf("the first page has the status %d", response.StatusCode)
	}

	asking := donor.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	asking.NextProtos = []string{"h2", "http/1.1"}
	conn := ledgertest.Must(tls.Dial("tcp", config.Listen, asking))
	conn.Close()
	if conn.ConnectionState().NegotiatedProtocol == "h2" {
		t.Error("one connection can start many requests, and nothing counts those that are turned away")
	}

	files := &certificate{config: config, log: site.log}
	aMinuteOn := func() *tls.Certificate { files.tried = time.Time{}; return ledgertest.Must(files.get(nil)) }
	first := aMinuteOn()
	renewed := aMinuteOn()
	write("certificate", "CERTIFICATE", []byte("half written"))
	if first == nil || renewed == first || aMinuteOn() != renewed {
		t.Error("the files must be read again, and a bad renewal must leave the certificate as it was")
	}
}

// A browser, or a proxy in front, sends one request after another on one connection.
func TestAConnectionToThePagesOutlastsManyRequests(t *testing.T) {
	free := ledgertest.Must(net.Listen("tcp", "127.0.0.1:0"))
	free.Close()
	config := Config{Listen: free.Addr().String()}
	defer ledgertest.Must(Serve(config, newMember(t, ledgertest.Found(1, 1)).site))()
	conn := ledgertest.Must(net.Dial("tcp", config.Listen))
	defer conn.Close()
	answers := bufio.NewReader(conn)
	for i := range 20 {
		fmt.Fprintf(conn, "GET / HTTP/1.1\r\nHost: m\r\nCookie: %s\r\n\r\n", strings.Repeat("a", 4<<10))
		response, err := http.ReadResponse(answers, nil)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("request %d got %v: %v", i, response, err)
		}
		ledgertest.Must(io.Copy(io.Discard, response.Body))
	}
}
