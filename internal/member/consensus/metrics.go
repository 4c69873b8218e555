package consensus

import (
	"sync"

	"github.com/cometbft/cometbft/blocksync"
	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/statesync"

	"github.com/tallyboard/tallyboard/internal/host/monitor"
)

var steps = monitor.NewSteps("member")

// roundMetrics are registered once, though a process may start many nodes in turn.
var roundMetrics = sync.OnceValue(func() *cmtconsensus.Metrics { return cmtconsensus.PrometheusMetrics("tallyboard") })

// metrics turns on CometBFT's figures for rounds and steps. The others cost something for each packet.
func metrics(string) (*cmtconsensus.Metrics, *p2p.Metrics, *mempool.Metrics, *state.Metrics, *proxy.Metrics, *blocksync.Metrics, *statesync.Metrics) {
	own := *roundMetrics() // it also holds when the node's step began
	return &own, p2p.NopMetrics(), mempool.NopMetrics(), state.NopMetrics(), proxy.NopMetrics(), blocksync.NopMetrics(), statesync.NopMetrics()
}
