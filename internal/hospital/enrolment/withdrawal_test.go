package enrolment

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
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
			path := ht.WriteFile(t, "hospital.toml", top+table+exact+training+anyTeam)
			cfg := lt.Must(settings.ReadConfig(path))
			w := watcherOf(t, cfg)
			w.found = Seats{}
			for _, l := range lt.Must(settings.Listings(cfg.Joined())) {
				w.found[l.Panel] = &Seat{Form: ledger.Form{Spec: ht.Spec("sepsis")}, Policy: l.Policy, Frozen: true}
			}
			w.Seats.Set(w.found)
			go w.HeedSettings(t.Context())

			ht.WantError(t, os.WriteFile(path, []byte(c.settings), 0o600), "")
			time.Sleep(lookAtFiles)
			synctest.Wait()
			now, _ := w.Seats.Get()
			seat := now.Ready(ledger.TrainingPanel("sepsis"))
			trains := seat != nil && ledger.Objects(seat.Policy, &wire.Job{Team: "owls", Spec: new(wire.JobSpec)}, 0) == ""
			if scores := now.Ready(ledger.TestPanel("sepsis")) != nil; scores != c.scores || trains != c.trains {
				t.Errorf("%s: it scores: %v; it trains: %v", name, scores, trains)
			}
		})
	}
}
