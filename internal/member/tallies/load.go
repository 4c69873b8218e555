package tallies

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// Checking counts as starved while it gets less than 1/starvedBelow of a core, or twice that while tallies queue, or has a standing queue.
	starvedBelow = 4
	// A burst may starve it for a moment. What it lacked is forgotten over a few seconds.
	toleratedLack = 200 * time.Millisecond
	greatestLack  = 8 * toleratedLack
	lackHalfLife  = 2 * time.Second
	// A queue is standing once checks have waited for a core for so long without a break.
	standingQueue = 2 * time.Second

	// With fewer tallies than this there is no queue, only waits for someone.
	shortQueue = 8
	// Slack is this part of the time that tallies have waited already, so it adds little to that.
	slackPart    = 8
	longestSlack = time.Second
	lingerSlacks = 4
	// A linger is at most this part of the stall time.
	stallPart = 12

	// longQueue is the length from which the repair loop leaves the queue's tallies alone.
	longQueue = 128
	// longestQueue bounds the tallies that one challenge has collecting, whatever holds them up.
	longestQueue = 2000
	// mostQueuedReports bounds their first scores on a panel of over 125 hospitals, since a member remembers each report.
	mostQueuedReports = 250_000
	// A team can make its tallies collect for good, so it may have only this part of either.
	teamsPart = 4

	longestRetry = 20 * time.Second
)

// load is how far behind the consortium is, and whether this member's machine is a reason.
//
// Blocks, vouches and polls cost the same however little they carry, and run as often as they can.
// On a machine that is full they would take much of it.
// So a member watches what is left for checking, and when that is too little it does those things
// less often, and keeps hospitals to the oldest tallies. It goes on saving submissions, which costs little
// and is what a team needs before a deadline.
// Its zero value is ready, and it is safe for concurrent use.
type load struct {
	mu     sync.Mutex
	lack   time.Duration // how much longer checking has taken than it may
	lackAt time.Time
	spent  time.Duration // by all the threads that check, as of lackAt, and forgotten like the lack

	queue  int           // tallies that hospitals are working on
	waited time.Duration // by the middle one of them
	queued []uint64      // their numbers, rising; nil if they are few
	window window
	moved  wait.Signal    // fired when that has
	panels map[string]int // how many are collecting, by panel; nil unless very many are
	full   map[queuer]int // see findFull

	// queuers has the team of each first score that is collecting, so that no tally is read twice. It belongs to whoever calls follow.
	queuers map[uint64]queuer
	bulky   map[uint64]bool // likewise, the collecting tallies of bulky models
}

// A queuer is a panel, or one of its teams.
type queuer struct{ panel, team string }

// checked notes that the check of so many reports needed so long on a core, took so long in all, and left a [batchVerifier.backlog].
func (l *load) checked(reports int, needed, took, backlog time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.window.checked += reports
	if backlog == 0 {
		l.window.checked += (growth - 1) * reports
	}
	lacked := took - starvedBelow*needed
	if l.waited > standingQueue {
		lacked = took - starvedBelow*needed/2
	}
	if backlog > standingQueue {
		lacked = took
	}
	l.lack, l.spent, l.lackAt = min(max(l.lackNow()+lacked, 0), greatestLack), l.faded(l.spent)+took, time.Now()
}

func (l *load) lackNow() time.Duration { return l.faded(l.lack) }

func (l *load) faded(d time.Duration) time.Duration {
	return time.Duration(float64(d) * math.Exp2(-float64(time.Since(l.lackAt))/float64(lackHalfLife)))
}

// checking returns how many threads have been checking proofs lately, on average. That counts their waits
// for a core, so it also rises when the rest of the member, or anything else on its machine, takes more.
func (l *load) checking() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return math.Ln2 * float64(l.faded(l.spent)) / float64(lackHalfLife)
}

// isBusy reports whether about three quarters of the machine are in use. Checking is two fifths of a member's work.
func (l *load) isBusy(cores int) bool { return l.checking() > float64(cores)*2/5 }

// starved needs mu.
func (l *load) starved() bool { return l.lackNow() > toleratedLack }

func (l *load) isStarved() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.starved()
}

// follow notes the queue's length, and how long it makes a tally wait. It is for each review.
func (l *load) follow(v *ledger.View, agenda *wire.Agenda) error {
	queue, err := v.Queue()
	if err != nil {
		return err
	}
	full, err := l.findFull(v, agenda, queue)
	if err != nil {
		return err
	}
	// Bulky models wait for the hospitals' lines, and not for cores. If they counted, a few would slow the blocks and hold every later tally back.
	small := slices.DeleteFunc(slices.Clone(queue), func(number uint64) bool { return l.bulky[number] })
	var waited time.Duration
	if len(small) >= shortQueue {
		middle, err := v.Tally(small[len(small)/2])
		if err != nil {
			return err
		}
		waited = time.Duration(v.At().TimeMs-middle.Saved.TimeMs) * time.Millisecond
	}
	seats, err := l.seatsOfArrival(v, agenda)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.full, l.window.seats = full, cmp.Or(seats, l.window.seats)
	before := l.window.tally
	l.window.advance(small, agenda.Tallies, l.starved())
	if l.window.tally > before {
		l.moved.Fire()
	}
	l.queue, l.waited, l.queued = len(queue), waited, nil
	if len(queue) >= longQueue {
		l.queued = slices.Sorted(slices.Values(queue))
	}
	if len(agenda.Collecting) < longestQueue {
		l.panels = nil
	}
	return nil
}

// seatsOfArrival returns the size of the newest tally's panel, or 0 if no tally has begun since the last review.
func (l *load) seatsOfArrival(v *ledger.View, agenda *wire.Agenda) (int, error) {
	if agenda.Tallies == l.window.newest { // only follow writes that
		return 0, nil
	}
	t, err := v.Tally(agenda.Tallies)
	if err != nil {
		return 0, err
	}
	panel, err := v.Panel(t.Panel)
	return len(panel.GetSeats()), err
}

// committed notes a hospital's first commitment on a tally.
func (l *load) committed() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.window.committed++
}

// skip is for a review that does not follow the queue.
func (l *load) skip() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.window.skipped++
}

func (l *load) isQueued(number uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, found := slices.BinarySearch(l.queued, number)
	return found
}

func (l *load) windowNow() (_ uint64, moved <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.window.tally, l.moved.Next()
}

// countPanels finds whose tallies a long queue holds, so that one challenge cannot shut out another.
func (l *load) countPanels(v *ledger.View, agenda *wire.Agenda) error {
	if len(agenda.Collecting) < longestQueue {
		return nil
	}
	panels := map[string]int{}
	for _, number := range agenda.Collecting {
		t, err := v.Tally(number)
		if err != nil {
			return err
		}
		panels[t.Panel]++
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.panels = panels
	return nil
}

// findFull returns the queuers that have as many first scores collecting as they may, with that number.
// Second scores do not count, since one hospital's claims can keep those collecting. One that may never end
// counts only against its team, or a few teams could shut all others out of a wide panel.
func (l *load) findFull(v *ledger.View, agenda *wire.Agenda, queue []uint64) (map[queuer]int, error) {
	stuck, err := findStuck(v, agenda, queue)
	if err != nil {
		return nil, err
	}
	known, collecting, full := l.queuers, map[queuer]int{}, map[queuer]int{}
	knownBulky := l.bulky
	l.queuers, l.bulky = make(map[uint64]queuer, len(agenda.Collecting)), map[uint64]bool{}
	for _, number := range agenda.Collecting {
		q, found := known[number]
		isBulky := knownBulky[number]
		if !found {
			t, err := v.Tally(number)
			if err != nil {
				return nil, err
			}
			if t.Rescores == 0 && t.Job == nil {
				q = queuer{t.Panel, t.Team}
			}
			submission, _ := form.SubmissionOf(t) // a round of training has none
			isBulky = submission.GetModelBytes() > wire.BulkyModelBytes
		}
		if isBulky {
			l.bulky[number] = true
		}
		l.queuers[number] = q
		if q.team != "" {
			collecting[q]++
		}
		if q.team != "" && !stuck[number] {
			collecting[queuer{panel: q.panel}]++
		}
	}
	for q, n := range collecting {
		if n < ledger.DailyQuota {
			continue
		}
		panel, err := v.Panel(q.panel)
		if err != nil {
			return nil, err
		}
		if n >= q.most(len(panel.Seats)) {
			full[q] = n
		}
	}
	return full, nil
}

// findStuck returns the tallies that may never end: those that five hospitals overrun on, and those that have outlasted
// the wait for one's claim while no other is at work on them. [ledger.View.Queue] reads the same records.
func findStuck(v *ledger.View, agenda *wire.Agenda, queue []uint64) (map[uint64]bool, error) {
	claims, stuck := map[uint64]int{}, map[uint64]bool{}
	for _, name := range agenda.Owing {
		hospital, err := v.Hospital(name)
		if err != nil {
			return nil, err
		}
		for _, duty := range hospital.Duties {
			for _, number := range duty.Overruns {
				claims[number]++
			}
		}
	}
	for number, claimants := range claims {
		lapsed, err := v.ClaimsLapsed(number)
		if err != nil {
			return nil, err
		}
		if _, atWork := slices.BinarySearch(queue, number); claimants >= form.MinHospitals || (lapsed && !atWork) {
			stuck[number] = true
		}
	}
	return stuck, nil
}

// most returns how many first scores a queuer may have collecting on a panel with so many seats.
func (q queuer) most(seats int) int {
	most := min(longestQueue, mostQueuedReports/max(seats, 1))
	if q.team != "" {
		most /= teamsPart
	}
	return max(most, ledger.DailyQuota)
}

// slack returns how long this member puts off what has a fixed cost, and how long any member may.
func (l *load) slack() (own, most time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	most = min(l.waited/slackPart, longestSlack)
	if l.starved() {
		own = most
	}
	return own, most
}

// linger lengthens a wait for the hospitals that are at work on a tally. Behind a long queue their reports come seconds apart, and would
// each pay for a batch, a remainder and a sync. The last report ends any such wait, so the score is no later for it.
// The leases of those who have reported run meanwhile, so it takes only a small part of the stall time.
func (l *load) linger(least, stall time.Duration) time.Duration {
	_, most := l.slack()
	return max(least, min(lingerSlacks*most, stall/stallPart))
}

// room returns nil if a new submission may join the queue, and otherwise says when to try again.
// Nothing that another member has taken is turned away, and nothing saved is ever dropped.
func (l *load) room(panel string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.panels[panel] < longestQueue && l.full[queuer{panel: panel}] == 0 {
		return nil
	}
	// Well before the queue could run dry.
	retry := min(max(l.waited/2, time.Second), longestRetry)
	return link.Busy(fmt.Sprintf("%d submissions are waiting to be scored, and this one is not saved yet", max(l.queue, l.panels[panel], l.full[queuer{panel: panel}])), retry)
}

// roomFor is room for one team's submission.
func (l *load) roomFor(panel, team string) error {
	l.mu.Lock()
	waiting := l.full[queuer{panel, team}]
	l.mu.Unlock()
	if waiting == 0 {
		return l.room(panel)
	}
	return link.Busy(fmt.Sprintf("%d of this team's submissions are waiting to be scored, and this one is not saved yet; if they fail at hospitals, ask the members to set them aside", waiting), longestRetry)
}

// ease hands the slack to each part that has a fixed cost. A read crosses the mesh twice, so that gets least.
func (w *Worker) ease() {
	own, most := w.load.slack()
	window, _ := w.Window()
	windowGauge.Set(float64(window))
	slackGauge.Set(own.Seconds())
	w.EaseBlocks(own, most)
	crowding := consensus.Crowding(len(w.Replica.Roster().Members))
	w.vouches.gap.Store(int64(max(own/2, 8*crowding)))
	w.Peers.Ease(max(own/8, crowding))
}
