package client

import (
	"context"
	"errors"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// invitationsAtOnce is how many lists of teams wait for a block together.
const invitationsAtOnce = 32

// Invite lets teams submit to a challenge that the client's key organises. After an error, some may be invited, and it is safe to call again.
func (c *Client) Invite(ctx context.Context, challenge string, teams ...*wire.Card) error {
	for _, team := range teams {
		if err := errors.Join(identity.CheckName(challenge), identity.CheckTeamCard(team)); err != nil {
			return err
		}
	}
	return c.inviteInLists(ctx, challenge, teams, ledger.MaxInvited, invitationsAtOnce)
}

func (c *Client) inviteInLists(ctx context.Context, challenge string, teams []*wire.Card, length, atOnce int) error {
	return wait.Each(slices.Collect(slices.Chunk(teams, length)), atOnce, func(_ int, list []*wire.Card) error {
		err := c.inviteAll(ctx, challenge, list)
		if len(list) > 1 && wire.ReasonOf(err) != wire.Reason_REASON_UNSPECIFIED { // one team, perhaps invited already, must not keep the others out
			return c.inviteInLists(ctx, challenge, list, 1, len(list))
		}
		return err
	})
}

func (c *Client) inviteAll(ctx context.Context, challenge string, teams []*wire.Card) error {
	entry := &wire.Entry{Step: &wire.Entry_Invite{Invite: &wire.Invite{Challenge: challenge, Team: teams[0], MoreTeams: teams[1:]}}}
	query := &wire.TeamsQuery{Keys: lists.Map(teams, (*wire.Card).GetKey)}
	return c.enact(ctx, entry, &wire.Query{About: &wire.Query_Teams{Teams: query}}, func(v *ledger.View) bool {
		return !slices.ContainsFunc(teams, func(team *wire.Card) bool { return !isInvited(v, team, challenge) })
	})
}

func isInvited(v *ledger.View, card *wire.Card, challenge string) bool {
	team, _ := v.Team(card.Key)
	party, _ := v.Party(card.Key)
	return slices.Contains(team.GetChallenges(), challenge) && party.GetName() == card.Name && !party.GetRevoked()
}
