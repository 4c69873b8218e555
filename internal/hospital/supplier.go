package hospital

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// passOverFor is how long a member that did not send a model in time is not asked first.
const passOverFor = 30 * time.Second

// supplier chooses the member to ask first for a model. It is safe for concurrent use.
type supplier struct {
	mu         sync.Mutex
	passedOver map[*member]time.Time
}

// choice returns any of the members that answer pings soonest. Were it always the very quickest,
// all the hospitals of a region would fetch every model from one member.
// A liar can be quick and then hold models back, so one that has just done that is passed over.
func (s *supplier) choice(members []*member) *member {
	const hardlyFurther = 20 * time.Millisecond
	s.mu.Lock()
	defer s.mu.Unlock()
	trips, shortest := map[*member]time.Duration{}, time.Hour
	for _, m := range members {
		if trip := m.route.roundTrip(); trip > 0 && time.Since(s.passedOver[m]) > passOverFor {
			trips[m], shortest = trip, min(shortest, trip)
		}
	}
	near := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return trips[m] == 0 || trips[m] > shortest+hardlyFurther })
	if len(near) == 0 {
		return members[0]
	}
	return near[rand.N(len(near))]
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
	s.passedOver[asked] = time.Now()
}
