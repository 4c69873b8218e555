package hospital

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// maxCalls is how many reports a member is sent at a time: enough to fill its batches.
	maxCalls = 32
	// maxQueuedBytes bounds the reports that wait for one member. Members share the bytes.
	maxQueuedBytes = 4 << 20
	callTimeout    = 30 * time.Second
)

var errCrowdedOut = errors.New("too many reports are waiting for this member")

// A parcel is one report on its way to one member. done is called once, and must not block.
type parcel struct {
	blob []byte
	done func(error)
}

// A route takes parcels to one member. A parcel outlives the job that sent it, so that a member
// which is slower than the quorum still gets the report, and need not fetch it from the others.
type route struct {
	call func(ctx context.Context, blob []byte) error

	mu          sync.Mutex
	queue       []parcel
	queuedBytes int
	calls       int // goroutines in drain
}

// send never waits. When the queue is full the oldest parcel fails, as the least likely to be needed.
func (r *route) send(ctx context.Context, p parcel) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.calls < maxCalls {
		r.calls++
		go r.drain(ctx, p)
		return
	}
	for len(r.queue) > 0 && r.queuedBytes+len(p.blob) > maxQueuedBytes {
		r.pop().done(errCrowdedOut)
	}
	r.queue = append(r.queue, p)
	r.queuedBytes += len(p.blob)
}

func (r *route) drain(ctx context.Context, p parcel) {
	for more := true; more; p, more = r.next() {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		p.done(r.call(ctx, p.blob))
		cancel()
	}
}

func (r *route) next() (parcel, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.queue) == 0 {
		r.calls--
		return parcel{}, false
	}
	return r.pop(), true
}

func (r *route) pop() parcel {
	p := r.queue[0]
	r.queue = slices.Delete(r.queue, 0, 1)
	r.queuedBytes -= len(p.blob)
	return p
}
