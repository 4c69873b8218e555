package coordinator

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestUnwanted(t *testing.T) {
	panel := form.TestPanel("first")
	form := form.Form{Spec: ht.Spec("first")}
	ready := &enrolment.Seat{Frozen: true}
	for name, c := range map[string]struct {
		duty   *wire.Duty
		seat   *enrolment.Seat
		stages []worker.Stage // of the tasks on tallies 1, 2 and so on
		want   []uint64
	}{
		"sealed":                  {&wire.Duty{Owed: []uint64{2}}, ready, []worker.Stage{worker.Delivering, worker.Waiting, worker.Running}, []uint64{1, 3}},
		"not read since opening":  {&wire.Duty{Owed: []uint64{1}}, new(enrolment.Seat), []worker.Stage{worker.Running}, []uint64{1}},
		"records gone":            {&wire.Duty{Owed: []uint64{1}}, nil, []worker.Stage{worker.Running}, []uint64{1}},
		"stalled, furthest":       {&wire.Duty{IdleMs: 60_000, IdleProposers: []uint32{0, 1}}, ready, []worker.Stage{worker.Running, worker.Delivering, worker.Waiting}, []uint64{1, 3}},
		"stalled, first running":  {&wire.Duty{Barred: true, Owed: []uint64{3}}, ready, []worker.Stage{worker.Running, worker.Running, worker.Waiting}, []uint64{2}},
		"stalled, none under way": {&wire.Duty{Barred: true}, ready, []worker.Stage{worker.Waiting, worker.Waiting}, []uint64{1}},
		"stalled, of no more use": {&wire.Duty{Barred: true, Delivered: 1}, ready, []worker.Stage{worker.Delivering, worker.Finished, worker.Waiting}, []uint64{1, 2}},
	} {
		c.duty.Panel = panel
		d := &duties.State{Record: &wire.Hospital{Duties: []*wire.Duty{c.duty}}, Owed: map[uint64]*wire.Tally{}}
		tasks := map[uint64]*assignment{}
		for i, stage := range c.stages {
			j, number := &assignment{form: form}, uint64(i+1)
			j.form.Tally, tasks[number] = &wire.Tally{Number: number, Panel: panel}, j
			j.Reach(stage)
			if slices.Contains(c.duty.Owed, number) {
				d.Owed[number] = j.form.Tally
			}
		}
		var got []uint64
		for _, j := range unwanted(tasks, d, enrolment.Seats{panel: c.seat}, 1) {
			got = append(got, j.form.Tally.Number)
		}
		slices.Sort(got)
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: dropped %v, want %v", name, got, c.want)
		}
	}
}

func TestARoundThatIsWithdrawnFromIsNotDelivered(t *testing.T) {
	panel := form.TrainingPanel("sepsis")
	round := &assignment{form: form.Form{Tally: &wire.Tally{Number: 1, Panel: panel}, Job: &wire.Job{Team: "owls", Spec: new(wire.JobSpec)}}}
	round.Reach(worker.Delivering)
	asked := &duties.State{Record: &wire.Hospital{Duties: []*wire.Duty{{Panel: panel}}}, Owed: map[uint64]*wire.Tally{1: round.form.Tally}}
	for team, want := range map[string]int{"owls": 0, "larks": 1} {
		now := enrolment.Seats{panel: {Frozen: true, Policy: &wire.Policy{Teams: []string{team}, ExactSums: true}}}
		if dropped := unwanted(map[uint64]*assignment{1: round}, asked, now, 1); len(dropped) != want {
			t.Errorf("with a policy for %s, %d rounds are dropped", team, len(dropped))
		}
	}
}

func TestAHospitalKeepsToTheWindowButNeverLooksStalled(t *testing.T) {
	now := time.Now()
	f := &dispatcher{tasks: map[uint64]*assignment{}, started: now}
	ready := enrolment.Seats{"sepsis": {Frozen: true, Form: form.Form{Spec: &wire.ChallengeSpec{StallMs: 60_000}}}}
	d := &duties.State{Owed: map[uint64]*wire.Tally{}}
	for number := range uint64(1000) {
		d.Owed[number+1] = &wire.Tally{Panel: "sepsis"}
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
			f.tasks[number] = new(assignment)
		}
	}
}

func TestOnlyAClaimFromTheSandboxIsSentAsAnOverrun(t *testing.T) {
	var c claims
	asked := &duties.State{Record: new(wire.Hospital), Owed: map[uint64]*wire.Tally{}}
	for number := uint64(1); number <= 3; number++ {
		asked.Owed[number] = &wire.Tally{Number: number}
		c.add(claim{asked.Owed[number], number > 1})
	}
	if working, _ := c.unheard(asked); !slices.Equal(working.Failures, []uint64{1}) || !slices.Equal(working.Overruns, []uint64{2, 3}) {
		t.Errorf("it claims %v", working)
	}
}

func TestAReportThatHasAWithdrawnPatientIsCalledBackAndMadeAgain(t *testing.T) {
	wantOneRecall(t, []int{4}, []int{4, 9})
	panel := form.TestPanel("sepsis")
	before := enrolment.Seats{panel: {Frozen: true, Withdrawn: []int{4}}}
	c := &coordinator{Parts: Parts{Log: slog.New(slog.DiscardHandler), Seats: new(wait.Latest[enrolment.Seats])}}
	report := &assignment{coordinator: c, form: form.Form{Tally: &wire.Tally{Number: 1, Panel: panel}}}
	for want, withdrawn := range [][]int{{4}, {4, 9}} {
		now := enrolment.Seats{panel: {Frozen: true, Withdrawn: withdrawn}}
		if now.HasWithdrawals(before) != (want == 1) {
			t.Errorf("without %v, reports are called back: %t", withdrawn, want != 1)
		}
		c.ConfirmConsent = func() { c.Seats.Set(now) }
	}
	c.Seats.Set(before)
	if err := report.Deliver(t.Context(), &worker.Report{Withdrawn: []int{4}}); !errors.Is(err, worker.ErrWithdrawal) {
		t.Errorf("after a withdrawal that the node has yet to read, signing gives %v", err)
	}
}

// P780: anyone can see that one hospital's report is late, and by how long.
func TestAWithdrawalDoesNotStartARunOver(t *testing.T) {
	panel := form.TestPanel("sepsis")
	run := &assignment{form: form.Form{Tally: &wire.Tally{Number: 1, Panel: panel}}}
	run.Reach(worker.Running)
	asked := &duties.State{Record: &wire.Hospital{Duties: []*wire.Duty{{Panel: panel}}}, Owed: map[uint64]*wire.Tally{1: run.form.Tally}}
	now := enrolment.Seats{panel: {Frozen: true, Withdrawn: []int{4}}}
	if unwanted(map[uint64]*assignment{1: run}, asked, now, 1) != nil {
		t.Error("the run is dropped, so its report is late by as long as it had run")
	}
	if now.MayTakeBack(enrolment.Seats{panel: {Frozen: true}}) {
		t.Error("every stream is ended, which every member sees")
	}
}
