package web

import (
	"encoding/csv"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/web/webtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (m *member) omits(address string, phrases ...string) {
	m.t.Helper()
	page := textOf(m.get(address, http.StatusOK).root)
	for _, phrase := range phrases {
		if strings.Contains(page, phrase) {
			m.t.Errorf("%s says %q:\n%s", address, phrase, page)
		}
	}
}

func TestPagesSayWhoCanNoLongerTakePart(t *testing.T) {
	t.Parallel()
	m := newMember(t, lt.New(4))
	m.Launch(m.NoisySpec("flu", 4, 3), slices.Repeat([]uint64{20}, 5), "ada", "bob")
	for i := range 3 {
		m.Score("ada", "flu", fmt.Sprint(i))
	}
	renounce := &wire.Entry{Step: &wire.Entry_Renounce{Renounce: new(wire.Empty)}}
	m.Accept(m.Entry("bob", renounce))
	m.dead = "h2"
	m.says("/teams/ada", http.StatusOK, "0 of 3 submissions left, with no reset")
	m.says("/teams/bob", http.StatusOK, "has been revoked")
	m.omits("/teams/ada", "of 20")
	m.omits("/teams/bob", "of 20")
	m.says("/consortium", http.StatusOK, "Hospitals present 4 of 5", "h2 Silent")

	m.Accept(m.Entry("h2", renounce))
	m.says("/", http.StatusOK, "Flu Suspended")
	m.says("/challenges/flu/about", http.StatusOK, "no score can come until 5 new hospitals", "in no further score: h2")
}

// scoreOver publishes a model that is right so many times, in hospitals of ten records.
func (m *member) scoreOver(hospitals uint32, right, number uint64) {
	m.publish(hospitals, func(uint64) []uint64 { return []uint64{right, 10*uint64(hospitals) - right, 0, 0} }, number)
}

func TestAReplacedScoreGivesWayOnEveryPage(t *testing.T) {
	t.Parallel()
	m := newMember(t, lt.New(1))
	m.Launch(m.Spec("flu"), slices.Repeat([]uint64{10}, 10), "ada")
	m.scoreOver(10, 60, m.Save("ada", "flu", "wide"))
	m.scoreOver(5, 45, m.Save("ada", "flu", "narrow"))
	m.says("/teams/ada", http.StatusOK, "over 5 hospitals. Not ranked, since", "0.9000")
	for seat := uint32(5); seat < 10; seat++ {
		m.Accept(m.Working(lt.HospitalName(seat)))
	}
	m.says("/teams/ada", http.StatusOK, "being scored again", "0.9000")
	m.scoreOver(10, 70, 3)
	m.says("/teams/ada", http.StatusOK, "over 10 hospitals, as score 3", "0.7000")
	m.omits("/teams/ada", "0.9000")
	m.says("/challenges/flu?cohort="+cohortID([]string{"h0", "h1", "h2", "h3", "h4"}), http.StatusOK, "This is the main board", "0.7000")
}

func TestSearchesAndDownloadsAgreeWithTheBoard(t *testing.T) {
	t.Parallel()
	m := newMember(t, lt.New(1))
	m.Launch(m.Spec("flu"), slices.Repeat([]uint64{10}, 5), "ada", "bob")
	for i, team := range []string{"ada", "ada", "bob"} {
		m.scoreOver(5, uint64(40-i), m.Save(team, "flu", fmt.Sprint("model-", i+1)))
	}
	for query, want := range map[string]string{"MODEL-2": "– ada model-2 , submission 2, not its team’s best", "Submission+2": "– ada model-2", "ada": "1 ada model-1", "bob": "2 bob"} {
		if rows := m.get("/challenges/flu?q="+query, http.StatusOK).rows(); len(rows) != 1 || !strings.HasPrefix(rows[0], want) {
			t.Errorf("%s finds %q", query, rows)
		}
	}
	var ranks []string
	lines := lt.Must(csv.NewReader(strings.NewReader(m.get("/challenges/flu/leaderboard.csv", http.StatusOK).body)).ReadAll())
	for _, line := range lines {
		ranks = append(ranks, line[1]+"/"+line[slices.Index(lines[0], "team_rank")])
	}
	if !slices.Equal(ranks, []string{"rank/team_rank", "1/1", "2/", "3/2"}) {
		t.Errorf("the file has the ranks %q", ranks)
	}
	m.says("/challenges/flu/leaderboard.json", http.StatusOK, `"rank":3,"team_rank":2`)
}

func TestAnOverviewKeepsItsListsAndStopsInvitingAtTheClose(t *testing.T) {
	t.Parallel()
	m := newMember(t, lt.New(4))
	spec := m.Spec("flu")
	spec.Description, spec.ClosesMs = "One\nparagraph.\n\nAnother:\n- <b>\n  wrapped\n- second\n\n2. numbered", lt.Founded.Add(time.Hour).UnixMilli()
	m.Launch(spec, slices.Repeat([]uint64{10}, 5), "ada")
	page := m.get("/challenges/flu/about", http.StatusOK).body
	for _, want := range []string{"<p>One paragraph.</p>", "<p>Another:</p>", "<ul><li>&lt;b&gt; wrapped</li><li>second</li></ul>", `<ol start="2"><li>numbered</li></ol>`, "pip install", "tallyboard join", "One float32 input of shape [N, ", "tallyboard submit"} {
		if !strings.Contains(page, want) {
			t.Errorf("the page lacks %s", want)
		}
	}
	m.BlockAt(spec.ClosesMs, m.NextProposer())
	m.omits("/challenges/flu/about", "tallyboard submit", "How to take part")
	m.omits("/challenges/flu", "how to take part")
}

func TestAHeldSubmissionCountsItsHospitalsOnce(t *testing.T) {
	t.Parallel()
	m := newMember(t, busyLedger().Clone())
	vouch := &wire.Vouch{FalseReports: []*wire.ReportRef{lt.MadeUp(2, 4, "")}}
	for seat := range uint32(4) {
		vouch.Reports = append(vouch.Reports, lt.MadeUp(2, seat, ""))
	}
	m.Accept(m.Vouches(m.Quorum(), vouch)...)
	m.says("/submissions/2", http.StatusOK, "4 of 5 hospitals have reported; a score needs at least 5; ask the operators of h")
}

func TestATrailingSlashLeadsToThePageAndNeverToAnotherSite(t *testing.T) {
	t.Parallel()
	m := newMember(t, lt.New(1))
	for address, want := range map[string]string{"/teams/": "/teams", "/challenges/flu/?show=all": "/challenges/flu?show=all", "//other.example/": "/other.example", "/%5Cother.example/": "/%5Cother.example"} {
		if got := m.get(address, http.StatusPermanentRedirect).Header.Get("Location"); got != want {
			t.Errorf("%s leads to %s", address, got)
		}
	}
}

func TestTablesOfLongNamesCanBeRead(t *testing.T) {
	t.Parallel()
	names := []string{"no cardiopulmonary finding", "consolidation or pneumonia", "pneumothorax"}
	browser := webtest.Start(t)
	for classes, width := range map[int]int64{2: 1200, 3: 390} {
		m := newMember(t, lt.New(1))
		spec := m.Spec("flu")
		spec.Targets[0].Classes = names[:classes]
		m.Launch(spec, slices.Repeat([]uint64{30}, 5), "ada")
		m.Score("ada", "flu", "regression")
		server := httptest.NewServer(m.site)
		t.Cleanup(server.Close)
		browser.Resize(width, 800)
		for _, page := range []string{"/submissions/1", "/teams/ada", "/challenges/flu"} {
			browser.Open(server.URL + page)
			faults := webtest.Eval[[]string](browser, `[
			...[...document.querySelectorAll("th bdi")].flatMap(({ firstChild: text }) => [...text.data.matchAll(/\w+/g)].filter((word) => {
				const range = new Range();
				range.setStart(text, word.index);
				range.setEnd(text, word.index + word[0].length);
				return range.getClientRects().length > 1;
			}).map(([word]) => word + " is broken")),
			...[...document.querySelectorAll(innerWidth > 1000 ? ".scroll" : "html")].filter((box) => box.scrollWidth > box.clientWidth).map((box) => box.ariaLabel + " is out of view"),
		]`)
			if len(faults) > 0 {
				t.Errorf("%s at %d px: %q", page, width, faults)
			}
		}
	}
}
