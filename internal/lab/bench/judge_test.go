package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/lab/checker"
	"github.com/tallyboard/tallyboard/internal/lab/clear"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/player"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// A scene is the history of a good run, for a test to spoil: ten hospitals, and three scores on all of them.
type scene struct {
	*history
	t     *testing.T
	plan  *workload.Plan
	world *synth.World
}

// setting is shared, since the models take a while to learn.
var setting = sync.OnceValues(func() (*workload.Plan, *synth.World) {
	plan, err := workload.Draw(&workload.Workload{
		Name: "scene", Members: 4, Threshold: 3,
		Hospitals:  workload.Hospitals{Count: 10, Records: 200},
		Teams:      workload.Teams{Count: 1},
		Challenges: []workload.Challenge{{Name: "c", Share: 1, Classes: 2, Features: 2, Ciphertexts: 8, MinHospitals: 5}},
		Models:     []workload.Model{{Kind: workload.Linear, Share: 1}},
		Phases:     []workload.Phase{{Submissions: 3}},
	})
	if err != nil {
		panic(err)
	}
	return plan, synth.New(plan)
})

func newScene(t *testing.T) *scene {
	plan, world := setting()
	s := &scene{t: t, plan: plan, world: world}
	s.history = &history{hospitals: local.Names("hospital", 10), board: map[string]*score.Score{}}
	s.record = &checker.History{Genesis: new(wire.Genesis), Start: time.Now(), End: time.Now().Add(time.Hour)}
	for i, arrival := range plan.Arrivals {
		s.attempts = append(s.attempts, &attempt{
			Arrival: arrival, submission: fmt.Sprint(i), confirmation: new(client.Status),
			sent: 1, saved: time.Second, sealed: 2 * time.Second, published: 3 * time.Second, fetched: 4 * time.Second, checked: 5 * time.Second,
		})
		s.publish(i, s.trueScore(i, 10))
	}
	return s
}

// models saves learning them again for each scene.
var models = sync.OnceValue(func() [][]byte {
	_, world := setting()
	return [][]byte{world.Model(0), world.Model(1), world.Model(2)}
})

// trueScore covers the first so many hospitals.
func (s *scene) trueScore(arrival, hospitals int) *score.Score {
	var sets []*records.Set
	for i := range hospitals {
		sets = append(sets, s.world.TestSet(0, i))
	}
	result, err := clear.Count(models()[arrival], sets, 2)
	if err != nil {
		s.t.Fatal(err)
	}
	rows := slices.Collect(slices.Chunk(result.Counts, 2))
	return &score.Score{Submission: fmt.Sprint(arrival), Hospitals: slices.Clone(s.hospitals[:hospitals]), Result: score.Result{Counted: score.Counted{Matrix: rows[:2], Histogram: rows[2:]}}}
}

// publish makes this the only score that the arrival ever had.
func (s *scene) publish(arrival int, only *score.Score) {
	a := s.attempts[arrival]
	a.score, a.final, s.board[a.submission] = only, &client.Status{Score: only}, only
	delete(s.shown.versions, a.submission)
	s.shown.add(only)
}

// unsave makes the arrival one that was sent and never saved.
func (s *scene) unsave(arrival int, expect workload.Outcome, refusal *wire.Refusal) {
	a := s.attempts[arrival]
	*a = attempt{Arrival: a.Arrival, submission: a.submission, sent: 1, refusal: refusal}
	a.Expect = expect
	delete(s.shown.versions, a.submission)
}

func (s *scene) report() *Report {
	v, err := judge(s.history, func(questions []player.Question) ([][]clear.Result, error) {
		layout := &player.Layout{Machines: []player.Machine{{Host: "small"}, {Host: "large", Cores: 2}}}
		small, smallErr := player.Answer(s.t.Context(), s.plan, s.world, layout.QuestionsFor("small", questions))
		large, largeErr := player.Answer(s.t.Context(), s.plan, s.world, layout.QuestionsFor("large", questions))
		return [][]clear.Result{small, large}, errors.Join(smallErr, largeErr)
	})
	if err != nil {
		s.t.Fatal(err)
	}
	return newReport(s.plan, s.history, new(cost), v)
}

func TestEachDefectIsFound(t *testing.T) {
	overQuota := &wire.Refusal{Reason: wire.Reason_REASON_QUOTA}
	for name, c := range map[string]struct {
		spoil       func(*scene)
		wrong, lost int
		broken      string
	}{
		"nothing":                     {spoil: func(*scene) {}},
		"a whole cell left out":       {spoil: func(s *scene) { s.publish(0, s.trueScore(0, 5)) }},
		"a due refusal":               {spoil: func(s *scene) { s.unsave(0, workload.RefusedOverQuota, overQuota) }},
		"unknown before it was saved": {spoil: func(s *scene) { s.reads = []*read{{absent: true, answered: time.Minute}} }},

		"a count off by one":       {spoil: func(s *scene) { s.attempts[0].score.Matrix[1][1]++ }, wrong: 1},
		"a bin off by one":         {spoil: func(s *scene) { s.attempts[0].score.Histogram[1][1]++ }, wrong: 1},
		"no histogram":             {spoil: func(s *scene) { s.attempts[0].score.Histogram = nil }, wrong: 1},
		"a proof that nobody made": {spoil: func(s *scene) { s.attempts[0].score.InferenceProved = true }, wrong: 1},
		"another team's":           {spoil: func(s *scene) { s.attempts[0].score.Team = "other" }, wrong: 1},
		"another model's":          {spoil: func(s *scene) { s.attempts[0].score.Model = "other" }, wrong: 1},
		"more summed than named":   {spoil: func(s *scene) { s.attempts[0].score.Hospitals = s.hospitals[:5] }, wrong: 1},
		"a hospital named twice":   {spoil: func(s *scene) { s.attempts[0].score.Hospitals = append(s.hospitals[:10:10], s.hospitals[0]) }, wrong: 1},
		"wrong, and its team never saw it": {spoil: func(s *scene) {
			s.attempts[0].score.Matrix[0][0]++
			s.attempts[0].score = nil
		}, wrong: 1},

		"saved, then gone":         {spoil: func(s *scene) { s.attempts[0].final = nil }, lost: 1},
		"saved, then moved":        {spoil: func(s *scene) { s.attempts[0].final.Tally++ }, lost: 1},
		"scored, then not":         {spoil: func(s *scene) { s.attempts[0].final.Score = nil }, lost: 1},
		"gone from the board":      {spoil: func(s *scene) { delete(s.board, "0") }, lost: 1},
		"another score at the end": {spoil: func(s *scene) { s.attempts[0].final.Score = s.trueScore(0, 5) }, lost: 1},
		"another score on the way": {spoil: func(s *scene) { s.shown.add(s.trueScore(0, 5)) }, lost: 1},

		"malformed, and scored": {spoil: func(s *scene) { s.attempts[0].Expect = workload.RefusedMalformed }, wrong: 1},
		"unknown once saved": {spoil: func(s *scene) {
			s.reads = []*read{{Read: workload.Read{Due: time.Minute}, answered: time.Minute, absent: true}}
		}, broken: "knew nothing of it"},
		"a player's finding": {spoil: func(s *scene) { s.found(checker.NoCrash, "member-1 has stopped") }, broken: "promise 22: member-1"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			c.spoil(s)
			r := s.report()
			broken := strings.Join(r.PromisesBroken, "\n")
			if r.Wrong != c.wrong || r.Lost != c.lost || !strings.Contains(broken, c.broken) || (broken == "") != (c.broken == "") {
				t.Errorf("got %+v, want wrong %d, lost %d, broken %q", r.verdict, c.wrong, c.lost, c.broken)
			}
			if good := c.wrong+c.lost == 0 && c.broken == ""; good != (r.Err() == nil) {
				t.Errorf("the run's error is %v", r.Err())
			}
		})
	}
}

func TestAScoreThatWasShownAtItsSealIsLostUnlessTheLedgerPublishesIt(t *testing.T) {
	for name, spoil := range map[string]func(*history, *attempt){
		"nothing":                   nil,
		"it is never published":     func(h *history, _ *attempt) { h.record.Ledger.Tallies[1].Result = nil },
		"its tally is gone":         func(h *history, _ *attempt) { h.record.Ledger.Tallies = h.record.Ledger.Tallies[:1] },
		"the ledger cannot be read": func(h *history, _ *attempt) { h.record.Ledger = nil },
		"its seal was undone":       func(_ *history, a *attempt) { a.final.Stage = ledger.Collecting },
		"it had been published":     func(h *history, _ *attempt) { h.shown.add(&score.Score{Submission: "2"}) },
		"it was shown in two ways":  func(h *history, _ *attempt) { h.shown.addProved(&score.Score{Submission: "2", Team: "other"}) },
	} {
		a := &attempt{submission: "2", confirmation: &client.Status{Tally: 2}, final: &client.Status{Tally: 2, Stage: ledger.Decrypting}}
		tallies := []*wire.Tally{{Number: 1, Result: new(wire.Result)}, {Number: 2, Result: new(wire.Result)}}
		h := &history{record: &checker.History{Ledger: &checker.Ledger{Tallies: tallies}}}
		h.shown.addProved(&score.Score{Submission: "2"})
		if spoil != nil {
			spoil(h, a)
		}
		if err := h.checkKept(a); (err == nil) != (spoil == nil) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestOnlyAnArrivalThatShouldBeScoredHasAnEndlessWait(t *testing.T) {
	refusal := &wire.Refusal{Reason: wire.Reason_REASON_QUOTA}
	for _, c := range []struct {
		expect  workload.Outcome
		refusal *wire.Refusal
		counts  string
		waits   string
	}{
		{workload.RefusedOverQuota, refusal, `"refused":1,"scored":2,"pending":0`, `"wait_p50_s":5,"wait_p99_s":5,"wait_max_s":5,"wait_p99_last_minute_s":5,"drained_after_faults_s":0,"saved_p99_s":1`},
		{workload.Scored, refusal, `"refused":1,"scored":2,"pending":0`, `"wait_p50_s":5,"wait_p99_s":null,"wait_max_s":null,"wait_p99_last_minute_s":null,"drained_after_faults_s":0,"saved_p99_s":null`},
		{workload.Scored, nil, `"refused":0,"scored":2,"pending":1`, `"wait_p50_s":5,"wait_p99_s":null,"wait_max_s":null,"wait_p99_last_minute_s":null,"drained_after_faults_s":0,"saved_p99_s":null`},
	} {
		s := newScene(t)
		s.unsave(0, c.expect, c.refusal)
		line, err := json.Marshal(s.report())
		if err != nil || !strings.Contains(string(line), c.counts) || !strings.Contains(string(line), c.waits) {
			t.Errorf("got %s, %v; want %s and %s", line, err, c.counts, c.waits)
		}
	}
}

func TestASubmissionThatWasSetAsideHasAnEndlessWait(t *testing.T) {
	s := newScene(t)
	a := s.attempts[0]
	a.score, a.final.Score, a.checked, a.trouble = nil, nil, 0, state.WasSetAside(1, wire.Grounds_GROUNDS_OVERRUN)
	delete(s.shown.versions, a.submission)
	line, err := json.Marshal(s.report())
	for _, want := range []string{`"pending":1`, `"lost":0`, `"wait_max_s":null`} {
		if err != nil || !strings.Contains(string(line), want) {
			t.Errorf("got %s, %v; want %s", line, err, want)
		}
	}
}

func TestAWaitRunsFromWhenItWasDue(t *testing.T) {
	s := newScene(t)
	for _, a := range s.attempts {
		a.Due, a.sent = time.Second/4, time.Second/2
	}
	if r := s.report(); r.WaitMax != 4.75 || r.SavedP99 != 0.75 {
		t.Errorf("got a wait of %v s, and saved after %v s", r.WaitMax, r.SavedP99)
	}
}

func TestDrainingEndsAtTheFirstMomentWithNothingWaiting(t *testing.T) {
	at := func(due, answered time.Duration) *attempt {
		return &attempt{Arrival: workload.Arrival{Due: due * time.Second}, checked: answered * time.Second}
	}
	h := &history{attempts: []*attempt{at(1, 2), at(3, 12), at(11, 15), at(16, 0)}}
	for from, want := range map[time.Duration]string{2: "0 s", 10: "5 s", 15: "0 s", 20: "endless"} {
		if got := h.drainedAfter(from*time.Second).show(0, " s"); got != want {
			t.Errorf("after %d s: got %s, want %s", from, got, want)
		}
	}
}

func TestPercentilesRoundUp(t *testing.T) {
	var w waits
	for i := 101; i > 0; i-- {
		w = append(w, Figure(i))
	}
	if got := []Figure{w.percentile(50), w.percentile(99), w[1:].percentile(99), w.percentile(100)}; !slices.Equal(got, []Figure{51, 100, 99, 101}) {
		t.Error(got)
	}
}

func TestARunStaysClearOfMidnight(t *testing.T) {
	midnight := time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC)
	for now, want := range map[time.Duration]time.Duration{
		-2 * time.Minute:  -2 * time.Minute,
		-65 * time.Second: 10 * time.Second,
		-time.Second:      10 * time.Second,
		time.Second:       10 * time.Second,
		time.Minute:       time.Minute,
	} {
		if got, err := startWithinOneDay(midnight.Add(now), time.Minute); err != nil || got.Sub(midnight) != want {
			t.Errorf("at %v from midnight: got %v, %v; want %v", now, got, err, want)
		}
	}
	if _, err := startWithinOneDay(midnight, 24*time.Hour); err == nil {
		t.Error("a run of a whole day was allowed")
	}
}
