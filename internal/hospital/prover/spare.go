package prover

import (
	"sync"
	"time"
)

// spareFor is how long a spare prover waits for its next task.
const spareFor = 10 * time.Minute

// A Spare keeps the prover of the last large circuit for the next. A new one would make its tables again, which takes
// a small hospital longer than the proof does. Its zero value is ready, and it is safe for concurrent use.
type Spare struct {
	mu       sync.Mutex
	process  *Process
	expiry   *time.Timer
	isClosed bool
}

// Take returns the spare prover if it is alive and has these options, and otherwise a new one. Nobody else gets it before [Spare.Keep].
func (s *Spare) Take(o Options) (*Process, error) {
	if p := s.swap(nil); p != nil {
		if p.options == o && p.life.Err() == nil {
			return p, nil
		}
		p.Close()
	}
	return Start(o)
}

// Keep takes a prover that has finished its work, and closes any that it had.
func (s *Spare) Keep(p *Process) {
	if other := s.swap(p); other != nil {
		other.Close()
	}
}

// Close ends the spare prover, and any that is given later.
func (s *Spare) Close() {
	s.mu.Lock()
	s.isClosed = true
	s.mu.Unlock()
	s.Keep(nil)
}

// swap returns the prover that is not kept, or nil.
func (s *Spare) swap(p *Process) *Process {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed && p != nil {
		return p
	}
	if s.expiry != nil {
		s.expiry.Stop()
	}
	if p != nil {
		s.expiry = time.AfterFunc(spareFor, func() { s.Keep(nil) })
	}
	p, s.process = s.process, p
	return p
}
