package web

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/web/webtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This times a full board: 5,000 rows in one table took 4.2 to 4.7 s. It is off because it goes by the clock. Run make bench-board after a change to
// the board. See journal/2027-01-04-web.md.
var scores = flag.Int("scores", 0, "time a board of this many scores, a multiple of 20, in a browser")

const (
	largeRecords = 500 // at each hospital
	largeBins    = 64
)

func TestALargeBoard(t *testing.T) {
	t.Parallel()
	n, hospitals := 120, 5
	if *scores > 0 {
		n, hospitals = *scores, 40
	}
	m := largeBoard(t, n, hospitals)
	var rows []string
	for page := 1; len(rows) < n; page++ {
		rows = append(rows, m.get(fmt.Sprint("/challenges/flu?show=all&page=", page), http.StatusOK).rows()...)
	}
	slices.Sort(rows)
	if len(slices.Compact(rows)) != n {
		t.Errorf("the pages do not show each of the %d scores once", n)
	}
	began := time.Now()
	if lines := strings.Count(m.get("/challenges/flu/leaderboard.csv", http.StatusOK).body, "\n"); lines != n+1 {
		t.Errorf("the CSV has %d lines", lines)
	}
	if *scores > 0 {
		t.Logf("the first CSV took %v", time.Since(began))
		for range 5 {
			t.Run("new member, new browser", func(t *testing.T) { timeLoads(t, newMember(t, m.Consortium)) })
		}
	}
}

func timeLoads(t *testing.T, m *member) {
	server, browser := httptest.NewServer(m.site), webtest.Start(t)
	defer server.Close()
	for _, query := range []string{"?show=all", "", "?show=all&page=100", "?show=all&q=team-0"} {
		browser.Open(server.URL + "/challenges/flu" + query)
		browser.Await("tbody", "team-")
		t.Logf("%-20s %s", query, webtest.Eval[string](browser, `new Promise((resolve) => new PerformanceObserver((seen) => {
			const [{ responseStart, loadEventEnd, transferSize }] = performance.getEntriesByType("navigation");
			const shown = Math.max(loadEventEnd, seen.getEntries().at(-1).startTime);
			resolve("first byte " + Math.round(responseStart) + " ms, loaded and painted " + Math.round(shown) + " ms, " + transferSize + " bytes");
		}).observe({ type: "largest-contentful-paint", buffered: true }))`))
	}
}

// largeBoard has each team use its day's quota.
func largeBoard(t *testing.T, n, hospitals int) *member {
	m := newMember(t, ledgertest.New(1))
	var teams []string
	for i := range n / ledger.DailyQuota {
		teams = append(teams, fmt.Sprint("team-", i))
	}
	spec := m.Spec("flu")
	spec.Targets[0].Bins, spec.RankBy = largeBins, "auroc"
	spec.Groupings = []*wire.Grouping{{Column: "sex", Values: []string{"f", "m"}}, {Column: "age", Values: []string{"young", "middle", "old"}}}
	spec.MinSubgroupRecords = 5
	m.Launch(spec, slices.Repeat([]uint64{largeRecords}, hospitals), teams...)
	for i, team := range teams {
		offers, numbers := &wire.Vouch{ClockMs: m.At.TimeMs}, []uint64{}
		for j := range ledger.DailyQuota {
			signed := m.Submission(team, "flu", fmt.Sprint("model ", j), ledger.Day(m.At.TimeMs))
			offers.Offers, numbers = append(offers.Offers, &wire.OfferRef{Submission: signed}), append(numbers, uint64(i*ledger.DailyQuota+j+1))
		}
		m.Accept(m.Vouches(m.Quorum(), offers)...)
		m.publish(uint32(hospitals), func(number uint64) []uint64 { return madeUpCounts(number, hospitals*largeRecords) }, numbers...)
	}
	return m
}

// madeUpCounts are those of a model of random skill: over all records, and then for each subgroup.
func madeUpCounts(seed uint64, records int) []uint64 {
	const part = 4 + 2*largeBins
	random, counts := rand.New(rand.NewPCG(seed, 0)), make([]uint64, 6*part)
	skill := random.Float64()
	for i := range records {
		label := i % 2
		bin := int(largeBins / (1 + math.Exp(-random.NormFloat64()-skill*float64(2*label-1))))
		for _, group := range []int{0, 1 + i/2%2, 3 + i%3} {
			counts[group*part+2*label+2*bin/largeBins]++
			counts[group*part+4+label*largeBins+bin]++
		}
	}
	return counts
}
