package labcmd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/lab/bench"
	"github.com/tallyboard/tallyboard/internal/lab/player"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
)

const outUsage = "a `folder` in which to keep trust.json, every receipt and scores.jsonl"

func (a *app) bench() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench FILE",
		Short: "Run a workload on a consortium of its own, and check every score",
		Long: `Run a workload on a consortium of its own, and check every score.

The result is one line of JSON, and the exit status is 1 if anything is wrong or lost, or a promise
is broken. workloads/README.md describes the file and every figure, and docs/reference/benchmark.md how to run
it on several machines. The nodes' folders are made in TMPDIR, which should be on a real disk.`,
		Example: "  tallyboard bench workloads/smoke.json",
		Args:    cobra.ExactArgs(1),
	}
	cmd.AddCommand(a.benchFaults(), a.benchLayOut(), a.benchPlay(), a.benchRogue())
	load, options := workloadFlags(cmd), a.benchOptions()
	cmd.Flags().StringVar(&options.Out, "out", "", outUsage)
	profileFlag(cmd, options)
	tapFlag(cmd, options)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		w, err := load(args[0])
		if err != nil {
			return err
		}
		return a.printReport(bench.Run(cmd.Context(), w, *options))
	}
	return cmd
}

func (a *app) benchOptions() *bench.Options {
	binary, _ := a.FrontProgram() // without it, the first node fails to start
	return &bench.Options{Binary: binary, Progress: a.Stderr}
}

func profileFlag(cmd *cobra.Command, options *bench.Options) {
	// See Profile in [bench.Options].
	cmd.Flags().StringVar(&options.Profile, "profile", "", "a `folder` in which to keep each node's CPU profile, timings of steps, metrics and log")
}

func tapFlag(cmd *cobra.Command, options *bench.Options) {
	// See Tap in [bench.Options].
	cmd.Flags().BoolVar(&options.Tap, "tap", false, "make each member record its decrypted traffic, and search that for plaintext")
}

// workloadFlags adds --seed, and returns the reader of a workload file.
func workloadFlags(cmd *cobra.Command) func(path string) (*workload.Workload, error) {
	seed := cmd.Flags().Int64("seed", 0, "replace the file's seed")
	return func(path string) (*workload.Workload, error) {
		w, err := workload.Load(path)
		if err == nil && cmd.Flags().Changed("seed") {
			w.Seed = *seed
		}
		return w, err
	}
}

func (a *app) printReport(report *bench.Report, err error) error {
	if report == nil {
		return err
	}
	report.Summarise(a.Stderr)
	a.Printed = true
	err = errors.Join(err, report.Err())
	result := struct {
		*bench.Report
		*cli.Failure
	}{Report: report}
	if a.JSON {
		result.Failure = a.FailureOf(err)
	}
	return errors.Join(err, json.NewEncoder(a.Stdout).Encode(result))
}

func (a *app) benchFaults() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "faults [FILE]",
		Short: "Run a small workload whose faults are drawn from a seed",
		Long: `Run a small workload whose faults are drawn from a seed. It also fails if anything is left
unscored, or is still waiting 60 s after the last fault has ended. With a FILE, it holds that
workload to the same.`,
		Args: cobra.MaximumNArgs(1),
	}
	seed := cmd.Flags().Int64("seed", 0, "the seed (default: a fresh one)")
	// This has f of 4, 12 or 22 members attack consensus under load. The gain was not measured. It is off because it is another family, in which a seed
	// gives another workload. Give it after a change to consensus, as make test-faults does. See journal/bugs/L37-floods-in-consensus.md.
	derail := cmd.Flags().Bool("derail", false, "draw from the family of seeds in which members attack consensus")
	// This resizes the consortium, withdraws patients and fails workers among the faults. It is off because it is another family too.
	// Give it after a change to any of those, as make test-faults does. See journal/2027-01-08-changes-among-faults.md.
	changing := cmd.Flags().Bool("changing", false, "draw from the family of seeds in which members come and go, patients withdraw and workers fail")
	cmd.MarkFlagsMutuallyExclusive("derail", "changing")
	show := cmd.Flags().Bool("show", false, "print the workload's file, and run nothing")
	options := a.benchOptions()
	tapFlag(cmd, options)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if !cmd.Flags().Changed("seed") {
			*seed = time.Now().UnixNano() % 1e9
		}
		w := workload.Generate(*seed)
		if *derail {
			w = workload.GenerateDerailing(*seed)
		} else if *changing {
			w = workload.GenerateChanging(*seed)
		}
		if len(args) > 0 {
			w, err = workload.Load(args[0])
			if err != nil {
				return err
			}
		}
		if *show {
			file, err := json.MarshalIndent(w, "", "  ")
			fmt.Fprintf(a.Stdout, "%s\n", file)
			return err
		}
		a.Note("seed %d: %d members, %d faults", w.Seed, w.Members, len(w.Faults))
		report, err := bench.Run(cmd.Context(), w, *options)
		if err == nil {
			err = report.Unfinished()
		}
		return a.printReport(report, err)
	}
	return cmd
}

func (a *app) benchLayOut() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lay-out FILE FOLDER",
		Short: "Prepare a run on several machines",
		Long: `Prepare a run on several machines: make every key, and say which nodes go where. Copy FOLDER to
each machine, and run "tallyboard bench play" there. FOLDER holds secret keys, and serves for one run.`,
		Example: "  tallyboard bench lay-out workloads/rush-default.json run --driver d --members m1,m2,m3,m4 --hospitals h1=8,h2=4",
		Args:    cobra.ExactArgs(2),
	}
	var hosts bench.Hosts
	load, options := workloadFlags(cmd), a.benchOptions()
	cli.RequiredFlag(cmd, &hosts.Driver, "driver", "the `HOST` that plays the teams and readers")
	cmd.Flags().StringVar(&hosts.Readers, "readers", "", "a `HOST` that plays the readers in the driver's place")
	members := cmd.Flags().StringSlice("members", nil, "the `HOSTS` of members, which are dealt out in turn; each may be HOST=CORES")
	hospitals := cmd.Flags().StringSlice("hospitals", nil, "the hosts of hospitals, each as `HOST=CORES`, which get records by their cores")
	cmd.Flags().IntVar(&hosts.FirstPort, "first-port", 7000, "ports count up from this: two for each member, and one for each host")
	outside := cmd.Flags().Duration("outside-faults-until", 0, "expect faults from outside until this long after the clock starts")
	tapFlag(cmd, options)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		w, err := load(args[0])
		if err != nil {
			return err
		}
		w.OutsideFaultsUntil = max(w.OutsideFaultsUntil, workload.Seconds(outside.Seconds()))
		hosts.Members, err = parseHosts(*members)
		if err != nil {
			return err
		}
		hosts.Hospitals, err = parseHosts(*hospitals)
		if err != nil {
			return err
		}
		layout, err := bench.LayOut(cmd.Context(), w, args[1], hosts, *options)
		if err != nil {
			return err
		}
		defer a.Note("On each host, the driver too, run \"tallyboard bench play %s --host HOST --data FOLDER\".", args[1])
		return a.Print(layout.Machines, func(w io.Writer) {
			fmt.Fprintf(w, "HOST\tMEMBERS\tHOSPITALS\n%s\t(driver)\t\n", hosts.Driver)
			for _, m := range layout.Machines {
				if m.Readers {
					fmt.Fprintf(w, "%s\t(readers)\t\n", m.Host)
				} else if m.Host != hosts.Driver {
					fmt.Fprintf(w, "%s\t%s\t%s\n", m.Host, numbered(m.Members), numbered(m.Hospitals))
				}
			}
		})
	}
	return cmd
}

func parseHosts(list []string) (hosts []player.Host, err error) {
	for _, item := range list {
		name, cores, given := strings.Cut(item, "=")
		host := player.Host{Name: name, Cores: 1}
		if given {
			host.Cores, err = strconv.Atoi(cores)
		}
		if err != nil || host.Cores < 1 || name == "" {
			return nil, fmt.Errorf("%q is neither HOST nor HOST=CORES", item)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

// numbered shows indexes as the numbers in nodes' names.
func numbered(indexes []int) string {
	return strings.Join(lists.Map(indexes, func(i int) string { return strconv.Itoa(i + 1) }), " ")
}

func (a *app) benchPlay() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "play FOLDER",
		Short: "Play this machine's part in a run on several machines",
		Long: `Play this machine's part in a run that "tallyboard bench lay-out" prepared. Machines may start in
any order. The driver prints the result, and the others exit when it has. If a machine with nodes
loses power, give the same command again and it carries on.`,
		Args: cobra.ExactArgs(1),
	}
	var host string
	options := a.benchOptions()
	cli.RequiredFlag(cmd, &host, "host", "this machine's `NAME` in the layout")
	data := cmd.Flags().String("data", "", "the `FOLDER` for records, models and nodes' data (default: the run's own)")
	cmd.Flags().StringVar(&options.Out, "out", "", "for the driver: "+outUsage)
	profileFlag(cmd, options)
	cmd.Flags().BoolVar(&options.PlayerOnly, "player-only", false, "how the driver starts the player of its own machine")
	cmd.Flag("player-only").Hidden = true
	startAt := cmd.Flags().Int64("start-at", 0, "for the driver: start the clock no sooner than this Unix `time`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		options.NotBefore = time.Unix(*startAt, 0)
		report, err := bench.Play(cmd.Context(), args[0], host, *data, *options)
		return a.printReport(report, cli.UnlessInterrupted(cmd, err))
	}
	return cmd
}

// benchRogue is hidden, since only a player or a test has a use for it.
func (a *app) benchRogue() *cobra.Command {
	party := func(name string, run func(context.Context, string, *slog.Logger) error) *cobra.Command {
		cmd := &cobra.Command{Use: "run", Short: "Run until interrupted", Args: cobra.NoArgs}
		config, log := cli.ConfigFlag(cmd, name), a.LogFlag(cmd)
		cmd.RunE = func(cmd *cobra.Command, _ []string) error {
			return cli.UnlessInterrupted(cmd, run(cmd.Context(), *config, log()))
		}
		return cli.Group(name, "A "+name+" that can lie", cmd)
	}
	cmd := cli.Group("rogue", "Run a node that lies when a benchmark tells it to", party("member", rogue.RunMember), party("hospital", rogue.RunHospital))
	cmd.Hidden = true
	return cmd
}
