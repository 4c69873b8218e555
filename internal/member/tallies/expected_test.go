package tallies

import (
	"slices"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// S820.
func TestNoReportLingersForAHospitalThatHasMissed(t *testing.T) {
	const stuck = 19
	c, vouch := lt.New(1), new(wire.Vouch)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{100}, stuck+1), "ada")
	number := c.Save("ada", "sepsis", "model")
	for seat := range uint32(stuck) {
		vouch.Reports = append(vouch.Reports, lt.MadeUp(number, seat, ""))
	}
	c.Accept(c.Vouches(c.Everyone(), vouch)...)
	word := &wire.Entry{Step: &wire.Entry_Working{Working: &wire.Working{SeenHeight: c.At.Height, StuckOn: number}}}
	c.BlockAt(c.At.TimeMs+5000, c.NextProposer(), c.Entry(lt.HospitalName(stuck), word))

	absent, err := absentSeats(c.View(), "sepsis/test", lt.Must(c.View().Panel("sepsis/test")).Seats)
	if err != nil || slices.Index(absent, true) != stuck {
		t.Errorf("the seats that are not expected: %v, %v", absent, err)
	}
}
