package tallies

import (
	"time"

	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var (
	steps = monitor.NewSteps("member")

	heightGauge     = monitor.NewGauge("member", "height", "The last block that this member has run.")
	behindGauge     = monitor.NewGauge("member", "blocks_behind", "How many more some honest member has run.")
	offersGauge     = monitor.NewGauge("member", "offers", "Submissions that are not saved yet.")
	collectingGauge = monitor.NewGauge("member", "tallies_collecting", "Tallies that wait for reports.")
	oldestGauge     = monitor.NewGauge("member", "longest_collecting_seconds", "For how long the first of those has waited, as for a hospital that is away.")
	decryptingGauge = monitor.NewGauge("member", "tallies_opening", "Tallies that wait for shares.")
	windowGauge     = monitor.NewGauge("member", "window", "The last tally that this member advises hospitals to start on.")
	slackGauge      = monitor.NewGauge("member", "slack_seconds", "How long this member puts off blocks, for want of cores.")
)

func (w *Worker) gauge(v *ledger.View, agenda *wire.Agenda) {
	var waited time.Duration
	if len(agenda.Collecting) > 0 {
		if t, err := v.Tally(agenda.Collecting[0]); err == nil { // the review meets any error too
			waited = time.Since(time.UnixMilli(t.Saved.GetTimeMs()))
		}
	}
	oldestGauge.Set(waited.Seconds())
	heightGauge.Set(float64(v.At().Height))
	behindGauge.Set(float64(w.Replica.Behind()))
	offersGauge.Set(float64(len(agenda.Offers)))
	collectingGauge.Set(float64(len(agenda.Collecting)))
	decryptingGauge.Set(float64(len(agenda.Decrypting)))
}
