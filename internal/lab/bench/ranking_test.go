package bench

import (
	"encoding/hex"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/lab/checker"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// name has the board rank on the first so many hospitals, from a time on.
func (s *scene) name(hospitals uint32, from time.Duration) {
	v, panel, base := state.NewView(&wire.Checkpoint{Rules: version.Rules}, new(merkletree.Memory)), new(wire.Panel), &wire.Base{Epoch: uint32(len(s.bases[""]) + 1)}
	for _, name := range s.hospitals {
		panel.Seats = append(panel.Seats, &wire.Seat{Hospital: name, Records: 1})
	}
	for seat := range hospitals {
		base.Seats = append(base.Seats, seat)
	}
	state.Panels.Put(v, "c/test", panel)
	state.Epochs.Put(v, "c/test", &wire.Epochs{Ranked: base})
	s.noteBase("", lt.Must(board.BaseOf(v, "c")), from)
}

func TestANewBestWaitsUntilItOrABetterModelIsOnTheBase(t *testing.T) {
	type model struct {
		accuracy  float64
		hospitals int
		again     time.Duration // when it has a score over all ten, if ever
	}
	endless := Figure(math.Inf(1))
	for name, c := range map[string]struct {
		models  [3]model // which are due at 0, and published at 3 s
		narrows time.Duration
		want    waits
	}{
		"at once, and a worse one does not count": {models: [3]model{{0.7, 10, 0}, {0.6, 5, 0}, {0.8, 10, 0}}, want: waits{3, 3}},
		"by a second score":                       {models: [3]model{{0.7, 10, 0}, {0.8, 5, 20 * time.Second}, {0.1, 10, 0}}, want: waits{3, 20}},
		"by a better model":                       {models: [3]model{{0.7, 5, 0}, {0.8, 10, 0}, {0.9, 5, 0}}, want: waits{3, 3, endless}},
		"by a new base":                           {models: [3]model{{0.7, 10, 0}, {0.8, 5, 0}, {0.9, 6, 40 * time.Second}}, narrows: 30 * time.Second, want: waits{3, 30, endless}},
	} {
		s := newScene(t)
		s.boards, s.bases = map[string]*board.Board{"": {RankBy: "accuracy"}}, map[string][]namedBase{}
		s.name(10, 0)
		if c.narrows > 0 {
			s.name(5, c.narrows)
		}
		for i, m := range c.models {
			a := s.attempts[i]
			a.Due, a.submission = 0, hex.EncodeToString([]byte{byte(i)})
			first := &score.Score{Submission: a.submission, Hospitals: s.hospitals[:m.hospitals], Records: uint64(m.hospitals), Published: s.record.Start}
			first.Metrics.Accuracy = &m.accuracy
			s.publish(i, first)
			if second := *first; m.again > 0 {
				second.Submission, second.Hospitals, second.Records, second.Published = hex.EncodeToString(state.RescoreID([]byte{byte(i)})), s.hospitals, 10, s.record.Start.Add(m.again)
				s.shown.add(&second)
			}
		}
		if got := slices.Sorted(slices.Values(s.rankWaits())); !slices.Equal(got, c.want) {
			t.Errorf("%s: the waits are %v, and not %v", name, got, c.want)
		}
	}
}

// The load ends with another team's score, at 30 s. The other two models are one team's, and only the second can be its best.
func TestATeamIsInTheOneRankingIfItsBestIsAtTheEndOfTheLoad(t *testing.T) {
	for name, c := range map[string]struct {
		accuracy       float64 // of the second model, whose first score is over five hospitals
		again, narrows time.Duration
		isLost         bool
		want           Figure
	}{
		"only a worse model is apart": {accuracy: 0.6, want: 1},
		"its best is":                 {accuracy: 0.8, want: 0.5},
		"until a second score":        {accuracy: 0.8, again: 20 * time.Second, want: 1},
		"which comes too late":        {accuracy: 0.8, again: 40 * time.Second, want: 0.5},
		"the base has moved on":       {accuracy: 0.6, narrows: 20 * time.Second, want: 0},
		"or moves only later":         {accuracy: 0.6, narrows: 40 * time.Second, want: 1},
		"a model was never scored":    {accuracy: 0.6, isLost: true, want: 0.5},
	} {
		s := newScene(t)
		s.boards, s.bases = map[string]*board.Board{"": {RankBy: "accuracy"}}, map[string][]namedBase{}
		s.name(10, 0)
		if c.narrows > 0 {
			s.name(5, c.narrows)
		}
		for i, accuracy := range []float64{0.7, c.accuracy, 0.7} {
			hospitals := 10 - 5*(i%2)
			s.attempts[i].submission = hex.EncodeToString([]byte{byte(i)})
			first := &score.Score{Submission: s.attempts[i].submission, Hospitals: s.hospitals[:hospitals], Records: uint64(hospitals), Published: s.record.Start}
			first.Metrics.Accuracy = &accuracy
			s.publish(i, first)
		}
		s.attempts[2].team, s.attempts[2].published = "other", 30*time.Second
		if second := *s.attempts[1].score; c.again > 0 {
			second.Submission, second.Hospitals, second.Records, second.Published = hex.EncodeToString(state.RescoreID([]byte{1})), s.hospitals, 10, s.record.Start.Add(c.again)
			s.shown.add(&second)
		}
		if c.isLost {
			s.attempts[1].score = nil
		}
		if got := s.teamsRanked(); got != c.want {
			t.Errorf("%s: the share is %v, and not %v", name, got, c.want)
		}
	}
}

func TestOnlyAHospitalThatWasDownAndIsLeftOutIsNotReachable(t *testing.T) {
	s := newScene(t)
	a, at := s.attempts[0], func(seconds time.Duration) time.Time { return s.record.Start.Add(seconds * time.Second) }
	a.Due = 10 * time.Second
	s.record.Schedule.Faults = []checker.Fault{
		{Node: s.hospitals[0], Do: workload.Kill, From: at(5), To: at(15)}, // and was waited for
		{Node: s.hospitals[6], Do: workload.Slow, From: at(5), To: at(15)},
		{Node: s.hospitals[7], Do: workload.Kill, From: at(1), To: at(9)},
		{Node: s.hospitals[8], Do: workload.Cut, From: at(5), To: at(15)},
		{Node: s.hospitals[8], Do: workload.Cut, From: at(20), To: at(25)},
	}
	if got, want := s.reachable(s.plan, a, []int{0, 1, 2, 3, 4}), s.plan.Hospitals.Records-s.plan.TestRecords[8]; got != want {
		t.Errorf("%d records are reachable, and not %d", got, want)
	}
}
