package web

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"html/template"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// page is what the layout needs.
type page struct {
	Template, Title string
	Section         string // of the navigation
	Live            bool   // it keeps itself up to date
	Data            any    // for the template

	// render fills these in.
	Member, Consortium, Fingerprint string
	Height                          uint64
	Behind                          bool
	Shortage                        string // see [Site.shortageIn]
}

// render draws a page. v is nil for one that does not come from the ledger.
func (s *Site) render(v *visit, p page) (*response, error) {
	p.Member, p.Consortium, p.Fingerprint = s.name, s.trust.Genesis.Name, identity.Fingerprint(s.trust.ID)
	if v != nil {
		p.Height, p.Behind = v.view.At().Height, v.behind
	}
	if p.Behind {
		p.Shortage = s.shortageIn(v.view)
	}
	var out bytes.Buffer
	if err := templates()[p.Template].ExecuteTemplate(&out, "layout", p); err != nil {
		return nil, err
	}
	return text("text/html", out.Bytes()), nil
}

func functions() template.FuncMap {
	return template.FuncMap{
		"asset":      assetURL,
		"capital":    capital,
		"count":      score.Grouped,
		"figure":     figure,
		"heldBeside": ledger.HeldBeside,
		"blocks":     blocks,
		"hex":        hex.EncodeToString,
		"join":       strings.Join,
		"percent":    percent,
		"plural":     plural,
		"titleOf":    titleOf,
		"size":       size,
		"visible":    visible,
		"when":       when,
		"width":      form.RecordWidth,
	}
}

// visible returns a title, or "" if nothing of it would be seen.
func visible(title string) string {
	const blankBraille = '\u2800'
	if !strings.ContainsFunc(title, func(r rune) bool {
		return r != blankBraille && !unicode.In(r, unicode.White_Space, unicode.Cf, unicode.Mark, unicode.Other_Default_Ignorable_Code_Point)
	}) {
		return ""
	}
	return title
}

func capital(words string) string {
	first, size := utf8.DecodeRuneInString(words)
	if size == 0 {
		return ""
	}
	return string(unicode.ToUpper(first)) + words[size:]
}

func plural(n any, noun string) string {
	if score.Grouped(n) == "1" {
		return "1 " + noun
	}
	return score.Grouped(n) + " " + noun + "s"
}

func figure(value float64) string {
	return strings.Replace(strconv.FormatFloat(value, 'f', 4, 64), "-", "−", 1)
}

// percent rounds down, so that only the whole shows as 100%.
func percent(share float64) string {
	return strconv.FormatFloat(math.Floor(1000*share+1e-9)/10, 'f', -1, 64) + "%"
}

func size(bytes uint32) string {
	if bytes < 1<<20 {
		return fmt.Sprintf("%.4g KiB", float64(bytes)/(1<<10))
	}
	return fmt.Sprintf("%.4g MiB", float64(bytes)/(1<<20))
}

func when(t time.Time) string { return t.UTC().Format("2 Jan 2006, 15:04") + " UTC" }

// pageSize is how many rows a page of a long list has.
const pageSize = 50

// pager is the place of a page in a long list.
type pager struct {
	First, Last, Total int
	Previous, Next     string // addresses, or ""
}

// paginate returns the part of a list that a request asks for, or the nearest that there is.
func paginate[T any](r *http.Request, list []T) ([]T, pager) {
	pages := max((len(list)+pageSize-1)/pageSize, 1)
	n, _ := strconv.Atoi(r.URL.Query().Get("page"))
	n = min(max(n, 1), pages)
	p := pager{First: (n-1)*pageSize + 1, Last: min(n*pageSize, len(list)), Total: len(list)}
	if n > 1 {
		p.Previous = with(r, "page", strconv.Itoa(n-1))
	}
	if n < pages {
		p.Next = with(r, "page", strconv.Itoa(n+1))
	}
	return list[p.First-1 : p.Last], p
}

// with returns the address of the first page of a request's list, with one parameter changed. "" removes it.
func with(r *http.Request, name, value string) string {
	query := r.URL.Query()
	query.Del("page")
	query.Del(name)
	if value != "" {
		query.Set(name, value)
	}
	return (&url.URL{Path: r.URL.Path, RawQuery: query.Encode()}).String()
}
