package membercmd

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/cli/doctor"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

func (a *app) member() *cobra.Command {
	admit := cli.Group("admit", "Approve a hospital or a challenge; it takes f+1 members", a.admitRequests(), a.admitHospitals(), a.admitChallenge())
	return cli.Group("member", "Run one of the consortium's members", a.memberInit(), a.memberFound(), a.memberRun(), a.memberRecover(), a.memberBackup(), a.memberCheckBackup(), a.memberMarkArchive(), a.memberInvite(), a.memberRequests(), admit, a.memberAdd(), a.memberRemove(), a.memberReplace(), a.memberReshare(), a.memberThreshold(), a.memberRules(), a.memberAmend(), a.memberRevoke(), a.memberSetAside())
}

func (a *app) memberInit() *cobra.Command {
	cfg := new(member.Config)
	cmd := &cobra.Command{Use: "init", Short: "Write a member's settings", Args: cobra.NoArgs}
	files := cli.NodeFlags(cmd, "member")
	cmd.Flags().Var((*cli.Address)(&cfg.APIListen), "api-listen", "the `HOST:PORT` to serve the API on (default: the card's)")
	cmd.Flags().Var((*cli.Address)(&cfg.LedgerListen), "ledger-listen", "the `HOST:PORT` to run the ledger on (default: the card's)")
	// For what the next two gain, why they are off and when to set them, see Web and Archive in [member.Config].
	cmd.Flags().Var((*cli.Address)(&cfg.Web.Listen), "web-listen", "the `HOST:PORT` to serve the web pages on (default: none)")
	archive := cmd.Flags().String("archive", "", "move the evidence of closed challenges to this `FOLDER`, on cheaper storage (default: keep it with the data)")
	join := cmd.Flags().String("join", "", "be a newcomer, with the card in this `FILE`: the node waits until a quorum runs \"member add\" or \"member replace\"")
	thenRun := a.RunFlag(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		key, trust, err := files.Read()
		if err != nil {
			return err
		}
		card := identity.MemberByKey(trust.Latest(), key.Public()).GetCard()
		if *join != "" {
			cards, err := cli.ReadCards([]string{*join}, identity.CheckMemberCard)
			if err != nil {
				return err
			}
			card = cards[0]
			if !bytes.Equal(card.Key, key.Public()) {
				return fmt.Errorf("%s is not the card of %s", *join, files.Key)
			}
			cfg.APIListen, cfg.LedgerListen = cmp.Or(cfg.APIListen, card.ApiAddress), cmp.Or(cfg.LedgerListen, card.LedgerAddress)
		}
		if card == nil {
			return fmt.Errorf("%s is not the key of a member of %s; check that the trust file was made with its card, or use --join", files.Key, trust.Genesis.Name)
		}
		cfg.Key, cfg.Trust, cfg.Data = files.FromConfig(files.Key), files.FromConfig(files.Trust), files.FromConfig(files.Data)
		cfg.Monitor = files.Monitor
		if *archive != "" {
			// The node never makes this folder, since its absence may mean that the storage is not mounted.
			if err := durable.MkdirAll(*archive, 0o700); err != nil {
				return err
			}
			cfg.Archive = files.FromConfig(*archive)
		}
		if err := cfg.Write(*files.Config); err != nil {
			return err
		}
		if *archive != "" {
			fromHere := member.Config{Archive: *archive, Data: files.Data}
			if err := fromHere.MarkArchive(key.Public(), false); err != nil {
				a.Note("warning: no evidence moves to the archive yet: %s", err)
			}
		}
		isNewKey := original.Use(files.Key)
		if isNewKey && *join == "" && trust.Epoch() == 0 {
			if err := a.found(*files.Config); err != nil {
				return err
			}
		}
		return thenRun(a.PrintInit(files, card.Name, trust))
	}
	return cmd
}

func (a *app) memberMarkArchive() *cobra.Command {
	cmd := &cobra.Command{Use: "mark-archive", Short: "Let a member use the storage that is now at its archive's folder", Args: cobra.NoArgs}
	cmd.Long = `Let a member use the storage that is now at its archive's folder. A member moves evidence only to storage that
has this mark, since a mount point whose storage is away looks like any other folder.`
	// This lets an archive be a folder that is not a mount point. The gain was not measured. It is off because a bare mount point looks the same, and a
	// later mount would hide the evidence that had moved there. Give it only if nothing will be mounted over the folder. See
	// journal/bugs/L60-first-start-unmounted.md.
	plain := cmd.Flags().Bool("plain-folder", false, "the archive is not itself a mount point, and nothing will be mounted over it")
	return withConfig(cmd, func(cfg *member.Config, _ []string) error {
		key, err := identity.ReadKey(cfg.Key)
		if err != nil {
			return err
		}
		if err := cfg.MarkArchive(key.Public(), *plain); err != nil {
			return err
		}
		a.Note("marked %s; the member moves evidence there within ten minutes", cfg.Archive)
		return nil
	})
}

func (a *app) memberRun() *cobra.Command {
	cmd := &cobra.Command{Use: "run", Short: "Run a member until it is interrupted", Args: cobra.NoArgs}
	log := a.LogFlag(cmd)
	return withConfig(cmd, func(cfg *member.Config, _ []string) error {
		member.FitProcess(cfg)
		return cli.UnlessInterrupted(cmd, member.Run(cmd.Context(), cfg, log()))
	})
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
		cards, err := cli.ReadCards(paths, identity.CheckCard)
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
		p, err := a.readChallenge(paths[0])
		return []*approval{p}, err
	})
}

// readChallenge also tells the operator what the challenge would commit the consortium to.
func (a *app) readChallenge(path string) (*approval, error) {
	p, err := challenge.ReadProposed(path)
	if err != nil {
		return nil, err
	}
	for _, warning := range score.OutlookOf(p.Spec, 0, p.File.ClassShares(p.Spec)).Warnings {
		a.Note("warning: %s", warning)
	}
	expected := challenge.Population{Records: p.File.ExpectedRecords, Hospitals: int(p.File.ExpectedHospitals)}
	expected.Prevalence, _ = p.File.Prevalence(p.Spec)
	expected.Truths, _ = p.File.Truths(p.Spec)
	a.Note("%s", challenge.Caution(p.Spec, expected))
	motion := &wire.Motion{To: &wire.Motion_AdmitChallenge{AdmitChallenge: p.Spec}}
	return &approval{motion: motion, sample: p.Sample, Name: p.Spec.Name, Fingerprint: identity.Fingerprint(ledger.MotionID(motion))}, nil
}

// approval is a motion, and where it stands once this member has approved it.
type approval struct {
	motion      *wire.Motion
	sample      []byte // a challenge's sample data, which goes on the ledger once the motion has passed
	Name        string `json:"name"`
	Fingerprint string `json:"fingerprint"`
	Approvals   int    `json:"approvals"`
	Needed      int    `json:"needed"`
	Passed      bool   `json:"passed"`
}

// admitting makes cmd approve what read finds in its arguments.
func (a *app) admitting(cmd *cobra.Command, read func(paths []string) ([]*approval, error)) *cobra.Command {
	return a.approving(cmd, "admitted", func(_ context.Context, _ *cli.Connection, args []string) ([]*approval, error) { return read(args) })
}

// approving makes cmd approve motions, as the member in the settings. outcome describes one that has passed.
func (a *app) approving(cmd *cobra.Command, outcome string, motions func(context.Context, *cli.Connection, []string) ([]*approval, error)) *cobra.Command {
	withdraw := cmd.Flags().Bool("withdraw", false, "take this member's approval back, if the motion has not passed")
	return a.asMember(cmd, func(ctx context.Context, c *cli.Connection, _ *member.Config, args []string) error {
		approvals, err := motions(ctx, c, args)
		if err != nil {
			return err
		}
		return a.approve(ctx, c, approvals, outcome, *withdraw)
	})
}

// withConfig makes cmd read the member's settings, and then call run.
func withConfig(cmd *cobra.Command, run func(cfg *member.Config, args []string) error) *cobra.Command {
	config := cli.ConfigFlag(cmd, "member")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		cfg, err := member.ReadConfig(*config)
		if err != nil {
			return err
		}
		return run(cfg, args)
	}
	return cmd
}

// asMember makes cmd connect with the key of the member in the settings.
func (a *app) asMember(cmd *cobra.Command, run func(ctx context.Context, c *cli.Connection, cfg *member.Config, args []string) error) *cobra.Command {
	r := new(cli.Remote)
	r.TimeoutFlag(cmd)
	return withConfig(cmd, func(cfg *member.Config, args []string) error {
		r.TrustFile, r.KeyFile, r.Routes = cfg.Trust, cfg.Key, cfg.Routes
		return a.Connect(cmd, r, func(ctx context.Context, c *cli.Connection) error { return run(ctx, c, cfg, args) })
	})
}

func (a *app) approve(ctx context.Context, c *cli.Connection, approvals []*approval, outcome string, withdraw bool) error {
	speak, doing, next := c.Approve, "approving", "other members must run this command too"
	if withdraw {
		speak = func(ctx context.Context, motion *wire.Motion) (*wire.Ballot, error) {
			return withdrawGiven(ctx, c, motion)
		}
		doing, next = "withdrawing from", "this member's is withdrawn"
	}
	if err := wait.Each(approvals, cli.PostsAtOnce, func(_ int, p *approval) error {
		ballot, err := speak(ctx, p.motion)
		if err != nil {
			return fmt.Errorf("%s %s: %w", doing, p.Name, err)
		}
		roster := c.Trust().Latest()
		p.Approvals, p.Needed, p.Passed = ledger.Approvals(roster, ballot), ledger.ApprovalsNeeded(roster, p.motion), ballot.Passed
		if !p.Passed {
			return nil
		}
		if err := checkStillAdmitted(ctx, c, p.motion); err != nil || p.sample == nil {
			return err
		}
		if err := c.PublishSample(ctx, p.Name, p.sample); err != nil {
			return fmt.Errorf("%s is admitted, but its sample is not on the ledger; run this again: %w", p.Name, err)
		}
		return nil
	}); err != nil {
		return err
	}
	return a.Print(approvals, func(w io.Writer) {
		for _, p := range approvals {
			state := outcome
			if !p.Passed {
				state = fmt.Sprintf("%d of %d approvals; %s", p.Approvals, p.Needed, next)
			}
			fmt.Fprintf(w, "%s\t%s\t%s\n", p.Name, p.Fingerprint, state)
		}
	})
}

// withdrawGiven fails if the member had no approval to take back. With other flags a command names another motion, and the one that was meant would still stand.
func withdrawGiven(ctx context.Context, c *cli.Connection, motion *wire.Motion) (*wire.Ballot, error) {
	view, err := c.Read(ctx, &wire.Query{About: &wire.Query_Motion{Motion: ledger.MotionID(motion)}})
	if err != nil {
		return nil, err
	}
	before, err := view.Ballot(ledger.MotionID(motion))
	if err != nil {
		return nil, err
	}
	after, err := c.Withdraw(ctx, motion) // in any case, since one may be on its way
	if self := identity.MemberByKey(c.Trust().Latest(), c.Key.Public()); err == nil && !slices.Contains(before.Approvals, self.GetId()) {
		return nil, wire.Refuse(wire.Reason_REASON_NOT_FOUND, "this member has no approval of exactly this motion, and none that is on its way can count now; "+
			"unless it was withdrawn already, give the same arguments and flags as in approving")
	}
	return after, err
}

// checkStillAdmitted refuses a motion that admitted what has since ended for good. Its ballot stays passed all the same.
func checkStillAdmitted(ctx context.Context, c *cli.Connection, motion *wire.Motion) error {
	switch to := motion.To.(type) {
	case *wire.Motion_AdmitHospital:
		name := to.AdmitHospital.Name
		hospital, err := c.Hospital(ctx, name)
		if hospital.GetRevoked() {
			return wire.Refuse(wire.Reason_REASON_CONFLICT, "the key of %s has been revoked, for good; ask it for a card with a new key and another name", name)
		}
		return err
	case *wire.Motion_AdmitChallenge:
		admitted, _, err := c.Challenge(ctx, to.AdmitChallenge.Name)
		if admitted.GetWithdrawn() {
			return wire.Refuse(wire.Reason_REASON_CONFLICT, "%s has been withdrawn, for good; give the challenge another name", admitted.Spec.Name)
		}
		return err
	}
	return nil
}

func (a *app) doctorMember() *cobra.Command {
	cmd := &cobra.Command{Use: "member", Short: "Check a member's machine", Args: cobra.NoArgs}
	return withConfig(cmd, func(cfg *member.Config, _ []string) error {
		replies, err := cli.Survey(cmd.Context(), cfg.Trust, cfg.Routes, cfg.Data)
		if err != nil {
			return err
		}
		var self []byte
		if key, err := identity.ReadKey(cfg.Key); err == nil {
			self = key.Public()
		}
		return a.PrintFindings([]doctor.Finding{
			doctor.Key(cfg.Key), doctor.Disk(cfg.Data, doctor.MemberDisk), doctor.Clock(replies, self),
			doctor.Reachability(replies), doctor.Recovery(replies), doctor.LedgerPorts(cmd.Context(), replies, cfg.Routes, consensus.Probe),
			doctor.Line(cmd.Context(), replies, cfg.Routes, self, doctor.MemberLine),
		})
	})
}
