package hospital

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// AnyTeam, among a [Training]'s teams, stands for every team that the organiser invites.
const AnyTeam = "*"

// Training is a hospital's training set for one challenge, and the jobs that it joins with it.
// All but the records is posted on the ledger, and can be changed at any time.
type Training struct {
	// Records is a .csv or .parquet file that shares no record with any other set of the hospital's.
	Records string `toml:"records"`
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

// policy returns the settings as the ledger keeps them.
func (t Training) policy() (_ *wire.Policy, err error) {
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

// A listing is one set of records that the operator lists.
type listing struct {
	challenge, panel, path string
	policy                 *wire.Policy // for a training set, or a test set whose teams need approval
	delta                  float64      // of its budget
	limits                 Limits       // of which only the one on look-alikes holds for a training set
	needsApproval          bool         // it is a test set or a final's, and the settings say that teams need approval
	liftsApproval          bool         // it is a test set, and the settings say that no team needs approval
	retired                bool         // it is listed only for others to be checked against
	revived                bool         // the settings say to report on it, even if it was retired
	withoutFinal           bool         // it is a test set, and no records are listed for a final
}

// listings puts test sets first, so that where two sets overlap, it is the training set that is refused.
func listings(challenges []Challenge) (_ []listing, err error) {
	var tests, trainings []listing
	for _, c := range challenges {
		if c.Records != "" {
			approval, err := c.approval()
			if err != nil {
				return nil, fmt.Errorf("approved_teams in %s: %w", c.Name, err)
			}
			tests = append(tests, listing{challenge: c.Name, panel: ledger.TestPanel(c.Name), path: c.Records, policy: approval, limits: c.Limits, withoutFinal: c.FinalRecords == "",
				needsApproval: c.RequireApproval, liftsApproval: c.liftsApproval, retired: c.retired, revived: c.revived})
		}
		if c.FinalRecords != "" {
			tests = append(tests, listing{challenge: c.Name, panel: ledger.FinalPanel(c.Name), path: c.FinalRecords, limits: c.Limits,
				needsApproval: c.RequireApproval, retired: c.retired, revived: c.revived})
		}
		l := listing{challenge: c.Name, panel: ledger.TrainingPanel(c.Name), path: c.Training.Records, delta: c.Training.Delta, limits: c.Limits, retired: c.retired, revived: c.revived}
		l.policy, err = c.Training.policy()
		if err != nil {
			return nil, fmt.Errorf("training in %s: %w", c.Name, err)
		}
		if l.path != "" {
			trainings = append(trainings, l)
		}
	}
	return append(tests, trainings...), nil
}

// policyToPost returns the policy that the ledger should have, and whether that keeps more of an approval than the settings ask for.
//
// A team that joins stays for good, so a moment's lapse cannot be undone. Silence therefore lifts nothing. Nor do the settings
// that a node finds at its start, which may be an old copy: with mayBeOld, they can only take teams off the list.
// The same goes for a training policy, since a sum that has been decrypted cannot be taken back.
func (st *standing) policyToPost(mayBeOld bool) (_ *wire.Policy, stricter bool) {
	posted := st.consent.GetPolicy()
	switch {
	case st.retired && !st.isScored():
		return nil, false
	case mayBeOld && !st.isScored() && st.policy != nil && st.consent.GetRevision() > 0:
		both := allowedByBoth(st.policy, posted, st.jobTeams)
		return both, !proto.Equal(both, st.policy)
	case !posted.GetRequiresApproval() || !st.isScored():
		return st.policy, false
	case st.policy == nil && (mayBeOld || !st.liftsApproval):
		return posted, true
	case mayBeOld:
		teams := slices.DeleteFunc(slices.Clone(st.policy.Teams), func(team string) bool { return !slices.Contains(posted.Teams, team) })
		return &wire.Policy{RequiresApproval: true, Teams: teams}, len(teams) < len(st.policy.Teams)
	}
	return st.policy, false
}

// allowedByBoth returns the training policy of the settings, less what the posted one does not allow.
// One may allow a job by its id, and the other by its team.
func allowedByBoth(settings, posted *wire.Policy, jobTeams map[string]string) *wire.Policy {
	both := proto.CloneOf(settings)
	both.Budget, both.ExactSums = min(both.Budget, posted.GetBudget()), both.ExactSums && posted.GetExactSums()
	switch {
	case posted.GetAnyTeam():
	case settings.AnyTeam:
		both.AnyTeam, both.Teams, both.Jobs = false, posted.GetTeams(), posted.GetJobs()
	default:
		both.Teams = slices.DeleteFunc(both.Teams, func(team string) bool { return !slices.Contains(posted.GetTeams(), team) })
		both.Jobs = slices.DeleteFunc(both.Jobs, func(id []byte) bool {
			return !namesJob(posted, id) && !slices.Contains(posted.GetTeams(), jobTeams[string(id)])
		})
		for _, id := range posted.GetJobs() {
			if team := jobTeams[string(id)]; !namesJob(both, id) && slices.Contains(settings.Teams, team) && !slices.Contains(both.Teams, team) {
				both.Jobs = append(both.Jobs, id)
			}
		}
	}
	return both
}

func namesJob(policy *wire.Policy, id []byte) bool {
	return slices.ContainsFunc(policy.GetJobs(), func(other []byte) bool { return bytes.Equal(id, other) })
}

// approvalText changes whenever what a listing says of approval, or of the jobs that it joins, does.
func (l listing) approvalText() string {
	return fmt.Sprint(l.liftsApproval, l.policy != nil, wire.Encode(l.policy))
}
