package teamcmd

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// checkedChallenge is a challenge file that the ledger would take, how far its scores can be trusted, and what its noise will cost.
type checkedChallenge struct {
	Name      string                `json:"challenge"`
	Proof     score.Outlook         `json:"proof"`
	Noise     *challenge.Noise      `json:"noise"`
	Final     bool                  `json:"final"`
	Forecasts []*challenge.Forecast `json:"forecasts"`
	spec      *wire.ChallengeSpec
	hospitals int // 0 unless its organiser has said
}

func (a *app) challengeCheck() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check FILE",
		Short: "Check a challenge file, and see how well it will rank and how far its scores can be trusted",
		Long: `Check a challenge file as the members will. See how many records of a score could be misreported,
how well its noise will let it rank, and terms that would do better. It needs no network.
Run it before you send the file, since its noise and its proofs cannot be changed once it is admitted.`,
		Args: cobra.ExactArgs(1),
	}
	var p challenge.Population
	cmd.Flags().Uint64Var(&p.Records, "records", 0, "how many test records you expect, over all hospitals (default: its expected_records, or else three sizes)")
	cmd.Flags().Float64Var(&p.Prevalence, "prevalence", 0, prevalenceUsage+" (default: its expected_prevalence, or as in the sample)")
	cmd.Flags().IntVar(&p.Hospitals, "hospitals", 0, "how many hospitals you expect (default: its expected_hospitals, or else 20)")
	cmd.Flags().Float64Var(&p.Spread, "spread", 0, "the standard `DEVIATION` that you expect of the teams' true figures (default: as on other real tables)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		proposal, err := challenge.ReadProposed(args[0])
		if err != nil {
			return err
		}
		file, spec := proposal.File, proposal.Spec
		expected := cmp.Or(p.Records, file.ExpectedRecords)
		outlook := score.OutlookOf(spec, expected, file.ClassShares(spec))
		outlook.Words += onImages(spec, expected)
		for _, warning := range outlook.Warnings {
			a.Note("warning: %s", warning)
		}
		if coarse := file.CoarseScales(spec); coarse != nil {
			a.Note("warning: the scales of %q are coarse for the sample, so models that rely on those features will be stopped. Give each a narrower range under scales.", coarse)
		}
		if rounded := file.RoundedFeatures(spec); rounded != nil {
			a.Note("warning: the scales of %q drop digits that the sample has. Models are scored on rounded values, so trees that split finer will score otherwise "+
				"than in their library. Give each more decimals under scales, or round the sample.", rounded)
		}
		if strings.HasPrefix(spec.Description, "Say what is predicted") {
			a.Note("warning: the description is still the template's, and would be shown on the challenge's page.")
		}
		if spec.Sample == nil && spec.Targets[0].Bins > 0 {
			a.Note("warning: with no sample, each team must fit its model's bins to records of its own, and cannot submit without them. Even 200 public records prevent that.")
		}
		if spec.Sample == nil && strings.TrimPrefix(spec.RankBy, target.ClippedPrefix) == "r2" {
			a.Note("warning: scores leave R² out, and get no rank by it, if a step of a number's grid is over half the truths' standard deviation. Give a sample, or a min and a max that are close to the truths.")
		}
		if !cmd.Flags().Changed("prevalence") {
			var isAssumed bool
			p.Prevalence, isAssumed = file.Prevalence(spec)
			if isAssumed && spec.Noise != nil {
				a.Note("warning: the forecast assumes a prevalence of %.2g, and a rarer outcome ranks far worse. Give yours as --prevalence, or expected_prevalence in the file.", p.Prevalence)
			}
		}
		var lacksTruths bool
		p.Truths, lacksTruths = file.Truths(spec)
		if lacksTruths && spec.Noise != nil {
			a.Note("warning: the forecast assumes that a number's truths fill its range, and heaped ones rank far worse. Give a sample that has them.")
		}
		hospitals := cmp.Or(p.Hospitals, int(file.ExpectedHospitals))
		p.Hospitals = cmp.Or(hospitals, max(challenge.UsualHospitals, int(spec.MinHospitals)))
		sizes := []uint64{2_000_000, 100_000, 5_000}
		if cmd.Flags().Changed("records") {
			sizes = []uint64{p.Records}
			a.noteOtherBins(*file, spec, p.Records)
		} else if file.ExpectedRecords != 0 {
			sizes = []uint64{file.ExpectedRecords}
		} else if spec.Noise != nil {
			a.Note("warning: whether its terms can rank depends on how many records there are. Give that as --records, or expected_records in the file.")
		}
		c := &checkedChallenge{
			Name: spec.Name, Proof: outlook, Noise: challenge.FileOf(spec).Noise, Final: form.HasFinal(spec),
			Forecasts: []*challenge.Forecast{}, spec: spec, hospitals: hospitals,
		}
		for i := 0; spec.Noise != nil && i < len(sizes); i++ {
			p.Records = sizes[i]
			forecast, err := challenge.NewForecast(spec, p)
			if err != nil {
				return err
			}
			if forecast.TooNoisy {
				forecast.Suited = file.Propose(p)
			}
			c.Forecasts = append(c.Forecasts, forecast)
		}
		return a.Print(c, c.write)
	}
	return cmd
}

// onImages says what limits the proofs on so many images or signals, or with 0 on any number. It is empty for a table.
func onImages(spec *wire.ChallengeSpec, records uint64) string {
	if len(spec.Shape) <= 1 || spec.Inference == wire.Inference_INFERENCE_OFF {
		return ""
	}
	words := fmt.Sprintf(" A hospital can enrol %d records.", ledger.MostProvedRecords(spec))
	if (records != 0 && records <= proving.RoomForLargest) || (spec.ProofSample != 0 && spec.ProofSample <= proving.RoomForLargest) {
		return words
	}
	thinned := proto.CloneOf(spec)
	thinned.ProofSample = proving.RoomForLargest
	return words + fmt.Sprintf(" With the largest network that can be proved, one hospital's report has room for a sample of about %d of its records. "+
		"A hospital whose part of the sample is larger proves only that many, and the score says so. If one had nearly all the records, up to %.1f%% could then be misreported.",
		proving.RoomForLargest, 100*score.OutlookOf(thinned, records, nil).Misreported)
}

// noteOtherBins says if a file would give its targets other bins or losses, were it to expect so many records.
func (a *app) noteOtherBins(file challenge.File, spec *wire.ChallengeSpec, records uint64) {
	file.ExpectedRecords = records
	hasSameBins := func(a, b *wire.Target) bool {
		return a.Bins == b.Bins && a.FinalBins == b.FinalBins && proto.Equal(a.Loss, b.Loss)
	}
	if suited, err := file.Spec(); err == nil && !slices.EqualFunc(suited.Targets, spec.Targets, hasSameBins) {
		a.Note("warning: another number of bins, or other settings of a loss, would suit the noise on so many records. Put expected_records = %d in the file.", records)
	}
}

func (c *checkedChallenge) write(w io.Writer) {
	fmt.Fprintf(w, "%s can be admitted as it is.\n\n", c.Name)
	cli.Wrap(w, "", c.Proof.Words)
	fmt.Fprintln(w)
	cli.Wrap(w, "", fmt.Sprintf("Whether it can have scores depends on its hospitals, which this does not know. It takes %d. Those other than the two largest must together have "+
		`a third as many records as the largest, in each subgroup too, or the second could read the first's result. "tallyboard up --check" tries that on their files.`, c.spec.MinHospitals))
	fmt.Fprintln(w)
	cli.Wrap(w, "", costOfAbsence(c.spec, c.hospitals))
	fmt.Fprintln(w)
	if c.Noise.Off {
		cli.Wrap(w, "", challenge.Caution(c.spec, challenge.Population{}))
		return
	}
	scores := fmt.Sprintf("with %d scores each", c.Noise.ScoresPerTeam)
	if c.spec.NoBoard {
		scores = "with no scores before the final"
	}
	fmt.Fprintf(w, "Its %d teams share an epsilon of %g, %s.\n", c.Noise.Teams, c.Noise.Epsilon, scores)
	if c.Noise.Epsilon > challenge.UsualEpsilon || c.spec.Noise.Delta > challenge.DefaultDelta {
		fmt.Fprintf(w, "Hospitals refuse more than an epsilon of %d or a delta of %g, unless they raise their limits.\n", challenge.UsualEpsilon, challenge.DefaultDelta)
	}
	if most := c.Noise.Withdrawals; most > 0 {
		cli.Wrap(w, "", fmt.Sprintf("Up to %d patients can withdraw at each hospital. One that chose them could move sensitivity and AUROC by %[1]d over the number of records in the rarer class.", most))
	} else {
		fmt.Fprintln(w, "No patient can withdraw unless their whole hospital does; to allow that, give the noise withdrawals.")
	}
	if layout := form.Layout(form.InPhase(c.spec, c.spec.NoBoard)); layout.Sums() != nil {
		fmt.Fprintf(w, "Its losses are summed, so a hospital can enrol at most %d records.\n", layout.MostSummed(tally.MaxBound, 0, 0))
	}
	fmt.Fprintln(w, "Errors are one standard deviation, for a model of middling quality.")
	for _, f := range c.Forecasts {
		fmt.Fprintf(w, "\nOn %d records in %d hospitals, ", f.Records, f.Hospitals)
		if challenge.HasPrevalence(c.spec) {
			fmt.Fprintf(w, "with a prevalence of %.3g, ", f.Prevalence)
		}
		fmt.Fprintf(w, "each count has noise of sigma %.1f. Scores allow for one hospital that widens it to %.1f:\n", f.Sigma, f.AllowedSigma)
		fmt.Fprint(w, "METRIC\tERROR FROM NOISE\tFROM SAMPLING")
		if c.Final && !c.spec.NoBoard {
			fmt.Fprint(w, "\tFROM NOISE IN THE FINAL")
		}
		for _, e := range f.Errors {
			fmt.Fprintf(w, "\n%s\t%s\t%s", e.Metric, expectedError(e.Noise), expectedError(e.Sampling))
			if c.Final && !c.spec.NoBoard {
				fmt.Fprintf(w, "\t%s", expectedError(e.FinalNoise))
			}
		}
		fmt.Fprintln(w)
		fmt.Fprintln(w)
		cli.Wrap(w, "", f.Words(c.spec.RankBy))
		if s := f.Suited; s != nil && (!s.Forecast.TooNoisy || !c.spec.NoBoard || s.RankBy != c.spec.RankBy) {
			fmt.Fprintf(w, "\nAt the same epsilon, put these in place of any lines with the same keys:\n  %s\n", strings.Join(s.Lines, "\n  "))
			cli.Wrap(w, "", s.Forecast.Words(s.RankBy))
		}
	}
}

// costOfAbsence says what min_hospitals and min_coverage do while a hospital is away, among so many, or with 0 among any number.
func costOfAbsence(spec *wire.ChallengeSpec, hospitals int) (words string) {
	k := int(spec.MinHospitals)
	switch {
	case spec.NoBoard:
		words = fmt.Sprintf("Its final can finish on any %d hospitals that are balanced so, and on no fewer.", k)
	case form.NeedsEveryHospital(spec, hospitals):
		words = fmt.Sprintf("With min_hospitals = %d among %d, its leaderboard waits while any one hospital is away, as it does among fewer than %d.", k, hospitals, 2*k)
	case hospitals == 0:
		words = fmt.Sprintf("With min_hospitals = %d, a hospital that is away takes at least %d others out of a score. Among fewer than %d, its leaderboard waits while any one is away.", k, k-1, 2*k)
	default:
		words = fmt.Sprintf("With min_hospitals = %d among %d, a hospital that is away takes at least %d others out of a score, which is %.0f%% of them in all, and %d absences can stop its leaderboard.",
			k, hospitals, k-1, 100*float64(k)/float64(hospitals), hospitals/k)
	}
	if k > form.MinHospitals {
		words += fmt.Sprintf(" If you want scores to cover most patients, leave min_hospitals at %d, and set min_coverage, such as 0.8.", form.MinHospitals)
	}
	if floor := spec.MinCoveragePercent; floor > 0 {
		words += fmt.Sprintf(" Scores wait while they could cover under %d%% of the records.", floor)
		if !spec.NoBoard && 100*k > (100-int(floor))*hospitals && hospitals >= 2*k {
			words += " Among hospitals of equal size, one absence is enough for that."
		}
	}
	return words
}

func expectedError(deviation *float64) string {
	if deviation == nil {
		return "swamped"
	}
	return fmt.Sprintf("%.4f", *deviation)
}
