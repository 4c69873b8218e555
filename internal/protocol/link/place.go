package link

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// IdlePing is the longest that a link to one of so many places stays quiet.
func IdlePing(places int) time.Duration { return max(seldom, time.Duration(places)*time.Second) }

// DialPlace is [Dial] for a place among the members. Each call goes to whoever holder says has
// that place now, so a caller follows a replacement without knowing of it.
//
// Hospitals keep a link to each of so many places, and a ping wakes both ends. So these links are pinged
// seldom, and rely on the kernel to give up on bytes that are not acknowledged. A proxy would hide that.
func DialPlace(self *identity.Key, holder func() *wire.Card, places int, routes Routes) (*Link, error) {
	p := &place{self: self, holder: holder, routes: routes, pingAfter: IdlePing(places)}
	if routes.Proxy != "" {
		p.pingAfter = pingAfter
	}
	first, err := p.current()
	if err != nil {
		return nil, err
	}
	return &Link{Client: &http.Client{Transport: p, CheckRedirect: first.CheckRedirect}, URL: "https://member", open: p.open}, nil
}

type place struct {
	self      *identity.Key
	holder    func() *wire.Card
	routes    Routes
	pingAfter time.Duration

	mu   sync.Mutex
	key  []byte // at the far end of link
	link *Link
}

func (p *place) current() (*Link, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if card := p.holder(); !bytes.Equal(card.Key, p.key) {
		next, err := dialPinging(p.self, card, p.routes, p.pingAfter)
		if err != nil {
			return nil, err
		}
		if p.link != nil {
			p.link.CloseIdleConnections()
		}
		p.key, p.link = card.Key, next
	}
	return p.link, nil
}

func (p *place) open(ctx context.Context, procedure string, seen func() Seen) (*Stream, error) {
	l, err := p.current()
	if err != nil {
		return nil, err
	}
	return l.open(ctx, procedure, seen)
}

func (p *place) RoundTrip(request *http.Request) (*http.Response, error) {
	aimed := *request
	l, err := p.current()
	if err == nil {
		aimed.URL, err = url.Parse(l.URL + request.URL.RequestURI())
	}
	if err != nil {
		if request.Body != nil {
			request.Body.Close()
		}
		return nil, err
	}
	return l.Transport.RoundTrip(&aimed)
}

func (p *place) CloseIdleConnections() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.link.CloseIdleConnections()
}
