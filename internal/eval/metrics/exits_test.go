package metrics

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Many records are censored at 0, which has an interval to itself. So the table shows whom they outlived, and a larger one would give no figure either.
func TestTheReasonForRecordsCensoredAtTheStartIsTrue(t *testing.T) {
	for name, step := range map[string]float32{"each time has an interval": 1, "times share intervals": 30} {
		made := &wire.Target{Label: "days", Event: "died", Bins: 24, Resolution: 1, Heaped: true}
		for i := range 12 {
			made.Grid = append(made.Grid, step*float32(i))
		}
		c := Counts{Table: target.Tables([]*wire.Target{made})[0], Bins: new(binning.Bins)}
		for row := range c.Rows {
			c.Histogram = append(c.Histogram, make([]uint64, c.Columns))
			for bin := range c.Columns {
				c.Histogram[row][bin] = 100
				if row == 0 {
					c.Histogram[row][bin] = 1000
				}
			}
		}
		if reason := outdoesSurvival(c.values()); !strings.Contains(reason, "over a tenth of the records are censored") {
			t.Errorf("if %s, the reason is %q", name, reason)
		}
	}
}
