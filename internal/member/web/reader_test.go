package web

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/web/webtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/jobreceipt"
)

// These read pages as a visitor would, in a browser.

// onAPhone opens a page on a narrow screen, which it must fit.
func (m *member) onAPhone(address string) *webtest.Browser {
	browser := m.inBrowser(address)
	browser.Resize(390, 800)
	if webtest.Eval[bool](browser, `document.documentElement.scrollWidth > innerWidth`) {
		m.t.Errorf("%s is wider than a phone", address)
	}
	return browser
}

// requireOrder checks that elements are drawn one below the other, and that the first is on the first screen.
func requireOrder(t *testing.T, browser *webtest.Browser, selectors ...string) {
	t.Helper()
	var bottoms []float64
	for _, selector := range selectors {
		bottoms = append(bottoms, webtest.Eval[float64](browser, `document.querySelector(%q).getBoundingClientRect().bottom`, selector))
	}
	if !slices.IsSorted(bottoms) || bottoms[0] > webtest.Eval[float64](browser, `innerHeight`) {
		t.Errorf("%q end at %v px", selectors, bottoms)
	}
}

func TestAPageSaysThatTooFewMembersAreUpAndLeadsToThem(t *testing.T) {
	t.Parallel()
	const words = "only 2 of the 4 members are up, and scoring needs 3"
	m := newMember(t, busyLedger().Clone())
	browser := m.inBrowser("/submissions/2")
	m.down.Store(1)
	m.behind.Store(true)
	browser.Await("body", words)
	browser.Shot("shortage")
	webtest.Eval[bool](browser, `!document.querySelector("a.more[href='/consortium']").click()`)
	browser.Await("#tiles", "2 of 4")
	m.says("/challenges/flu", http.StatusServiceUnavailable, words, "See which members are up")
}

func TestAMemberThatHasJustStartedCallsNobodySilent(t *testing.T) {
	t.Parallel()
	m := newMember(t, busyLedger().Clone())
	m.dead, m.site.started = "h1", time.Now().Add(time.Hour) // so that a slow machine is in time
	m.omits("/consortium", "Silent")
	browser := m.inBrowser("/consortium")
	browser.Await("main", "h1\nNot yet heard")
	browser.Shot("started")
}

func TestTheCheckerGivesAJobsRoundsAndPrivacy(t *testing.T) {
	t.Parallel()
	m := newMember(t, lt.New(1))
	m.LaunchTraining(m.Spec("sepsis"), 5, &wire.Policy{AnyTeam: true, Budget: 1e9}, "ada")
	id := m.Start("ada", lt.JobSpec("sepsis", 2, 50_000_000))
	m.PlayRounds(id, 3)
	file := jobReceipt(m, id)
	trained := lt.Must(jobreceipt.Verify(m.Trust, bytes.NewReader(file)))

	browser := m.inBrowser("/verify")
	m.check(browser, map[string][]byte{"receipt": file})
	browser.Await(".proved", "Rounds\n2 of 2")
	browser.Await(".proved", fmt.Sprintf("ε %.3g, δ 1e-6", *trained.Epsilon))
	browser.Shot("checked-job")
}

func TestAComparisonGivesItsResultFirstAndInWords(t *testing.T) {
	t.Parallel()
	m := newMember(t, lt.New(1))
	spec := m.Spec("flu")
	spec.ClosesMs, spec.FinalPatienceMs = lt.Founded.Add(time.Hour).UnixMilli(), 600_000
	m.Launch(spec, slices.Repeat([]uint64{200}, 5), "ada", "bob")
	m.Score("bob", "flu", "single")
	number := m.saveAs("two", &wire.Bins{Pair: true, Second: new(wire.Bins)})
	m.Collect(number)
	m.Publish(number)

	browser := m.onAPhone(fmt.Sprint("/submissions/", number))
	browser.Await("#verdict", "The first is the model that was submitted")
	requireOrder(t, browser, "#verdict", "#pair")
	if webtest.Eval[bool](browser, `[...document.querySelectorAll("#pair .scroll")].some((box) => box.scrollWidth > box.clientWidth)`) {
		t.Error("a difference is off the screen")
	}
	browser.Shot("pair")
	m.omits(fmt.Sprint("/submissions/", number), "balanced_accuracy")
}

func TestAComparisonIsFoundAndNumberedAndNoEarlierModelIsCalledTheLatest(t *testing.T) {
	t.Parallel()
	m := newMember(t, lt.New(1))
	spec := m.Spec("flu")
	spec.ClosesMs, spec.FinalPatienceMs = lt.Founded.Add(time.Hour).UnixMilli(), 600_000
	m.Launch(spec, slices.Repeat([]uint64{200}, 5), "ada", "bob")
	m.Score("bob", "flu", "single")
	compare := func(title string) {
		number := m.saveAs(title, &wire.Bins{Pair: true, Second: new(wire.Bins)})
		m.Collect(number)
		m.Publish(number)
	}
	compare("two")

	browser := m.inBrowser("/challenges/flu?q=ada")
	browser.Await("#score-2", "two, submission\u00a02")
	if rows := m.get("/challenges/flu?q=ada", http.StatusOK).rows(); len(rows) != 1 {
		t.Errorf("a search for a team with only a comparison finds %q", rows)
	}

	m.betweenReads(func() {
		m.Score("ada", "flu", "one")
		compare("two more")
	})
	browser = m.inBrowser("/teams/ada")
	browser.Await("#submission-4", "flu, submission\u00a04")
	browser.Await("#final-flu", "Submission 3 is")
	if words := webtest.Eval[string](browser, `document.querySelector("#final-flu").innerText`); !strings.Contains(words, "latest single model") {
		t.Errorf("after a comparison, the page says %q", words)
	}
}

func TestTheBetterModelOfAPairIsNamedWhicheverWayItsFigureRuns(t *testing.T) {
	for _, c := range []struct {
		metric    string
		low, high float64
		better    string
	}{
		{"auroc", 0.01, 0.03, "first"},
		{"auroc", -0.03, -0.01, "second"},
		{"log_loss", 0.01, 0.03, "second"},
		{"log_loss", -0.03, -0.01, "first"},
		{"log_loss", -0.01, 0.03, ""},
	} {
		own := metrics.Difference{Metric: c.metric, Difference: (c.low + c.high) / 2, Interval: metrics.Interval{c.low, c.high}}
		v := verdictOn([]metrics.Difference{{Metric: "accuracy"}, own}, c.metric)
		if v.Better != c.better || (v.Better != "" && (v.By != 0.02 || v.Interval != metrics.Interval{0.01, 0.03})) || (v.Better == "" && v.Behind() != 0.03) {
			t.Errorf("%+v gives %+v", c, v)
		}
	}
}

func TestAScoreIsAPlainSentenceThenCurvesThenDetail(t *testing.T) {
	t.Parallel()
	m := newMember(t, lt.New(1))
	spec := m.NoisySpec("flu", 1, 2)
	m.Launch(spec, slices.Repeat([]uint64{2000}, 5), "ada")
	browser := m.onAPhone(fmt.Sprint("/submissions/", m.Score("ada", "flu", "regression")))
	browser.Await("#plainly", "A model that ignores the patient gets 0.5")
	browser.Await("#reading", "σ is its standard deviation")
	browser.Await("#reading", "The board ranks this score as")
	browser.Shot("noisy")

	m = newMember(t, lt.New(1))
	spec = m.Spec("flu")
	spec.Targets[0].Bins = 8
	m.Launch(spec, slices.Repeat([]uint64{72}, 5), "ada")
	number := m.saveAs("binned", binning.Between(0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8))
	m.Collect(number)
	m.Publish(number)
	browser = m.onAPhone(fmt.Sprint("/submissions/", number))
	requireOrder(t, browser, "#plainly", ".charts", "#inference")
	browser.Shot("curves")
}

func TestAScoreOverTenClassesSaysWhatChanceGets(t *testing.T) {
	t.Parallel()
	m := newMember(t, lt.New(1))
	spec := m.Spec("flu")
	spec.Targets[0].Classes, spec.RankBy = strings.Fields("a b c d e f g h i j"), "balanced_accuracy"
	m.Launch(spec, slices.Repeat([]uint64{200}, 5), "ada")
	browser := m.onAPhone(fmt.Sprint("/submissions/", m.Score("ada", "flu", "forest")))
	browser.Await("#plainly", "A model that ignores the patient gets 0.1000.")
	browser.Resize(1200, 800)
	browser.Shot("ten-classes")
}

func jobReceipt(m *member, id []byte) []byte {
	var file bytes.Buffer
	proof, job := m.StateProof(func(v *ledger.View) { lt.Must(v.JobStatus(id)) }), m.Job(id)
	lt.Must(0, jobreceipt.WriteHead(&file, wire.Encode(&wire.JobReceipt{Job: id, StateProof: proof})))
	for _, number := range job.Tallies[:job.Finished] {
		lt.Must(0, jobreceipt.WritePart(&file, wire.Encode(m.Consortium.Receipt(number))))
	}
	return file.Bytes()
}
