package client

import (
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// The least that a call waits for one member before it also asks another.
const (
	readDelay     = 300 * time.Millisecond
	downloadDelay = 500 * time.Millisecond
	writeDelay    = time.Second // a write takes a few blocks

	longestDelay = 4 * time.Second
)

// pace learns how long a kind of call takes. With a fixed delay, a consortium that is slow
// because it is busy would get every call several times over.
type pace struct {
	least   time.Duration
	typical atomic.Int64 // a moving average, from which a race may drop a sample
}

func (p *pace) delay() time.Duration {
	return max(min(3*time.Duration(p.typical.Load()), longestDelay), p.least)
}

// isLate reports whether a call took half as long again as is typical.
func (p *pace) isLate(took time.Duration) bool { return int64(took) > p.typical.Load()*3/2 }

func (p *pace) observe(took time.Duration) {
	typical := p.typical.Load()
	p.typical.Store(typical + (int64(min(took, longestDelay))-typical)/8)
}

// backoff returns how long to wait after a number of failures in a row.
func backoff(failures int) time.Duration {
	return wait.Backoff(failures, 60*time.Millisecond, 2*time.Second)
}
