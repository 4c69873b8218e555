package consensus

import (
	"sync"

	cmtconsensus "github.com/cometbft/cometbft/consensus"

	"github.com/tallyboard/tallyboard/internal/host/monitor"
)

var steps = monitor.NewSteps("member")

// roundMetrics are registered once, though a process may start many nodes in turn.
var roundMetrics = sync.OnceValue(func() *cmtconsensus.Metrics { return cmtconsensus.PrometheusMetrics("tallyboard") })

// newMetrics turns on CometBFT's figures for rounds and steps. The others cost something for each packet.
func newMetrics() *cmtconsensus.Metrics {
	own := *roundMetrics() // it also holds when the node's step began
	return &own
}
