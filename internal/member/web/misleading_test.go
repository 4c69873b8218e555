package web

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/web/webtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// saveAs saves one of ada's submissions to flu, and returns its number.
func (m *member) saveAs(title string, bins *wire.Bins) uint64 {
	submission := lt.Must(wire.Decode[wire.Submission](m.Submission("ada", "flu", title, ledger.Day(m.At.TimeMs)).Payload))
	submission.Title, submission.Bins = title, bins
	signed := m.Key("ada").Sign(m.Trust.ID, submission)
	lt.Must(m.View().CheckSubmission(signed))
	m.Accept(m.Vouches(m.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{{Submission: signed}}, ClockMs: m.At.TimeMs})...)
	return lt.Must(m.View().Agenda()).Tallies
}

func (m *member) inBrowser(address string) *webtest.Browser {
	if testing.Short() {
		m.t.Skip("it runs the verifier in a browser")
	}
	browser, server := webtest.Start(m.t), httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		m.turn.RLock()
		defer m.turn.RUnlock()
		m.site.ServeHTTP(w, r)
	}))
	m.t.Cleanup(server.Close)
	browser.Open(server.URL + address)
	return browser
}

// betweenReads changes the ledger while pages are open, since those go on reading it.
func (m *member) betweenReads(change func()) {
	m.turn.Lock()
	defer m.turn.Unlock()
	change()
}

// check gives files to the page's verifier, by the names of their inputs, and starts it.
func (m *member) check(browser *webtest.Browser, files map[string][]byte) {
	for input, content := range files {
		path := filepath.Join(m.t.TempDir(), input)
		lt.Must(0, os.WriteFile(path, content, 0o600))
		browser.Choose(input, path)
	}
	webtest.Eval[bool](browser, `!document.querySelector(".verifier").requestSubmit()`)
}

func TestTheConsortiumsPageSaysWhyAScoreIsHeld(t *testing.T) {
	t.Parallel()
	m := newMember(t, busyLedger().Clone())
	m.omits("/consortium", "is held:")
	vouch := &wire.Vouch{FalseReports: []*wire.ReportRef{lt.MadeUp(2, 4, "")}}
	for seat := range uint32(4) {
		vouch.Reports = append(vouch.Reports, lt.MadeUp(2, seat, ""))
	}
	m.Accept(m.Vouches(m.Quorum(), vouch)...)
	m.says("/consortium", http.StatusOK, "h4 Absent", "is held: "+lt.Must(m.View().Status(m.Tally(2))).Held)
	m.omits("/consortium", "stopped waiting", "not left out")
}

// withNarrowScores returns a member at which one team has used its scores while half of the hospitals were away, and the last of those.
func withNarrowScores(t *testing.T, teams, scores uint32) (m *member, number uint64) {
	m = newMember(t, lt.New(1))
	spec := m.NoisySpec("flu", teams, scores)
	spec.Noise.Budget /= 10 // or the least noise that there is would leave much of it over
	spec.ClosesMs = lt.Founded.Add(time.Hour).UnixMilli()
	m.Launch(spec, slices.Repeat([]uint64{20}, 10), "ada")
	for i := range scores {
		number = m.Save("ada", "flu", fmt.Sprint("narrow ", i))
		for asked := -1; m.Tally(number).Seal == nil; m.BlockAt(m.At.TimeMs+500, m.NextProposer()) {
			if widenings := int(m.Tally(number).Widenings); widenings > asked {
				reports := new(wire.Vouch)
				for seat := range uint32(5) {
					reports.Reports = append(reports.Reports, m.Keep(number, seat, m.Report(number, seat)))
				}
				m.Accept(m.Vouches(m.Quorum(), reports)...)
				asked = widenings
			}
		}
		m.Publish(number)
	}
	for seat := uint32(5); seat < 10; seat++ {
		m.Accept(m.Working(lt.HospitalName(seat)))
	}
	return m, number
}

func TestNoPagePromisesASecondScoreThatTheBudgetCannotPayFor(t *testing.T) {
	t.Parallel()
	m, number := withNarrowScores(t, 4, 4)
	for _, page := range []string{"/teams/ada", fmt.Sprint("/submissions/", number)} {
		m.says(page, http.StatusOK, "fund has no second score for this team now")
		m.omits(page, "will be scored again")
	}
	m.omits("/challenges/flu", "It is scored again")
}

func TestASpentBudgetIsWhyThereIsNoSecondScoreBeforeAndAfterTheClose(t *testing.T) {
	t.Parallel()
	m, number := withNarrowScores(t, 1, 20)
	finish := func() {
		for m.Block(); len(lt.Must(m.View().Agenda()).Collecting) > 0; m.Block() {
			again := lt.Must(m.View().Agenda()).Collecting[0]
			m.Collect(again)
			m.Publish(again)
		}
	}
	finish()
	page := fmt.Sprint("/submissions/", number)
	m.omits(page, "will be scored again")
	m.says("/teams/ada", http.StatusOK, "Not ranked, since", "fund")
	m.inBrowser(page).Await("#rescored", "fund")

	const why = "and the challenge has its result"
	browser := m.inBrowser("/teams/ada")
	m.betweenReads(func() {
		m.BlockAt(lt.Founded.Add(2*time.Hour).UnixMilli(), m.NextProposer())
		finish()
	})
	browser.Await("main", "flu takes no more submissions from this team: flu closed at")
	browser.Await("main", why)
	browser.Shot("closed")
	m.says(page, http.StatusOK, why)
	m.says("/challenges/flu", http.StatusOK, "this is its result")
}

// Of 60 hospitals, one is away for bob's score, and twenty for cy's.
func TestARowSaysWhatItLacksAndTheResultLacksNothing(t *testing.T) {
	t.Parallel()
	m := newMember(t, lt.New(1))
	spec := m.Spec("flu")
	spec.ClosesMs = lt.Founded.Add(time.Hour).UnixMilli()
	m.Launch(spec, slices.Repeat([]uint64{100}, 60), "ada", "bob", "cy")
	right := func(percent, hospitals uint64) func(uint64) []uint64 {
		return func(uint64) []uint64 { return []uint64{percent * hospitals, (100 - percent) * hospitals, 0, 0} }
	}
	m.publish(60, func(uint64) []uint64 { return []uint64{4830, 1170, 0, 0} }, m.Save("ada", "flu", "whole"))
	m.publish(59, right(81, 55), m.Save("bob", "flu", "near"))
	m.publish(40, right(90, 40), m.Save("cy", "flu", "far"))

	const lacks = "lacks 8.4% of the board's records"
	if rows := m.get("/challenges/flu", http.StatusOK).rows(); len(rows) != 2 || !strings.Contains(rows[0], lacks+". Tied for places 1 to 2") || strings.Contains(rows[1], "lacks") {
		t.Errorf("the rows are %q", rows)
	}
	m.says("/submissions/2", http.StatusOK, lacks)
	m.omits("/submissions/2", "not ranked", "ranked only")
	m.says("/submissions/3", http.StatusOK, "This score is not ranked")
	for name, page := range map[string]string{"board": "/challenges/flu", "partial": "/submissions/3", "team": "/teams/cy"} {
		t.Run(name, func(t *testing.T) { // an open page goes on reading the ledger, so it must close before the next block
			browser := (&member{site: m.site, t: t}).inBrowser(page)
			browser.Await("main", "ranked")
			browser.Shot(name)
		})
	}

	m.BlockAt(spec.ClosesMs, m.NextProposer())
	m.says("/challenges/flu", http.StatusOK, "Its ranking may still change")
	for seat := range uint32(60) {
		m.Block(m.Working(lt.HospitalName(seat)))
	}
	for ; len(lt.Must(m.View().Agenda()).Collecting) > 0; m.Block() {
		m.publish(60, right(80, 60), lt.Must(m.View().Agenda()).Collecting[0])
	}
	m.says("/challenges/flu", http.StatusOK, "this is its result")
	if rows := m.get("/challenges/flu", http.StatusOK).rows(); len(rows) != 3 || strings.Contains(fmt.Sprint(rows), "lacks") {
		t.Errorf("the result's rows are %q", rows)
	}
	m.omits("/challenges/flu", "may lack a team")
	lt.Forge(m.Consortium, "epochs/flu/test", func(e *wire.Epochs) { e.Behind = 1 })
	m = newMember(t, m.Consortium) // a forgery changes no height, by which pages are cached
	m.says("/challenges/flu", http.StatusOK, "may lack a team")
}

// F271
func TestAScoreThatIsScoredAgainKeepsItsPage(t *testing.T) {
	t.Parallel()
	m := newMember(t, lt.New(1))
	m.Launch(m.Spec("flu"), slices.Repeat([]uint64{100}, 10), "ada")
	number, reports := m.Save("ada", "flu", "narrow"), new(wire.Vouch)
	for seat := range uint32(5) {
		reports.Reports = append(reports.Reports, m.Keep(number, seat, m.Report(number, seat)))
	}
	m.Accept(m.Vouches(m.Quorum(), reports)...)
	for m.Tally(number).Seal == nil {
		m.BlockAt(m.At.TimeMs+500, m.NextProposer())
	}
	m.Publish(number)
	for seat := uint32(5); seat < 10; seat++ {
		m.Accept(m.Working(lt.HospitalName(seat)))
	}
	m.says(fmt.Sprint("/submissions/", number), http.StatusOK, "This score is not ranked, since", "scored again, as number 2")
}

func TestRulesAndRanksSayWhatTheyCount(t *testing.T) {
	t.Parallel()
	m := newMember(t, lt.New(1))
	m.Launch(m.NoisySpec("flu", 2, 3), slices.Repeat([]uint64{2000}, 5), "ada")
	m.says("/challenges/flu/about", http.StatusOK, "Submissions 3 in all for each team", "for an invitation code")
	m.Accept(m.Invite("flu", "bob"))
	m.says("/challenges/flu/about", http.StatusOK, "Every place is taken")
	m.omits("/challenges/flu/about", "for an invitation code")

	m.Score("ada", "flu", "model")
	m.says("/challenges/flu", http.StatusOK, "Team’s rank")
	m.says("/challenges/flu?show=all", http.StatusOK, "Score’s rank")
	for _, address := range []string{"/challenges/flu", "/teams/ada", "/submissions/1"} {
		m.says(address, http.StatusOK, "ranked as "+figure(*lt.Must(submissionOf(m.View(), 1)).Score.RankBound))
	}
}

func TestATitleThatShowsNothingGivesWayToTheNumber(t *testing.T) {
	t.Parallel()
	m := newMember(t, lt.New(1))
	m.Launch(m.Spec("flu"), slices.Repeat([]uint64{10}, 5), "ada")
	for _, title := range []string{"   ", "\u200b", "\u3164\u00a0", "\u2800\ufe0f"} {
		number := m.saveAs(title, nil)
		m.scoreOver(5, 30, number)
		for _, address := range []string{"/challenges/flu?show=all", "/challenges/flu?q=submission", "/teams/ada", fmt.Sprint("/submissions/", number)} {
			m.says(address, http.StatusOK, fmt.Sprint("Submission ", number))
		}
	}
}

func TestAComparisonAndItsNoiseAreNamedWhereverTheyAreShown(t *testing.T) {
	t.Parallel()
	m := newMember(t, lt.New(1))
	spec := m.NoisySpec("flu", 1, 2)
	spec.Targets[0].Bins = 2
	spec.Groupings, spec.MinSubgroupRecords = []*wire.Grouping{{Column: "sex", Values: []string{"f", "m"}}}, 5
	m.Launch(spec, slices.Repeat([]uint64{2000}, 5), "ada")
	bins := binning.Between(0.5)
	bins.Pair, bins.Second = true, binning.Between(0.5)
	number := m.saveAs("two", bins)
	m.Collect(number)
	m.Publish(number)
	m.says("/teams/ada", http.StatusOK, "Not ranked, because it compares two models")

	browser := m.inBrowser("/verify")
	m.check(browser, map[string][]byte{"receipt": wire.Encode(m.Consortium.Receipt(number))})
	s := lt.Must(submissionOf(m.View(), number)).Score
	for _, words := range []string{
		"Two models on the same patients", fmt.Sprintf("first less second %.4f", s.Comparison.Differences[0].Difference), fmt.Sprintf("σ %.1f", s.Privacy.Sigma), "Subgroup sex: f",
	} {
		browser.Await(".proved", words)
	}
	if rows := webtest.Eval[int](browser, `document.querySelectorAll(".proved details:first-of-type dt").length`); rows < 2 {
		t.Errorf("a subgroup's figures are in %d rows", rows)
	}

	browser.Resize(390, 800)
	webtest.Eval[bool](browser, `document.querySelector(".proved details").open = true`)
	browser.Shot("checked-pair")
	m.check(browser, map[string][]byte{"model": []byte("the first model")})
	browser.Await(".verdict", "Check the receipt again without a model")
}

func TestAScoresPageDropsItsNoticeAndKeepsItsVerdict(t *testing.T) {
	t.Parallel()
	m := newMember(t, busyLedger().Clone())
	m.behind.Store(true)
	browser := m.inBrowser("/submissions/1")
	webtest.Eval[bool](browser, `!document.querySelector(".verifier").requestSubmit()`)
	browser.Await(".verdict", "The receipt is valid")
	browser.Await("main > :first-child", "cannot confirm")
	m.behind.Store(false)
	browser.Await("main > :first-child", "submission 1")
	browser.Await(".verdict", "The receipt is valid")
}
