package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/challenge"
	"github.com/tallyboard/tallyboard/internal/identity"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// postsAtOnce lets the entries of one command share blocks.
const postsAtOnce = 32

func (a *app) member() *cobra.Command {
	admit := group("admit", "Approve a hospital or a challenge; it takes f+1 members", a.admitHospitals(), a.admitChallenge())
	return group("member", "Run one of the consortium's members", a.memberInit(), a.memberRun(), admit)
}

func (a *app) memberInit() *cobra.Command {
	cfg := new(member.Config)
	cmd := &cobra.Command{Use: "init", Short: "Write a member's settings", Args: cobra.NoArgs}
	files := nodeFlags(cmd, "member")
	cmd.Flags().StringVar(&cfg.APIListen, "api-listen", "", "the `HOST:PORT` to serve the API on (default: the card's)")
	cmd.Flags().StringVar(&cfg.LedgerListen, "ledger-listen", "", "the `HOST:PORT` to run the ledger on (default: the card's)")
	cmd.RunE = func(*cobra.Command, []string) error {
		key, trust, err := files.read()
		if err != nil {
			return err
		}
		self := identity.MemberByKey(trust.Roster(), key.Public())
		if self == nil {
			return fmt.Errorf("%s is not the key of a member of %s; check that the trust file was made with its card", files.key, trust.Genesis.Name)
		}
		cfg.Key, cfg.Trust, cfg.Data = files.fromConfig(files.key), files.fromConfig(files.trust), files.fromConfig(files.data)
		if err := cfg.Write(*files.config); err != nil {
			return err
		}
		return a.printInit(files, self.Card.Name, trust)
	}
	return cmd
}

func (a *app) memberRun() *cobra.Command {
	cmd := &cobra.Command{Use: "run", Short: "Run a member until it is interrupted", Args: cobra.NoArgs}
	config, log := configFlag(cmd, "member"), a.logFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := member.ReadConfig(*config)
		if err != nil {
			return err
		}
		return unlessInterrupted(cmd, member.Run(cmd.Context(), cfg, log()))
	}
	return cmd
}

func (a *app) admitHospitals() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hospital CARD...",
		Short: "Approve hospitals",
		Long: `Approve hospitals. First make sure, by another channel, that each card's fingerprint is that of a
real hospital: made-up ones would defeat the rule that a score covers at least K.`,
		Args: cobra.MinimumNArgs(1),
	}
	return a.admitting(cmd, func(paths []string) (approvals []*approval, _ error) {
		cards, err := readCards(paths, identity.CheckCard)
		for _, card := range cards {
			motion := &wire.Motion{To: &wire.Motion_AdmitHospital{AdmitHospital: card}}
			approvals = append(approvals, &approval{motion: motion, Name: card.Name, Fingerprint: identity.Fingerprint(card.Key)})
		}
		return approvals, err
	})
}

func (a *app) admitChallenge() *cobra.Command {
	cmd := &cobra.Command{Use: "challenge FILE", Short: "Approve a challenge; members must approve the same file", Args: cobra.ExactArgs(1)}
	return a.admitting(cmd, func(paths []string) ([]*approval, error) {
		spec, err := challenge.Read(paths[0])
		if err != nil {
			return nil, err
		}
		motion := &wire.Motion{To: &wire.Motion_AdmitChallenge{AdmitChallenge: spec}}
		return []*approval{{motion: motion, Name: spec.Name, Fingerprint: identity.Fingerprint(ledger.MotionID(motion))}}, nil
	})
}

// approval is a motion, and where it stands once this member has approved it.
type approval struct {
	motion      *wire.Motion
	Name        string `json:"name"`
	Fingerprint string `json:"fingerprint"`
	Approvals   int    `json:"approvals"`
	Needed      int    `json:"needed"`
	Admitted    bool   `json:"admitted"`
}

// admitting makes cmd approve what read finds in its arguments, as the member in the settings.
func (a *app) admitting(cmd *cobra.Command, read func(paths []string) ([]*approval, error)) *cobra.Command {
	config, r := configFlag(cmd, "member"), new(remote)
	r.timeoutFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		approvals, err := read(args)
		if err != nil {
			return err
		}
		cfg, err := member.ReadConfig(*config)
		if err != nil {
			return err
		}
		r.trustFile, r.keyFile, r.routes = cfg.Trust, cfg.Key, cfg.Routes
		return a.connect(cmd, r, func(ctx context.Context, c *connection) error { return a.approve(ctx, c, approvals) })
	}
	return cmd
}

func (a *app) approve(ctx context.Context, c *connection, approvals []*approval) error {
	var work errgroup.Group
	work.SetLimit(postsAtOnce)
	for _, p := range approvals {
		work.Go(func() error {
			ballot, err := c.Approve(ctx, p.motion)
			if err != nil {
				return fmt.Errorf("approving %s: %w", p.Name, err)
			}
			p.Approvals, p.Needed, p.Admitted = len(ballot.Approvals), identity.Faulty(len(c.trust.Genesis.Members))+1, ballot.Passed
			return nil
		})
	}
	if err := work.Wait(); err != nil {
		return err
	}
	return a.print(approvals, func(w io.Writer) {
		for _, p := range approvals {
			state := "admitted"
			if !p.Admitted {
				state = fmt.Sprintf("%d of %d approvals; other members must run this command too", p.Approvals, p.Needed)
			}
			fmt.Fprintf(w, "%s\t%s\t%s\n", p.Name, p.Fingerprint, state)
		}
	})
}
