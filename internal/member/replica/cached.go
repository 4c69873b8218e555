package replica

import (
	"math/rand/v2"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/ledger"
)

// cachedReads is how many reads share one cache. Starting afresh after that bounds its size.
const cachedReads = 1 << 14

// cache is a view that follows the latest state, and keeps the parsed records that no block has changed.
type cache struct {
	mu    sync.Mutex
	view  *ledger.View
	reads int
}

// caches has more than one, since thousands of reports can come at once. In a queue for one lock, each would wait
// for the one before it to be woken, and that would set the pace however many cores there are. The first serves unless it is in use.
type caches [4]cache

func (all *caches) lockOne() *cache {
	for i := range all {
		if all[i].mu.TryLock() {
			return &all[i]
		}
	}
	c := &all[rand.N(len(all))]
	c.mu.Lock()
	return c
}

// ReadCached is [Replica.Read] for the look-ups that every report and every call repeat. Callers share
// the records, so read must be brief, and nobody may change a record that it returns.
func (r *Replica) ReadCached(read func(*ledger.View) error) error {
	c := r.caches.lockOne()
	defer c.mu.Unlock()
	s, err := r.hold(r.latest)
	if err != nil {
		return err
	}
	defer s.snapshot.Release()
	c.reads++
	if c.view == nil || c.reads > cachedReads {
		c.view, c.reads = ledger.NewView(s.at, merkletree.New(s.memo)), 0
	} else if height := c.view.At().Height; height != s.at.Height {
		r.mu.Lock()
		written, known := r.writtenBetween(height, s.at.Height)
		r.mu.Unlock()
		c.view = c.view.MoveTo(s.at, merkletree.New(s.memo), written)
		if !known {
			c.view, c.reads = c.view.Fresh(), 0
		}
	}
	return read(c.view)
}

// writtenBetween returns the keys that the blocks after one height and up to another have changed,
// unless some of those blocks are forgotten. It needs mu.
func (r *Replica) writtenBetween(from, to uint64) (keys []string, known bool) {
	if r.recent[0].at.Height > from+1 {
		return nil, false
	}
	for _, s := range r.recent {
		if from < s.at.Height && s.at.Height <= to {
			keys = append(keys, s.written...)
		}
	}
	return keys, true
}
