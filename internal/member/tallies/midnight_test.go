package tallies_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// F8
func TestYesterdaysQuotaIsNoGroundForARefusal(t *testing.T) {
	t.Parallel()
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, hospitals), "ada")
	for i := range ledger.DailyQuota {
		c.Save("ada", "sepsis", fmt.Sprint(i))
	}
	day := ledger.Day(c.At.TimeMs)
	signed, r := c.Submission("ada", "sepsis", "one more", day), stoppedRig(t, c)
	for after, want := range map[time.Duration]wire.Reason{-time.Second: wire.Reason_REASON_QUOTA, time.Second: wire.Reason_REASON_WRONG_DAY} {
		r.Member.Replica.Now = func() time.Time { return ledger.DayEnd(day).Add(after) }
		if _, err := r.Worker.CheckOffer(signed); wire.ReasonOf(err) != want {
			t.Errorf("%v after midnight: %v", after, err)
		}
	}
}
