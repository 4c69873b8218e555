package teamcmd

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (a *app) consortium() *cobra.Command {
	return cli.Group("consortium", "Found a consortium, or see its state", a.consortiumCreate(), a.consortiumShow(), a.consortiumUpdate())
}

func (a *app) consortiumCreate() *cobra.Command {
	var out string
	var threshold uint32
	cmd := &cobra.Command{
		Use:   "create NAME CARD...",
		Short: "Write the trust file from the members' cards",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			cards, err := cli.ReadCards(args[1:], identity.CheckMemberCard)
			if err != nil {
				return err
			}
			quorum := uint32(identity.Quorum(len(cards)))
			trust, err := identity.NewTrust(&wire.Genesis{
				Rules: version.Rules,
				Name:  args[0], FoundedMs: time.Now().UnixMilli(), Threshold: cmp.Or(threshold, quorum), Members: cards,
			})
			if err != nil {
				return err
			}
			if err := cli.CheckNew(out); err != nil {
				return err
			}
			if err := identityfile.WriteTrust(trust, out); err != nil {
				return err
			}
			a.WarnOfWeakness(len(cards))
			defer a.Note("Send %s to every party, and have each compare its fingerprint with you by another channel.", out)
			founding := foundingOf(trust)
			return a.Print(founding, founding.write)
		},
	}
	cmd.Flags().StringVarP(&out, "out", "o", "trust.json", "the `FILE` to write")
	cmd.Flags().Uint32Var(&threshold, "threshold", 0, "how many members it takes to decrypt a score, which must be the ledger's quorum")
	return cmd
}

// founding is what the trust file says.
type founding struct {
	Name        string       `json:"name"`
	Fingerprint string       `json:"fingerprint"`
	Quorum      int          `json:"quorum"`
	Threshold   uint32       `json:"threshold"`
	Roster      uint32       `json:"roster"` // how many handovers there have been
	Members     []memberInfo `json:"members"`
}

type memberInfo struct {
	Name        string `json:"name"`
	Fingerprint string `json:"fingerprint"`
	API         string `json:"api"`
}

func foundingOf(trust *identity.Trust) founding {
	g := trust.Genesis
	f := founding{Name: g.Name, Fingerprint: identity.Fingerprint(trust.ID), Quorum: identity.Quorum(len(trust.Cards())), Threshold: trust.Latest().Threshold, Roster: trust.Epoch()}
	for _, card := range trust.Cards() {
		f.Members = append(f.Members, memberInfo{card.Name, identity.Fingerprint(card.Key), card.ApiAddress})
	}
	return f
}

func (f founding) write(w io.Writer) {
	fmt.Fprintf(w, "consortium\t%s\nfingerprint\t%s\n", f.Name, f.Fingerprint)
	fmt.Fprintf(w, "members\t%d; the ledger needs %d, and %d decrypt a score\n", len(f.Members), f.Quorum, f.Threshold)
	for _, m := range f.Members {
		fmt.Fprintf(w, "\t%s\t%s\t%s\n", m.Name, m.Fingerprint, m.API)
	}
}

// overview is what the ledger says.
type overview struct {
	founding
	Height     uint64    `json:"height"`
	Rules      uint32    `json:"rules"`                    // their version
	Key        string    `json:"collective_key,omitempty"` // empty until it has been generated
	Change     string    `json:"change,omitempty"`         // of roster, under way
	Hospitals  []string  `json:"hospitals"`
	Challenges []string  `json:"challenges"`
	Tallies    uint64    `json:"tallies"` // submissions, and rounds of training
	Pending    int       `json:"pending"`
	LieCount   uint64    `json:"lie_count"`
	Lies       []lieInfo `json:"lies"` // the latest, newest first
}

type lieInfo struct {
	Role     string    `json:"role"`
	Name     string    `json:"name"`
	What     string    `json:"what"`
	At       time.Time `json:"at"`
	Tally    uint64    `json:"tally,omitempty"`
	Evidence string    `json:"evidence,omitempty"`
}

func (a *app) consortiumShow() *cobra.Command {
	var wait bool
	var lies uint64
	cmd := &cobra.Command{Use: "show", Short: "Show the members, key, hospitals, challenges and recorded lies", Args: cobra.NoArgs}
	// This returns only once the consortium has its key. It is off so that the command can show one that is still starting. Give it in a script that
	// founds a consortium. The gain was not measured, and no journal entry covers it.
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until the members have generated their key")
	cmd.Flags().Uint64Var(&lies, "lies", 20, "how many of the latest lies to show")
	a.Online(cmd, "", func(ctx context.Context, c *cli.Connection, _ []string) error {
		o, err := readOverview(ctx, c)
		for err == nil && wait && o.Key == "" {
			time.Sleep(100 * time.Millisecond)
			o, err = readOverview(ctx, c)
		}
		if err != nil {
			return err
		}
		for back := range min(lies, o.LieCount) {
			lie, err := c.Lie(ctx, o.LieCount-back)
			if err != nil {
				return err
			}
			o.Lies = append(o.Lies, lieInfo{
				Role: wire.EnumName(lie.Liar.GetRole()), Name: lie.Liar.GetName(), What: ledger.DescribeLie(lie),
				At: time.UnixMilli(lie.At.GetTimeMs()).UTC(), Tally: lie.Tally, Evidence: hex.EncodeToString(lie.Evidence),
			})
		}
		return a.Print(o, o.write)
	})
	return cmd
}

func readOverview(ctx context.Context, c *cli.Connection) (*overview, error) {
	view, err := c.Consortium(ctx)
	if err != nil {
		return nil, err
	}
	directory, directoryErr := view.Directory()
	agenda, agendaErr := view.Agenda()
	reconfiguration, reconfigurationErr := view.Reconfiguration()
	key, keyErr := collectiveKey(view)
	if err := errors.Join(directoryErr, agendaErr, reconfigurationErr, keyErr); err != nil {
		return nil, err
	}
	return &overview{
		Rules:    view.At().Rules,
		founding: foundingOf(c.Trust()), Change: describeReconfiguration(c.Trust().RosterAt(view.At().Roster), reconfiguration), Height: view.At().Height, Key: key,
		Hospitals: cli.OrEmpty(directory.Hospitals), Challenges: cli.OrEmpty(directory.Challenges),
		Tallies: agenda.Tallies, Pending: len(agenda.Collecting) + len(agenda.Decrypting),
		LieCount: directory.Lies, Lies: []lieInfo{},
	}, nil
}

func collectiveKey(view *ledger.View) (string, error) {
	roster, err := view.Roster()
	if roster.GetKeyEpoch() == 0 || roster.KeyIsInherited {
		return "", err
	}
	key, err := view.Key(roster.KeyEpoch)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%x", key.Collective()), nil
}

func (o *overview) write(w io.Writer) {
	o.founding.write(w)
	if o.Change != "" {
		fmt.Fprintf(w, "change under way\t%s\n", o.Change)
	}
	fmt.Fprintf(w, "height\t%d\nrules\tversion %d\n", o.Height, o.Rules)
	fmt.Fprintf(w, "collective key\t%s\n", cmp.Or(o.Key, "still being generated"))
	fmt.Fprintf(w, "hospitals\t%s\nchallenges\t%s\n", cli.Few(o.Hospitals), cli.Few(o.Challenges))
	fmt.Fprintf(w, "tallies\t%d submissions and rounds of training, of which %d pending\n", o.Tallies, o.Pending)
	fmt.Fprintf(w, "recorded lies\t%d\n", o.LieCount)
	for _, lie := range o.Lies {
		fmt.Fprintf(w, "\t%s\t%s %s\t%s\n", lie.At.Format(cli.TimeFormat), lie.Role, lie.Name, lie.What)
	}
}

func (a *app) consortiumUpdate() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "update",
		Short: "Add the handovers so far to the trust file",
		Long: `Add the handovers so far to the trust file. Its fingerprint stays the same. The first trust file
checks every receipt for ever, but leads to the present members only while one that it lists is running.`,
		Args: cobra.NoArgs,
	}
	var r *cli.Remote
	r = a.Online(cmd, "", func(ctx context.Context, c *cli.Connection, _ []string) error {
		if _, err := c.Consortium(ctx); err != nil {
			return err
		}
		if err := identityfile.WriteTrust(c.Trust(), r.TrustFile); err != nil {
			return err
		}
		founding := foundingOf(c.Trust())
		return a.Print(founding, founding.write)
	})
	return cmd
}

// describeReconfiguration says what a change of roster is, and what it waits for.
func describeReconfiguration(roster *wire.Roster, s *wire.Reconfiguration) string {
	if s == nil {
		return ""
	}
	awaited := lists.Map(ledger.Awaited(roster, s), func(member *wire.Member) string { return member.Card.Name })
	who, stage := strings.Join(awaited, ", "), "resharing"
	if len(s.Change.Remove) > 0 {
		who = fmt.Sprintf("%d of %s", int(s.Change.Threshold)-len(s.ReadyMembers), who)
	}
	switch {
	case s.Ready:
		stage = "handing over"
	case len(awaited) > 0:
		stage = "resharing, which needs " + who + " to be running, and to copy every blob"
	}
	return cli.DescribeChange(s.Change) + ": " + stage
}
