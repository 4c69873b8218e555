package teamcmd

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

func (a *app) challenge() *cobra.Command {
	return cli.Group("challenge", "See challenges, or organise one",
		a.challengeList(), a.challengeShow(), a.challengeDownload(), a.challengeSample(), a.challengeRecords(), a.challengeCells(), a.challengeInputs(), a.challengeTemplate(), a.challengeCheck(), a.challengePropose(), a.challengeCodes(), a.challengeInvite(), a.challengeOpen())
}

// challengeInfo is an admitted challenge, and who has enrolled in it.
type challengeInfo struct {
	*challenge.File
	Phase     ledger.Phase  `json:"phase"`
	Open      bool          `json:"open"` // to submissions
	Hospitals []string      `json:"hospitals"`
	Records   uint64        `json:"records"`
	Outlook   score.Outlook `json:"proof"`
	// Suspended says why an open challenge can give no score for now. Revoked names those of its hospitals that report no more.
	Suspended string   `json:"suspended,omitempty"`
	Revoked   []string `json:"revoked,omitempty"`
	// Absent names those that owe reports, and that the ledger has stopped waiting for. Only "challenge show" finds them.
	Absent []string `json:"absent,omitempty"`
	// Excluded names those that are in no further sum, since sums under earlier rules exposed them or a hospital that they cover.
	Excluded []string `json:"excluded,omitempty"`
	// Amended has the time of each amendment, and Approvers the hospitals without whose approval no team joins.
	Amended   []time.Time `json:"amended"`
	Approvers []string    `json:"approvers"`
	// TooLarge names the hospitals that are in no score, since each would hold too many of its records, or of a subgroup's. Unbalanced
	// means that the others are too few for one, so that every score waits for more hospitals.
	TooLarge   []string `json:"too_large,omitempty"`
	Unbalanced bool     `json:"unbalanced,omitempty"`
	// Budget is that of the scores until the close, if they have noise.
	Budget *score.Budget `json:"budget,omitempty"`
	// LeastThreshold is how few members could decrypt its reports, if a smaller roster than the present one has had shares of its key.
	LeastThreshold int `json:"least_threshold,omitempty"`
	// Terms are as the ledger has them. With those, the Python package's next commands need no connection.
	Terms []byte `json:"terms,omitempty"`

	savesForFinal bool
	view          *ledger.View
	admitted      *wire.Challenge
	spec          *wire.ChallengeSpec
	whyTooLarge   string
	// What sharing its records would cost a later challenge, if it opened now.
	whyLeftOut string
	wouldWait  bool
}

func readChallenge(ctx context.Context, c *cli.Connection, name string) (*challengeInfo, error) {
	c.FindNear(ctx)
	view, err := c.Read(ctx, &wire.Query{About: &wire.Query_Challenge{Challenge: name}})
	if err != nil {
		return nil, err
	}
	admitted, err := view.Challenge(name)
	if err != nil {
		return nil, err
	}
	panel, err := view.Panel(form.TestPanel(name))
	if err != nil {
		return nil, err
	}
	info := &challengeInfo{File: challenge.FileOf(admitted.Spec), Phase: ledger.PhaseOf(admitted), Hospitals: []string{}, view: view, admitted: admitted, spec: admitted.Spec}
	if noise := admitted.Spec.Noise; noise != nil {
		account, err := view.Account(form.TestPanel(name))
		if err != nil {
			return nil, err
		}
		info.Budget = new(score.BudgetOf(form.InPhase(info.spec, info.spec.NoBoard), account.Spent))
	}
	if c.Trust().Epoch() > 0 {
		info.LeastThreshold, err = view.OutgrownThreshold(name)
		if err != nil {
			return nil, err
		}
	}
	info.Approvers = cli.OrEmpty(admitted.Approvers)
	info.Amended = lists.Map(admitted.Amended, func(at *wire.Moment) time.Time { return time.UnixMilli(at.TimeMs).UTC() })
	suspension, err := view.Suspension(name)
	if err != nil {
		return nil, err
	}
	info.Open, info.Suspended, info.Revoked = info.Phase == ledger.Open && !suspension.Refuses, suspension.Why, ledger.RevokedHospitals(panel)
	info.savesForFinal = suspension.ForFinal
	info.TooLarge, info.Unbalanced = ledger.TooLarge(admitted.Spec, panel)
	info.whyTooLarge, info.Excluded = ledger.DescribeTooLarge(admitted.Spec, panel), ledger.ExcludedHospitals(panel)
	if len(panel.Seats) >= int(info.MinHospitals) && !info.Unbalanced {
		info.whyLeftOut, info.wouldWait, err = foresee(view, admitted, form.TestPanel(name))
		if err != nil {
			return nil, err
		}
	}
	for _, seat := range panel.Seats {
		info.Hospitals = append(info.Hospitals, seat.Hospital)
		info.Records += seat.Records
	}
	info.Outlook = score.OutlookOf(admitted.Spec, info.Records, nil)
	return info, nil
}

// absentFrom returns the names for [challengeInfo.Absent].
func absentFrom(ctx context.Context, c *cli.Connection, info *challengeInfo) ([]string, error) {
	view, err := c.Consortium(ctx)
	if err != nil {
		return nil, err
	}
	agenda, err := view.Agenda()
	absent, faulty := make([]string, len(info.Hospitals)), identity.Faulty(len(c.Trust().Cards()))
	unread := wait.Each(info.Hospitals, 16, func(i int, name string) error {
		if !slices.Contains(agenda.GetOwing(), name) {
			return nil
		}
		hospital, err := c.Hospital(ctx, name)
		if err != nil {
			return err
		}
		if duty := ledger.DutyOn(hospital, form.TestPanel(info.Name)); duty != nil && ledger.Absent(hospital, duty, info.spec, faulty) {
			absent[i] = name
		}
		return nil
	})
	return slices.DeleteFunc(absent, func(name string) bool { return name == "" }), cmp.Or(unread, err)
}

// foresee says whom a panel of a later challenge on the same records would leave out if it opened now, and whether that leaves no cohort.
func foresee(view *ledger.View, admitted *wire.Challenge, panel string) (why string, waits bool, _ error) {
	first := admitted.Spec.SameRecordsAs
	if first == "" || admitted.Open {
		return "", false, nil
	}
	leftOut, waits, err := view.Foresee(panel)
	switch {
	case err != nil || len(leftOut) == 0:
		return "", false, err
	case waits:
		return fmt.Sprintf("no score would come until more hospitals have enrolled: no sum over those so far both hides each of them, in every subgroup too, "+
			"and is safe beside the sums of %s on the same records", first), true, nil
	}
	return fmt.Sprintf("scores would leave out %s, so that each hospital stays hidden beside the sums of %s on the same records", cli.Few(leftOut), first), false, nil
}

func (c *challengeInfo) state() string {
	if c.Phase == ledger.Upcoming {
		return "not yet open"
	}
	if c.Suspended != "" {
		return "suspended"
	}
	return string(c.Phase)
}

func (c *challengeInfo) writeTimes(w io.Writer) {
	if c.Opens != nil {
		fmt.Fprintf(w, "opens\t%s\n", c.Opens.Format(cli.TimeFormat))
	}
	if c.Closes != nil {
		fmt.Fprintf(w, "closes\t%s\n", c.Closes.Format(cli.TimeFormat))
	}
	for _, at := range c.Amended {
		fmt.Fprintf(w, "amended\t%s\n", at.Format(cli.TimeFormat))
	}
	if c.HasFinal() && !c.admitted.GetWithdrawn() {
		var whom string
		if c.FinalShortlist > 0 {
			whom = fmt.Sprintf(", for at most %d teams that the organiser names", c.FinalShortlist)
		}
		how := "after the close, on other records"
		if c.spec.NoBoard {
			how = "sealed: submissions are only saved, and at the close one model of each team is scored on all the records"
		} else if c.spec.SealedFinal {
			how = "sealed: " + how + ", and it takes submissions that the leaderboard has no score left for"
		}
		if c.spec.CentredRound {
			whom += ", and a centred round then sharpens the order"
		}
		fmt.Fprintf(w, "final\t%s%s; see \"tallyboard final\"\n", how, whom)
	}
}

func (c *challengeInfo) writeTargets(w io.Writer) {
	if c.Targets == nil {
		fmt.Fprintf(w, "classes\t%s\nlabel column\t%s\ndefault class\t%s\n", strings.Join(c.Classes, ", "), c.Label, c.DefaultClass)
		if words := challenge.ScoredHow(c.spec.Targets[0]); words != "" {
			fmt.Fprintf(w, "figures\t%s\n", strings.TrimSpace(words))
		}
		return
	}
	for _, e := range challenge.Asked(c.spec) {
		fmt.Fprintf(w, "target\t%s: %s. %s\n", e.Name, e.Values, e.Description)
	}
}

func (c *challengeInfo) writeNoise(w io.Writer) {
	if c.Budget == nil {
		fmt.Fprintln(w, "noise\toff: scores are exact counts, from which a crafted model can read patients' records")
		return
	}
	sizing, whom := form.SizeNoise(c.spec, len(c.Hospitals)), fmt.Sprintf("for %d teams with %d scores each", c.Noise.Teams, c.Noise.ScoresPerTeam)
	if most := ledger.MostFinalists(c.spec); c.spec.NoBoard {
		sizing, whom = form.SizeFinalNoise(c.spec, len(c.Hospitals), most), fmt.Sprintf("with %d finalists, and less with fewer", most)
	}
	fmt.Fprintf(w, "noise\tsigma %.1f in each count, %s; %s\n", sizing.Width.Sigma(max(len(c.Hospitals), int(c.MinHospitals))), whom, c.Budget)
	if most := c.Noise.Withdrawals; most > 0 {
		fmt.Fprintf(w, "withdrawals\teach hospital may leave out up to %d records, for patients who ask for it\n", most)
	}
}

func (c *challengeInfo) write(w io.Writer) {
	fmt.Fprintf(w, "challenge\t%s\ntitle\t%s\nstate\t%s\n", c.Name, c.Title, c.state())
	if c.Suspended != "" {
		fmt.Fprintf(w, "\t%s\n", c.Suspended)
	}
	if c.Suspended != "" && c.savesForFinal {
		fmt.Fprintln(w, "\tsubmissions are still saved, for the final")
	}
	c.writeTimes(w)
	fmt.Fprintf(w, "hospitals\t%d with %d records: %s\n", len(c.Hospitals), c.Records, cli.Few(c.Hospitals))
	if len(c.Absent) > 0 {
		fmt.Fprintf(w, "\tabsent, so that scores wait or leave them out; ask the operators of %s\n", cli.Few(c.Absent))
	}
	if len(c.Revoked) > 0 {
		fmt.Fprintf(w, "\trevoked, and in no further score: %s\n", cli.Few(c.Revoked))
	}
	if len(c.Excluded) > 0 {
		fmt.Fprintf(w, "\tin no further score, which could be subtracted from those under earlier rules: %s\n", cli.Few(c.Excluded))
	}
	if len(c.TooLarge) > 0 {
		fmt.Fprintf(w, "\t%s\n", c.whyTooLarge)
	}
	if c.whyLeftOut != "" {
		fmt.Fprintf(w, "\t%s\n", c.whyLeftOut)
	}
	if form.NeedsEveryHospital(c.spec, len(c.Hospitals)-len(c.TooLarge)-len(c.Excluded)) {
		fmt.Fprintf(w, "\twith fewer than %d, every score needs every hospital, and waits while one is away\n", 2*c.MinHospitals)
	}
	if len(c.Approvers) > 0 {
		fmt.Fprintf(w, "a team\tneeds the approval of %s\n", cli.Few(c.Approvers))
	}
	if c.LeastThreshold != 0 {
		fmt.Fprintf(w, "its key\twas also shared among fewer members than there are now, and %d of those could decrypt its reports\n", c.LeastThreshold)
	}
	if c.Contact != "" {
		fmt.Fprintf(w, "contact\t%s\n", c.Contact)
	}
	fmt.Fprintf(w, "a score\tcovers at least %d hospitals, and is ranked by %s\n", c.MinHospitals, c.RankBy)
	if c.Threshold != 0 {
		fmt.Fprintf(w, "threshold\t%s is predicted above a risk of %v, whatever a model's label\n", c.Classes[1], c.Threshold)
	}
	takes := fmt.Sprint("records of shape ", model.TaskOf(c.spec).Shape)
	if form.HasBundles(c.spec) {
		takes = "one patient, as the inputs below"
	}
	takes = fmt.Sprintf("takes %s, in at most %d bytes and at a cost of at most %d", takes, c.MaxModelBytes, c.MaxModelCost)
	inference := inferenceTerms[c.Inference]
	if m := c.spec.ExternalModel; m != nil {
		takes, inference = "is only "+form.DescribeExternal(m), "is not proved, since each hospital runs the model by itself"
	}
	fmt.Fprintf(w, "a model\t%s\n", takes)
	c.writeNoise(w)
	fmt.Fprintf(w, "inference\t%s\n", inference)
	features := strings.Join(c.Features, ", ")
	if e := c.Encoder; e != nil {
		fmt.Fprintf(w, "encoder\t%s, with the digest %s; heads are proved on its embeddings, which are the last %d features\n", e.Name, e.SHA256, e.Width)
		own := len(c.Features) - int(e.Width)
		features = strings.Join(c.Features[:own+1], ", ") + " to " + c.Features[len(c.Features)-1]
	}
	if len(c.Shape) > 1 {
		features = cli.Few(c.Features)
	}
	if form.HasLargeRecords(c.spec) && !form.HasBundles(c.spec) {
		features = fmt.Sprintf("%d values; those of a PNG or JPEG file run from 0 to 255", form.RecordWidth(c.spec))
	}
	if c.SameRecordsAs != "" {
		fmt.Fprintf(w, "records\tare those of %s\n", c.SameRecordsAs)
	}
	if features != "" {
		fmt.Fprintf(w, "features\t%s\n", features)
	}
	for _, e := range challenge.Given(c.spec) {
		fmt.Fprintf(w, "input\t%s: %s\n", e.Name, strings.TrimSuffix(e.Values+". "+e.Description, ". "))
	}
	c.writeTargets(w)
	for _, g := range c.Subgroups {
		fmt.Fprintf(w, "subgroups\tby %s: %s\n", g.Column, strings.Join(g.Values, ", "))
	}
	if c.SampleHashes != nil {
		fmt.Fprintf(w, "sample data\t%d bytes; \"tallyboard challenge download %s\" saves it\n", c.SampleHashes.Bytes, c.Name)
	}
	if dictionary := challenge.Dictionary(c.spec); dictionary != nil {
		fmt.Fprintln(w, "\nThe data dictionary. A model gets a category as the number in brackets, and a missing value as NaN.")
		for _, e := range dictionary {
			fmt.Fprintf(w, "%s\t%s\n", e.Name, strings.TrimSuffix(e.Values+". "+e.Description, ". "))
		}
	}
	fmt.Fprintln(w)
	cli.Wrap(w, "", c.Outlook.Words)
	if c.Description != "" {
		fmt.Fprintf(w, "\n%s\n", c.Description)
	}
}

func (a *app) challengeList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the admitted challenges", Args: cobra.NoArgs}
	a.Online(cmd, "", func(ctx context.Context, c *cli.Connection, _ []string) error {
		o, err := readOverview(ctx, c)
		if err != nil {
			return err
		}
		infos := make([]*challengeInfo, len(o.Challenges))
		for i, name := range o.Challenges {
			infos[i], err = readChallenge(ctx, c, name)
			if err != nil {
				return err
			}
		}
		return a.Print(infos, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tSTATE\tCLASSES\tHOSPITALS\tRECORDS\tTITLE")
			for _, c := range infos {
				fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%d\t%s\n", c.Name, c.state(), len(c.Classes), len(c.Hospitals), c.Records, c.Title)
			}
		})
	})
	return cmd
}

func (a *app) challengeShow() *cobra.Command {
	cmd := &cobra.Command{Use: "show [NAME]", Short: "Show what a challenge asks of a model"}
	name := cli.ChallengeArgument(cmd)
	asFile := cmd.Flags().Bool("toml", false, `print its challenge file, with which "tallyboard model check" works offline`)
	withTerms := cmd.Flags().Bool("terms", false, "add the encoded terms to the JSON")
	cmd.Flags().MarkHidden("terms")
	a.Online(cmd, "", func(ctx context.Context, c *cli.Connection, _ []string) error {
		info, err := readChallenge(ctx, c, *name)
		if err != nil {
			return err
		}
		if *withTerms {
			info.Terms = wire.Encode(info.spec)
		} else if !*asFile {
			info.Absent, err = absentFrom(ctx, c, info)
		}
		if err != nil {
			return err
		}
		if *asFile {
			return a.Print(info, func(io.Writer) { a.Stdout.Write(info.Encode()) })
		}
		return a.Print(info, info.write)
	})
	return cmd
}

func (a *app) challengeInvite() *cobra.Command {
	cmd := &cobra.Command{Use: "invite NAME CARD...", Short: "Let teams submit to a challenge", Args: cobra.MinimumNArgs(2)}
	a.Online(cmd, "organiser", func(ctx context.Context, c *cli.Connection, args []string) error {
		cards, err := cli.ReadCards(args[1:], identity.CheckTeamCard)
		if err != nil {
			return err
		}
		if err := c.Invite(ctx, args[0], cards...); err != nil {
			return err
		}
		teams := lists.Map(cards, (*wire.Card).GetName)
		return a.Print(map[string]any{"challenge": args[0], "invited": teams}, func(w io.Writer) {
			for _, team := range teams {
				fmt.Fprintf(w, "%s is invited to %s\n", team, args[0])
			}
		})
	})
	return cmd
}

func (a *app) challengeOpen() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "open NAME",
		Short: "Start taking submissions, in a challenge with no opening time",
		Long: `Start taking submissions. This cannot be undone: the enrolled test sets are frozen, and hospitals
that enrol later join only in groups of min_hospitals. "tallyboard challenge show" says who has enrolled.`,
		Args: cobra.ExactArgs(1),
	}
	// This opens a challenge without waiting for more hospitals. The gain was not measured. It is off because opening cannot be undone, and scores may
	// then wait for ever. Give it if enough hospitals are sure to join later, or the forecast is wrong. See journal/2027-01-04-first-use.md and
	// journal/bugs/P2-first-cell.md.
	early := cmd.Flags().Bool("early", false, "open it though too few hospitals have enrolled for a score, or one holds too many of the records or of a subgroup")
	a.Online(cmd, "organiser", func(ctx context.Context, c *cli.Connection, args []string) error {
		info, err := readChallenge(ctx, c, args[0])
		if err != nil {
			return err
		}
		if len(info.Hospitals) < int(info.MinHospitals) && !*early {
			return fmt.Errorf("a score takes %d hospitals, and %d have enrolled; opening cannot be undone, so wait for the others, or add --early", info.MinHospitals, len(info.Hospitals))
		}
		if info.wouldWait && !*early {
			return fmt.Errorf("%s. Opening cannot be undone, so wait for more hospitals or choose other subgroups, or add --early", info.whyLeftOut)
		}
		if len(info.TooLarge) > 0 && !*early {
			return fmt.Errorf("%s. Opening cannot be undone, so first enrol more hospitals, or ask for fewer records there, or add --early", info.whyTooLarge)
		}
		if final, err := c.Final(ctx, args[0]); err == nil && !info.spec.NoBoard {
			a.warnOfFinal(info.spec, final.Panel)
			if why, _, _ := foresee(info.view, info.admitted, form.FinalPanel(args[0])); why != "" {
				a.Note("warning: in the final, %s.", why)
			}
		}
		if info.whyLeftOut != "" {
			a.Note("warning: %s.", info.whyLeftOut)
		}
		if err := c.Open(ctx, args[0]); err != nil {
			return err
		}
		info, err = readChallenge(ctx, c, args[0])
		if err != nil {
			return err
		}
		return a.Print(info, func(w io.Writer) {
			fmt.Fprintf(w, "%s is open, with %d hospitals and %d records\n", info.Name, len(info.Hospitals), info.Records)
		})
	})
	return cmd
}

// warnOfFinal tells an organiser who is about to open a challenge what its final would lack.
func (a *app) warnOfFinal(spec *wire.ChallengeSpec, panel *wire.Panel) {
	if len(panel.Seats) < int(spec.MinHospitals) {
		a.Note("warning: %d hospitals have enrolled records for the final, and it takes %d. Those that have joined without them cannot add them from now on.",
			len(panel.Seats), spec.MinHospitals)
	}
	if why := ledger.DescribeTooLarge(spec, panel); why != "" {
		a.Note("warning: in the final, %s.", why)
	}
}
