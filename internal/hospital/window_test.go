package hospital

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAHospitalKeepsToTheWindowButNeverLooksStalled(t *testing.T) {
	now := time.Now()
	f := &dispatcher{tasks: map[uint64]*task{}, started: now}
	ready := seats{"sepsis": {frozen: true, form: ledger.Form{Spec: &wire.ChallengeSpec{StallMs: 60_000}}}}
	d := &duties{owed: map[uint64]*wire.Tally{}}
	for number := range uint64(1000) {
		d.owed[number+1] = &wire.Tally{Panel: "sepsis"}
	}
	for _, c := range []struct {
		after  time.Duration
		window uint64
		want   []uint64
		rest   time.Duration
	}{
		{0, 3, []uint64{1, 2, 3}, 15 * time.Second},
		{14 * time.Second, 3, nil, time.Second},
		{time.Second, 3, []uint64{4}, 15 * time.Second},
		{time.Second, 6, []uint64{5, 6}, 15 * time.Second},
		{time.Hour, 0, []uint64{7}, 15 * time.Second},
	} {
		now = now.Add(c.after)
		numbers, rest := f.due(d, ready, c.window, now)
		if !slices.Equal(numbers, c.want) || rest != c.rest {
			t.Fatalf("got %v and a rest of %v, and want %v and %v", numbers, rest, c.want, c.rest)
		}
		for _, number := range numbers {
			f.tasks[number] = new(task)
		}
	}
}

func TestALiarCannotHoldAHospitalBack(t *testing.T) {
	var h window
	honest, liar := new(member), new(member)
	h.advise(honest, 40)
	h.advise(liar, 0)
	if tally, _ := h.get(); tally != 40 {
		t.Errorf("the window is %d", tally)
	}
	h.advise(liar, 1<<60)
	h.forget(liar)
	h.advise(honest, 41)
	if tally, _ := h.get(); tally != 41 {
		t.Errorf("once the liar is given up, the window is %d", tally)
	}
}
