package member

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// backlog returns a consortium of five hospitals with so many tallies collecting.
func backlog(tallies int) *lt.Consortium {
	c := lt.New(4)
	var teams []string
	for i := range tallies/ledger.DailyQuota + 1 {
		teams = append(teams, fmt.Sprint("team", i))
	}
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 5), teams...)
	vouch := &wire.Vouch{ClockMs: c.At.TimeMs}
	for i := range tallies {
		signed := c.Submission(teams[i/ledger.DailyQuota], "sepsis", fmt.Sprint(i), ledger.Day(c.At.TimeMs+lt.StepMs))
		vouch.Offers = append(vouch.Offers, &wire.OfferRef{Submission: signed})
	}
	c.Accept(c.Vouches(c.Quorum(), vouch)...)
	return c
}

// replicaOf returns a member that has only a replica, and a function that brings that up to c's height.
func replicaOf(t *testing.T, c *lt.Consortium) (m *member, catchUp func()) {
	db, peers := lt.Must(statedb.Open(t.TempDir())), mesh.New(c.Member(0), link.Routes{}, joined(nil))
	m = &member{life: t.Context(), log: slog.New(slog.DiscardHandler), limits: newLimits(12)}
	m.replica = lt.Must(replica.Open(replica.Config{DB: db, Key: c.Member(0), Trust: c.Trust, Peers: peers, Committed: func(*wire.Block, []error) {}}))
	t.Cleanup(func() { m.replica.Close(); peers.Close(); db.Close() })
	catchUp = func() {
		for _, block := range c.Blocks[m.replica.Head().Height:] {
			lt.Must(m.replica.Execute(block))
			lt.Must(0, m.replica.Commit())
		}
		for _, id := range c.Quorum()[1:] {
			m.replica.Endorsed(id, &wire.SignedCheckpoint{Checkpoint: c.At, Signature: checkpoint.Sign(c.Member(id), c.At)})
		}
	}
	catchUp()
	return m, catchUp
}

// taken returns how often a step has been taken in this process.
func taken(step string) int {
	for _, family := range lt.Must(prometheus.DefaultGatherer.Gather()) {
		for _, metric := range family.Metric {
			if family.GetName() == "tallyboard_member_step_seconds" && metric.Label[0].GetValue() == step {
				return int(metric.Histogram.GetSampleCount())
			}
		}
	}
	return 0
}

func TestABlockCostsNothingForThoseWhoWaitForOtherTallies(t *testing.T) {
	const clients, blocks = 30, 60
	c := backlog(clients)
	m, catchUp := replicaOf(t, c)
	mux := http.NewServeMux()
	mux.Handle(wireconnect.NewPublicServiceHandler(publicAPI{m}))
	server := httptest.NewServer(mux)
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	before, began := taken("watch"), time.Now()
	var streams []*connect.ServerStreamForClient[wire.StateProof]
	for number := range uint64(clients) {
		query := &wire.Query{About: &wire.Query_Tally{Tally: number + 1}}
		stream := lt.Must(wireconnect.NewPublicServiceClient(server.Client(), server.URL).Watch(ctx, &wire.ReadRequest{Query: query}))
		if streams = append(streams, stream); !stream.Receive() {
			t.Fatal(stream.Err())
		}
	}
	for i := range uint64(blocks) {
		c.Block(c.Vouch(1, &wire.Vouch{Reports: []*wire.ReportRef{lt.MadeUp(2+i/5, uint32(i%5), "")}}))
		catchUp()
		time.Sleep(5 * time.Millisecond) // so that a stream which wakes for every block has time to
	}
	// Each looks when it starts, and then for progress at most once a second.
	if looks, allowed := taken("watch")-before, clients*(2+int(time.Since(began).Seconds())); looks > allowed {
		t.Errorf("%d clients looked at the ledger %d times in %d blocks, and may %d", clients, looks, blocks, allowed)
	}

	c.Collect(1)
	catchUp()
	for verifier := checkpoint.NewVerifier(c.Trust); streams[0].Receive(); {
		at, state, err := verifier.StateProof(streams[0].Msg())
		if lt.Must(ledger.NewView(lt.Must(at, err), state).Tally(1)).Seal != nil {
			return
		}
	}
	t.Errorf("the seal never came: %v", streams[0].Err())
}

func TestReviewsCostNoMoreForALongerQueue(t *testing.T) {
	const reviews = 40
	for _, tallies := range []int{reviewTallies, 10 * reviewTallies} {
		c := backlog(tallies)
		m, _ := replicaOf(t, c)
		r, agenda := &reviewer{member: m}, lt.Must(c.View().Agenda())
		reads, seen := 0, map[string]bool{}
		for range reviews {
			state := merkle.NewRecorder(merkle.New(c.Store))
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
	c := backlog(10 * leastWindow)
	l := new(load)
	for _, want := range []uint64{leastWindow, 11 * leastWindow} {
		l.checked(0, time.Minute)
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

func TestAStarvedMemberKeepsHospitalsToTheOldestTallies(t *testing.T) {
	for _, queue := range []uint64{100, 2000} {
		var h window
		for review := range uint64(400) { // one seal a second
			oldest := 1 + review/4
			if h.over(oldest, oldest+queue, true); h.tally < oldest+leastWindow-1 || h.tally > oldest+3*leastWindow {
				t.Fatalf("with %d tallies from %d on, the window is %d", queue, oldest, h.tally)
			}
		}
		for range 400 {
			h.over(100, queue+100, false)
		}
		if h.tally < queue+100 {
			t.Errorf("long after the member was starved, the window is still %d of %d", h.tally, queue+100)
		}
	}
}

func TestAWaitForAnAbsentHospitalHoldsNoOtherBack(t *testing.T) {
	var h window
	const perReview, stuckAt = 3, 200 // the peak of a rush, and then a minute without a seal
	for review := uint64(1); review < stuckAt+240; review++ {
		h.over(min(review, stuckAt)*perReview, (review+8)*perReview, false)
		if next := (review + 9) * perReview; review > speedUpFor && h.tally < next {
			t.Fatalf("at review %d the window is %d, and tally %d comes before the next", review, h.tally, next)
		}
	}
}

func TestOnlyAFullQueueTurnsSubmissionsAway(t *testing.T) {
	for _, c := range []struct {
		what               string
		starved, teamWaits bool
		queue              int
		panels             map[string]int
		busy               bool
	}{
		{"a long queue on a machine with room", false, true, longestQueue - 1, nil, false},
		{"a short queue on a starved one", true, true, starvedQueue - 1, nil, false},
		{"a team that is in the queue already", true, true, starvedQueue, nil, true},
		{"a team that is not", true, false, starvedQueue, nil, false},
		{"any team, in the end", true, false, 2 * starvedQueue, nil, true},
		{"the longest queue", false, false, longestQueue, map[string]int{"ours": longestQueue}, true},
		{"another challenge's", false, true, longestQueue, map[string]int{"theirs": longestQueue}, false},
	} {
		l := &load{queue: c.queue, panels: c.panels, waited: time.Hour}
		if l.checked(time.Second, 3*time.Second); c.starved {
			l.checked(time.Millisecond, time.Minute)
		}
		if retry := link.RetryAfter(l.room("ours", c.teamWaits)); retry > 0 != c.busy || retry > longestRetry {
			t.Errorf("%s: try again in %v", c.what, retry)
		}
		if own, most := l.slack(); own > 0 != c.starved || most != longestSlack {
			t.Errorf("%s: a slack of %v, of at most %v", c.what, own, most)
		}
	}
}
