package coordinator

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/hospital/duties"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The ledger would ask for none of these, unless the operator's newest settings have not reached it.
func TestAHospitalChecksARoundForItself(t *testing.T) {
	allowed := settings.Training{Teams: []string{"ada"}, Epsilon: 1, Delta: 1e-6}
	budget := lt.Must(allowed.Policy()).Budget
	for want, c := range map[string]struct {
		settings    settings.Training
		cost, spent uint64
		weights     []int64
	}{
		"":                          {allowed, 1, budget, nil},
		string(ledger.OverBudget):   {allowed, 1, budget + 1, nil},
		string(ledger.NeedsNoise):   {allowed, 0, 0, nil},
		string(ledger.NotListed):    {settings.Training{Teams: []string{"bob"}, AllowExactSums: true}, 0, 0, nil},
		"not for its job's weights": {allowed, 1, 0, []int64{1}},
	} {
		const panel = "first/training"
		j := &assignment{coordinator: &coordinator{Parts: Parts{Duties: new(wait.Latest[*duties.State]), Seats: new(wait.Latest[enrolment.Seats])}}}
		j.coordinator.Duties.Set(&duties.State{Record: &wire.Hospital{Duties: []*wire.Duty{{Panel: panel, Spent: c.spent}}}})
		j.coordinator.Seats.Set(enrolment.Seats{panel: {Frozen: true, Policy: lt.Must(c.settings.Policy())}})
		j.form.Job = &wire.Job{Id: wire.Hash(nil), Team: "ada", Spec: &wire.JobSpec{RoundCost: c.cost}, Weights: c.weights}
		j.form.Tally = &wire.Tally{Panel: panel, Id: state.RoundID(j.form.Job.Id, 0, nil)}
		if err := j.CheckRound(); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// The coordinator has no key and no link here, so it could not go on to send.
func TestNoReportIsSignedAfterAWithdrawal(t *testing.T) {
	const panel = "first/training"
	for want, now := range map[string]enrolment.Seats{"no longer allow": nil, string(ledger.NotListed): {panel: {Frozen: true}}} {
		c := &coordinator{Parts: Parts{Log: slog.New(slog.DiscardHandler), Duties: new(wait.Latest[*duties.State]), Seats: new(wait.Latest[enrolment.Seats])}}
		c.Duties.Set(&duties.State{Record: new(wire.Hospital)})
		c.Seats.Set(enrolment.Seats{panel: {Frozen: true, Policy: &wire.Policy{AnyTeam: true, ExactSums: true}}})
		c.ConfirmConsent = func() { c.Seats.Set(now) }
		a := &assignment{coordinator: c}
		a.form.Job = &wire.Job{Id: wire.Hash(nil), Spec: new(wire.JobSpec)}
		a.form.Tally = &wire.Tally{Panel: panel, Id: state.RoundID(a.form.Job.Id, 0, nil)}
		if err := a.Deliver(t.Context(), new(worker.Report)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
