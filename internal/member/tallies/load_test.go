package tallies

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestReviewsCostNoMoreForALongerQueue(t *testing.T) {
	const reviews = 40
	for _, tallies := range []int{reviewTallies, 10 * reviewTallies} {
		c := membertest.Backlog(tallies)
		held, _ := membertest.Replica(t, c, 0)
		r, agenda := &reviewer{Worker: lt.Must(New(t.Context(), Config{Replica: held}))}, lt.Must(c.View().Agenda())
		reads, seen := 0, map[string]bool{}
		for range reviews {
			state := merkletree.NewRecorder(merkletree.New(c.Store))
			lt.Must(0, r.reviewQueue(ledger.NewView(c.At, state), agenda))
			for _, key := range state.Keys() {
				reads, seen[string(key)] = reads+1, true
			}
		}
		if reads > reviews*reviewTallies || len(seen) != tallies {
			t.Errorf("with %d tallies, %d reviews made %d reads of %d records", tallies, reviews, reads, len(seen))
		}
	}
}

// over advances a window on a queue of the tallies from first to last.
func (h *window) over(first, last uint64, starved bool) {
	var queue []uint64
	for number := first; number <= last; number++ {
		queue = append(queue, number)
	}
	h.advance(queue, last, starved)
}

func TestTalliesThatNobodyIsWorkingOnAreNoQueue(t *testing.T) {
	c := membertest.Backlog(10 * leastWindow)
	l := new(load)
	for _, want := range []uint64{leastWindow, 11 * leastWindow} {
		l.checked(1, 0, time.Minute, 0)
		lt.Must(0, l.follow(c.View(), lt.Must(c.View().Agenda())))
		if l.window.tally < want || want == leastWindow && l.window.tally != want {
			t.Errorf("with a queue of %d the window is %d, not %d", l.queue, l.window.tally, want)
		}
		for range 10 { // every hospital is silent for half of the time that makes it absent
			c.BlockAt(c.At.TimeMs+500, c.NextProposer())
		}
	}
	if collecting := lt.Must(c.View().Agenda()).Collecting; l.queue != 0 || len(collecting) == 0 {
		t.Errorf("%d tallies that wait for silent hospitals make a queue of %d", len(collecting), l.queue)
	}
}

func TestAFeedIsWokenOnlyWhenTheWindowRises(t *testing.T) {
	c, l := membertest.Backlog(10*leastWindow), new(load)
	for review, want := range []bool{true, false} {
		_, moved := l.windowNow()
		l.checked(1, 0, time.Minute, 0)
		lt.Must(0, l.follow(c.View(), lt.Must(c.View().Agenda())))
		if wait.Closed(moved) != want {
			t.Errorf("after review %d of a starved member, a feed is woken: %v", review, !want)
		}
	}
}

func TestAStarvedMemberHoldsNoSmallModelBehindBulkyOnes(t *testing.T) {
	c := membertest.Backlog(1)
	first := lt.Must(c.View().Tally(1))
	challenge := form.ChallengeOf(first.Panel)
	for i := range byte(2 * leastWindow) {
		bulky := &wire.Submission{Challenge: challenge, Model: wire.Hash([]byte{i}), ModelBytes: wire.BulkyModelBytes + 1, Bins: new(wire.Bins), Day: ledger.Day(c.At.TimeMs)}
		c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{{Submission: c.Key(first.Team).Sign(c.Trust.ID, bulky)}}, ClockMs: c.At.TimeMs})...)
	}
	small, l := c.Save(first.Team, challenge, "small"), new(load)
	l.checked(1, 0, time.Minute, 0)
	lt.Must(0, l.follow(c.View(), lt.Must(c.View().Agenda())))
	if own, _ := l.slack(); l.queue != 2*leastWindow+2 || l.window.tally < small || own > 0 {
		t.Errorf("with a queue of %d, the window ends at %d and blocks are put off by %v", l.queue, l.window.tally, own)
	}
}

func TestAStarvedMemberKeepsHospitalsToTheOldestTallies(t *testing.T) {
	for _, queue := range []uint64{100, 2000} {
		h := window{seats: 40}
		for review := range uint64(400) { // one seal a second
			oldest := 1 + review/4
			h.over(oldest, oldest+queue, true)
			if h.tally < oldest+leastWindow-1 || h.tally > oldest+3*leastWindow {
				t.Fatalf("with %d tallies from %d on, the window is %d", queue, oldest, h.tally)
			}
		}
		for range 400 {
			h.checked = growth * 3 * h.seats
			h.over(100, queue+100, false)
		}
		if h.tally < queue+100 {
			t.Errorf("long after the member was starved, the window is still %d of %d", h.tally, queue+100)
		}
	}
}

func TestABurstOnAWidePanelIsLetThroughAFewAtATime(t *testing.T) {
	h := window{seats: 1000}
	for range 100 {
		h.advance(nil, 10, false)
	}
	for oldest := uint64(11); oldest < 100; oldest++ { // one seal in two seconds
		h.skipped = 7
		h.over(oldest, 200, true)
		if h.tally < oldest+narrowestWindow-1 || h.tally > oldest+narrowestWindow+3 { // three seals count as recent
			t.Fatalf("with a queue from %d on, the window is %d", oldest, h.tally)
		}
	}
}

// Hospitals that share the members' cores can take many seconds over their first reports, until when no check is starved.
func TestABurstWaitsForItsFirstChecksButNotForGood(t *testing.T) {
	var h window
	h.advance(nil, 0, false) // before the first tally of all
	h.seats = 1000
	for range 40 {
		h.over(1, 100, false)
	}
	if h.tally != narrowestWindow+1 {
		t.Errorf("after ten seconds with no report, the window is %d", h.tally)
	}
	for backlog, want := range map[time.Duration]uint64{0: 3 * growth, time.Millisecond: 3} {
		l := load{window: h}
		l.checked(3*h.seats, time.Second, time.Second, backlog)
		l.window.over(1, 100, false)
		if l.window.tally != h.tally+want {
			t.Errorf("after three tallies' reports and with a backlog of %v, the window is %d", backlog, l.window.tally)
		}
	}
}

func TestTheWindowWaitsForTheReportsOfHospitalsThatHaveCommitted(t *testing.T) {
	var h window
	for range 100 {
		h.advance(nil, 0, false)
	}
	h.seats, h.committed = 200, 600
	for range 2 * restingReviews {
		h.over(1, 100, false)
	}
	if h.tally != windowReports/200 {
		t.Errorf("just after three tallies' commitments, the window is %d", h.tally)
	}
	for range 2 * restingReviews {
		h.over(1, 100, false)
	}
	if h.tally == windowReports/200 {
		t.Error("reports that never come hold the window for good")
	}
}

func TestTheCloseOfALargeFinalLeavesTheWindowNearItsQueue(t *testing.T) {
	var h window
	h.advance(nil, 10, true)
	h.advance([]uint64{11, 12, 13}, 10_000, true)
	if h.tally > 10_000+3*leastWindow {
		t.Errorf("the window is %d, so it holds nothing back for thousands of submissions", h.tally)
	}
}

func TestAWaitForAnAbsentHospitalHoldsNoOtherBack(t *testing.T) {
	h := window{seats: 40}
	const perReview, stuckAt = 3, 200 // the peak of a rush, and then a minute without a seal
	for review := uint64(1); review < stuckAt+240; review++ {
		h.checked = growth * perReview * (h.seats - 1)
		h.over(min(review, stuckAt)*perReview, (review+8)*perReview, false)
		if next := (review + 9) * perReview; review > 8 && h.tally < next {
			t.Fatalf("at review %d the window is %d, and tally %d comes before the next", review, h.tally, next)
		}
	}
}

func TestOnlyAFullQueueTurnsSubmissionsAway(t *testing.T) {
	for _, c := range []struct {
		what          string
		starved, busy bool
		panels        map[string]int
	}{
		{"a long queue on a machine with room", false, false, map[string]int{"ours": longestQueue - 1}},
		{"a long queue on a starved one", true, false, map[string]int{"ours": longestQueue - 1}},
		{"the longest queue", false, true, map[string]int{"ours": longestQueue}},
		{"another challenge's", true, false, map[string]int{"theirs": longestQueue}},
	} {
		l := &load{queue: longestQueue, panels: c.panels, waited: time.Hour}
		l.checked(1, 2*time.Second, 3*time.Second, 0)
		if c.starved {
			l.checked(1, time.Millisecond, time.Minute, 0)
		}
		if retry := link.RetryAfter(l.room("ours")); retry > 0 != c.busy || retry > longestRetry {
			t.Errorf("%s: try again in %v", c.what, retry)
		}
		if own, most := l.slack(); own > 0 != c.starved || most != longestSlack {
			t.Errorf("%s: a slack of %v, of at most %v", c.what, own, most)
		}
	}
}

func TestAStandingQueueStarvesAMemberWhoseChecksHaveWholeCores(t *testing.T) {
	for backlog, want := range map[time.Duration]bool{standingQueue / 2: false, 2 * standingQueue: true} {
		var l load
		l.checked(maxBatch, time.Second, time.Second, backlog)
		if l.isStarved() != want {
			t.Errorf("with a backlog of %v, starved is %v", backlog, !want)
		}
	}
}

func TestAMemberIsBusyAsCheckingTakesMoreOfItsCores(t *testing.T) {
	for threads, want := range map[float64]bool{1.2: false, 2: true} {
		synctest.Test(t, func(t *testing.T) {
			var l load
			for range 200 {
				time.Sleep(100 * time.Millisecond)
				took := time.Duration(threads * float64(100*time.Millisecond))
				l.checked(1, took, took, 0)
			}
			if got := l.isBusy(4); got != want {
				t.Errorf("with %v threads checking, busy is %v", threads, got)
			}
			time.Sleep(10 * time.Second)
			if l.isBusy(4) {
				t.Error("it stays busy with nothing to do")
			}
		})
	}
}

func TestAThirdOfACoreStarvesAMemberOnlyWhileTalliesQueue(t *testing.T) {
	for waited, want := range map[time.Duration]bool{0: false, time.Hour: true} {
		l := &load{waited: waited}
		l.checked(1, time.Second, 3*time.Second, 0)
		if l.isStarved() != want {
			t.Errorf("after a wait of %v, starved is %v", waited, !want)
		}
	}
}
