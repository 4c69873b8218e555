package hospitalcmd

import (
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

func (a *app) worker() *cobra.Command {
	return cli.Group("worker", "Run and prove models on more of the hospital's machines", a.workerRun(), a.workerAdd(), a.workerRemove(), a.workerList())
}

func (a *app) workerRun() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Work for a hospital's node on this machine, until interrupted",
		Long: `Work for a hospital's node on this machine, until interrupted. It prints the command that adds it, which is
to be run once on the node's machine. It answers only the holder of the key on the card.

A worker is sent the features and outcomes of the test sets, without patients' ids. Guard its machine as you do the node's.`,
		Example: "  tallyboard hospital worker run --card st-marys.card --listen 10.0.0.12:7700",
		Args:    cobra.NoArgs,
	}
	var cardPath, address string
	cfg, log := new(hospital.Config), a.LogFlag(cmd)
	cli.RequiredFlag(cmd, &cardPath, "card", "the hospital's card `FILE`, which is public")
	cli.RequiredFlag(cmd, &address, "listen", "the `HOST:PORT` inside the hospital at which the node reaches this machine")
	cmd.Flags().StringVar(&cfg.Data, "data", "worker-data", "the `FOLDER` for the worker's own key, and for large sets while it runs")
	cmd.Flags().IntVar(&cfg.Cores, "cores", 0, "how many cores to use (default: all)")
	cmd.Flags().Uint32Var((*uint32)(&cfg.MemoryMiB), "memory-mib", 0, "as memory_mib in a hospital's settings (default: half of this machine's)")
	// See Monitor in [hospital.Config].
	cmd.Flags().Var((*cli.Address)(&cfg.Monitor), "monitor", "a private `HOST:PORT` at which to serve health and metrics")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if cfg.Cores < 0 {
			return errors.New("--cores must be at least 1; leave it out to use them all")
		}
		card, err := identity.ReadCard(cardPath)
		if err != nil {
			return err
		}
		hospital.FitProcess(cfg)
		return cli.UnlessInterrupted(cmd, hospital.RunWorker(cmd.Context(), cfg, card, address, log(), func(w hospital.Worker) {
			if host, port, _ := net.SplitHostPort(w.Address); net.ParseIP(host).IsUnspecified() {
				w.Address = net.JoinHostPort("THIS-MACHINE", port)
			}
			_ = a.Print(w, func(out io.Writer) { // the worker goes on without its output
				fmt.Fprintf(out, "This worker is ready. If %s has not added it yet, run this on its node's machine:\n  tallyboard hospital worker add %s %s\n", card.Name, w.Address, w.Key)
			})
		}))
	}
	return cmd
}

func (a *app) workerAdd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add ADDRESS KEY",
		Short: "Send the test sets and a share of the work to a running worker",
		Long: `Send the test sets and a share of the work to the worker that printed this command. The list of workers
is a file beside the settings. A running node follows it within seconds, and needs no restart.`,
		Args: cobra.ExactArgs(2),
	}
	return withConfig(cmd, func(args []string, cfg *hospital.Config) error {
		status, err := hospital.AddWorker(cmd.Context(), cfg, hospital.Worker{Address: args[0], Key: args[1]})
		if err != nil {
			return err
		}
		return a.Print(status, func(w io.Writer) {
			fmt.Fprintf(w, "Added the worker at %s to %s: %s.\n", status.Address, cfg.WorkersPath(), describeWorker(status))
		})
	})
}

func (a *app) workerRemove() *cobra.Command {
	cmd := &cobra.Command{Use: "remove ADDRESS", Short: "Stop using a worker", Args: cobra.ExactArgs(1)}
	return withConfig(cmd, func(args []string, cfg *hospital.Config) error {
		if err := hospital.RemoveWorker(cfg, args[0]); err != nil {
			return err
		}
		return a.Print(map[string]string{"removed": args[0]}, func(w io.Writer) {
			fmt.Fprintf(w, "Removed the worker at %s. It drops its test sets when it is stopped, or else in five minutes.\n", args[0])
		})
	})
}

func (a *app) workerList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Show the workers, and whether each answers", Args: cobra.NoArgs}
	return withConfig(cmd, func(_ []string, cfg *hospital.Config) error {
		statuses, err := hospital.ListWorkers(cmd.Context(), cfg)
		if err != nil {
			return err
		}
		return a.Print(statuses, func(w io.Writer) {
			for _, s := range statuses {
				fmt.Fprintf(w, "%s\t%s\n", s.Address, describeWorker(s))
			}
			if len(statuses) == 0 {
				fmt.Fprintln(w, "This hospital has no workers on other machines. See \"tallyboard hospital worker run --help\".")
			}
		})
	})
}

func describeWorker(s hospital.WorkerStatus) string {
	switch {
	case s.Problem != "":
		return s.Problem
	case !s.RunsUnproved:
		return fmt.Sprintf("cores: %d, for proved models only, since its processor is of another kind than this machine's", s.Cores)
	}
	return fmt.Sprintf("cores: %d", s.Cores)
}
