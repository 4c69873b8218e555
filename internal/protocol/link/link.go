// Package link makes the encrypted connections between parties.
//
// A link is HTTP/2 over TLS 1.3, and each end is known by its identity key. There is no
// certificate authority: a client pins the key that the trust file gives for a member, and a
// member looks the caller's key up on the ledger.
//
// Calls go through Connect. The two kinds of traffic that never stop, a hospital's work and members'
// gossip, each have a [Stream] instead.
package link

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	dialTimeout = 5 * time.Second
	// A peer that was cut off or lost power closes nothing. Pings find that out well within
	// the silence that makes a hospital absent.
	pingAfter   = 2 * time.Second
	pingTimeout = 3 * time.Second
	// seldom is pingAfter for links of which there are thousands: see DialSeldom.
	seldom = 30 * time.Second
	// Calls share one connection, but while there is none each would dial its own, and a member
	// that had gone silent would cost its callers thousands of sockets.
	maxDials = 4
	// memberWriteTimeout is how long a member waits for a caller that reads nothing.
	memberWriteTimeout = 30 * time.Second
	// visitorsIdle is how long a caller without a key keeps a link that it is not using.
	visitorsIdle = 45 * time.Second
	// maxCertificateBytes is about three times ours.
	maxCertificateBytes = 1 << 10
)

// Link is a lasting way to one member. It dials on first use, and again when it has to.
type Link struct {
	*http.Client
	URL string

	// Streams take the route of calls, and are pinged once they have been quiet for so long.
	dial      func(ctx context.Context, network, address string) (net.Conn, error)
	proxy     func(*http.Request) (*url.URL, error)
	streamTLS *tls.Config
	quiet     time.Duration
	seen      func() Seen // nil unless Tell was called
}

// Dial returns a link to member. A caller with no key of its own passes nil for self.
func Dial(self *identity.Key, member *wire.Card, routes Routes) (*Link, error) {
	return dialPinging(self, member, routes, pingAfter)
}

// IdlePing is the longest that a link to one of so many members stays quiet, if [DialSeldom] made it.
func IdlePing(members int) time.Duration { return max(seldom, time.Duration(members)*time.Second) }

// DialSeldom is [Dial] for one of so many members, to each of which every hospital keeps a link. A ping wakes both ends,
// so these links are pinged seldom, and rely on the kernel to give up on bytes that are not acknowledged. A proxy would hide that.
func DialSeldom(self *identity.Key, member *wire.Card, members int, routes Routes) (*Link, error) {
	if routes.Proxy != "" {
		return Dial(self, member, routes)
	}
	return dialPinging(self, member, routes, IdlePing(members))
}

// dialPinging is Dial for a link that is pinged once it has been quiet for so long.
func dialPinging(self *identity.Key, member *wire.Card, routes Routes, quiet time.Duration) (*Link, error) {
	config := &tls.Config{
		MinVersion: tls.VersionTLS13,
		// The check below, against a pinned key, takes the place of the usual one.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			switch key := peerKey(&state); {
			case key == nil:
				return fmt.Errorf("the server is not %s, nor any member; if a proxy or firewall inspects TLS, have it exempt the members, and otherwise check the address in the trust file", member.Name)
			case !bytes.Equal(key, member.Key):
				return fmt.Errorf("the server is not %s; check its address in the trust file", member.Name)
			}
			return checkVersions(member.Name, state.PeerCertificates[0])
		},
	}
	if self != nil {
		config.Certificates = []tls.Certificate{certificate(self)}
	}
	address := member.ApiAddress
	if moved, ok := routes.API[member.Name]; ok {
		address = moved
	}
	return dialTLS(config, address, routes, quiet)
}

// DialUnpinned returns a link to whoever answers at an address. Send it no secret, and check its answers against a hash.
func DialUnpinned(address string, routes Routes) (*Link, error) {
	return dialTLS(&tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true}, address, routes, pingAfter)
}

func dialTLS(config *tls.Config, address string, routes Routes, quiet time.Duration) (*Link, error) {
	transport := &http.Transport{
		TLSClientConfig:        config,
		TLSHandshakeTimeout:    dialTimeout,
		DisableCompression:     true,
		MaxResponseHeaderBytes: maxErrorBytes,
		MaxConnsPerHost:        maxDials,
		Protocols:              onlyHTTP2(),
		HTTP2: &http.HTTP2Config{
			SendPingTimeout:           quiet,
			PingTimeout:               pingTimeout,
			WriteByteTimeout:          pingAfter + pingTimeout,
			MaxReceiveBufferPerStream: ReceiveWindow,
		},
	}
	if config.Certificates == nil {
		// An open link is pinged, and a crowd of waiting teams would keep one to every member.
		transport.IdleConnTimeout = visitorsIdle
	}
	if err := routes.lead(transport); err != nil {
		return nil, err
	}
	// A lying member could otherwise send the caller, in the clear, to any address inside its own site.
	noRedirects := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	client := &http.Client{Transport: transport, CheckRedirect: noRedirects}
	return &Link{Client: client, URL: "https://" + address, dial: transport.DialContext, proxy: transport.Proxy, streamTLS: config.Clone(), quiet: quiet}, nil
}

// ReceiveWindow is how much a link takes in before anything reads it. It is large enough
// for a model or a receipt to cross a continent in one round trip.
const ReceiveWindow = 2 << 20

// NewServer returns a server for handler, to be started with ServeTLS(listener, "", "").
func NewServer(self *identity.Key, handler http.Handler, log *slog.Logger) *http.Server {
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r = r.WithContext(context.WithValue(r.Context(), callerKey{}, peerKey(r.TLS)))
			if own, _ := r.Context().Value(connKey{}).(*conn); r.ProtoMajor == 1 {
				r.Body = usingReader{r.Body, own}
			}
			handler.ServeHTTP(w, r)
		}),
		TLSConfig: &tls.Config{
			MinVersion:   tls.VersionTLS13,
			Certificates: []tls.Certificate{certificate(self)},
			// TLS makes a caller that shows a certificate prove that it holds the key in it.
			ClientAuth:             tls.RequestClientCert,
			VerifyPeerCertificate:  checkCertificateSize,
			SessionTicketsDisabled: true,
		},
		ConnContext:       withConn,
		ConnState:         ConnChanged,
		ReadHeaderTimeout: 2 * dialTimeout,
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    MaxHeaderBytes,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 1024,
			// Each connection keeps a buffer as large as its largest frame, which is 1 MiB by default.
			MaxReadFrameSize:              16 << 10,
			SendPingTimeout:               4 * seldom,
			WriteByteTimeout:              memberWriteTimeout,
			MaxReceiveBufferPerStream:     ReceiveWindow,
			MaxReceiveBufferPerConnection: ReceiveWindow,
		},
		// Failed handshakes are anybody's to cause.
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	paceFrames(server)
	boundCertificates(server.TLSConfig)
	return server
}

// checkCertificateSize refuses more than ours needs. A connection keeps what its caller showed, parsed, at up to 50 times its size.
func checkCertificateSize(shown [][]byte, _ [][]*x509.Certificate) error {
	if len(shown) > 1 || (len(shown) == 1 && len(shown[0]) > maxCertificateBytes) {
		return fmt.Errorf("a caller may show one certificate, of at most %d bytes", maxCertificateBytes)
	}
	return nil
}

type callerKey struct{}

// Caller returns the identity key of the party behind a request, or nil for a stranger.
func Caller(ctx context.Context) []byte {
	key, _ := ctx.Value(callerKey{}).([]byte)
	return key
}

func peerKey(state *tls.ConnectionState) []byte {
	if state == nil || len(state.PeerCertificates) == 0 {
		return nil
	}
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return key
}

// certificate wraps the identity key for TLS. Nobody reads anything in it but the key.
func certificate(key *identity.Key) tls.Certificate {
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "tallyboard", SerialNumber: fmt.Sprintf(linkVersions, version.Link, version.Link)},
		NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key.Signer())
	if err != nil {
		panic(err) // the template is fixed and the key is Ed25519
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key.Signer()}
}

// linkVersions is how a certificate states the oldest and the newest version of the calls that its holder speaks. Released programs read this form.
// The handshake is the one thing that every kind of call shares, and it comes before any of them.
const linkVersions = "links %d to %d"

// checkVersions says which end must upgrade, if the two have no version in common.
func checkVersions(name string, theirs *x509.Certificate) error {
	var oldest, newest uint32
	_, _ = fmt.Sscanf(theirs.Subject.SerialNumber, linkVersions, &oldest, &newest) // a program that does not say is older than any
	switch {
	case oldest > version.Link:
		return fmt.Errorf("%s takes links of version %d or later, and this program speaks %d; upgrade Tallyboard if other members say the same", name, oldest, version.Link)
	case newest < version.Link:
		return fmt.Errorf("%s speaks links of version %d, and this program speaks %d; ask its operators to upgrade", name, newest, version.Link)
	}
	return nil
}

func onlyHTTP2() *http.Protocols {
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	return protocols
}
