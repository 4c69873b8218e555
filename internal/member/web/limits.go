package web

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// However many visitors come, they get this much of a member and no more. The rest is for scoring.
const (
	requestsPerSecond = 1000
	coreShare         = 0.25
	coreBurst         = 2 * time.Second
	bytesPerSecond    = 4 << 20
	bytesBurst        = 32 << 20
	memoryBytes       = 64 << 20 // for the requests under way
	// Each connection can hold 250 kB of parsed headers. HTTP/1 allows 4 KiB more of those than this.
	maxConnections, maxHeaderBytes = 512, 4 << 10
	// confirmGap keeps visitors from using up the rate at which peers take this member's messages.
	confirmGap = 100 * time.Millisecond
)

const (
	requestBytes = 48 << 10 // a goroutine, buffers and a page
	// From one address, which may be a proxy.
	visitorPerSecond = 200
	visitorBurst     = 1000
	// refusalDelay slows whoever asks again as soon as it is refused. Refusing at once cost more than all the rest.
	refusalDelay = time.Second
	// patience is how long a request waits for its turn.
	patience = 10 * time.Second
	// writeTimeout is for an answer, or for each piece of one that is made as it is sent.
	writeTimeout = 5 * time.Minute
)

type limits struct {
	visitors *fair.Rates
	requests *rate.Limiter
	memory   *fair.Pool
	boards   *fair.Pool
	turns    *fair.Turns
	core     *rate.Limiter // in microseconds
	bytes    *rate.Limiter
}

func newLimits() *limits {
	return &limits{
		visitors: fair.NewRates(visitorPerSecond, visitorBurst),
		requests: rate.NewLimiter(requestsPerSecond, 2*visitorBurst),
		memory:   fair.Memory.Pool(memoryBytes),
		boards:   fair.Memory.Pool(boardsBytes),
		turns:    fair.NewTurns(1),
		core:     rate.NewLimiter(coreShare*1e6, int(coreBurst.Microseconds())),
		bytes:    rate.NewLimiter(bytesPerSecond, bytesBurst),
	}
}

// inTurn runs one visitor's work at a time, taking addresses in rotation, and rests in between to keep to
// coreShare. Work is charged by the clock, so the busier the machine is, the less of it visitors get.
func (l *limits) inTurn(ctx context.Context, visitor string, work func() error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := l.turns.Do(ctx, fair.Owner{visitor}, func() error {
		if l.core.Wait(ctx) != nil {
			return errBusy
		}
		began := time.Now()
		defer func() { l.core.ReserveN(time.Now(), int(min(time.Since(began), coreBurst).Microseconds())) }()
		return work()
	})
	if err != nil && ctx.Err() != nil {
		return errBusy
	}
	return err
}

// paced returns a writer that keeps to the site's rate. It sends in small pieces, so that a page does not wait behind a download.
func (l *limits) paced(ctx context.Context, w io.Writer) io.Writer {
	return pacedWriter{ctx, l.bytes, w}
}

type pacedWriter struct {
	ctx   context.Context
	bytes *rate.Limiter
	to    io.Writer
}

func (w pacedWriter) Write(body []byte) (written int, _ error) {
	for piece := range slices.Chunk(body, 16<<10) {
		if err := w.bytes.WaitN(w.ctx, len(piece)); err != nil {
			return written, err
		}
		n, err := w.to.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// confirmer lets all visitors share one confirmation in each confirmGap. A request only joins one that
// has not begun, so no page is older than anything that its visitor can have seen elsewhere.
type confirmer struct {
	confirm func(context.Context) error

	mu    sync.Mutex
	next  *confirmation
	began time.Time // the last one
}

type confirmation struct {
	done chan struct{}
	err  error
}

func (c *confirmer) isCurrent(ctx context.Context) bool {
	joined := c.join()
	return wait.On(ctx, joined.done) && joined.err == nil
}

func (c *confirmer) join() *confirmation {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next == nil {
		c.next = &confirmation{done: make(chan struct{})}
		time.AfterFunc(time.Until(c.began.Add(confirmGap)), c.run)
	}
	return c.next
}

func (c *confirmer) run() {
	c.mu.Lock()
	running := c.next
	c.next, c.began = nil, time.Now()
	c.mu.Unlock()
	running.err = c.confirm(context.Background())
	close(running.done)
}
