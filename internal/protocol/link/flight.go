package link

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
)

const (
	// ShortestPart is what the narrowest line that is allowed for carries in half a second.
	ShortestPart = 16 << 10
	// The bytes in flight are lost with the connection, and short calls wait behind them. So they are held to leastInFlight more than was
	// confirmed in the last two round trips, or in shortestFlight if that is longer. The first openingBytes of all wait for nothing.
	leastInFlight, shortestFlight, openingBytes = 32 << 10, 100 * time.Millisecond, 256 << 10
	// A busy machine at either end stands still for longer than that, and the line would run dry. So as an upload goes on, its flight
	// grows to one part in lossParts of what has been confirmed, up to what takes longestFlight.
	longestFlight = time.Second
)

// A flight is the parts that one call of [Push.To] has on their way.
type flight struct {
	most      func() int
	began     time.Time
	confirmed wait.Latest[int]

	mu        sync.Mutex
	recent    []confirmation // oldest first
	total     int            // the bytes of all confirmations
	roundTrip time.Duration  // the least that a part has taken
}

type confirmation struct {
	at    time.Time
	bytes int
}

func (f *flight) confirm(held, bytes int, took time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.roundTrip = min(cmp.Or(f.roundTrip, took), took)
	f.recent = append(f.recent, confirmation{time.Now(), bytes})
	f.total += bytes
	before, _ := f.confirmed.Get()
	f.confirmed.Set(max(before, held))
}

func (f *flight) limit() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(f.recent) > 0 && time.Since(f.recent[0].at) > max(2*f.roundTrip, shortestFlight) {
		f.recent = f.recent[1:]
	}
	limit := leastInFlight
	for _, c := range f.recent {
		limit += c.bytes
	}
	slack := float64(f.total) / max(lossParts, float64(time.Since(f.began))/float64(longestFlight))
	return min(max(limit, int(slack)), f.most())
}

// nextPart waits for room, and returns the range that follows what has been sent or is held. That is empty if ctx ends first.
func (f *flight) nextPart(ctx context.Context, sent int, isOpening bool) (from, to int) {
	const partsInFlight = 4
	hasRoom := f.confirmed.Await(ctx, func(held int) bool {
		from = max(sent, held)
		return isOpening || from-held < f.limit()
	})
	if !hasRoom {
		return sent, sent
	}
	return from, from + min(max(f.limit()/partsInFlight, ShortestPart), UploadPartBytes)
}
