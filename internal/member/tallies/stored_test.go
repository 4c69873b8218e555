package tallies

import (
	"fmt"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A model that is sent again on a later day stays for that day too, so a team could otherwise keep all that it has ever sent.
func TestAModelIsChargedOnceForEachDayAndByItsSize(t *testing.T) {
	const limit = 1 << 20
	s := storedModels{days: map[uint32]map[string]*teamModels{}}
	taken := func(day uint32, size int) (n int) {
		for ; n <= dailyParts; n++ {
			request := &ledger.Request{
				Submission: &wire.Submission{Day: day, Model: wire.Hash(fmt.Append(nil, n))},
				Team:       &wire.Team{Card: new(wire.Card)}, Challenge: &wire.Challenge{Spec: &wire.ChallengeSpec{MaxModelBytes: limit}},
			}
			if s.charge(request, size, dailyParts) != nil {
				break
			}
			if err := s.charge(request, size, dailyParts); err != nil {
				t.Errorf("the same model again: %v", err)
			}
		}
		return n
	}
	for day, c := range []struct{ size, want int }{{1, 640}, {limit, 40}, {limit / 2, 80}, {limit, 40}} {
		if got := taken(uint32(day), c.size); got != c.want || len(s.days) > 2 {
			t.Errorf("it took %d models of %d bytes, want %d, and remembers %d days", got, c.size, c.want, len(s.days))
		}
	}
}
