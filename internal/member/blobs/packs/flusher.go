package packs

import "sync"

// A flusher does group commit. Each caller names a mark that must be on disk, such as an offset in
// a file; marks only rise. Callers that arrive during one sync all share the next.
type flusher struct {
	mu      sync.Mutex
	reached int64
	running chan struct{} // closed when the sync under way ends; nil if there is none
	err     error         // lasts, because a sync that follows a failed one proves nothing
}

// has reports whether mark is on disk already.
func (f *flusher) has(mark int64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.err == nil && f.reached >= mark
}

// reach returns once mark is on disk. flush syncs, and returns the greatest mark
// that existed before it began.
func (f *flusher) reach(mark int64, flush func() (int64, error)) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.err == nil && f.reached < mark {
		if running := f.running; running != nil {
			f.mu.Unlock()
			<-running
			f.mu.Lock()
			continue
		}
		f.running = make(chan struct{})
		f.mu.Unlock()
		reached, err := flush()
		f.mu.Lock()
		close(f.running)
		f.reached, f.running, f.err = reached, nil, err
	}
	return f.err
}
