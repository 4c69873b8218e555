package membercmd

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const changePassed = `passed; "tallyboard consortium show" says when it has taken effect`

func (a *app) memberAdd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add CARD...",
		Short: "Approve new members; it takes a quorum",
		Long: `Approve new members, all at once. First compare each card's fingerprint by another channel.

Each newcomer runs "member init --join" and "member run". Once a quorum has approved the same cards, the members
reshare their keys with them and hand over, while scoring goes on. The quorum and the threshold rise with their number.

Old shares cannot be taken back, so a challenge keeps the threshold that it opened with, and an old trust file its quorum.
The consortium cannot grow so far that as many members may lie: from four, not beyond nine.`,
		Args: cobra.MinimumNArgs(1),
	}
	// This lets a consortium grow at once. It is off because f members could then read single hospitals' reports. Give it if those
	// hospitals still trust the earlier members. See journal/bugs/P480-an-outgrown-key.md.
	exposed := cmd.Flags().StringSlice("expose", nil, "grow all the same, though the earlier members who may now lie could decrypt these `CHALLENGES`, or forge a history")
	return a.approving(cmd, changePassed, func(ctx context.Context, c *cli.Connection, paths []string) ([]*approval, error) {
		cards, err := cli.ReadCards(paths, identity.CheckMemberCard)
		if err != nil {
			return nil, err
		}
		slices.SortFunc(cards, func(a, b *wire.Card) int { return strings.Compare(a.Name, b.Name) })
		change := &wire.Change{Add: cards, Exposed: slices.Compact(slices.Sorted(slices.Values(*exposed)))}
		return changeRoster(ctx, c, cli.DescribeChange(change), change)
	})
}

func (a *app) memberRemove() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NAME...",
		Short: "Approve the leaving of members; it takes a quorum",
		Long: `Approve the leaving of members, all at once. At least four must stay.

Once a quorum has approved the same names, the members reshare their keys among those who stay and hand over, while scoring
goes on. Leave those who go running: each stops by itself.

The threshold falls with their number, for every report since the founding and not only for later ones.`,
		Args: cobra.MinimumNArgs(1),
	}
	// This lets ten members become four in one change, and not two. It is off because f members could read single hospitals' reports
	// until it takes effect. Give it if the hospitals trust those who stay. See journal/bugs/P480-an-outgrown-key.md.
	exposed := cmd.Flags().StringSlice("expose", nil, "remove so many at once, though the members who may lie until then could decrypt these `CHALLENGES`")
	return a.approving(cmd, changePassed, func(ctx context.Context, c *cli.Connection, names []string) ([]*approval, error) {
		change := &wire.Change{Remove: slices.Sorted(slices.Values(names)), Exposed: slices.Compact(slices.Sorted(slices.Values(*exposed)))}
		return changeRoster(ctx, c, cli.DescribeChange(change), change)
	})
}

func (a *app) memberReplace() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace NAME CARD",
		Short: "Approve a newcomer in place of a member; it takes a quorum",
		Long: `Approve a newcomer in place of a member. First compare the card's fingerprint by another channel.

The newcomer runs "member init --join" and "member run". Once a quorum has approved, the members
reshare their keys with it and hand over, while scoring goes on. The one that leaves need not be running.`,
		Args: cobra.ExactArgs(2),
	}
	return a.approving(cmd, changePassed, func(ctx context.Context, c *cli.Connection, args []string) ([]*approval, error) {
		cards, err := cli.ReadCards(args[1:], identity.CheckMemberCard)
		if err != nil {
			return nil, err
		}
		change := &wire.Change{Retire: args[0], Admit: cards[0]}
		return changeRoster(ctx, c, cli.DescribeChange(change), change)
	})
}

func (a *app) memberReshare() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reshare",
		Short: "Approve dealing fresh key shares; it takes a quorum",
		Long: `Approve dealing every member fresh key shares. That also overrules a change of members that is under way.

Only challenges that open afterwards get a new key, since old shares cannot be taken back.`,
		Args: cobra.NoArgs,
	}
	return a.approving(cmd, changePassed, func(ctx context.Context, c *cli.Connection, _ []string) ([]*approval, error) {
		return changeRoster(ctx, c, "fresh shares", new(wire.Change))
	})
}

// memberThreshold is what the documents of version 1 call "member reshare".
func (a *app) memberThreshold() *cobra.Command {
	cmd := &cobra.Command{Use: "threshold T", Short: `The same as "member reshare"; T must be the ledger's quorum`, Args: cobra.ExactArgs(1), Hidden: true}
	return a.approving(cmd, changePassed, func(ctx context.Context, c *cli.Connection, args []string) ([]*approval, error) {
		threshold, err := strconv.ParseUint(args[0], 10, 16)
		if err != nil || threshold == 0 {
			return nil, fmt.Errorf("%q is not a number of members; give the ledger's quorum", args[0])
		}
		return changeRoster(ctx, c, "threshold "+args[0], &wire.Change{Threshold: uint32(threshold)})
	})
}

// changeRoster completes a change to the present roster, and returns its motion.
func changeRoster(ctx context.Context, c *cli.Connection, name string, change *wire.Change) ([]*approval, error) {
	if _, err := c.Consortium(ctx); err != nil {
		return nil, err
	}
	roster := c.Trust().Latest()
	change.Roster, change.Threshold = roster.Epoch, cmp.Or(change.Threshold, uint32(identity.Quorum(max(identity.SizeAfter(roster, change), 0))))
	motion := &wire.Motion{To: &wire.Motion_ChangeRoster{ChangeRoster: change}}
	return []*approval{{motion: motion, Name: name, Fingerprint: identity.Fingerprint(ledger.MotionID(motion))}}, nil
}

func (a *app) memberRevoke() *cobra.Command {
	return cli.Group("revoke", "Approve the end of a hospital's or a team's key; it takes f+1 members", a.revokeHospital(), a.revokeTeam())
}

func (a *app) revokeHospital() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hospital NAME",
		Short: "Revoke a hospital's key, for good",
		Long: `Revoke a hospital's key, for good. So that no subtraction exposes it, up to K-1 other hospitals
then drop out of each challenge with it, or its whole cell if that has fewer than 2K.
K is the challenge's min_hospitals, by default 5.`,
		Args: cobra.ExactArgs(1),
	}
	return a.approving(cmd, "revoked", func(ctx context.Context, c *cli.Connection, args []string) ([]*approval, error) {
		hospital, err := c.Hospital(ctx, args[0])
		if err != nil {
			return nil, err
		}
		return revocation(hospital.Card, nil), nil
	})
}

func (a *app) revokeTeam() *cobra.Command {
	cmd := &cobra.Command{Use: "team NAME", Short: "Revoke a team's key, and perhaps give it a new one", Args: cobra.ExactArgs(1)}
	successor := cmd.Flags().String("successor", "", "the card `FILE` of the team's new key, which keeps its name, invitations and quota")
	return a.approving(cmd, "revoked", func(ctx context.Context, c *cli.Connection, args []string) ([]*approval, error) {
		view, err := c.Read(ctx, &wire.Query{About: &wire.Query_TeamName{TeamName: args[0]}})
		if err != nil {
			return nil, err
		}
		team, err := view.TeamNamed(args[0])
		if err != nil {
			return nil, err
		}
		if *successor == "" {
			return revocation(team.Card, nil), nil
		}
		cards, err := cli.ReadCards([]string{*successor}, identity.CheckTeamCard)
		if err != nil {
			return nil, err
		}
		if cards[0].Name != args[0] {
			return nil, fmt.Errorf("%s is the card of %s; ask %s for one with its own name", *successor, cards[0].Name, args[0])
		}
		if bytes.Equal(cards[0].Key, team.Card.Key) {
			return nil, fmt.Errorf("%s has the key in %s already", args[0], *successor)
		}
		return revocation(team.Card, cards[0].Key), nil
	})
}

func revocation(card *wire.Card, successor []byte) []*approval {
	motion := &wire.Motion{To: &wire.Motion_Revoke{Revoke: &wire.Revocation{Key: card.Key, Successor: successor}}}
	return []*approval{{motion: motion, Name: card.Name, Fingerprint: identity.Fingerprint(card.Key)}}
}
