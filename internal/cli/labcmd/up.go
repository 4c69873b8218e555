package labcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// setUpTimeout is far more than a thousand nodes need. It ends the wait for one that never enrols.
const setUpTimeout = 10 * time.Minute

func (a *app) up() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a whole consortium on this machine, until Ctrl-C",
		Long: `Run a whole consortium on this machine, until Ctrl-C. Each member and hospital is its own process,
with its own key, folder and log. Run it again on the same folder to carry on where it stopped.

By default there are two challenges on synthetic records, with sample data and sample models:
"diagnosis" has noise, and "mortality" has exact counts.
For a challenge of your own, give its file and a folder with a .csv, .parquet or .npz file for each hospital,
or a folder of images, or a folder or .zip file of patients with named inputs.
Training sets go in its subfolder "training", and the test sets of a final in "final", under the same names.
Hospitals here accept their pages, enrol any records, even with no ids or in odd units, and join any training job. They allow any
privacy budget, exact counts and unproved models where the challenge asks for them. Real ones refuse those by default,
so it first says which would, and why. --check stops there.`,
		Args: cobra.NoArgs,
	}
	var dir string
	var sizes local.Sizes
	var challengeFile, recordsFolder string
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", "tallyboard-local", "the `FOLDER` that holds everything")
	flags.IntVar(&sizes.Members, "members", 4, "how many members")
	flags.IntVar(&sizes.Threshold, "threshold", 0, "how many members it takes to decrypt a score, which must be the ledger's quorum")
	flags.IntVar(&sizes.Teams, "teams", 1, "how many teams")
	flags.IntVar(&sizes.Hospitals, "hospitals", 6, "how many hospitals with synthetic records")
	flags.IntVar(&sizes.Records, "records", 2000, "how many synthetic records a hospital has, on average")
	flags.StringVar(&challengeFile, "challenge-file", "", "a challenge's `FILE`, in place of the synthetic ones")
	flags.StringVar(&recordsFolder, "records-dir", "", "the `FOLDER` of that challenge's test sets, each named for its hospital")
	onlyCheck := flags.Bool("check", false, "only say which of those hospitals would refuse to enrol, and start nothing")
	cmd.MarkFlagsRequiredTogether("challenge-file", "records-dir")
	cmd.MarkFlagsMutuallyExclusive("challenge-file", "hospitals")
	cmd.MarkFlagsMutuallyExclusive("challenge-file", "records")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *onlyCheck {
			return a.checkRehearsal(cmd.Context(), challengeFile, recordsFolder)
		}
		binary, err := a.FrontProgram()
		if err != nil {
			return err
		}
		var c *local.Consortium
		var refusals *local.Refusals
		switch {
		case local.LaidOut(dir):
			if slices.ContainsFunc([]string{"members", "threshold", "teams", "hospitals", "records", "challenge-file"}, flags.Changed) {
				a.Note("warning: %s holds a consortium already, which keeps its sizes and challenges; for a new one, choose another --dir.", dir)
			}
			c, err = local.Load(dir, binary)
		case challengeFile != "":
			c, refusals, err = layOutRehearsal(cmd.Context(), dir, binary, sizes, challengeFile, recordsFolder)
		default:
			c, err = local.LayOutSample(dir, binary, sizes)
		}
		if err != nil {
			return err
		}
		defer c.Close()
		return a.keepUp(cmd.Context(), c, refusals)
	}
	return cmd
}

func (a *app) keepUp(ctx context.Context, c *local.Consortium, refusals *local.Refusals) error {
	a.WarnOfWeakness(len(c.Members))
	pages, err := c.ServePages()
	if err != nil {
		return err
	}
	founders := c.Members
	setUp, cancel := context.WithTimeout(ctx, setUpTimeout)
	defer cancel()
	if err := c.UpOnce(setUp, func(step string) { a.Note("%s", step) }); ctx.Err() != nil {
		return errors.New("interrupted; run the same command again to carry on")
	} else if err != nil {
		return err
	}
	running := runningOf(c)
	running.Refusals = refusals
	for _, n := range c.Members {
		running.Pages = append(running.Pages, pages[slices.Index(founders, n)])
	}
	if a.JSON && running.Refusals != nil { // a script would not look for it there, and its scores may cover few of the records
		for _, panel := range slices.Sorted(maps.Keys(running.Refusals.TooLarge)) {
			a.Note("warning: in %s, %s.", panel, running.Refusals.TooLarge[panel])
		}
	}
	if err := a.Print(running, running.write); err != nil {
		return err
	}
	for {
		select {
		case crash := <-c.Crashes():
			a.Note("warning: %v", crash)
		case <-ctx.Done():
			a.Note("stopping %d processes", len(c.Members)+len(c.Hospitals))
			return nil
		}
	}
}

// running is a local consortium that is ready for use.
type running struct {
	Dir        string        `json:"dir"`
	Trust      string        `json:"trust"`
	Pages      []string      `json:"pages"` // each member's
	Organiser  string        `json:"organiser_key"`
	TeamKeys   []string      `json:"team_keys"`
	Challenges []sampleFiles `json:"challenges"`
	Members    []process     `json:"members"`
	Hospitals  []process     `json:"hospitals"`
	// Refusals is set for a new rehearsal.
	Refusals *local.Refusals `json:"refusals,omitempty"`
}

type sampleFiles struct {
	Name   string   `json:"name"`
	Sample string   `json:"sample,omitempty"`
	Models []string `json:"models,omitempty"`
	Job    string   `json:"training_job,omitempty"`
	terms  *wire.ChallengeSpec
}

type process struct {
	Name string `json:"name"`
	PID  int    `json:"pid"`
	Log  string `json:"log"`
}

func runningOf(c *local.Consortium) *running {
	processes := func(nodes []*local.Node) []process {
		return lists.Map(nodes, func(n *local.Node) process { return process{n.Name, n.PID(), n.Log()} })
	}
	r := &running{Dir: c.Dir, Trust: c.TrustFile(), Organiser: c.OrganiserKey(), Members: processes(c.Members), Hospitals: processes(c.Hospitals)}
	for _, team := range c.Teams {
		r.TeamKeys = append(r.TeamKeys, team.KeyFile)
	}
	// The first is the one suggested, and a score with few classes is the easiest to read.
	byClasses := func(a, b *wire.ChallengeSpec) int { return len(a.Targets[0].Classes) - len(b.Targets[0].Classes) }
	for _, spec := range slices.SortedStableFunc(slices.Values(c.Challenges), byClasses) {
		sample, models := c.Samples(spec.Name)
		r.Challenges = append(r.Challenges, sampleFiles{spec.Name, sample, models, c.SampleJob(spec.Name), spec})
	}
	return r
}

func (r *running) write(w io.Writer) {
	first := r.Challenges[0]
	// Paths inside the folder are short enough to read.
	inside := func(path string) string { return shellWord(strings.TrimPrefix(path, r.Dir+"/")) }
	model, sample := "MODEL.onnx", ""
	if len(first.Models) > 0 {
		model, sample = inside(first.Models[0]), " --sample "+inside(first.Sample)
	}
	if r.Refusals != nil {
		writeRefusals(w, r.Refusals)
		fmt.Fprintln(w)
	}
	fmt.Fprintf(w, "%d members and %d hospitals are running from %s.\n", len(r.Members), len(r.Hospitals), r.Dir)
	fmt.Fprintf(w, "Open %s in a browser to watch the board. In another terminal, try:\n\n", r.Pages[0])
	if strings.Contains(os.Args[0], "/") { // so it is not on the PATH
		folder, _ := filepath.Abs(filepath.Dir(os.Args[0]))
		fmt.Fprintf(w, "  export PATH=%s:\"$PATH\"\n", shellWord(folder))
	}
	fmt.Fprintf(w, "  cd %s\n", shellWord(r.Dir))
	commands := []string{
		fmt.Sprintf("profile set local --trust %s --key %s --challenge %s", inside(r.Trust), inside(r.TeamKeys[0]), first.Name),
		"profile use local",
		"model check " + model + sample,
		"submit " + model + " --wait --receipt first.receipt",
		"verify first.receipt --model " + model,
		"leaderboard",
	}
	if first.terms.ExternalModel != nil {
		commands = append(commands[:2], "submit --wait --receipt study.receipt", "report study.receipt --out paper")
	} else if first.terms.NoBoard {
		commands = append(commands[:3], "submit "+model, "final wait")
	}
	if first.Job != "" {
		commands = append(commands, "train "+inside(first.Job)+" --out trained.onnx")
	}
	for _, command := range commands {
		fmt.Fprintf(w, "  tallyboard %s\n", command)
	}
	fmt.Fprintf(w, "\nTo invite a team of your own: tallyboard challenge invite %s TEAM.card --key %s\n", first.Name, inside(r.Organiser))
	fmt.Fprintln(w, "Press Ctrl-C to stop.")
}

// shellWord quotes a path if a shell would otherwise take it apart.
func shellWord(path string) string {
	if !strings.ContainsAny(path, " \t\n!\"#$&'()*;<>?[\\]`{|}~") {
		return path
	}
	return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
}
