package tallies

import (
	"context"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// A sponsor is the member on whose word something is fetched. A liar can name any number of blobs that
// nobody holds, and each takes a slot until its time is up. So each sponsor has slots of its own.
type sponsor int64

// honestSponsor stands for more than f members.
const honestSponsor sponsor = -1

// fetchSlots says how many fetches may run at once. Each can hold one report or one model.
type fetchSlots struct{ eachMember, honest int }

var (
	offerSlots  = fetchSlots{eachMember: 2, honest: 8}
	reportSlots = fetchSlots{eachMember: 6, honest: 32}
)

// rivalsApart is how long a fetch has to succeed before the next of its rivals is tried too.
const rivalsApart = 2 * time.Second

// A retriedFetch is something to fetch and act on.
type retriedFetch struct {
	sponsor sponsor
	rank    int // how many rivals come before it, any of which would make it needless
	run     func(context.Context) error
}

// retriedFetches runs fetches in the background: each at most once at a time, a bounded number for each sponsor,
// and ever more rarely for one that keeps failing, as that of a blob which a liar made up does.
type retriedFetches struct {
	slots fetchSlots

	mu      sync.Mutex
	known   map[string]*retriedFetchState
	running map[sponsor]int
	waiting map[sponsor][]func() // those of the last list that were due, and found no slot
}

type retriedFetchState struct {
	running    bool
	failures   int
	since, due time.Time
}

// want replaces the list of retried fetches, and starts those that were on the last one too.
func (e *retriedFetches) want(ctx context.Context, wanted map[string]retriedFetch, failed func(error)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.waiting = map[sponsor][]func(){}
	known := make(map[string]*retriedFetchState, len(wanted))
	for name, fetch := range wanted {
		state := e.known[name]
		if state == nil {
			known[name] = &retriedFetchState{since: time.Now()}
			continue
		}
		known[name] = state
		isDue := !time.Now().Before(state.due) && time.Since(state.since) >= time.Duration(fetch.rank)*rivalsApart
		if !state.running && isDue {
			e.waiting[fetch.sponsor] = append(e.waiting[fetch.sponsor], func() { e.start(ctx, fetch, state, failed) })
			e.fillSlots(fetch.sponsor)
		}
	}
	e.known = known
}

// fillSlots starts as many of a sponsor's fetches as it has room for. The caller holds the lock, as for start.
func (e *retriedFetches) fillSlots(s sponsor) {
	for len(e.waiting[s]) > 0 && e.hasRoom(s) {
		e.waiting[s][0]()
		e.waiting[s] = e.waiting[s][1:]
	}
}

func (e *retriedFetches) start(ctx context.Context, fetch retriedFetch, state *retriedFetchState, failed func(error)) {
	state.running = true
	lists.Put(&e.running, fetch.sponsor, e.running[fetch.sponsor]+1)
	go func() {
		err := fetch.run(ctx)
		e.mu.Lock()
		defer e.mu.Unlock()
		e.running[fetch.sponsor]--
		state.running, state.due = false, time.Now().Add(wait.Backoff(state.failures, 2*resendAfter, 8*resendAfter))
		if err != nil {
			state.failures++
			failed(err)
		}
		if ctx.Err() == nil {
			e.fillSlots(fetch.sponsor)
		}
	}()
}

func (e *retriedFetches) hasRoom(s sponsor) bool {
	if s == honestSponsor {
		return e.running[s] < e.slots.honest
	}
	return e.running[s] < e.slots.eachMember
}
