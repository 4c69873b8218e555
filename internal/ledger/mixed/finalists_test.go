package mixed

import (
	"fmt"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// crowd is how many more teams a crowded world has. That is more finalists than a hospital owes at once.
const crowd = 140

func TestAFinalWithMoreFinalistsThanAreOwedAtOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("each world has hundreds of tallies")
	}
	playAll(t, kind{crowded: true}, 3, nil, "blocks in which a hospital had yet to be asked for a finalist")
}

// expectCrowd gives a challenge a final that begins while faults last.
func (w *world) expectCrowd(spec *wire.ChallengeSpec) {
	spec.ClosesMs, spec.FinalPatienceMs = w.nowMs+30_000, spec.StallMs
	if spec.Noise != nil {
		spec.Noise.Teams, spec.Noise.ScoresPerTeam, spec.Noise.Budget = spec.Noise.Teams+crowd, 2, 1e9
	}
}

// crowdActs has ten more teams invited in each turn, and the last ten submit once.
func (w *world) crowdActs(vouch *wire.Vouch) {
	for i := range crowd {
		switch name := fmt.Sprint("team", i); w.turn - i/10 {
		case 5:
			w.send(w.Invite("a", name))
		case 6, 7: // members may be too few the first time
			vouch.Offers = append(vouch.Offers, &wire.OfferRef{Submission: w.Submission(name, "a", name, ledger.Day(w.nowMs))})
		}
	}
}
