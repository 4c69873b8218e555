package membercmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/member/inbox"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/invitation"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// besideNode makes cmd run as the member in the settings, with its data folder, once it has learnt who the members are now.
func (a *app) besideNode(cmd *cobra.Command, run func(ctx context.Context, c *cli.Connection, data string) error) *cobra.Command {
	return a.asMember(cmd, func(ctx context.Context, c *cli.Connection, cfg *member.Config, _ []string) error {
		if err := c.CatchUp(ctx); err != nil {
			return err
		}
		return run(ctx, c, cfg.Data)
	})
}

func (a *app) memberInvite() *cobra.Command {
	cmd := &cobra.Command{Use: "invite", Short: "Write codes with which hospitals and organisers ask to join", Args: cobra.NoArgs}
	cmd.Long = `Write codes to a file, one on each line and each for one hospital or one challenge. A code gives its holder the
trust file, and lets it leave a request with every member. It admits nobody: see "tallyboard member requests".`
	count := cmd.Flags().Int("count", 1, "how many codes to make")
	days := cmd.Flags().Int("days", 30, "for how many days they are good")
	out := cmd.Flags().String("out", "invitations.txt", "the new `FILE` to write")
	return a.besideNode(cmd, func(_ context.Context, c *cli.Connection, data string) error {
		if *days < 1 || *days > ledger.MaxCodeDays || *count < 1 || *count > ledger.MaxIssued {
			return fmt.Errorf("--days must be from 1 to %d, and --count from 1 to %d", ledger.MaxCodeDays, ledger.MaxIssued)
		}
		if err := cli.CheckNew(*out); err != nil {
			return err
		}
		trust, expires := c.Trust(), time.Now().UTC().AddDate(0, 0, *days).Truncate(time.Second)
		var lines []byte
		for range *count {
			code, err := invitation.NewToAsk(trust, c.Key, expires)
			if err != nil {
				return err
			}
			lines = fmt.Appendln(lines, code.Text())
		}
		if err := inbox.KeepTrust(data, wire.Encode(trust.Genesis)); err != nil {
			return err
		}
		if err := durable.WriteFile(*out, lines, 0o600); err != nil {
			return err
		}
		defer a.Note(`Send one line to each hospital, for "tallyboard hospital ask", or organiser, for "tallyboard challenge propose".`)
		return a.Print(map[string]any{"count": *count, "expires": expires, "file": *out}, func(w io.Writer) {
			fmt.Fprintf(w, "codes\t%d, in %s (secret)\nexpire\t%s\n", *count, *out, expires.Format(cli.TimeFormat))
		})
	})
}

// listed is a request that has not been admitted.
type listed struct {
	Fingerprint string `json:"fingerprint"`
	Kind        string `json:"kind"` // hospital or challenge
	Name        string `json:"name"`
	Contact     string `json:"contact,omitempty"`
	InvitedBy   string `json:"invited_by"`
	Approvals   int    `json:"approvals"`
	Needed      int    `json:"needed"`
	Approved    bool   `json:"approved"`       // by this member
	File        string `json:"file,omitempty"` // a challenge's, with its sample beside it
}

func (a *app) memberRequests() *cobra.Command {
	cmd := &cobra.Command{Use: "requests", Short: "List the hospitals and challenges that ask to be admitted", Args: cobra.NoArgs}
	out := cmd.Flags().String("out", "requests", "the `FOLDER` in which to save each challenge's file and sample")
	return a.besideNode(cmd, func(ctx context.Context, c *cli.Connection, data string) error {
		requests, err := inbox.List(data, c.Trust().ID, c.Trust().Latest())
		if err != nil {
			return err
		}
		all := make([]*listed, len(requests))
		if err := wait.Each(requests, cli.PostsAtOnce, func(i int, r *inbox.Request) (err error) {
			all[i], err = describeRequest(ctx, c, r, *out)
			return err
		}); err != nil {
			return err
		}
		all = cli.OrEmpty(slices.DeleteFunc(all, func(l *listed) bool { return l == nil }))
		defer a.adviseOn(all)
		return a.Print(all, func(w io.Writer) {
			fmt.Fprintln(w, "FINGERPRINT\tKIND\tNAME\tAPPROVALS\tINVITED BY\tCONTACT")
			for _, l := range all {
				approvals := fmt.Sprintf("%d of %d", l.Approvals, l.Needed)
				if l.Approved {
					approvals += ", with yours"
				}
				// A contact is the sender's own text, and must not pass for another row.
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", l.Fingerprint, l.Kind, l.Name, approvals, l.InvitedBy, cmp.Or(strings.Join(strings.Fields(l.Contact), " "), "-"))
			}
		})
	})
}

// describeRequest returns nil for one that has been admitted, or never can be since its name is taken.
func describeRequest(ctx context.Context, c *cli.Connection, r *inbox.Request, folder string) (*listed, error) {
	ballot, err := c.Standing(ctx, r.JoinRequest)
	if wire.ReasonOf(err) == wire.Reason_REASON_CONFLICT || ballot.GetPassed() {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	roster := c.Trust().Latest()
	l := &listed{
		Fingerprint: client.FingerprintOf(r.JoinRequest), Kind: "hospital", Name: r.Name(), Contact: r.Contact, InvitedBy: r.Inviter.Card.Name,
		Approvals: ledger.Approvals(roster, ballot), Needed: ledger.ApprovalsNeeded(roster, invitation.MotionOf(r.JoinRequest)),
	}
	if self := identity.MemberByKey(roster, c.Key.Public()); self != nil {
		l.Approved = slices.Contains(ballot.Approvals, self.Id)
	}
	if spec := r.GetChallenge(); spec != nil {
		l.Kind, l.Contact = "challenge", spec.Contact
		l.File, err = challenge.WriteProposed(filepath.Join(folder, l.Name+"-"+l.Fingerprint), spec, r.Sample(), r.ExpectedRecords)
	}
	return l, err
}

func (a *app) adviseOn(all []*listed) {
	if len(all) == 0 {
		a.Note(`No request is waiting. "tallyboard member invite" makes codes to ask with.`)
		return
	}
	for i, l := range all {
		if l.File != "" {
			a.Note("Read the terms of %s in %s. Look at any sample beside them, which becomes public for good.", l.Name, l.File)
		}
		if slices.ContainsFunc(all[:i], func(other *listed) bool {
			return other.Kind == l.Kind && other.Name == l.Name && other.Fingerprint != l.Fingerprint
		}) {
			a.Note("warning: more than one %s asks for the name %s.", l.Kind, l.Name)
		}
	}
	a.Note("Names and contacts are the senders' own word. Confirm each fingerprint with its sender, by a channel that you\n" +
		`already trust, and then run "tallyboard member admit request FINGERPRINT...".`)
}

func (a *app) admitRequests() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "request FINGERPRINT...",
		Short: "Approve hospitals and challenges that have asked",
		Long: `Approve some of what "tallyboard member requests" lists. Give the fingerprints that their senders told you by
another channel: made-up hospitals would defeat the rule that a score covers at least five.`,
		Args: cobra.MinimumNArgs(1),
	}
	return a.approving(cmd, "admitted", func(ctx context.Context, c *cli.Connection, fingerprints []string) (approvals []*approval, _ error) {
		cfg, err := member.ReadConfig(cmd.Flag("config").Value.String())
		if err == nil {
			err = c.CatchUp(ctx)
		}
		if err != nil {
			return nil, err
		}
		requests, err := inbox.List(cfg.Data, c.Trust().ID, c.Trust().Latest())
		if err != nil {
			return nil, err
		}
		for _, fingerprint := range fingerprints {
			r, err := findRequest(requests, strings.ToLower(strings.TrimSpace(fingerprint)))
			if err != nil {
				return nil, err
			}
			p, err := a.approvalOf(r)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", r.Name(), err)
			}
			approvals = append(approvals, p)
		}
		return approvals, nil
	})
}

func findRequest(requests []*inbox.Request, fingerprint string) (found *inbox.Request, _ error) {
	for _, r := range requests {
		switch {
		case client.FingerprintOf(r.JoinRequest) != fingerprint:
		case found != nil && found.Name() != r.Name():
			return nil, fmt.Errorf("the key %s has asked both as %s and as %s; admit the right one by its card", fingerprint, found.Name(), r.Name())
		default:
			found = r
		}
	}
	if found == nil {
		return nil, fmt.Errorf("no request here has the fingerprint %.64q; give all 32 characters, and if they are right, have its sender ask again", fingerprint)
	}
	return found, nil
}

// approvalOf takes a challenge through the very file that the operator was shown, so no term is approved which that lacks.
func (a *app) approvalOf(r *inbox.Request) (*approval, error) {
	motion := invitation.MotionOf(r.JoinRequest)
	if r.GetChallenge() == nil {
		return &approval{motion: motion, Name: r.Name(), Fingerprint: client.FingerprintOf(r.JoinRequest)}, nil
	}
	folder, err := os.MkdirTemp("", "tallyboard-request-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(folder)
	path, err := challenge.WriteProposed(folder, r.GetChallenge(), r.Sample(), r.ExpectedRecords)
	if err != nil {
		return nil, err
	}
	p, err := a.readChallenge(path)
	if err == nil && !proto.Equal(p.motion, motion) {
		return nil, errors.New("it has terms that its file does not show; ask its organiser to propose it with this version")
	}
	return p, err
}
