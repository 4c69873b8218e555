package mixed

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestSealedFinalsWithEveryOtherFeature(t *testing.T) {
	if testing.Short() {
		t.Skip("plays dozens of worlds")
	}
	for name, k := range map[string]kind{
		"plain": {}, "resizing": {resizing: true}, "refusing": {refusing: true}, "lasting": {lasting: true}, "deadlines": {deadlines: true},
		"shared": {shared: true}, "shortlist": {shared: true, shortlist: true}, "codes": {codes: true}, "masks": {masks: true},
	} {
		k.sealing = true
		t.Run(name, func(t *testing.T) {
			if *realFlag && k.shared {
				t.Skip("real reports do not follow these subgroups")
			}
			playAll(t, k, 6, nil, "sealed finals with a leaderboard", "sealed finals with none")
		})
	}
}

func TestASubmissionThatIsSetAsideAfterItsFinalistWasSealed(t *testing.T) {
	playAll(t, kind{sealing: true}, 0, []uint64{746995473463})
}

// seal gives drawn terms a sealed final. Challenges on the same records must agree on whether they have a leaderboard.
func (w *world) seal(spec *wire.ChallengeSpec) {
	if !form.HasFinal(spec) {
		spec.ClosesMs, spec.FinalPatienceMs = max(spec.OpensMs, w.nowMs)+10_000+w.rand.Int64N(int64(w.heal)*400), spec.StallMs
	}
	spec.SealedFinal, spec.NoBoard = true, w.chance(50)
	if w.shared && len(w.specs) > 0 {
		spec.NoBoard = w.specs[0].NoBoard
	}
	if spec.NoBoard && spec.Noise != nil {
		spec.Noise.ScoresPerTeam = 0
	}
}

// checkEntries follows each block. It notes what statuses tell each team, and wants nothing run that was saved only for a final.
func (w *world) checkEntries() {
	for number := range w.agenda.Tallies {
		t := w.tally(number + 1)
		if t.ForFinal && (t.Seal != nil || t.NoiseWidth != 0 || slices.Contains(w.agenda.Collecting, t.Number) || w.view.MayFetchModel(t, "h1") == nil) {
			w.fail("an entry is run before the final", "%d", t.Number)
		}
		if !state.IsFirstScore(t) || w.challenge(t.Panel).Closed {
			continue
		}
		status := lt.Must(w.view.Status(t))
		words := status.PartInFinal()
		if strings.HasPrefix(words, "it counts") || strings.Contains(words, "and was set aside") {
			w.told[[2]string{form.ChallengeOf(t.Panel), t.Team}] = t.Number
		}
		if (status.KeptOut != 0 && strings.Contains(words, "to send this one")) || strings.Contains(words, "choice and was set aside, so the team has no score in the final unless it sends") {
			w.fail("a status advises what would not help", "%d: %s", t.Number, words)
		}
	}
}

// checkSealedFinals holds each finalist to what its team was last told, and to an equal share, and each status to what became of it.
func (w *world) checkSealedFinals() {
	for _, spec := range w.specs {
		if !spec.SealedFinal {
			continue
		}
		final, finalists := lt.Must(w.view.Final(spec.Name)), map[uint64]uint64{}
		var scored []*wire.Tally
		for _, number := range final.Tallies {
			t := w.tally(number)
			finalists[t.Entered] = number
			if told := w.told[[2]string{spec.Name, t.Team}]; t.Entered != told {
				w.fail("a finalist is not what its team was last told", "%d is %d, and not %d", number, t.Entered, told)
			}
			if t.Seal != nil {
				scored = append(scored, t)
			}
		}
		for _, t := range scored {
			if t.NoiseWidth != scored[0].NoiseWidth || t.Seal.Cost != scored[0].Seal.Cost || !slices.Equal(t.Seal.Cohort, final.Cohort) {
				w.fail("finalists differ in noise or cohort", "%d and %d", t.Number, scored[0].Number)
			}
		}
		if len(scored) > 0 {
			w.events[map[bool]string{false: "sealed finals with a leaderboard", true: "sealed finals with none"}[spec.NoBoard]]++
		}
		for _, t := range w.scoresOn(form.TestPanel(spec.Name)) {
			if !state.IsFirstScore(t) || len(final.Tallies) == 0 {
				continue
			}
			words, finalist := lt.Must(w.view.Status(t)).PartInFinal(), finalists[t.Number]
			if finalist != 0 && t.ForFinal && !spec.NoBoard {
				w.events["finalists that their leaderboard could not score"]++
			}
			namesIt := words == fmt.Sprintf("it is in the final, as number %d", finalist)
			if strings.HasPrefix(words, "it counts") || strings.Contains(words, "by the close") || (finalist != 0 && w.tally(finalist).Seal != nil && !namesIt) {
				w.fail("a status does not say what became of a submission in the final", "%d, with the finalist %d: %s", t.Number, finalist, words)
			}
		}
	}
}
