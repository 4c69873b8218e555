package teamcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

func (a *app) status() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status [SUBMISSION]",
		Short: "Show how far a submission has come, or a team's latest ones",
		Long: `Show the stage of a submission, given by its number or its id, and what it waits for.
With a team's key and no submission, show that team's quota and latest submissions.`,
		Args: cobra.MaximumNArgs(1),
	}
	wait, modelFile := waitFlags(cmd), modelFlag(cmd)
	latest := cmd.Flags().Int("latest", ledger.DailyQuota, "how many of a team's submissions to list")
	r := a.Online(cmd, "", func(ctx context.Context, c *cli.Connection, args []string) error {
		if len(args) == 0 {
			if c.Key == nil || wait.on {
				return errors.New("give a submission's number or id; or give --key, without --wait, to list a team's submissions")
			}
			return a.teamStatus(ctx, c, *latest)
		}
		if wait.on {
			c.FindNear(ctx)
		}
		status, err := cli.FindSubmission(ctx, c, args[0])
		if err != nil {
			return err
		}
		if err := holdModel(ctx, c, *modelFile, status); err != nil {
			return err
		}
		if wait.on {
			return a.await(cmd.Context(), c, status, wait)
		}
		if status.Challenge != "" { // a round of training has none
			status.Allowance, err = c.Allowance(ctx, status.Team, status.Challenge)
			if err != nil {
				return err
			}
		}
		return a.printStatus(status)
	})
	cmd.Flags().StringVar(&r.KeyFile, "key", "", "the team's key `FILE`")
	return cmd
}

func (a *app) printStatus(s *client.Status) error {
	result := struct {
		*client.Status
		NotProved []string `json:"not_proved,omitempty"`
	}{Status: s}
	if s.Score != nil {
		result.NotProved = receipt.NotProvedOf(s.Score)
	}
	return a.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "stage\t%s\nsaved\t%s\nquota\t%s\n", stage(s), s.Saved.Format(cli.TimeFormat), s.Allowance.Words)
		if s.Final != nil && s.Stage != ledger.Entered {
			fmt.Fprintf(w, "final\t%s\n", s.Final.Words)
		}
		if s.Score == nil {
			writeSubmission(w, s.Tally, s.Submission, s.Challenge, s.Team, s.Title)
			return
		}
		writeScore(w, s.Score)
		fmt.Fprintf(w, "\nA quorum of members signed these counts. \"tallyboard receipt %d\" checks the proofs behind them.\n", s.Tally)
		writeNotProved(w)
	})
}

func stage(s *client.Status) string {
	text := string(s.Stage)
	if s.Stage == ledger.Entered {
		text += ": " + s.PartInFinal()
	}
	if s.WaitsFor != "" {
		text += ": " + s.WaitsFor
	}
	if s.Held != "" {
		text += "; " + ledger.HeldBeside(s.Held)
	}
	if s.Unranked != "" {
		text += "; it is not ranked, since " + s.Unranked
	} else if s.Standing == ledger.ScoredAgain {
		text += fmt.Sprintf("; its model is ranked by score %d, which is over the board's hospitals", s.RescoredAs)
	}
	return text
}

// teamInfo is what a team's key may submit, and what the team has.
type teamInfo struct {
	Handle      string                      `json:"handle,omitempty"`
	Team        string                      `json:"team"`
	Revoked     bool                        `json:"revoked"`
	Challenges  []string                    `json:"challenges"`
	Allowances  map[string]ledger.Allowance `json:"allowances"` // by challenge
	QuotaLeft   int                         `json:"quota_left"`
	QuotaResets time.Time                   `json:"quota_resets"`
	Submissions []*client.Status            `json:"submissions"`
	NotProved   []string                    `json:"not_proved"`
}

func readTeam(ctx context.Context, c *cli.Connection, latest int) (*teamInfo, error) {
	view, err := c.Read(ctx, &wire.Query{About: &wire.Query_Team{Team: c.Key.Public()}})
	if err != nil {
		return nil, err
	}
	team, err := view.Team(c.Key.Public())
	if err != nil {
		return nil, err
	}
	party, err := view.Party(c.Key.Public())
	if err != nil {
		return nil, err
	}
	today := client.Today(view)
	info := &teamInfo{
		Team: team.Card.Name, Handle: team.Handle, Revoked: party.Revoked, Challenges: team.Challenges, Allowances: map[string]ledger.Allowance{},
		QuotaResets: ledger.DayEnd(today), Submissions: []*client.Status{}, NotProved: receipt.NotProved,
	}
	for _, challenge := range team.Challenges {
		allowance := ledger.RevokedAllowance(party, today) // even if the team has a new key
		if !party.Revoked {
			allowance, err = c.Allowance(ctx, info.Team, challenge)
			if err != nil {
				return nil, err
			}
		}
		info.Allowances[challenge], info.QuotaLeft = allowance, allowance.QuotaLeft
	}
	for number := team.Latest; number != 0 && len(info.Submissions) < latest; {
		status, err := c.TallyStatus(ctx, number)
		if err != nil {
			return nil, err
		}
		status.Allowance = info.Allowances[status.Challenge]
		info.Submissions, number = append(info.Submissions, status), status.Previous
	}
	return info, nil
}

func (a *app) teamStatus(ctx context.Context, c *cli.Connection, latest int) error {
	result, err := readTeam(ctx, c, latest)
	if err != nil {
		return err
	}
	return a.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "team\t%s\n", result.Team)
		if result.Handle != "" {
			fmt.Fprintf(w, "for hospitals\t%s\n", result.Handle)
		}
		fmt.Fprintf(w, "invited to\t%s\nquota", cli.Few(result.Challenges))
		for _, challenge := range result.Challenges {
			fmt.Fprintf(w, "\t%s: %s\n", challenge, result.Allowances[challenge].Words)
		}
		if len(result.Challenges) > 1 && !result.Revoked {
			fmt.Fprintln(w, "\tall challenges share the day's quota")
		}
		if len(result.Submissions) > 0 {
			fmt.Fprintln(w, "\nSUBMISSION\tCHALLENGE\tSAVED\tSTAGE\tTITLE")
		}
		for _, s := range result.Submissions {
			fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\n", s.Tally, s.Challenge, s.Saved.Format(cli.TimeFormat), stage(s), s.Title)
		}
	})
}
