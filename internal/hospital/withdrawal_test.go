package hospital

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// No member is ever asked, and the registrar never runs: it may be waiting for them, or reading a large file.
func TestAWithdrawalHoldsWithoutTheLedger(t *testing.T) {
	const (
		top      = "name = 'north'\nkey = 'k'\ntrust = 't'\ndata = 'd'\nallow_unproved_models = true\n"
		table    = "[[challenge]]\nname = 'sepsis'\nrecords = 'r'\n"
		exact    = "allow_exact_counts = true\n"
		training = "[challenge.training]\nrecords = 't'\nallow_exact_sums = true\n"
		anyTeam  = "teams = ['*']\n"
	)
	for name, c := range map[string]struct {
		settings       string
		scores, trains bool
	}{
		"another change":  {top + table + exact + "max_epsilon = 3\n" + training + anyTeam, true, true},
		"a mistake":       {top + "[[chall", true, true},
		"no exact counts": {top + table + training + anyTeam, false, true},
		"no teams":        {top + table + exact + training, true, false},
		"no training":     {top + table + exact, true, false},
		"retired":         {top + table + exact + "report = false\n" + training + anyTeam, false, false},
		"not listed":      {top, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			path := writeFile(t, "hospital.toml", top+table+exact+training+anyTeam)
			cfg := must(ReadConfig(path))
			h := &hospital{site: &site{data: t.TempDir()}, seats: new(latest[seats])}
			w := newWatcher(h, cfg)
			w.found = seats{}
			for _, l := range must(listings(cfg.joined())) {
				w.found[l.panel] = &seat{form: ledger.Form{Spec: testSpec("sepsis")}, policy: l.policy, frozen: true}
			}
			h.seats.set(w.found)
			go w.heedSettings(t.Context())

			wantError(t, os.WriteFile(path, []byte(c.settings), 0o600), "")
			time.Sleep(lookAtFiles)
			synctest.Wait()
			now, _ := h.seats.get()
			seat := now.ready(ledger.TrainingPanel("sepsis"))
			trains := seat != nil && ledger.Objects(seat.policy, &wire.Job{Team: "owls", Spec: new(wire.JobSpec)}, 0) == ""
			if scores := now.ready(ledger.TestPanel("sepsis")) != nil; scores != c.scores || trains != c.trains {
				t.Errorf("%s: it scores: %v; it trains: %v", name, scores, trains)
			}
		})
	}
}

func TestARoundThatIsWithdrawnFromIsNotDelivered(t *testing.T) {
	panel := ledger.TrainingPanel("sepsis")
	round := &task{form: ledger.Form{Tally: &wire.Tally{Number: 1, Panel: panel}, Job: &wire.Job{Team: "owls", Spec: new(wire.JobSpec)}}}
	round.reach(delivering)
	asked := &duties{record: &wire.Hospital{Duties: []*wire.Duty{{Panel: panel}}}, owed: map[uint64]*wire.Tally{1: round.form.Tally}}
	for team, want := range map[string]int{"owls": 0, "larks": 1} {
		now := seats{panel: {frozen: true, policy: &wire.Policy{Teams: []string{team}, ExactSums: true}}}
		if dropped := unwanted(map[uint64]*task{1: round}, asked, now, 1); len(dropped) != want {
			t.Errorf("with a policy for %s, %d rounds are dropped", team, len(dropped))
		}
	}
}
