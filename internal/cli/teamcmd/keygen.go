package teamcmd

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (a *app) keygen() *cobra.Command {
	var api, ledger string
	member := a.keygenFor("member", `Send the card to whoever runs "tallyboard consortium create", or to join a running consortium, to its members for "tallyboard member add".`,
		func(key *identity.Key, name string) (*wire.Card, error) {
			if api == ledger {
				return nil, errors.New("--api and --ledger are the same; give each a port of its own")
			}
			card := key.MemberCard(name, api, ledger)
			return card, identity.CheckMemberCard(card)
		})
	cli.RequiredFlag(member, &api, "api", "the `HOST:PORT` at which everyone reaches this member")
	cli.RequiredFlag(member, &ledger, "ledger", "the `HOST:PORT` at which other members reach its ledger")

	plain := func(key *identity.Key, name string) (*wire.Card, error) { return key.Card(name), nil }
	team := func(key *identity.Key, name string) (*wire.Card, error) { return key.TeamCard(name), nil }
	return cli.Group("keygen", "Make a private key, and the public card that goes with it",
		member,
		a.keygenFor("hospital", `Send the card to the members, who run "tallyboard member admit hospital". With a member's code, "tallyboard hospital ask" does that.`, plain),
		a.keygenFor("team", `Send the card to a challenge's organiser, who runs "tallyboard challenge invite".`, team),
		a.keygenFor("organiser", `Name the card in a challenge file; "tallyboard challenge template" helps you write one.`, plain),
	)
}

func (a *app) keygenFor(party, next string, cardOf func(key *identity.Key, name string) (*wire.Card, error)) *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   party + " NAME",
		Short: "Write the " + party + "'s NAME.key and NAME.card",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			key, name := identity.NewKey(), args[0]
			card, err := cardOf(key, name)
			if err != nil {
				return err
			}
			if err := identityfile.WriteWithCard(key, dir, card); err != nil {
				return err
			}
			if party == "member" { // which lets its first "member init" found the consortium
				if err := original.MarkUnused(identityfile.KeyPath(dir, name)); err != nil {
					return err
				}
			}
			made := struct {
				Key         string `json:"key"`
				Card        string `json:"card"`
				Fingerprint string `json:"fingerprint"`
			}{identityfile.KeyPath(dir, name), identityfile.CardPath(dir, name), identity.Fingerprint(card.Key)}
			defer a.Note("%s", next)
			return a.Print(made, func(w io.Writer) {
				fmt.Fprintf(w, "key\t%s (secret; back it up)\ncard\t%s (public)\nfingerprint\t%s\n", made.Key, made.Card, made.Fingerprint)
			})
		},
	}
	cmd.Flags().StringVar(&dir, "dir", ".", "the `FOLDER` to write to")
	return cmd
}

func (a *app) renounce() *cobra.Command {
	cmd := &cobra.Command{Use: "renounce", Short: "Revoke your own hospital or team key, at once and for good", Args: cobra.NoArgs}
	a.Online(cmd, "hospital or team", func(ctx context.Context, c *cli.Connection, _ []string) error {
		if err := c.Renounce(ctx); err != nil {
			return err
		}
		fingerprint := identity.Fingerprint(c.Key.Public())
		return a.Print(map[string]string{"revoked": fingerprint}, func(w io.Writer) { fmt.Fprintf(w, "revoked\t%s\n", fingerprint) })
	})
	return cmd
}
