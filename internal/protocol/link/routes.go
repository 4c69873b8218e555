package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// Routes says how to reach members, where that differs from their cards.
type Routes struct {
	// Proxy is the URL of an HTTP or SOCKS5 proxy. The link stays encrypted from end to end. The gain was not measured. It is off because a proxy hides
	// a cut link from the kernel, so links must be pinged more often. Set it at sites that allow no direct connections. See journal/2027-01-04-width.md,
	// on pings.
	Proxy string `toml:"proxy,omitempty"`
	// API replaces members' API addresses, by name.
	API map[string]string `toml:"api,omitempty"`
	// Ledger replaces members' ledger addresses, by name. Only members use it.
	Ledger map[string]string `toml:"ledger,omitempty"`
	// Dial, if set, makes each connection, with the dialer that the link would have used. The benchmark leads its clients into an emulated network so.
	Dial func(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) `toml:"-" json:"-"`

	proxyTLS *tls.Config // in place of the system's roots, in a test
}

func newDialer() *net.Dialer { return &net.Dialer{Timeout: dialTimeout, Control: limitRetransmission} }

func (r Routes) dial(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := newDialer()
	if r.Dial != nil {
		return r.Dial(ctx, dialer, address)
	}
	return dialer.DialContext(ctx, network, address)
}

var errBadProxy = errors.New(`the proxy is not a URL such as http://proxy.example:3128, with http, https or socks5; ` +
	`in a user's name or password, write any of # / ? \ % and space as %23 %2F %3F %5C %25 %20`)

// ParseProxy checks a value of [Routes.Proxy]. Its error quotes nothing, since any part of a malformed URL may be a password.
func ParseProxy(text string) (*url.URL, error) {
	proxy, err := url.Parse(text)
	if err != nil || proxy.Host == "" || !slices.Contains([]string{"http", "https", "socks5", "socks5h"}, proxy.Scheme) {
		return nil, errBadProxy
	}
	// In http://user:27#winter@proxy, the start of the password would pass for a port, and show in errors.
	if strings.Contains(proxy.Path+proxy.RawQuery+proxy.Fragment, "@") {
		return nil, errBadProxy
	}
	return proxy, nil
}

// RedactProxy returns a value of [Routes.Proxy] as it may be shown.
func RedactProxy(text string) string {
	switch proxy, err := ParseProxy(text); {
	case text == "":
		return ""
	case err != nil:
		return "(not a URL)"
	default:
		return proxy.Redacted()
	}
}

// lead makes a transport take these routes.
func (r Routes) lead(transport *http.Transport) error {
	transport.DialContext = r.dial
	if r.Proxy == "" {
		return nil
	}
	proxy, err := ParseProxy(r.Proxy)
	if err != nil {
		return err
	}
	// The transport would hold the proxy's certificate against the member's key. So it is handed a connection that is already encrypted.
	if proxy.Scheme == "https" {
		proxy.Scheme, proxy.Host = "http", net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "443"))
		transport.DialContext = (&tls.Dialer{NetDialer: newDialer(), Config: r.proxyTLS}).DialContext
	}
	transport.Proxy = http.ProxyURL(proxy)
	return nil
}
