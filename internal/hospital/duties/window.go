package duties

import (
	"maps"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// Window is the last tally that the members would have this hospital start on now. Members that are
// short of cores hold it back, so that the oldest tallies get them and not a quick hospital's newest.
//
// It is advice, and nothing proves it. The furthest that any followed member gives counts, so a
// liar cannot hold a hospital back. Its zero value is ready, and it is safe for concurrent use.
type Window struct {
	wait.Latest[uint64]

	advising sync.Mutex
	advice   map[*site.Member]uint64
}

func (w *Window) advise(from *site.Member, tally uint64) {
	w.advising.Lock()
	defer w.advising.Unlock()
	lists.Put(&w.advice, from, tally)
	furthest := slices.Max(slices.Collect(maps.Values(w.advice)))
	if known, _ := w.Get(); furthest != known {
		w.Set(furthest)
	}
}

// forget is for a member that is no longer followed. Its advice counts until the next comes.
func (w *Window) forget(from *site.Member) {
	w.advising.Lock()
	defer w.advising.Unlock()
	delete(w.advice, from)
}
