package teamcmd

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

func (a *app) final() *cobra.Command {
	return cli.Group("final", "Choose a model for a challenge's blind final, see where that stands, or wait for its result", a.finalChoose(), a.finalShortlist(), a.finalShow(), a.finalWait())
}

func (a *app) finalChoose() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "choose SUBMISSION",
		Short: "Send one of the team's submissions to the final",
		Long: `Send one of the team's saved submissions, given by its number or its id, to its challenge's final.
The choice can be changed until the close. A team that makes none sends its latest submission.`,
		Args: cobra.ExactArgs(1),
	}
	a.Online(cmd, "team", func(ctx context.Context, c *cli.Connection, args []string) error {
		status, err := cli.FindSubmission(ctx, c, args[0])
		if err != nil {
			return err
		}
		if err := c.Choose(ctx, status); err != nil {
			return err
		}
		return a.Print(map[string]any{"challenge": status.Challenge, "team": status.Team, "chosen": status.Tally}, func(w io.Writer) {
			fmt.Fprintf(w, "%s sends submission %d to the final of %s.\n", status.Team, status.Tally, status.Challenge)
		})
	})
	return cmd
}

// finalInfo is where a final stands.
type finalInfo struct {
	Challenge string       `json:"challenge"`
	Phase     ledger.Phase `json:"phase"`
	Hospitals []string     `json:"hospitals"`
	Closes    time.Time    `json:"closes"`
	// Progress says how far the hospitals have come, from the final's start to its seal.
	Progress string `json:"progress,omitempty"`
	// Centred is set from the close on, if the final has a centred round.
	Centred *score.CentredRound `json:"centred_round,omitempty"`
	// Shortlist is the most teams that the organiser may name, or 0 if all are in. Until it has, Finalists has all that have submitted.
	Shortlist       uint32 `json:"shortlist,omitempty"`
	AwaitsShortlist bool   `json:"awaits_shortlist,omitempty"`
	// Cohort is empty until the finalists are sealed.
	Cohort    []string   `json:"cohort"`
	Finalists []finalist `json:"finalists"`
	Published int        `json:"published"`
	// SetAside counts the finalists that the members set aside, which will never have a score.
	SetAside int `json:"set_aside"`
	// Dropped counts those that the rules gave up, since they can no longer have the final's cohort.
	Dropped int `json:"dropped,omitempty"`
	// Entered is what the team whose key was given sends, and Chosen whether it said so.
	Entered uint64 `json:"entered,omitempty"`
	Chosen  bool   `json:"chosen,omitempty"`
	// EnteredSetAside means that the members set that submission aside, so that it gets no score in the final.
	EnteredSetAside bool `json:"entered_set_aside,omitempty"`
	// NotShortlisted means that the final has begun without that team.
	NotShortlisted bool `json:"not_shortlisted,omitempty"`
	partInFinal    string
}

type finalist struct {
	Team     string `json:"team"`
	Tally    uint64 `json:"tally,omitempty"` // from the close
	SetAside bool   `json:"set_aside,omitempty"`
	Dropped  bool   `json:"dropped,omitempty"`
}

func (a *app) finalShow() *cobra.Command {
	var challenge string
	cmd := &cobra.Command{Use: "show --challenge NAME", Short: "Show where a final stands, and with --key what the team sends to it", Args: cobra.NoArgs}
	cli.RequiredFlag(cmd, &challenge, "challenge", "the challenge's `NAME`")
	r := a.Online(cmd, "", func(ctx context.Context, c *cli.Connection, _ []string) error {
		info, err := readFinal(ctx, c, challenge)
		if err != nil {
			return err
		}
		return a.Print(info, info.write)
	})
	cmd.Flags().StringVar(&r.KeyFile, "key", "", "the team's key `FILE`")
	return cmd
}

func (a *app) finalWait() *cobra.Command {
	var challenge string
	cmd := &cobra.Command{
		Use:   "wait --challenge NAME",
		Short: "Wait for a final's result, and check the receipt of every finalist",
		Long: `Wait for the close and then for the final, however long that takes, and show how far it has come.
Then check the receipt of each finalist, and of each step of any centred round, and show the ranking. Proofs of inference rest on the members' word here, since only a team has its model.`,
		Args: cobra.NoArgs,
	}
	cli.RequiredFlag(cmd, &challenge, "challenge", "the challenge's `NAME`")
	folder := cmd.Flags().String("receipts", "", "keep the receipts in this `FOLDER`, as CHALLENGE-NUMBER.receipt")
	a.Online(cmd, "", func(_ context.Context, c *cli.Connection, _ []string) error {
		if *folder != "" {
			if err := os.MkdirAll(*folder, 0o755); err != nil {
				return err
			}
		}
		b, err := c.WaitFinal(cmd.Context(), challenge, func(words string) { a.Confirm("%s", words) }, func(r *client.Receipt) (err error) {
			if *folder != "" {
				_, err = a.saveReceipt(c, r, filepath.Join(*folder, fmt.Sprintf("%s-%d.receipt", challenge, r.Tally)))
			}
			return err
		})
		if err != nil {
			return err
		}
		const checked = "The receipt of each score, and of each step of any centred round, was checked here.\nThat hospitals ran a finalist's model rests on the members' word, since only its team has the model."
		return a.Print(b, func(w io.Writer) { writeLeaderboard(w, b, checked) })
	})
	return cmd
}

func readFinal(ctx context.Context, c *cli.Connection, challenge string) (*finalInfo, error) {
	final, err := c.Final(ctx, challenge)
	if err != nil {
		return nil, err
	}
	info := &finalInfo{
		Challenge: challenge, Phase: ledger.PhaseOf(final.Challenge), Published: final.Published, Closes: time.UnixMilli(final.Challenge.Spec.ClosesMs).UTC(),
		Centred:   score.DescribeRound(final.Round),
		Shortlist: final.Challenge.Spec.FinalShortlist, AwaitsShortlist: ledger.AwaitsShortlist(final.Challenge, final.Final),
	}
	info.Hospitals = lists.Map(final.Panel.Seats, (*wire.Seat).GetHospital)
	info.Cohort = lists.Pick(info.Hospitals, final.Cohort)
	info.Finalists = lists.Map(final.Teams, func(team string) finalist { return finalist{Team: team} })
	if err := info.readFinalists(ctx, c, final.Tallies); err != nil {
		return nil, err
	}
	if final.Sealed == nil {
		info.Progress, err = c.FinalProgress(ctx, final)
		if err != nil {
			return nil, err
		}
	}
	if c.Key == nil || info.Phase == ledger.Withdrawn {
		return info, nil
	}
	team, err := c.Team(ctx, c.Key.Public())
	if wire.ReasonOf(err) == wire.Reason_REASON_NOT_FOUND {
		return info, nil // the key may be the organiser's, from a profile
	}
	entrant := state.EntrantOf(team, challenge)
	info.Entered, info.Chosen = state.Entered(entrant), entrant.GetChosen() != 0
	if err != nil || info.Entered == 0 {
		return info, err
	}
	info.NotShortlisted = !slices.Contains(final.Teams, team.Card.Name)
	entered, err := c.TallyStatus(ctx, info.Entered)
	if err != nil {
		return nil, err
	}
	info.EnteredSetAside, info.partInFinal = entered.KeptOut != wire.Grounds_GROUNDS_UNSPECIFIED, entered.PartInFinal()
	return info, nil
}

// readFinalists finds those that will never have a score.
func (f *finalInfo) readFinalists(ctx context.Context, c *cli.Connection, tallies []uint64) error {
	const atOnce = 32
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(atOnce)
	stages := make([]ledger.Stage, len(tallies))
	for i, number := range tallies {
		f.Finalists[i].Tally = number
		if f.Published == len(tallies) {
			continue
		}
		reading.Go(func() error {
			status, err := c.TallyStatus(ctx, number)
			if err == nil {
				stages[i] = status.Stage
			}
			return err
		})
	}
	err := reading.Wait()
	f.takeStages(stages)
	return err
}

// takeStages takes the stage of each finalist.
func (f *finalInfo) takeStages(stages []ledger.Stage) {
	for i, stage := range stages {
		switch stage {
		case ledger.SetAside:
			f.Finalists[i].SetAside = true
			f.SetAside++
		case ledger.Dropped:
			f.Finalists[i].Dropped = true
			f.Dropped++
		}
	}
}

func (f *finalInfo) stage() string {
	var aside string
	if f.SetAside > 0 {
		aside = fmt.Sprintf("; %d set aside", f.SetAside)
	}
	if f.Dropped > 0 {
		aside += fmt.Sprintf("; %d dropped", f.Dropped)
	}
	left := len(f.Finalists) - f.SetAside - f.Dropped
	switch {
	case f.Phase == ledger.Withdrawn:
		return "there is none, since the challenge was withdrawn"
	case f.AwaitsShortlist:
		return fmt.Sprintf("waits for the organiser to name at most %d teams, with \"tallyboard final shortlist\"; 30 days after the close it starts for all", f.Shortlist)
	case f.Phase != ledger.Closed && f.Shortlist > 0:
		return fmt.Sprintf("starts after the close, for at most %d teams that the organiser names", f.Shortlist)
	case f.Phase != ledger.Closed:
		return "starts at the close, on " + f.Closes.Format(cli.TimeFormat)
	case len(f.Finalists) == 0:
		return "no team had submitted by the close"
	case left == 0:
		return "no finalist is left" + aside
	case len(f.Cohort) == 0:
		return "hospitals are scoring the finalists" + aside
	}
	return fmt.Sprintf("sealed over %d hospitals; %d of %d scores are published%s", len(f.Cohort), f.Published, left, aside)
}

func (f *finalInfo) write(w io.Writer) {
	fmt.Fprintf(w, "final of\t%s\nstage\t%s\nhospitals\t%d: %s\nteams\t%d\n", f.Challenge, f.stage(), len(f.Hospitals), cli.Few(f.Hospitals), len(f.Finalists))
	if f.Progress != "" {
		fmt.Fprintf(w, "progress\t%s\n", f.Progress)
	}
	if f.Centred != nil {
		fmt.Fprintf(w, "centred round\t%s\n", f.Centred.Words)
	}
	if f.Entered != 0 {
		fmt.Fprintf(w, "you send\tsubmission %d: %s\n", f.Entered, f.partInFinal)
	}
	if f.Phase != ledger.Closed || len(f.Finalists) == 0 || f.AwaitsShortlist {
		return
	}
	fmt.Fprintln(w, "\nTEAM\tIN THE FINAL AS")
	for _, finalist := range f.Finalists {
		fmt.Fprintf(w, "%s\tsubmission %d", finalist.Team, finalist.Tally)
		if finalist.SetAside {
			fmt.Fprint(w, ", which was set aside")
		}
		if finalist.Dropped {
			fmt.Fprint(w, ", which was dropped")
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintln(w, "\n\"tallyboard status SUBMISSION\" says what one waits for, and \"tallyboard final wait\" checks and ranks them.")
}
