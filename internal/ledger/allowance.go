package ledger

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Pages and commands take what a team may submit from here. It asks the checks that [View.CheckSubmission] makes, so the two cannot disagree.

// An Allowance is what a team may still submit to one challenge.
type Allowance struct {
	// Left is how many submissions the ledger would save today.
	Left int `json:"submissions_left"`
	// Words gives that number, and what limits it.
	Words string `json:"allowance"`
	// Refusal is why the team can submit nothing, if that is not for lack of quota or scores.
	Refusal string `json:"-"`
	// QuotaLeft is what remains of the day's quota, which all challenges share.
	QuotaLeft   int       `json:"quota_left"`
	QuotaResets time.Time `json:"quota_resets"`
	// ScoresLeft is set in a challenge with noise: how many more scores its privacy budget gives the team. They do not reset.
	ScoresLeft *int `json:"scores_left,omitempty"`
}

// Allowance returns that of the team with a name, on a day.
func (v *View) Allowance(name, challenge string, day uint32) (a Allowance, err error) {
	defer state.Catch(&err)
	team, err := v.TeamNamed(name)
	if err != nil {
		return a, err
	}
	admitted, err := v.Challenge(challenge)
	if err != nil {
		return a, err
	}
	if party := state.Parties.Must(v, state.BytesID(team.Card.Key)); party.Revoked {
		return RevokedAllowance(party, day), nil
	}
	forFinal, refusal := v.placeFor(team, admitted.Spec, false)
	if wire.ReasonOf(refusal) == wire.Reason_REASON_BUDGET && allowanceOf(team, admitted.Spec, day, false, nil).Left == 0 {
		refusal = nil // the number says it
	}
	return allowanceOf(team, admitted.Spec, day, forFinal, cmp.Or(mayEnter(team, admitted), refusal, v.checkApproved(team, admitted))), nil
}

// RevokedAllowance is that of a revoked key, in any challenge.
func RevokedAllowance(party *wire.Party, day uint32) Allowance {
	return Allowance{Words: noneLeft(Revoked(party)), Refusal: Revoked(party).Error(), QuotaResets: DayEnd(day)}
}

// Allowance is [View.Allowance] as far as a tally's own records show it, which is all of it when the submission has just been saved.
// Reading more would lengthen the state proofs of every team that waits for a score.
func (s *Status) Allowance(day uint32) Allowance {
	return allowanceOf(s.Team, s.Spec, day, s.Tally.ForFinal, mustBeOpen(s.challenge))
}

func allowanceOf(team *wire.Team, spec *wire.ChallengeSpec, day uint32, forFinal bool, refusal error) Allowance {
	a := Allowance{QuotaLeft: QuotaLeft(team, day), QuotaResets: DayEnd(day)}
	a.Left, a.Words = a.QuotaLeft, fmt.Sprintf("%d of %d submissions left until %s", a.QuotaLeft, DailyQuota, a.QuotaResets.Format("2006-01-02 15:04 MST"))
	if noise := spec.Noise; noise != nil && !spec.NoBoard {
		scores := max(int(noise.ScoresPerTeam)-int(ScoresUsed(team, spec.Name)), 0)
		if scores <= a.Left && !forFinal && !spec.SealedFinal {
			a.Left, a.Words = scores, fmt.Sprintf("%d of %d submissions left, with no reset", scores, noise.ScoresPerTeam)
		}
		a.ScoresLeft, a.Words = &scores, fmt.Sprintf("%s; the privacy budget allows %d more in all", a.Words, scores)
	}
	if forFinal {
		a.Words += "; each is saved for the final, and gets no score before that"
	}
	if refusal != nil {
		a.Left, a.Words, a.Refusal = 0, noneLeft(refusal), refusal.Error()
	}
	return a
}

func noneLeft(refusal error) string { return fmt.Sprintf("no submissions: %v", refusal) }

// A Suspension is why an open challenge can give no score until more hospitals enrol. It is zero for any other.
type Suspension struct {
	Why string
	// Refuses means that submissions are refused meanwhile, and ForFinal that they are saved only for the final. Otherwise they are saved, and wait.
	Refuses, ForFinal bool
}

// Suspension says whether revocations have ended the scoring of a challenge.
func (v *View) Suspension(name string) (_ Suspension, err error) {
	defer state.Catch(&err)
	challenge, err := v.Challenge(name)
	if err != nil || PhaseOf(challenge) != Open || challenge.Spec.NoBoard {
		return Suspension{}, err
	}
	if v.checkScorable(name) != nil {
		forFinal := challenge.Spec.SealedFinal || v.finalCanRun(challenge.Spec)
		return Suspension{v.errNoCohortLeft(form.TestPanel(name)).Error(), !forFinal, forFinal}, nil
	}
	if panel := state.Panels.Must(v, form.TestPanel(name)); len(panel.Revoked) > 0 && len(panel.Cells) == 0 {
		return Suspension{Why: "without its revoked hospitals it has too few for a score, so submissions wait until more have enrolled"}, nil
	}
	return Suspension{}, nil
}

// RevokedHospitals returns the names of those on a panel that report no more.
func RevokedHospitals(panel *wire.Panel) []string { return namesIn(panel, panel.Revoked) }
