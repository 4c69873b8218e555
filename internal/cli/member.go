package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// postsAtOnce lets the entries of one command share blocks.
const postsAtOnce = 32

func (a *app) member() *cobra.Command {
	admit := group("admit", "Approve a hospital or a challenge; it takes f+1 members", a.admitHospitals(), a.admitChallenge())
	return group("member", "Run one of the consortium's members", a.memberInit(), a.memberRun(), admit, a.memberReplace(), a.memberThreshold(), a.memberRevoke())
}

func (a *app) memberInit() *cobra.Command {
	cfg := new(member.Config)
	cmd := &cobra.Command{Use: "init", Short: "Write a member's settings", Args: cobra.NoArgs}
	files := nodeFlags(cmd, "member")
	cmd.Flags().Var((*address)(&cfg.APIListen), "api-listen", "the `HOST:PORT` to serve the API on (default: the card's)")
	cmd.Flags().Var((*address)(&cfg.LedgerListen), "ledger-listen", "the `HOST:PORT` to run the ledger on (default: the card's)")
	cmd.Flags().Var((*address)(&cfg.Web.Listen), "web-listen", "the `HOST:PORT` to serve the web pages on (default: none)")
	join := cmd.Flags().String("join", "", "be a newcomer, with the card in this `FILE`: the node waits until a quorum runs \"member replace\"")
	cmd.RunE = func(*cobra.Command, []string) error {
		key, trust, err := files.read()
		if err != nil {
			return err
		}
		card := identity.MemberByKey(trust.Latest(), key.Public()).GetCard()
		if *join != "" {
			cards, err := readCards([]string{*join}, identity.CheckMemberCard)
			if err != nil {
				return err
			}
			if card = cards[0]; !bytes.Equal(card.Key, key.Public()) {
				return fmt.Errorf("%s is not the card of %s", *join, files.key)
			}
			cfg.APIListen, cfg.LedgerListen = cmp.Or(cfg.APIListen, card.ApiAddress), cmp.Or(cfg.LedgerListen, card.LedgerAddress)
		}
		if card == nil {
			return fmt.Errorf("%s is not the key of a member of %s; check that the trust file was made with its card, or use --join", files.key, trust.Genesis.Name)
		}
		cfg.Key, cfg.Trust, cfg.Data = files.fromConfig(files.key), files.fromConfig(files.trust), files.fromConfig(files.data)
		cfg.Monitor = files.monitor
		if err := cfg.Write(*files.config); err != nil {
			return err
		}
		return a.printInit(files, card.Name, trust)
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
		member.FitProcess()
		return unlessInterrupted(cmd, member.Run(cmd.Context(), cfg, log()))
	}
	return cmd
}

func (a *app) admitHospitals() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hospital CARD...",
		Short: "Approve hospitals",
		Long: `Approve hospitals. First make sure, by another channel, that each card's fingerprint is that of a
real hospital: made-up ones would defeat the rule that a score covers at least five.`,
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
	cmd.Long = `Approve a challenge. Members must approve the same file. If it names sample data, first make sure
that this holds no patient's record: it becomes public, and can never be taken back.`
	return a.admitting(cmd, func(paths []string) ([]*approval, error) {
		file, err := challenge.ReadFile(paths[0])
		if err != nil {
			return nil, err
		}
		spec, err := file.Spec()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", paths[0], err)
		}
		motion := &wire.Motion{To: &wire.Motion_AdmitChallenge{AdmitChallenge: spec}}
		return []*approval{{motion: motion, sample: file.Sample, Name: spec.Name, Fingerprint: identity.Fingerprint(ledger.MotionID(motion))}}, nil
	})
}

// approval is a motion, and where it stands once this member has approved it.
type approval struct {
	motion      *wire.Motion
	sample      string // the path of a challenge's sample data, which goes on the ledger once the motion has passed
	Name        string `json:"name"`
	Fingerprint string `json:"fingerprint"`
	Approvals   int    `json:"approvals"`
	Needed      int    `json:"needed"`
	Passed      bool   `json:"passed"`
}

// admitting makes cmd approve what read finds in its arguments.
func (a *app) admitting(cmd *cobra.Command, read func(paths []string) ([]*approval, error)) *cobra.Command {
	return a.approving(cmd, "admitted", func(_ context.Context, _ *connection, args []string) ([]*approval, error) { return read(args) })
}

// approving makes cmd approve motions, as the member in the settings. outcome describes one that has passed.
func (a *app) approving(cmd *cobra.Command, outcome string, motions func(context.Context, *connection, []string) ([]*approval, error)) *cobra.Command {
	config, r := configFlag(cmd, "member"), new(remote)
	r.timeoutFlag(cmd)
	withdraw := cmd.Flags().Bool("withdraw", false, "take this member's approval back, if the motion has not passed")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cfg, err := member.ReadConfig(*config)
		if err != nil {
			return err
		}
		r.trustFile, r.keyFile, r.routes = cfg.Trust, cfg.Key, cfg.Routes
		return a.connect(cmd, r, func(ctx context.Context, c *connection) error {
			approvals, err := motions(ctx, c, args)
			if err != nil {
				return err
			}
			return a.approve(ctx, c, approvals, outcome, *withdraw)
		})
	}
	return cmd
}

func (a *app) approve(ctx context.Context, c *connection, approvals []*approval, outcome string, withdraw bool) error {
	speak, doing, next := c.Approve, "approving", "other members must run this command too"
	if withdraw {
		speak, doing, next = c.Withdraw, "withdrawing from", "this member's is withdrawn"
	}
	var work errgroup.Group
	work.SetLimit(postsAtOnce)
	for _, p := range approvals {
		work.Go(func() error {
			ballot, err := speak(ctx, p.motion)
			if err != nil {
				return fmt.Errorf("%s %s: %w", doing, p.Name, err)
			}
			roster := c.Trust().Latest()
			p.Approvals, p.Needed, p.Passed = ledger.Approvals(roster, ballot), ledger.ApprovalsNeeded(roster, p.motion), ballot.Passed
			if !p.Passed || p.sample == "" {
				return nil
			}
			file, err := os.ReadFile(p.sample)
			if err == nil {
				err = c.PublishSample(ctx, p.Name, file)
			}
			if err != nil {
				return fmt.Errorf("%s is admitted, but its sample is not on the ledger; run this again: %w", p.Name, err)
			}
			return nil
		})
	}
	if err := work.Wait(); err != nil {
		return err
	}
	return a.print(approvals, func(w io.Writer) {
		for _, p := range approvals {
			state := outcome
			if !p.Passed {
				state = fmt.Sprintf("%d of %d approvals; %s", p.Approvals, p.Needed, next)
			}
			fmt.Fprintf(w, "%s\t%s\t%s\n", p.Name, p.Fingerprint, state)
		}
	})
}
