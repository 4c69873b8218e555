package enrolment

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// policyToPost returns the policy that the ledger should have, and whether that keeps more of an approval than the settings ask for.
//
// A team that joins stays for good, so a moment's lapse cannot be undone. Silence therefore lifts nothing. Nor do the settings
// that a node finds at its start, which may be an old copy: with mayBeOld, they can only take teams off the list.
// The same goes for a training policy, since a sum that has been decrypted cannot be taken back.
func (st *standing) policyToPost(mayBeOld bool) (_ *wire.Policy, stricter bool) {
	posted := st.consent.GetPolicy()
	switch {
	case st.Retired && !st.IsScored():
		return nil, false
	case mayBeOld && !st.IsScored() && st.Policy != nil && st.consent.GetRevision() > 0:
		both := allowedByBoth(st.Policy, posted, st.jobTeams)
		return both, !proto.Equal(both, st.Policy)
	case !posted.GetRequiresApproval() || !st.IsScored():
		return st.Policy, false
	case st.Policy == nil && (mayBeOld || !st.LiftsApproval):
		return posted, true
	case mayBeOld:
		teams := slices.DeleteFunc(slices.Clone(st.Policy.Teams), func(team string) bool { return !slices.Contains(posted.Teams, team) })
		return &wire.Policy{RequiresApproval: true, Teams: teams}, len(teams) < len(st.Policy.Teams)
	}
	return st.Policy, false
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
