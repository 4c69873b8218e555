package ledgertest

import (
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
)

// AvoidMidnight keeps a test with real clocks within one UTC day, since quotas start again at midnight. If that is
// nearer than the longest that the test can take, it waits until it has passed. Call it after t.Parallel, which may wait too.
func AvoidMidnight(longest time.Duration) {
	if left := time.Until(ledger.DayEnd(ledger.Day(time.Now().UnixMilli()))); left < longest {
		time.Sleep(left + time.Second)
	}
}
