package doctor

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// A LineNeed is the least that a party's line should carry, in Mbit/s. docs/reference/bounds.md gives the reasons.
type LineNeed struct{ up, down float64 }

var (
	TeamLine     = LineNeed{up: 1, down: 10}
	HospitalLine = LineNeed{up: 20, down: 20}
	MemberLine   = LineNeed{up: 100, down: 100}
)

const (
	// No probe begins after probeFor, and none is waited for after probeTimeout.
	probeFor, probeTimeout = 2 * time.Second, 4 * time.Second
	// A probe is twice as long as the last if that took under quickProbe.
	firstProbeBytes, quickProbe = 4 << 10, 500 * time.Millisecond
)

// A probe moves so many bytes one way between this machine and one member.
type probe func(ctx context.Context, bytes int) error

// Line measures what this machine can send to the members together, and get from them. It leaves out the one with the key self.
func Line(ctx context.Context, replies []*Reply, routes link.Routes, self []byte, need LineNeed) Finding {
	var ups, downs []probe
	for _, r := range replies {
		if r.heard.IsZero() || slices.Equal(r.card.Key, self) {
			continue
		}
		l, err := link.Dial(nil, r.card, routes)
		if err != nil {
			continue // the check of reachability says why
		}
		defer l.CloseIdleConnections()
		ups = append(ups, func(ctx context.Context, bytes int) error { return l.Probe(ctx, bytes, 0) })
		downs = append(downs, func(ctx context.Context, bytes int) error { return l.Probe(ctx, 0, bytes) })
	}
	const ample = 4 // times the need, at which it stops
	return need.judge(measure(ctx, ups, ample*need.up), measure(ctx, downs, ample*need.down))
}

func (need LineNeed) judge(up, down float64) Finding {
	switch {
	case up == 0 || down == 0:
		return found("line", Warn, "no member let it be measured; run this again in a minute, once they can be reached")
	case up < need.up || down < need.down:
		return found("line", Warn, "%.1f Mbit/s up and %.1f down, where %g and %g are advised; scores will be right, but late in a rush. Measure again while the line is idle, or get a wider one", up, down, need.up, need.down)
	}
	return found("line", OK, "at least %.0f Mbit/s up and %.0f down", up, down)
}

// measure returns the Mbit/s that some probes reach together. That is the best mean since the start, so a slow member does not lower it.
func measure(ctx context.Context, probes []probe, enough float64) (mbit float64) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var (
		probing sync.WaitGroup
		mu      sync.Mutex
		moved   int
		began   = sync.OnceValue(time.Now)
	)
	note := func(bytes int) {
		mu.Lock()
		defer mu.Unlock()
		moved += bytes
		// A router lets a short burst through at any rate.
		mbit = max(mbit, float64(moved)*8/1e6/max(time.Since(began()), quickProbe/2).Seconds())
		if mbit >= enough {
			cancel()
		}
	}
	for _, p := range slices.Repeat(probes, 2) { // so that the line is not idle between two
		probing.Go(func() {
			if p(ctx, 0) != nil { // the handshake is not timed
				return
			}
			for bytes := firstProbeBytes; time.Since(began()) < probeFor; {
				sent := time.Now()
				if p(ctx, bytes) != nil {
					return
				}
				note(bytes)
				if time.Since(sent) < quickProbe {
					bytes = min(2*bytes, link.MaxProbeBytes)
				}
			}
		})
	}
	probing.Wait()
	return mbit
}
