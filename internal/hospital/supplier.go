package hospital

import (
	"sync"
	"time"
)

// passOverFor is how long a member that did not send a model in time is not asked first.
const passOverFor = 30 * time.Second

// supplier chooses the member to ask first for a model: the one that was quickest to acknowledge
// the latest report, which is near and not overloaded. It is safe for concurrent use.
type supplier struct {
	mu         sync.Mutex
	best       *member
	chosen     time.Time
	passedOver map[*member]time.Time
}

func (s *supplier) choice() *member {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.best
}

// acknowledged records that m has taken a report that was sent at began.
func (s *supplier) acknowledged(m *member, began time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// A liar can be the quickest to acknowledge, and then hold models back.
	if began.After(s.chosen) && time.Since(s.passedOver[m]) > passOverFor {
		s.best, s.chosen = m, time.Now()
	}
}

// supplied records who sent a model, and who had been asked first.
func (s *supplier) supplied(asked, sender *member) {
	if asked == sender {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.passedOver == nil {
		s.passedOver = map[*member]time.Time{}
	}
	s.best, s.passedOver[asked] = sender, time.Now()
}
