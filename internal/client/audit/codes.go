package audit

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// codeChanged allows an invitation code one change: to be withdrawn, or to be used while it is good.
func (r *Record) codeChanged(at *wire.Checkpoint, old, code *wire.Code) {
	if old != nil && !proto.Equal(old, &wire.Code{Challenge: code.Challenge, Number: code.Number, ExpiresMs: code.ExpiresMs}) {
		r.invitations.find("code %d of %s changed its terms, or changed after its end, at height %d", old.Number, old.Challenge, at.Height)
	}
	withdrawn := code.Withdrawn || code.Number < r.challenges[code.Challenge].GetCodesWithdrawn()
	if code.Team != "" && (withdrawn || at.TimeMs > code.ExpiresMs) {
		r.invitations.find("%s used code %d of %s at height %d, when it had expired or been withdrawn", code.Team, code.Number, code.Challenge, at.Height)
	}
}

// checkInvitations requires each used code to have let in a team of its own, and each challenge to have counted all its teams.
func (r *Record) checkInvitations() Check {
	c := Check{Name: "invitations", Findings: slices.Clone(r.invitations.Findings)}
	used := map[[2]string]bool{}
	for _, id := range slices.Sorted(maps.Keys(r.codes)) {
		code := r.codes[id]
		if code.Team == "" {
			continue
		}
		use := [2]string{code.Challenge, code.Team}
		if used[use] || !slices.Contains(r.teams[code.Team].GetChallenges(), code.Challenge) {
			c.find("code %d of %s was used up, and did not invite %s", code.Number, code.Challenge, code.Team)
		}
		used[use] = true
	}
	invited := map[string]uint32{}
	for _, team := range r.teams {
		for _, name := range team.Challenges {
			invited[name]++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(invited)) {
		if counted := r.challenges[name].GetTeams(); counted != invited[name] {
			c.find("%s counts %d teams against its limits, and has %d", name, counted, invited[name])
		}
	}
	c.Claim = fmt.Sprintf("%d of %d invitation codes were used, each for one team and while it was good", len(used), len(r.codes))
	return c
}
