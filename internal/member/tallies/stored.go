package tallies

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// A model is stored before the ledger decides on it, and stays until its day is past. One that is never saved takes no quota:
// its team need only upload it and say no more, or let it expire. So each member counts what it stores for a team on each day.
const (
	// A model of the challenge's largest size counts as so many parts, and any other as its share of those, rounded up.
	partsOfLargest = 16
	// dailyParts is room for twice a team's quota of the largest models.
	dailyParts = 2 * ledger.DailyQuota * partsOfLargest
)

// storedModels is safe for concurrent use. A restart forgets it.
type storedModels struct {
	mu   sync.Mutex
	days map[uint32]map[string]*teamModels // by day, and then by the team's key
}

type teamModels struct {
	parts  int
	models map[[16]byte]bool // the first half of each hash
}

// chargeModel must come before a model is stored or kept for its submission's day. It keeps room for what is left of the team's quota,
// unless a quorum confirms that the ledger is up. Models that are sent in an outage would otherwise take it, and never be saved.
func (w *Worker) chargeModel(ctx context.Context, request *ledger.Request, modelBytes int) error {
	kept := ledger.QuotaLeft(request.Team, request.Submission.Day) * partsOfLargest
	if w.limits.stored.charge(request, modelBytes, dailyParts-kept) == nil {
		return nil
	}
	if err := w.Replica.AwaitReadIndex(ctx); err != nil {
		return err
	}
	return w.limits.stored.charge(request, modelBytes, dailyParts)
}

// charge refuses a model that would take its team past so many parts. A model is charged once for each day, however
// often it comes and whoever brings it, so nobody else can use up a team's room, and the team can always send the same again.
func (s *storedModels) charge(request *ledger.Request, modelBytes, mostParts int) error {
	day, key, model := request.Submission.Day, string(request.Team.Card.Key), [16]byte(request.Submission.Model)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.days[day] == nil {
		maps.DeleteFunc(s.days, func(old uint32, _ map[string]*teamModels) bool { return old+1 < day })
		s.days[day] = map[string]*teamModels{}
	}
	team := s.days[day][key]
	if team == nil {
		team = &teamModels{models: map[[16]byte]bool{}}
		s.days[day][key] = team
	}
	if team.models[model] {
		return nil
	}
	limit := int64(request.Challenge.Spec.MaxModelBytes)
	parts := team.parts + int((int64(modelBytes)*partsOfLargest+limit-1)/limit)
	if parts > mostParts {
		return link.Busy(fmt.Sprintf("the models that %s has sent today take the room of twice its quota, so no other is taken until midnight UTC", request.Team.Card.Name), longestRetry)
	}
	team.parts, team.models[model] = parts, true
	return nil
}
