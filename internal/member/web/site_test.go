package web

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// hostile breaks out of text, of an attribute, and of a spreadsheet's cell.
const hostile = `=1+1"'><marquee onstart=alert(1)>`

// busyLedger has score 1, submission 2 still collecting, and a job under way. Every text that anyone can choose is hostile.
var busyLedger = sync.OnceValue(func() *ledgertest.Consortium {
	c := ledgertest.New(4)
	spec := c.Spec("flu")
	spec.Title, spec.Description, spec.Features, spec.Targets[0].Label, spec.Targets[0].Classes = hostile, hostile, []string{hostile}, "y"+hostile, []string{"no", hostile}
	spec.Targets[0].Bins, spec.RankBy = 4, "auroc"
	spec.Groupings, spec.MinSubgroupRecords = []*wire.Grouping{{Column: "g" + hostile, Values: []string{"a", hostile}}}, 5
	spec.Sample = ledger.SampleOf("sample.csv", []byte(hostile))
	spec.ClosesMs, spec.FinalPatienceMs = ledgertest.Founded.Add(time.Hour).UnixMilli(), 600_000
	c.Launch(spec, slices.Repeat([]uint64{12}, 5), "ada", "idle")
	c.Accept(c.Entry(ledgertest.Organiser, &wire.Entry{Step: &wire.Entry_SamplePart{SamplePart: ledger.SampleParts("flu", []byte(hostile))[0]}}))
	c.Score("ada", "flu", hostile)
	c.Save("ada", "flu", hostile+"2")

	training := c.Spec("train")
	c.Pass(ledgertest.ChallengeMotion(training))
	for seat := range uint32(5) {
		name := ledgertest.HospitalName(seat)
		c.Accept(c.EnrolTraining(name, "train", 12))
		c.Accept(c.Consent(name, "train", &wire.Policy{AnyTeam: true, ExactSums: true}))
	}
	c.Accept(c.Invite("train", "ada"), c.Open("train"))
	job := ledgertest.JobSpec("train", 3, 0)
	job.Title = hostile
	c.PlayRounds(c.Start("ada", job), 2)
	return c
})

func TestEveryLinkWorksAndNoTextBecomesMarkup(t *testing.T) {
	t.Parallel()
	m := newMember(t, busyLedger().Clone())
	queue := []string{"/", "/teams?q=%22%3E%3Cmarquee%3E", "/challenges/flu?q=%22%3E%3Cmarquee%3E&show=%22%3E%3Cmarquee%3E"}
	for i := 0; i < len(queue); i++ {
		page := m.get(queue[i], http.StatusOK)
		if !strings.HasPrefix(page.Header.Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("%s has no policy", queue[i])
		}
		if !strings.HasPrefix(page.Header.Get("Content-Type"), "text/html") || queue[i] == "/checker.html" {
			continue
		}
		for n := range page.root.Descendants() {
			if n.Data == "marquee" || attribute(n, "onstart") != "" || attribute(n, "style") != "" {
				t.Errorf("%s has the element %s %v", queue[i], n.Data, n.Attr)
			}
			link, _, _ := strings.Cut(attribute(n, "href")+attribute(n, "src"), "#")
			if link != "" && (link[0] != '/' || strings.HasPrefix(link, "//")) {
				t.Errorf("%s leads elsewhere, to %s", queue[i], link)
			} else if link != "" && !slices.Contains(queue, link) {
				queue = append(queue, link)
			}
		}
	}
	for _, address := range []string{"/challenges/flu", "/challenges/flu/about", "/submissions/1", "/submissions/2", "/teams/ada", "/jobs"} {
		m.says(address, http.StatusOK, hostile)
		if !slices.Contains(queue, address) {
			t.Errorf("nothing links to %s", address)
		}
	}
	if file := m.get("/challenges/flu/sample", http.StatusOK); file.body != hostile || !strings.HasPrefix(file.Header.Get("Content-Disposition"), "attachment") {
		t.Errorf("the sample is %q, with the header %v", file.body, file.Header)
	}
	m.says("/challenges/flu/leaderboard.json", http.StatusOK, `"subgroups":[{`) // which the pages before it did not work out
	if csv := m.get("/challenges/flu/leaderboard.csv", http.StatusOK).body; !strings.Contains(csv, `"'=1+1`) {
		t.Errorf("a title could run as a formula:\n%s", csv)
	}
}

func TestPagesSayWhatIsAwaited(t *testing.T) {
	t.Parallel()
	m := newMember(t, busyLedger().Clone())
	m.says("/teams/ada", http.StatusOK, "18 of 20 submissions left", "Collecting 0 of 5 hospitals have reported", "Published over 5 hospitals")
	m.says("/jobs", http.StatusOK, "1 of 3 rounds; for the next, 0 of 5 hospitals have reported", "Exact sums")
	m.says("/consortium", http.StatusOK, "Members up 3 of 4", "m3 Silent", "Hospitals present 5 of 5")
	m.says("/teams?q=idle", http.StatusOK, "idle 0")
	m.says("/teams/idle", http.StatusOK, "No submissions yet")
	m.says("/challenges/train", http.StatusOK, "No scores yet")

	false4 := &wire.Vouch{FalseReports: []*wire.ReportRef{ledgertest.MadeUp(2, 4, "")}}
	for seat := range uint32(4) {
		false4.Reports = append(false4.Reports, ledgertest.MadeUp(2, seat, ""))
	}
	m.Accept(m.Vouches(m.Quorum(), false4)...)
	m.says("/submissions/2", http.StatusOK, "Held", "4 of 5 hospitals have reported; ")
	m.says("/consortium", http.StatusOK, "Hospitals present 4 of 5", "h4 Absent", "Cheating on record 1", "h4 hospital")

	empty := newMember(t, ledgertest.Found(4, 3))
	empty.says("/", http.StatusOK, "No challenges yet")
	empty.says("/teams", http.StatusOK, "No team has submitted yet")
	empty.says("/jobs", http.StatusOK, "No training jobs yet")
	empty.says("/consortium", http.StatusOK, "None has been admitted yet")
}

func TestBadAddressesAreNotFound(t *testing.T) {
	t.Parallel()
	m := newMember(t, busyLedger().Clone())
	for _, address := range strings.Fields(`/nowhere /static/x /static/parts.html /challenges/cold /challenges/%00 /challenges/flu%2Ftraining
		/challenges/train/final /challenges/train/sample /challenges/cold/leaderboard.csv /challenges/flu?cohort=00 /teams/bob /teams/%3Cb%3E /teams/idle?from=1 /teams/ada?from=99
		/submissions/0 /submissions/-1 /submissions/99999999999999999999 /submissions/3 /submissions/2/receipt /submissions/3/receipt /submissions/99/receipt`) {
		m.says(address, http.StatusNotFound, "Not found")
	}
	for _, page := range []string{"0", "-1", "9223372036854775807", "x"} {
		m.says("/challenges/flu?page="+page, http.StatusOK, "ada")
	}
	recorder := httptest.NewRecorder()
	m.site.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/teams", nil))
	if recorder.Code != http.StatusMethodNotAllowed {
		t.Errorf("a POST got %d", recorder.Code)
	}
}

func TestAMemberThatIsBehindSaysSo(t *testing.T) {
	t.Parallel()
	m := newMember(t, busyLedger().Clone())
	const saysSo = "cannot confirm that it is up to date"
	for _, address := range strings.Fields("/ /challenges/flu /challenges/flu/leaderboard.json /teams/ada /jobs /submissions/2 /consortium") {
		m.behind.Store(false)
		m.get(address, http.StatusOK) // so that it is in the cache
		m.behind.Store(true)
		if page := m.get(address, http.StatusServiceUnavailable); !strings.Contains(page.body, saysSo) || strings.Contains(page.body, "marquee") || strings.Contains(page.body, "h4") {
			t.Errorf("%s shows:\n%s", address, textOf(page.root))
		}
	}
	// What it lacks may exist by now.
	m.says("/submissions/99", http.StatusServiceUnavailable, saysSo)
	m.says("/submissions/2/receipt", http.StatusServiceUnavailable, saysSo)
	// A score never changes or disappears.
	m.says("/submissions/1", http.StatusOK, saysSo, "Confusion matrix")
	m.get("/submissions/1/receipt", http.StatusOK)
}

func TestASubmissionThatWasSetAsideSaysWhy(t *testing.T) {
	t.Parallel()
	m := newMember(t, busyLedger().Clone())
	m.Save("idle", "flu", "hostile")
	saved := m.Tally(ledgertest.Must(m.View().Agenda()).Tallies)
	m.Pass(ledgertest.SetAsideMotion(saved.Id, wire.Grounds_GROUNDS_OVERRUN))
	m.says(fmt.Sprint("/submissions/", saved.Number), http.StatusOK, "Set aside", "runs far longer than its cost", "never be scored")
	m.says("/teams/idle", http.StatusOK, "Set aside", "never to be scored")
}

func TestAFinalHasItsOwnBoard(t *testing.T) {
	t.Parallel()
	m := newMember(t, busyLedger().Clone())
	m.Save("idle", "flu", "late entry")
	m.says("/", http.StatusOK, "closes 1 Mar 2030, 13:00 UTC")
	m.says("/challenges/flu/final", http.StatusOK, "The final starts at the close", "2 teams so far")
	m.says("/teams/ada", http.StatusOK, "Submission 2 is the team’s entry for the final of flu . It counts in the final, as the team's latest single model")
	m.Accept(m.Choose("ada", 1, 1))
	m.Block() // which shows that the choice was in time
	m.says("/teams/ada", http.StatusOK, "Submission 1 is the team’s entry for the final of flu . It counts in the final, as the team's choice")

	m.BlockAt(ledgertest.Founded.Add(time.Hour).UnixMilli(), m.NextProposer())
	finalists := ledgertest.Must(m.View().Final("flu")).Tallies
	first := fmt.Sprint("/submissions/", finalists[0])
	m.says("/challenges/flu", http.StatusOK, "Closed", "Its result is the final")
	m.says("/challenges/flu/final", http.StatusOK, "Hospitals are scoring 2 finalists")
	m.says(first, http.StatusOK, "Submission 1 entered the final", "0 of 5 hospitals, and the other finalists")
	m.Collect(finalists[0])
	m.Collect(finalists[1])
	m.Publish(finalists[0])
	m.says("/challenges/flu/final", http.StatusOK, "1 of 2 finalists are published so far")
	m.says(first, http.StatusOK, "flu, final", "Subgroups")
	m.Publish(finalists[1])
	if final, open := m.get("/challenges/flu/final", http.StatusOK), m.get("/challenges/flu", http.StatusOK); len(final.rows()) != 2 || len(open.rows()) != 1 {
		t.Errorf("the final has %q, and the leaderboard %q", final.rows(), open.rows())
	}
	m.says("/teams", http.StatusOK, "ada 2 1", "idle 1 0")
}

// W533 and W534.
func TestNoPagePromisesAFinalScoreThatWillNotCome(t *testing.T) {
	t.Parallel()
	m := newMember(t, busyLedger().Clone())
	m.Pass(ledgertest.SetAsideMotion(m.Tally(m.Save("idle", "flu", "hostile")).Id, wire.Grounds_GROUNDS_OVERRUN))
	m.says("/teams/idle", http.StatusOK, "and was set aside, so the team has no score in the final")

	promises := map[string]string{
		"/challenges/flu/leaderboard.json": `"provisional":true`,
		"/challenges/flu/about":            "Blind, after the close",
		"/teams/ada":                       "counts in the final",
	}
	for _, withdrawn := range []bool{false, true} {
		if withdrawn {
			m.Pass(&wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: &wire.Amendment{Challenge: "flu", Revision: 1, Withdraw: true}}})
		}
		for address, words := range promises {
			if strings.Contains(m.get(address, http.StatusOK).body, words) == withdrawn {
				t.Errorf("withdrawn: %t; does %s say %q? %[1]t", withdrawn, address, words)
			}
		}
	}
}

func TestCohortsAreRankedApart(t *testing.T) {
	t.Parallel()
	m := newMember(t, ledgertest.New(1))
	m.Launch(m.Spec("flu"), slices.Repeat([]uint64{10}, 10), "ada", "bob", "cy", "dee")
	score := func(team string, hospitals uint32, right uint64) {
		counts := func(uint64) []uint64 { return []uint64{right, 10*uint64(hospitals) - right, 0, 0} }
		m.publish(hospitals, counts, m.Save(team, "flu", fmt.Sprint("model", right)))
	}
	want := func(address string, rows ...string) {
		t.Helper()
		got := m.get(address, http.StatusOK).rows()
		if !slices.EqualFunc(got, rows, strings.HasPrefix) {
			t.Errorf("%s has the rows %q, and not %q", address, got, rows)
		}
	}
	score("ada", 10, 90)
	want("/challenges/flu", "1 ada model90")
	score("ada", 10, 80)
	score("bob", 10, 70)
	score("cy", 10, 70)
	score("dee", 5, 50) // the best figure of all, on other patients

	want("/challenges/flu", "1 ada model90 , submission 1 Inference not proved 0.9000", "2 bob", "2 cy")
	want("/challenges/flu?show=all", "1 ada model90", "2 ada model80", "3 bob", "3 cy")
	want("/challenges/flu?show=all&q=CY", "3 cy")
	want("/challenges/flu?q=dee")
	m.says("/challenges/flu?q=dee", http.StatusOK, "ranked apart", "5 hospitals, 50 records (50%), without h5, h6, h7 and others : 1 score found")
	want("/challenges/flu?cohort="+cohortID([]string{"h0", "h1", "h2", "h3", "h4"}), "1 dee model50 , submission 5 Inference not proved 1.0000")
	m.says("/submissions/5", http.StatusOK, "50% of the enrolled records", "Left out")
}

// F411
func TestAFinalDoesNotWaitForAFinalistThatWillHaveNoScore(t *testing.T) {
	t.Parallel()
	m := newMember(t, busyLedger().Clone())
	m.Save("idle", "flu", "late entry")
	m.BlockAt(ledgertest.Founded.Add(time.Hour).UnixMilli(), m.NextProposer())
	finalists := ledgertest.Must(m.View().Final("flu")).Tallies
	setAside := func(m *member, number uint64) {
		m.Pass(ledgertest.SetAsideMotion(m.Tally(number).Id, wire.Grounds_GROUNDS_OVERRUN))
	}
	setAside(m, finalists[1])
	m.says("/challenges/flu/final", http.StatusOK, "Hospitals are scoring 1 finalist")

	emptied := newMember(t, m.Clone())
	setAside(emptied, finalists[0])
	emptied.says("/challenges/flu/final", http.StatusOK, "No finalist is left")

	m.Collect(finalists[0])
	m.Publish(finalists[0])
	if page := m.get("/challenges/flu/final", http.StatusOK); len(page.rows()) != 1 || strings.Contains(page.body, "may still change") {
		t.Errorf("with nothing pending, the page is:\n%s", page.body)
	}
}
