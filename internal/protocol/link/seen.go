package link

import (
	"fmt"
	"net/http"
)

// seenHeader carries the caller's [Seen] with every call.
const seenHeader = "Tallyboard-Seen"

// Seen is the newest checkpoint that a party has seen proved: its height, and the hash chain over the
// blocks up to there. A member answers only callers whose Seen is in its own history. That is how a
// party notices that the ledger has forked, as it does when a recovery gives blocks up.
type Seen struct {
	Height  uint64
	History []byte
}

// String returns the text that [ParseSeen] reads.
func (s Seen) String() string { return fmt.Sprintf("%d %x", s.Height, s.History) }

// ParseSeen reads a height and a hash in hex.
func ParseSeen(text string) (s Seen, err error) {
	if _, err := fmt.Sscanf(text, "%d %x", &s.Height, &s.History); err != nil {
		return Seen{}, fmt.Errorf("%.80q is not a height and a hash: %w", text, err)
	}
	return s, nil
}

// SeenBy returns what the caller of a request has seen, or the zero Seen if it does not say.
func SeenBy(r *http.Request) Seen {
	seen, _ := ParseSeen(r.Header.Get(seenHeader))
	return seen
}

// Tell makes every later call and stream over the link carry what seen returns. Call it before the link is used.
func (l *Link) Tell(seen func() Seen) { l.Transport, l.seen = telling{l.Transport, seen}, seen }

type telling struct {
	next http.RoundTripper
	seen func() Seen
}

func (t telling) RoundTrip(request *http.Request) (*http.Response, error) {
	if seen := t.seen(); seen.Height > 0 {
		told := *request
		told.Header = request.Header.Clone()
		told.Header.Set(seenHeader, seen.String())
		request = &told
	}
	return t.next.RoundTrip(request)
}

func (t telling) CloseIdleConnections() { (&http.Client{Transport: t.next}).CloseIdleConnections() }
