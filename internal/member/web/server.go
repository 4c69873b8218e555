package web

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// Config says where browsers reach a site. They cannot use a member's API address,
// whose certificate is the member's own key and no authority's.
type Config struct {
	// Listen is HOST:PORT. Without it no pages are served.
	Listen string `toml:"listen"`
	// Certificate and Key are PEM files, which may be renewed in place. Without them the site speaks plain HTTP, which is for one machine, or for a
	// proxy in front that adds TLS. They have no default, since an authority must issue them. Set them for any other site. The gain was not measured,
	// and no journal entry covers it.
	Certificate string `toml:"certificate,omitempty"`
	Key         string `toml:"key,omitempty"`
	// Downloads is the URL at which the consortium offers the files of "make release". It has no default, since the project has no site of its own,
	// and the pages then tell newcomers to ask the organiser.
	Downloads string `toml:"downloads,omitempty"`
}

// URL returns the site's address.
func (c Config) URL() string {
	if c.Certificate == "" {
		return "http://" + c.Listen
	}
	return "https://" + c.Listen
}

// Serve serves a site until stop is called.
func Serve(c Config, site *Site) (stop func(), err error) {
	if address, err := url.Parse(c.Downloads); c.Downloads != "" && (err != nil || address.Scheme != "https" || address.Host == "") {
		return nil, fmt.Errorf("the web pages' downloads must be a URL that starts with https://, not %q", c.Downloads)
	}
	site.downloads = c.Downloads
	// With HTTP/1 a connection carries one request at a time, so the listener's bound on connections is one on requests too.
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	server := &http.Server{
		Handler:        site,
		ReadTimeout:    10 * time.Second,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    time.Minute,
		MaxHeaderBytes: maxHeaderBytes,
		ConnState:      link.ConnChanged,
		Protocols:      protocols,
		ErrorLog:       slog.NewLogLogger(site.log.Handler(), slog.LevelDebug), // failed handshakes are anybody's to cause
	}
	if c.Certificate != "" || c.Key != "" {
		files := &certificate{config: c, log: site.log}
		if err := files.load(); err != nil {
			return nil, err
		}
		server.TLSConfig = &tls.Config{GetCertificate: files.get}
	}
	listener, err := link.ListenFor(c.Listen, maxConnections)
	if err != nil {
		return nil, fmt.Errorf("serving the web pages (listen, under [web], sets another address): %w", err)
	}
	c.Listen = listener.Addr().String()
	site.log.Info("serving the web pages", "url", c.URL())
	go func() {
		var err error
		if server.TLSConfig != nil {
			err = server.ServeTLS(listener, "", "")
		} else {
			err = server.Serve(listener)
		}
		if !errors.Is(err, http.ErrServerClosed) {
			site.log.Error("the web pages are down", "error", err)
		}
	}()
	return func() {
		// The port must be free on return, even if the goroutine above has not run yet.
		server.Close()
		listener.Close()
	}, nil
}

// certificate follows its files, so that a renewal does not take a member out of the quorum for a restart.
type certificate struct {
	config Config
	log    *slog.Logger

	mu     sync.Mutex
	loaded *tls.Certificate
	tried  time.Time
}

func (c *certificate) load() error {
	c.tried = time.Now()
	loaded, err := tls.LoadX509KeyPair(c.config.Certificate, c.config.Key)
	if err != nil {
		return fmt.Errorf("under [web], certificate and key must name a matching pair of PEM files: %w", err)
	}
	c.loaded = &loaded
	return nil
}

func (c *certificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.tried) > time.Minute {
		if err := c.load(); err != nil {
			c.log.Warn("keeping the earlier certificate", "error", err)
		}
	}
	return c.loaded, nil
}
