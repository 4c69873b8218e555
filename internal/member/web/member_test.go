package web

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/html"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// member serves a ledger that is played in memory, by the real rules.
type member struct {
	*ledgertest.Consortium
	t      *testing.T
	site   *Site
	behind atomic.Bool
	dead   string       // a hospital
	down   atomic.Int32 // how many members, beside the last
	agreed time.Time    // if it is zero, the machine's
	turn   sync.RWMutex // held by a browser's request, or by betweenReads
}

func newMember(t *testing.T, c *ledgertest.Consortium) *member {
	m := &member{Consortium: c, t: t}
	m.site = New(ledgertest.MemberName(0), c.Trust, m, slog.New(slog.NewTextHandler(t.Output(), nil)))
	m.site.started = time.Time{}
	return m
}

func (m *member) AwaitReadIndex(context.Context) error {
	if m.behind.Load() {
		return errors.New("no quorum")
	}
	return nil
}

func (m *member) Now() time.Time { return cmp.Or(m.agreed, time.Now()) }

func (m *member) Read(read func(*ledger.View) error) error { return read(m.View()) }

func (m *member) Receipt(_ context.Context, request *wire.ReceiptRequest) (Download, error) {
	if request.Short {
		return file(wire.Encode(m.ShortReceipt(request.Tally))), nil
	}
	return file(wire.Encode(m.Consortium.Receipt(request.Tally))), nil
}

type file []byte

func (f file) Size() int   { return len(f) }
func (f file) Memory() int { return len(f) }
func (f file) Send(w io.Writer) error {
	_, err := w.Write(f)
	return err
}

// Heard says that the last member is down.
func (m *member) Heard(id uint32) (time.Time, uint64) {
	if int(id) >= len(m.Everyone())-1-int(m.down.Load()) {
		return time.Time{}, 0
	}
	return time.Now(), m.At.Height
}

func (m *member) HearsHospital(name string, _ int) bool { return name != m.dead }

// answer is a response, as a browser would parse it.
type answer struct {
	*http.Response
	body string
	root *html.Node
}

func (m *member) get(address string, status int) *answer {
	m.t.Helper()
	recorder := httptest.NewRecorder()
	m.site.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, address, nil))
	a := &answer{Response: recorder.Result()}
	a.body = string(ledgertest.Must(io.ReadAll(a.Body)))
	if a.StatusCode != status {
		m.t.Fatalf("%s has the status %d, not %d:\n%.3000s", address, a.StatusCode, status, a.body)
	}
	a.root = ledgertest.Must(html.Parse(strings.NewReader(a.body)))
	return a
}

// says checks that a page has each of these phrases.
func (m *member) says(address string, status int, phrases ...string) {
	m.t.Helper()
	page := textOf(m.get(address, status).root)
	for _, phrase := range phrases {
		if !strings.Contains(page, phrase) {
			m.t.Errorf("%s does not say %q:\n%s", address, phrase, page)
		}
	}
}

// rows returns the text of each row of scores.
func (a *answer) rows() (rows []string) {
	for n := range a.root.Descendants() {
		if strings.HasPrefix(attribute(n, "id"), "score-") {
			rows = append(rows, textOf(n))
		}
	}
	return rows
}

func attribute(n *html.Node, name string) string {
	if i := slices.IndexFunc(n.Attr, func(a html.Attribute) bool { return a.Key == name }); i >= 0 {
		return n.Attr[i].Val
	}
	return ""
}

func textOf(root *html.Node) string {
	var words []string
	for n := range root.Descendants() {
		if n.Type == html.TextNode {
			words = append(words, strings.Fields(n.Data)...)
		}
	}
	return strings.Join(words, " ")
}

// publish takes saved submissions to made-up scores over the first few hospitals. Any others are waited out.
func (m *member) publish(hospitals uint32, counts func(number uint64) []uint64, numbers ...uint64) {
	reports, decryptions := new(wire.Vouch), new(wire.Vouch)
	for _, number := range numbers {
		for seat := range hospitals {
			reports.Reports = append(reports.Reports, ledgertest.MadeUp(number, seat, ""))
		}
		sharing := form.Sharing(ledgertest.Must(m.View().Terms(m.Tally(number))).Key)
		decryptions.Decryptions = append(decryptions.Decryptions, &wire.Decryption{Tally: number, Counts: counts(number), ShareSet: wire.Hash(nil), Sharing: sharing})
	}
	m.Accept(m.Vouches(m.Quorum(), reports)...)
	for m.Tally(numbers[0]).Seal == nil {
		m.BlockAt(m.At.TimeMs+500, m.NextProposer())
	}
	m.Accept(m.Vouches(m.Quorum(), decryptions)...)
}

func (m *member) Problem() string { return "" }
