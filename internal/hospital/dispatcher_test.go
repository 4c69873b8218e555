package hospital

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestUnwanted(t *testing.T) {
	panel := ledger.TestPanel("first")
	form := ledger.Form{Spec: testSpec("first")}
	ready := &seat{frozen: true}
	for name, c := range map[string]struct {
		duty   *wire.Duty
		seat   *seat
		stages []stage // of the tasks on tallies 1, 2 and so on
		want   []uint64
	}{
		"sealed":                  {&wire.Duty{Owed: []uint64{2}}, ready, []stage{delivering, waiting, running}, []uint64{1, 3}},
		"not read since opening":  {&wire.Duty{Owed: []uint64{1}}, new(seat), []stage{running}, []uint64{1}},
		"records gone":            {&wire.Duty{Owed: []uint64{1}}, nil, []stage{running}, []uint64{1}},
		"stalled, furthest":       {&wire.Duty{IdleMs: 60_000, IdleProposers: []uint32{0, 1}}, ready, []stage{running, delivering, waiting}, []uint64{1, 3}},
		"stalled, first running":  {&wire.Duty{Barred: true, Owed: []uint64{3}}, ready, []stage{running, running, waiting}, []uint64{2}},
		"stalled, none under way": {&wire.Duty{Barred: true}, ready, []stage{waiting, waiting}, []uint64{1}},
		"stalled, of no more use": {&wire.Duty{Barred: true, Delivered: 1}, ready, []stage{delivering, finished, waiting}, []uint64{1, 2}},
	} {
		c.duty.Panel = panel
		d := &duties{record: &wire.Hospital{Duties: []*wire.Duty{c.duty}}, owed: map[uint64]*wire.Tally{}}
		tasks := map[uint64]*task{}
		for i, stage := range c.stages {
			j, number := &task{form: form}, uint64(i+1)
			j.form.Tally, tasks[number] = &wire.Tally{Number: number, Panel: panel}, j
			j.reach(stage)
			if slices.Contains(c.duty.Owed, number) {
				d.owed[number] = j.form.Tally
			}
		}
		var got []uint64
		for _, j := range unwanted(tasks, d, seats{panel: c.seat}, 1) {
			got = append(got, j.form.Tally.Number)
		}
		slices.Sort(got)
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: dropped %v, want %v", name, got, c.want)
		}
	}
}
