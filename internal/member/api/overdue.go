package api

import (
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
)

const (
	// noReportAfter is how long a hospital's stream must have been open with no report on it. It outlasts the pause before a hospital sends one again.
	noReportAfter = 5 * time.Second
	// lastBytesWithin is how long a report has to begin arriving, once its hospital has stopped asking for time.
	lastBytesWithin = 2 * time.Second
	// Any longer request is taken for a report, since its kind is known only once it has all arrived.
	longestCommitment = 512
)

// arrivals knows when each hospital last had a report on its way to this member, or being checked here.
// Its zero value is ready, and it is safe for concurrent use.
type arrivals struct {
	mu   sync.Mutex
	from map[string]*arrival
}

type arrival struct {
	open        int
	last        time.Time   // it is in the future while the hospital has been told to wait
	isMidRecord func() bool // of its newest stream
}

// watch follows a new stream, before which the hospital could send nothing. It comes before any other call about that hospital, except last.
func (a *arrivals) watch(hospital string, isMidRecord func() bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.from == nil {
		a.from = map[string]*arrival{}
	}
	if a.from[hospital] == nil {
		a.from[hospital] = new(arrival)
	}
	a.from[hospital].isMidRecord = isMidRecord
	a.from[hospital].expectAfter(0)
}

func (a *arrival) expectAfter(pause time.Duration) {
	if at := time.Now().Add(pause); at.After(a.last) {
		a.last = at
	}
}

// putOff follows an answer that asks for a pause, which is not the hospital's doing.
func (a *arrivals) putOff(hospital string, pause time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if pause > 0 {
		a.from[hospital].expectAfter(pause)
	}
}

// begin follows the first bytes of a report. end may be called again.
func (a *arrivals) begin(hospital string) (end func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	from := a.from[hospital]
	from.open++
	return sync.OnceFunc(func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		from.open--
		from.expectAfter(0)
	})
}

func (a *arrivals) last(hospital string) time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	if from := a.from[hospital]; from != nil && from.open == 0 && !from.isMidRecord() {
		return from.last
	}
	return time.Now()
}

// beginRequest is [arrivals.begin] for a request of any kind.
func (in *intake) beginRequest(hospital string, size int) (end func()) {
	if size <= longestCommitment {
		return func() {}
	}
	return in.reports.begin(hospital)
}

// lacksReports reports whether a hospital has long been able to send this member a report, and has not.
func (in *intake) lacksReports(hospital string) bool {
	return !in.heard(hospital).IsZero() && time.Since(in.reports.last(hospital)) >= noReportAfter
}

// findOverdue returns the hospitals that need no time and keep a submission waiting, and from which no report is arriving.
func (s *Server) findOverdue(v *ledger.View, owing []string, l *lookout) (overdue []string, _ error) {
	var ready []string
	for _, name := range owing {
		hospital, err := v.Hospital(name)
		if err != nil {
			return nil, err
		}
		if hospital.NeedsNoTime {
			ready = append(ready, name)
		}
	}
	for _, name := range l.quietFor(lastBytesWithin, time.Now(), ready, s.intake.reports.last) {
		isOverdue, err := v.IsOverdue(name)
		if err != nil {
			return nil, err
		}
		// If this member's entries are slow to be ordered, its vouch for the report may be among them or behind them.
		if isOverdue && s.intake.lacksReports(name) && s.Submitter.LongestWait() < noReportAfter/2 {
			overdue = append(overdue, name)
		}
	}
	return overdue, nil
}
