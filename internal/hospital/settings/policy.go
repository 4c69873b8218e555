package settings

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// AnyTeam, among a [Training]'s teams, stands for every team that the organiser invites.
const AnyTeam = "*"

// Training is a hospital's training set for one challenge, and the jobs that it joins with it.
// All but the records is posted on the ledger, and can be changed at any time.
type Training struct {
	// Records is a .csv or .parquet file that shares no record with any other set of the hospital's.
	Records string `toml:"records,omitempty"`
	// The hospital joins the jobs of these Teams, and these Jobs, by id.
	Teams []string `toml:"teams,omitempty"`
	Jobs  []string `toml:"jobs,omitempty"`
	// Epsilon and Delta are the budget of these records, over all jobs together, for ever.
	Epsilon float64 `toml:"epsilon,omitzero"`
	Delta   float64 `toml:"delta,omitzero"`
	// AllowExactSums also joins jobs without noise, which train better on small sets: ExactSums, in a job's file (package jobfile), has the figures. It
	// is off because no budget covers those jobs: enough exact sums can give away a record. Set it only for records that are public or made up. See
	// journal/2027-01-04-training.md and journal/bugs/P35-a-restore-widens-training.md.
	AllowExactSums bool `toml:"allow_exact_sums,omitempty"`
}

// AddTraining lists a training set, beside the challenge's test set if that is listed.
func (c *Config) AddTraining(challenge string, t Training) {
	if i := slices.IndexFunc(c.Challenges, func(c Challenge) bool { return c.Name == challenge && c.Training.Records == "" }); i >= 0 {
		c.Challenges[i].Training = t
	} else {
		c.Challenges = append(c.Challenges, Challenge{Name: challenge, Training: t})
	}
}

// AddFinal lists the test set for a final, likewise.
func (c *Config) AddFinal(challenge, records string) {
	if i := slices.IndexFunc(c.Challenges, func(c Challenge) bool { return c.Name == challenge && c.FinalRecords == "" }); i >= 0 {
		c.Challenges[i].FinalRecords = records
	} else {
		c.Challenges = append(c.Challenges, Challenge{Name: challenge, FinalRecords: records})
	}
}

// Policy returns the settings as the ledger keeps them.
func (t Training) Policy() (_ *wire.Policy, err error) {
	policy := &wire.Policy{ExactSums: t.AllowExactSums}
	for _, team := range t.Teams {
		if team == AnyTeam {
			policy.AnyTeam = true
		} else {
			policy.Teams = append(policy.Teams, team)
		}
	}
	for _, text := range t.Jobs {
		id, err := hex.DecodeString(text)
		if err != nil {
			return nil, fmt.Errorf("%q is not the id of a job", text)
		}
		policy.Jobs = append(policy.Jobs, id)
	}
	if t.Epsilon != 0 || t.Delta != 0 {
		policy.Budget, err = privacy.Budget(t.Epsilon, t.Delta)
		if err != nil {
			return nil, err
		}
	} else if len(t.Teams)+len(t.Jobs) > 0 && !t.AllowExactSums {
		return nil, errors.New("give epsilon and delta, the budget of these records over all jobs")
	}
	return policy, ledger.CheckPolicy(policy)
}

// approval returns the teams that may join, as the ledger keeps them, or nil if any may.
func (c Challenge) approval() (*wire.Policy, error) {
	if !c.RequireApproval {
		if len(c.ApprovedTeams) > 0 && !c.liftsApproval {
			return nil, errors.New("they mean nothing without require_approval = true")
		}
		return nil, nil
	}
	policy := &wire.Policy{RequiresApproval: true, Teams: c.ApprovedTeams}
	return policy, ledger.CheckPolicy(policy)
}

// A Listing is one set of records that the operator lists.
type Listing struct {
	Challenge, Panel, Path string
	Policy                 *wire.Policy // for a training set, or a test set whose teams need approval
	Delta                  float64      // of its budget
	Limits                 Limits       // of which all but those on exact counts and on models hold for a training set too
	NeedsApproval          bool         // it is a test set or a final's, and the settings say that teams need approval
	LiftsApproval          bool         // it is a test set, and the settings say that no team needs approval
	Retired                bool         // it is listed only for others to be checked against
	WithoutFinal           bool         // it is a test set, and no records are listed for a final
}

// Listings puts test sets first, so that where two sets overlap, it is the training set that is refused.
func Listings(challenges []Challenge) (_ []Listing, err error) {
	var tests, trainings []Listing
	for _, c := range challenges {
		if c.Records != "" {
			approval, err := c.approval()
			if err != nil {
				return nil, fmt.Errorf("approved_teams in %s: %w", c.Name, err)
			}
			tests = append(tests, Listing{Challenge: c.Name, Panel: form.TestPanel(c.Name), Path: c.Records, Policy: approval, Limits: c.Limits, WithoutFinal: c.FinalRecords == "",
				NeedsApproval: c.RequireApproval, LiftsApproval: c.liftsApproval, Retired: c.retired})
		}
		if c.FinalRecords != "" {
			tests = append(tests, Listing{Challenge: c.Name, Panel: form.FinalPanel(c.Name), Path: c.FinalRecords, Limits: c.Limits,
				NeedsApproval: c.RequireApproval, Retired: c.retired})
		}
		l := Listing{Challenge: c.Name, Panel: form.TrainingPanel(c.Name), Path: c.Training.Records, Delta: c.Training.Delta, Limits: c.Limits, Retired: c.retired}
		l.Policy, err = c.Training.Policy()
		if err != nil {
			return nil, fmt.Errorf("training in %s: %w", c.Name, err)
		}
		if l.Path != "" {
			trainings = append(trainings, l)
		}
	}
	return append(tests, trainings...), nil
}

// IsScored reports whether these are records that models are scored on, and not a training set.
func (l Listing) IsScored() bool { return l.Panel != form.TrainingPanel(l.Challenge) }

// Allow says why the limits keep these records out of all work on a challenge with these terms, even if they are enrolled.
func (l Listing) Allow(spec *wire.ChallengeSpec) error {
	if l.IsScored() {
		return l.Limits.Allow(spec)
	}
	return l.AllowPolicy(l.Policy)
}

// AllowPolicy refuses a policy for these records whose budget is beyond a limit that the operator has written.
func (l Listing) AllowPolicy(policy *wire.Policy) error {
	return l.Limits.AllowEnrolledBudget("the training set", policy.GetBudget(), l.Delta)
}
