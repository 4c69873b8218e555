package enrolment

import (
	"log/slog"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Exclusion says why the ledger keeps a hospital's set out of all further sums, or is "" if it does not.
func Exclusion(duty *wire.Duty) string {
	switch {
	case duty.GetExposed():
		return "from sums that were published under earlier rules, another hospital can subtract its own results and estimate this one's overall results, or a subgroup's. " +
			"That cannot be undone, so tell your privacy officer. These records are in no further sum"
	case duty.GetExcluded():
		return "these records are in no further sum, since that could be subtracted from sums under earlier rules to expose another hospital. Those do not expose this one"
	}
	return ""
}

func (k *Keeper) sayExclusions(record *wire.Hospital) {
	for _, duty := range record.GetDuties() {
		if why := Exclusion(duty); why != "" {
			k.say(slog.LevelWarn, "exclusion from "+duty.Panel, "excluded", "panel", duty.Panel, "reason", why)
		}
	}
}
