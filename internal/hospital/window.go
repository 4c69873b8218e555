package hospital

import (
	"maps"
	"slices"
	"sync"
)

// window is the last tally that the members would have this hospital start on now. Members that are
// short of cores hold it back, so that the oldest tallies get them and not a quick hospital's newest.
//
// It is advice, and nothing proves it. The furthest that any followed member gives counts, so a
// liar cannot hold a hospital back. Its zero value is ready, and it is safe for concurrent use.
type window struct {
	latest[uint64]

	advising sync.Mutex
	advice   map[*member]uint64
}

func (w *window) advise(from *member, tally uint64) {
	w.advising.Lock()
	defer w.advising.Unlock()
	if w.advice == nil {
		w.advice = map[*member]uint64{}
	}
	w.advice[from] = tally
	furthest := slices.Max(slices.Collect(maps.Values(w.advice)))
	if known, _ := w.get(); furthest != known {
		w.set(furthest)
	}
}

// forget is for a member that is no longer followed. Its advice counts until the next comes.
func (w *window) forget(from *member) {
	w.advising.Lock()
	defer w.advising.Unlock()
	delete(w.advice, from)
}
