package member

import (
	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var (
	steps = monitor.NewSteps("member")

	heightGauge     = monitor.NewGauge("member", "height", "The last block that this member has run.")
	behindGauge     = monitor.NewGauge("member", "blocks_behind", "How many more some honest member has run.")
	offersGauge     = monitor.NewGauge("member", "offers", "Submissions that are not saved yet.")
	collectingGauge = monitor.NewGauge("member", "tallies_collecting", "Tallies that wait for reports.")
	wholeGauge      = monitor.NewGauge("member", "whole", "1 once it has found every block and blob on its disk, since it started.")
	uncheckedGauge  = monitor.NewGauge("member", "tallies_unchecked", "Tallies whose blobs it has yet to read or fetch, in the present pass.")
	openingGauge    = monitor.NewGauge("member", "tallies_opening", "Tallies that wait for shares.")
	windowGauge     = monitor.NewGauge("member", "window", "The last tally that this member advises hospitals to start on.")
	slackGauge      = monitor.NewGauge("member", "slack_seconds", "How long this member puts off blocks, for want of cores.")
)

func (m *member) gauge(at *wire.Checkpoint, agenda *wire.Agenda) {
	heightGauge.Set(float64(at.Height))
	behindGauge.Set(float64(m.replica.Behind()))
	offersGauge.Set(float64(len(agenda.Offers)))
	collectingGauge.Set(float64(len(agenda.Collecting)))
	openingGauge.Set(float64(len(agenda.Decrypting)))
}
