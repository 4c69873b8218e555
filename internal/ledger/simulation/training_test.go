package simulation

import (
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	joint     = "joint" // the challenge with training sets
	roundCost = 50_000_000
)

var trainingPanel = form.TrainingPanel(joint)

func policyOf(rounds uint64, teams ...string) *wire.Policy {
	return &wire.Policy{Teams: teams, Budget: rounds * roundCost}
}

func (s *start) launchTraining(hospitals int) {
	spec := s.c.Spec(joint)
	spec.SilenceMs, spec.StallMs = silenceMs, stallMs
	spec.PatienceMs = 5 * spec.StallMs
	s.c.Pass(ledgertest.ChallengeMotion(spec))
	entries := [][]byte{s.c.Invite(joint, teams[0]), s.c.Invite(joint, teams[1])}
	for seat := range uint32(hospitals) {
		name := ledgertest.HospitalName(seat)
		entries = append(entries, s.c.EnrolTraining(name, joint, 12), s.c.Consent(name, joint, policyOf(6, teams...)))
	}
	s.c.Accept(append(entries, s.c.Open(joint))...)
}

// trainersAct starts and stops jobs, and changes policies, at random. The rules refuse many of these.
func (w *world) trainersAct() {
	if w.healed() {
		return
	}
	if team := pick(w, teams...); w.chance(15) {
		spec := ledgertest.JobSpec(joint, 1+w.rand.Uint32N(3), roundCost)
		spec.Title = fmt.Sprint(w.turn)
		w.send(parcel{entry: w.Train(team, spec)})
	} else if w.chance(3) {
		w.send(parcel{entry: w.Stop(team, ledgertest.Must(w.view.TeamNamed(team)).LatestJob)})
	}
	if w.chance(15) {
		seat := pick(w, ledgertest.Must(w.view.Panel(trainingPanel)).Seats...)
		w.send(parcel{entry: w.Consent(seat.Hospital, joint, policyOf(pick[uint64](w, 0, 2, 6, 12), pick(w, teams, teams[:1], teams[1:])...))})
	}
}

// checkRound holds a seal against each hospital's policy as it is now, and all the rounds that it has been in.
func (w *world) checkRound(t *wire.Tally) {
	for _, seat := range t.Seal.Cohort {
		policy := ledgertest.Must(w.view.Consent(t.Panel, w.hospitals[seat].name)).Policy
		w.spent[seat] += uint64(min(t.Round, 1)) * roundCost
		w.require(slices.Contains(policy.GetTeams(), t.Team) && w.spent[seat] <= policy.GetBudget(), "tally %d takes seat %d to %d under %v", t.Number, seat, w.spent[seat], policy)
	}
	w.require(!w.isRevoked(t.Team), "tally %d is sealed for the job of a revoked team", t.Number)
	w.events["rounds"]++
}

// checkBudgets sees that, once every job has ended, each hospital has paid for the sums that it was in and no others.
func (w *world) checkBudgets() {
	for seat, s := range ledgertest.Must(w.view.Panel(trainingPanel)).Seats {
		spent := ledger.DutyOn(ledgertest.Must(w.view.Hospital(s.Hospital)), trainingPanel).Spent
		w.require(spent == w.spent[uint32(seat)], "%s has paid %d for sums that cost %d", s.Hospital, spent, w.spent[uint32(seat)])
	}
	for number := uint64(1); number <= w.agenda.Tallies; number++ {
		if t := w.tally(number); t.Job != nil && t.Round == 0 {
			w.events["jobs that ended with "+w.Job(t.Job).GetStopped().String()]++
		}
	}
}
