package fair

import (
	"sync"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// Lines let each party through one at a time. Put before a wait that all share, they give a party one place in that, however many
// requests it has. The caller bounds how many wait, with a [Pool]. The zero value is ready.
type Lines[K comparable] struct {
	mu sync.Mutex
	of map[K]*line // only the parties that are in one
}

type line struct {
	front  chan struct{} // holds a token while somebody is there
	length int           // the lock of its Lines guards this
}

// Enter returns once the party's earlier requests have left.
func (l *Lines[K]) Enter(party K) (leave func()) {
	l.mu.Lock()
	own := l.of[party]
	if own == nil {
		own = &line{front: make(chan struct{}, 1)}
		lists.Put(&l.of, party, own)
	}
	own.length++
	l.mu.Unlock()
	own.front <- struct{}{}
	return func() {
		<-own.front
		l.mu.Lock()
		defer l.mu.Unlock()
		own.length--
		if own.length == 0 {
			delete(l.of, party)
		}
	}
}
