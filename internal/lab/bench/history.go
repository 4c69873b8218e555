package bench

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/lab/checker"
	"github.com/tallyboard/tallyboard/internal/lab/player"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// A history is what the clients sent and got back. Its times count from the start of the run.
type history struct {
	hospitals   []string   // their names, by the plan's index
	attempts    []*attempt // by arrival
	reads       []*read
	jobs        []*trainingRun
	withdrawals []player.Withdrawal
	// unresized says why a change in the number of members has not come about.
	unresized error
	// shown holds every score that a client was shown, by any call.
	shown sightings
	// board holds the scores on the leaderboards after the run, by submission.
	board map[string]*score.Score
	// boards are those leaderboards, and bases what each was ranked on during the run, by challenge.
	boards map[string]*board.Board
	bases  map[string][]namedBase
	// record is the checker's own history. The players' findings go straight into it.
	record *checker.History
}

// An attempt is what became of one arrival. A time is 0 if that moment never came.
type attempt struct {
	workload.Arrival
	submission, team, challenge, modelHash string
	noisy                                  bool          // its challenge has noise
	records                                int           // the first challenge on its records
	loss                                   workload.Loss // of its challenge
	bins                                   *wire.Bins

	sent      time.Duration
	refused   time.Duration
	saved     time.Duration
	sealed    time.Duration // when the team first heard that it was
	published time.Duration // likewise
	fetched   time.Duration
	checked   time.Duration

	refusal          *wire.Refusal
	confirmation     *client.Status // the answer that said that it was saved
	score            *score.Score   // as its receipt proves it
	receiptBytes     int
	inferenceChecked bool  // its team checked a proof of inference from every hospital
	trouble          error // why it has neither a refusal nor a score

	// After the run, the ledger gave either its status or a reason why not.
	final    *client.Status
	finalErr error
}

// A read is one request for a leaderboard or a status.
type read struct {
	workload.Read
	answered time.Duration // 0 if it never was
	absent   bool          // the answer was that there is no such submission
}

// sightings keeps each different version of each score. It is safe for concurrent use.
type sightings struct {
	mu       sync.Mutex
	versions map[string][]*score.Score // by submission, in the order first seen
	// published holds the submissions whose score some client was told is on the ledger.
	published map[string]bool
}

// add is for a score that was shown as published.
func (s *sightings) add(seen *score.Score) {
	if seen != nil {
		s.notePublished(seen.Submission)
	}
	s.addProved(seen)
}

func (s *sightings) notePublished(submission string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	lists.Put(&s.published, submission, true)
}

// addProved is for the score of a receipt, which a team can have from the seal on.
// It ignores nil, and the scores that the checker has asked for and judges itself.
func (s *sightings) addProved(seen *score.Score) {
	if seen == nil || seen.Team == checker.TeamName {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.versions[seen.Submission]
	if !slices.ContainsFunc(known, func(other *score.Score) bool { return sameScore(other, seen) }) {
		lists.Put(&s.versions, seen.Submission, append(known, seen))
	}
}

// sameScore compares all that a client is shown. Equal scores can differ in the private state of the protobuf messages that they point to.
func sameScore(a, b *score.Score) bool {
	if reflect.DeepEqual(a, b) {
		return true
	}
	first, err := json.Marshal(a)
	second, _ := json.Marshal(b) // if it fails, they differ
	return err == nil && bytes.Equal(first, second)
}
