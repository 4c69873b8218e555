package membercmd

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (a *app) memberFound() *cobra.Command {
	cmd := &cobra.Command{Use: "found", Short: "Make a founder's data folder, once, before a new consortium first runs", Args: cobra.NoArgs}
	cmd.Long = `Make a founder's data folder, once, before a new consortium first runs. A quorum of founders must do so.

It is your word that this member has never voted. Never run it after losing a disk, and keep it out of scripts that
run at each start: the member could vote twice. On an empty folder, "member run" joins a running ledger by itself.`
	config := cli.ConfigFlag(cmd, "member")
	cmd.RunE = func(*cobra.Command, []string) error { return a.found(*config) }
	return cmd
}

func (a *app) found(config string) error {
	cfg, err := member.ReadConfig(config)
	if err != nil {
		return err
	}
	if err := member.Found(cfg); err != nil {
		return err
	}
	a.Note("%s is a founder's data folder", cfg.Data)
	return nil
}

// recoverTimeout is far more than the member takes to ask its peers.
const recoverTimeout = 30 * time.Second

func (a *app) memberRecover() *cobra.Command {
	cmd := &cobra.Command{Use: "recover", Short: "Restart a ledger that has lost too many disks; it takes a quorum", Args: cobra.NoArgs}
	cmd.Long = `Restart a ledger that has lost too many disks. First start every member that can be started, on its newest
folder or on an empty one. They fetch the newest ledger that any of them holds.

Without --sign, this only shows the plan: where the ledger would go on, who was not heard, and what could be lost.
Once a quorum of operators has signed the same plan, the members start a new generation of the ledger by themselves.`
	request := new(wire.RecoverRequest)
	cmd.Flags().StringSliceVar(&request.Without, "without", nil, "give up whatever only the members with these `NAMES` hold")
	cmd.Flags().BoolVar(&request.NothingLost, "nothing-lost", false, "state that the ledger never went beyond the newest of these folders, as after a move")
	cmd.Flags().StringVar(&request.Sign, "sign", "", "sign the plan with this `FINGERPRINT`")
	return withConfig(cmd, func(cfg *member.Config, _ []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), recoverTimeout)
		defer cancel()
		status, err := member.Recover(ctx, cfg, request)
		if err != nil {
			return err
		}
		p := planOf(status, request.Sign != "")
		return a.Print(p, p.write)
	})
}

// A recoveryPlan is what an operator reads before signing.
type recoveryPlan struct {
	Plan        string         `json:"plan"`
	Generation  uint32         `json:"generation"`
	Height      uint64         `json:"height"`
	Time        time.Time      `json:"time"`
	History     string         `json:"history"`
	Members     []memberFolder `json:"members"`
	NotHeard    []string       `json:"not_heard"`
	AtRisk      string         `json:"at_risk"`
	NothingLost bool           `json:"nothing_lost"`
	Retires     bool           `json:"retires_pending"` // hospitals will retire the challenges that have a pending score
	Signatures  int            `json:"signatures"`
	Needed      int            `json:"needed"`
	Signed      bool           `json:"signed"` // by this run of the command
}

type memberFolder struct {
	Name   string `json:"name"`
	Folder string `json:"folder"`
	Ticket string `json:"ticket,omitempty"`
	Signed bool   `json:"signed"`
}

func planOf(status *wire.RecoveryStatus, signed bool) *recoveryPlan {
	plan, members, intact := status.Plan, status.Roster.Members, 0
	p := &recoveryPlan{
		Plan: identity.Fingerprint(checkpoint.PlanID(plan)), Generation: status.Generation,
		Height: plan.Base.Height, Time: time.UnixMilli(plan.Base.TimeMs).UTC(), History: hex.EncodeToString(plan.Base.History),
		NotHeard: []string{}, Signatures: len(status.Signers), Needed: identity.Quorum(len(members)), Signed: signed,
	}
	for _, m := range members {
		row := memberFolder{Name: m.Card.Name, Folder: "not heard", Signed: slices.Contains(status.Signers, m.Id)}
		if i := slices.IndexFunc(plan.Attendees, func(a *wire.Attendee) bool { return a.Member == m.Id }); i < 0 {
			p.NotHeard = append(p.NotHeard, row.Name)
		} else {
			row.Folder, row.Ticket = "restored", hex.EncodeToString(plan.Attendees[i].Ticket)
			if plan.Attendees[i].Intact {
				row.Folder = "intact"
				intact++
			}
		}
		p.Members = append(p.Members, row)
	}
	p.NothingLost, p.Retires = plan.NothingLost, status.MayHaveLost
	p.AtRisk = p.risk(intact, status.Decided)
	return p
}

// risk goes by the intact folders that were heard. Whatever was saved was on a quorum's disks, and so on all but f.
func (p *recoveryPlan) risk(intact int, decided uint64) string {
	faulty := identity.Faulty(len(p.Members))
	after := "whatever was saved or published after " + p.Time.Format(time.RFC3339)
	switch {
	case decided > p.Height && len(p.NotHeard) > 0:
		return fmt.Sprintf("%s is lost, which %s may still hold: the ledger had come to height %d at least", after, strings.Join(p.NotHeard, ", "), decided)
	case decided > p.Height:
		return fmt.Sprintf("%s is lost: the ledger had come to height %d at least, and no member gives those blocks", after, decided)
	case intact > 2*faulty:
		return "nothing that was saved before this plan, which is all on an honest member's intact folder"
	case intact > faulty:
		return "nothing, unless members with intact folders hide blocks; then " + after
	case len(p.NotHeard) > 0:
		return fmt.Sprintf("%s, which %s may still hold", after, strings.Join(p.NotHeard, ", "))
	default:
		return after + ", if only the lost disks held it; look for a newer backup first"
	}
}

func (p *recoveryPlan) write(w io.Writer) {
	fmt.Fprintf(w, "plan\t%s\n", p.Plan)
	fmt.Fprintf(w, "starts\tgeneration %d, after block %d of %s\n", p.Generation, p.Height, p.Time.Format(time.RFC3339))
	fmt.Fprintf(w, "history\t%s\n", p.History)
	fmt.Fprintf(w, "at risk\t%s\n", p.AtRisk)
	if p.Retires {
		fmt.Fprintln(w, "hospitals\twill retire each challenge that has a pending score; if you know that the ledger never went further, add --nothing-lost")
	}
	fmt.Fprintf(w, "signatures\t%d of %d\n\nMEMBER\tFOLDER\tTICKET\tSIGNED\n", p.Signatures, p.Needed)
	for _, m := range p.Members {
		fmt.Fprintf(w, "%s\t%s\t%s\t%t\n", m.Name, m.Folder, m.Ticket, m.Signed)
	}
	command := "tallyboard member recover --sign " + p.Plan
	if len(p.NotHeard) > 0 {
		command += " --without " + strings.Join(p.NotHeard, ",")
	}
	if p.NothingLost {
		command += " --nothing-lost"
	}
	switch {
	case p.Signatures >= p.Needed:
		fmt.Fprintln(w, "\nA quorum has signed. The members now start the new generation by themselves; restart none until they are ready.\nIf they stay stopped, run this again without --sign: a block that comes late voids a plan.")
	case p.Signed:
		fmt.Fprintf(w, "\nSigned. Other operators must run this too:\n  %s\n", command)
	default:
		fmt.Fprintf(w, "\nTo agree, a quorum of operators each run:\n  %s\n", command)
	}
}
