package checker

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// findingsShown bounds the findings on each promise, since one bug can spoil thousands of answers.
const findingsShown = 10

// An inquiry is one pass over a history.
type inquiry struct {
	*History
	findings []Finding
	tallies  map[string]*wire.Tally // the ledger's, by submission
	byEpoch  []Roster
}

// Check returns the breaches that the history shows, in order of promise.
func (h *History) Check() []Finding {
	q := &inquiry{History: h, findings: slices.Clone(h.Findings), tallies: map[string]*wire.Tally{}, byEpoch: h.rosters()}
	q.checkFlaws()
	q.checkRealTime()
	q.checkOutages()
	if h.Ledger != nil && q.checkTallies() {
		q.checkOrder()
		q.checkVouchers()
		q.checkSetAside()
		q.checkAnswers()
		q.checkSubmissions()
		q.checkQuotas()
		q.checkBorrowed()
		q.checkLies()
		q.checkCheats()
		q.checkProofsDue()
		q.checkSamples()
		q.checkCoins()
		q.checkReportsWithoutCoins()
		q.checkJobs()
		q.checkNoiseInRounds()
		q.checkRescoring()
		for _, p := range h.Ledger.Panels {
			if p.Name == testPanel(p.Spec.GetName()) {
				q.checkBases(p)
			}
		}
		for _, p := range h.Ledger.Panels {
			if p.First == nil {
				q.checkCohorts(p)
				q.checkSharedBudget(p)
			}
			if p.Name == testPanel(p.Spec.GetName()) {
				q.checkBoard(p)
				q.checkNoise(p)
			}
		}
		q.checkScores()
		q.checkProgress()
		q.checkBacklog()
		q.checkReturns()
		q.checkRescoringEnds()
		q.checkJobsEnd()
	}
	return abridge(q.findings)
}

func abridge(findings []Finding) (short []Finding) {
	slices.SortStableFunc(findings, func(a, b Finding) int { return cmp.Compare(a.Promise, b.Promise) })
	counts := map[Promise]int{}
	for i, f := range findings {
		counts[f.Promise]++
		if counts[f.Promise] <= findingsShown {
			short = append(short, f)
		} else if i+1 == len(findings) || findings[i+1].Promise != f.Promise {
			short = append(short, Finding{f.Promise, fmt.Sprintf("and %d more", counts[f.Promise]-findingsShown)})
		}
	}
	return short
}

func (q *inquiry) broken(p Promise, format string, args ...any) {
	q.findings = append(q.findings, Finding{p, fmt.Sprintf(format, args...)})
}

// when gives a time as the workload would.
func (q *inquiry) when(t time.Time) string { return fmt.Sprintf("%.3f s", t.Sub(q.Start).Seconds()) }

func (q *inquiry) describe(c *Call) string {
	about := cmp.Or(fmt.Sprintf("%.12s", c.Submission), c.Challenge, c.Team, fmt.Sprint("tally ", c.Number))
	return fmt.Sprintf("%s, asked at %s about %s (%s),", c.Member, q.when(c.Sent), c.Kind, about)
}

// byLiar reports whether a call went to a member that was made to lie. A good state proof counts even from
// such a one, since a client accepts it. Nothing else that it says does.
func (q *inquiry) byLiar(c *Call) bool { return q.Schedule.lied(c.Member, c.Sent, c.Returned) }

func idOf(t *wire.Tally) string { return hex.EncodeToString(t.GetId()) }

func timeOf(m *wire.Moment) time.Time { return time.UnixMilli(m.GetTimeMs()) }

func testPanel(challenge string) string { return challenge + "/test" }

func isRound(t *wire.Tally) bool { return t.Job != nil }

// submissions returns the tallies that teams asked for.
func (l *Ledger) submissions() []*wire.Tally { return slices.DeleteFunc(l.scores(), isRescore) }

// scores returns the tallies that are no rounds of training.
func (l *Ledger) scores() []*wire.Tally {
	return slices.DeleteFunc(slices.Clone(l.Tallies), isRound)
}

// cohortOf returns the names of the hospitals that a tally sums.
func (l *Ledger) cohortOf(t *wire.Tally) (names []string) {
	for _, seat := range t.Seal.GetCohort() {
		names = append(names, l.Panels[t.Panel].Seats[seat].Hospital)
	}
	return names
}

// checkTallies indexes the tallies, and reports whether they are sound enough for the other checks to rest on.
func (q *inquiry) checkTallies() bool {
	before := len(q.findings)
	for i, t := range q.Ledger.Tallies {
		p, cohort := q.Ledger.Panels[t.Panel], t.Seal.GetCohort()
		switch {
		case t.Number != uint64(i+1):
			q.broken(OneOrder, "tally %d has the number %d", i+1, t.Number)
		case p == nil:
			q.broken(OnlyWhatWasSent, "tally %d is on the panel %q, which is no challenge's", t.Number, t.Panel)
		case len(cohort) != len(t.Seal.GetReports()) || !slices.IsSorted(cohort) || len(slices.Compact(slices.Clone(cohort))) != len(cohort) ||
			len(cohort) > 0 && int(slices.Max(cohort)) >= len(p.Seats):
			q.broken(ExactSum, "tally %d has the cohort %v, which is no set of seats with a report each", t.Number, cohort)
		case q.tallies[idOf(t)] != nil:
			q.broken(TwentyADay, "submission %.12s counts twice, as tallies %d and %d", idOf(t), q.tallies[idOf(t)].Number, t.Number)
		}
		q.tallies[idOf(t)] = t
	}
	return len(q.findings) == before
}
