package hospital

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The ledger would ask for none of these, unless the operator's newest settings have not reached it.
func TestAHospitalChecksARoundForItself(t *testing.T) {
	allowed := Training{Teams: []string{"ada"}, Epsilon: 1, Delta: 1e-6}
	budget := must(allowed.policy()).Budget
	for want, c := range map[string]struct {
		settings    Training
		cost, spent uint64
		weights     []int64
	}{
		"":                          {allowed, 1, budget, nil},
		string(ledger.OverBudget):   {allowed, 1, budget + 1, nil},
		string(ledger.NeedsNoise):   {allowed, 0, 0, nil},
		string(ledger.NotListed):    {Training{Teams: []string{"bob"}, AllowExactSums: true}, 0, 0, nil},
		"not for its job's weights": {allowed, 1, 0, []int64{1}},
	} {
		const panel = "first/training"
		j := &task{hospital: &hospital{duties: new(latest[*duties]), seats: new(latest[seats])}}
		j.duties.set(&duties{record: &wire.Hospital{Duties: []*wire.Duty{{Panel: panel, Spent: c.spent}}}})
		j.seats.set(seats{panel: {frozen: true, policy: must(c.settings.policy())}})
		j.form.Job = &wire.Job{Id: wire.Hash(nil), Team: "ada", Spec: &wire.JobSpec{RoundCost: c.cost}, Weights: c.weights}
		j.form.Tally = &wire.Tally{Panel: panel, Id: ledger.RoundID(j.form.Job.Id, 0, nil)}
		if err := j.checkRound(); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestBadPoliciesAreRefused(t *testing.T) {
	for _, settings := range []Training{
		{Teams: []string{AnyTeam}},
		{Teams: []string{AnyTeam}, Epsilon: 1},
		{Teams: []string{"Not a name"}, AllowExactSums: true},
		{Jobs: []string{"abcd"}, AllowExactSums: true},
	} {
		if _, err := settings.policy(); err == nil {
			t.Errorf("%+v was accepted", settings)
		}
	}
}

func TestScoringGoesBeforeAnOlderRound(t *testing.T) {
	spec := testSpec("first")
	round := firstTurn(&wire.Tally{Job: wire.Hash(nil), Saved: new(wire.Moment)}, spec, 0)
	if score := firstTurn(&wire.Tally{Saved: &wire.Moment{TimeMs: int64(spec.StallMs / 4)}}, spec, 0); !score.due.Before(round.due) {
		t.Error("the round goes first")
	}
}
