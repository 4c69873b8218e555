// Package web serves the board to browsers: challenges, leaderboards, scores and the consortium's health.
//
// A member makes a [Site] over its own copy of the ledger, and gives it to [Serve]. Pages are drawn here,
// charts included, and can be read without JavaScript. Scripts add two things: a page keeps itself
// up to date, and a receipt can be checked in the browser, by package receipt as WebAssembly.
//
// Everything shown is public on the ledger, and nothing here can change it. A page is one member's
// word. For those who trust no member there is [StandAlone].
package web

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Member is what a site needs from the member that serves it. It must be safe for concurrent use.
type Member interface {
	// AwaitReadIndex returns nil once Read is as new as anything that any member has shown.
	// It gives up by itself, within seconds.
	AwaitReadIndex(context.Context) error
	// Read runs a function on the latest state that a quorum has signed.
	Read(func(*ledger.View) error) error
	// Receipt returns the receipt for a published tally.
	Receipt(ctx context.Context, request *wire.ReceiptRequest) (Download, error)
	// Heard returns when another member last spoke, and the height that it claimed. Both are zero if it never has.
	Heard(member uint32) (time.Time, uint64)
	// Problem says why the ledger needs its operators, and what they should run. It is usually empty.
	Problem() string
	// HearsHospital reports whether a hospital has a link to this member, and has lately sent anything on it.
	HearsHospital(name string, members int) bool
	// Now returns the time as the members agree on it, which this machine's clock may not show.
	Now() time.Time
}

// Site is one member's pages.
type Site struct {
	name      string // the member's
	trust     *identity.Trust
	member    Member
	log       *slog.Logger
	downloads string // see [Config]
	started   time.Time

	mux       *http.ServeMux
	limits    *limits
	confirmer *confirmer
	cache     *lru.Cache[cacheKey, *response]
	busy      func() *response // made once, so that turning a visitor away costs nothing

	// Only the request whose turn it is touches these, but that an eviction deletes a board.
	boards sync.Map // by name, a *standings
	index  index
}

// New returns the site of the member with this name.
func New(name string, trust *identity.Trust, member Member, log *slog.Logger) *Site {
	s := &Site{
		name: name, trust: trust, member: member, log: log, started: time.Now(), mux: http.NewServeMux(),
		limits: newLimits(), confirmer: &confirmer{confirm: member.AwaitReadIndex},
		index: index{teams: map[string]activity{}},
	}
	s.cache, _ = lru.New[cacheKey, *response](cachedPages) // fails only for no room
	s.busy = sync.OnceValue(func() *response { return s.problemPage(errBusy).unpacked() })
	for pattern, handler := range map[string]handler{
		"/{$}":                           s.current(s.challenges),
		"/challenges/{name}/about":       s.onChallenge(false, s.about),
		"/challenges/{name}/schema.json": s.onChallenge(false, schema),
		"/challenges/{name}/sample":      s.onChallenge(false, sample),
		"/teams":                         s.current(s.teams),
		"/teams/{name}":                  s.current(s.team),
		"/submissions/{number}":          s.evenIfBehind(s.submission),
		"/submissions/{number}/receipt":  s.receipt,
		"/jobs":                          s.current(s.jobs),
		"/consortium":                    s.evenIfBehind(s.consortium),

		"/verify":        fixed(s.verifyPage),
		"/checker.html":  fixed(standAloneFile),
		"/trust.json":    fixed(s.trustFile),
		"/static/{name}": asset,
		"/":              func(*http.Request) (*response, error) { return nil, notFound("There is no page at this address.") },
	} {
		s.handle(pattern, handler)
	}
	for pattern, final := range map[string]bool{"/challenges/{name}": false, "/challenges/{name}/final": true} {
		s.handle(pattern, s.onChallenge(final, s.leaderboard))
		s.handle(pattern+"/leaderboard.csv", s.onChallenge(final, s.export(asCSV)))
		s.handle(pattern+"/leaderboard.json", s.onChallenge(final, s.export(asJSON)))
	}
	return s
}

// policy lets a page load nothing from elsewhere, and run nothing that is written in it.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'self'; frame-ancestors 'none'"

func (s *Site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	header.Set("Content-Security-Policy", policy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	if plain := path.Clean(r.URL.Path); plain != "/" && strings.HasSuffix(r.URL.Path, "/") {
		http.Redirect(w, r, (&url.URL{Path: plain, RawQuery: r.URL.RawQuery}).String(), http.StatusPermanentRedirect)
		return
	}
	s.mux.ServeHTTP(w, r)
}

// A Download is a file that stays on the member's disk until it is sent.
type Download interface {
	Size() int
	// Memory is how many bytes it holds meanwhile.
	Memory() int
	Send(io.Writer) error
}
