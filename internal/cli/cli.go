// Package cli holds the commands of the tallyboard binary.
//
// Results go to stdout, as text or with --json as one JSON value, and everything else goes to
// stderr. To add a command, write a method of app that returns it, and list that in app.root.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The exit statuses besides 0.
const (
	exitFailed = 1
	exitUsage  = 2
)

// app is one run of the binary.
type app struct {
	stdout, stderr io.Writer
	json           bool
	ran            bool         // the command line was understood
	printed        bool         // stdout has had its one result
	log            *slog.Logger // set once a node has one
}

// Main runs the command on the command line, and returns the exit status.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second Ctrl-C ends the process at once

	a := &app{stdout: plainText{os.Stdout}, stderr: plainText{os.Stderr}}
	cmd, err := a.root().ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	err = withAdvice(cmd, err)
	if a.log != nil {
		a.log.Error("stopped", "error", err)
		return exitFailed
	}
	a.note("tallyboard: %v", err)
	if a.json && !a.printed {
		a.print(a.failureOf(err), nil)
	}
	if !a.ran {
		a.note("Run %q for usage.", cmd.CommandPath()+" --help")
		return exitUsage
	}
	return exitFailed
}

func (a *app) root() *cobra.Command {
	root := &cobra.Command{
		Use:   "tallyboard",
		Short: "Trusted scores for medical AI models, on records that never leave their hospitals",
		Long: `Trusted scores for medical AI models, on records that never leave their hospitals.

To see it work, run "tallyboard demo". The flags --trust, --key, --challenge, --config, --proxy
and --timeout can also be set by variables such as TALLYBOARD_TRUST, or by "tallyboard profile".`,
		Version:           version(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: a.prepare,
	}
	root.PersistentFlags().BoolVar(&a.json, "json", false, "print the result, or the error, as JSON")
	root.PersistentFlags().String("profile", "", "take settings from the profile with this `NAME` (or TALLYBOARD_PROFILE)")
	section := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	section("Scoring models:", a.submit(), a.status(), a.leaderboard(), a.final(), a.model())
	section("Training models:", a.train())
	section("Checking scores:", a.receipt(), a.verify(), a.checker(), a.audit())
	section("Setting up:", a.keygen(), a.profile(), a.doctor(), a.consortium(), a.renounce(), a.member(), a.hospital(), a.challenge())
	section("On one machine:", a.demo(), a.up(), a.bench())
	root.SetFlagErrorFunc(explainFlag)
	explainArguments(root)
	addCompletions(root)
	return root
}

// version is the one that the Go toolchain stamped on the binary: a tag, or a commit and its date.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

func (a *app) prepare(cmd *cobra.Command, args []string) error {
	if err := fillFlags(cmd); err != nil {
		return err
	}
	if err := cmd.ValidateRequiredFlags(); err != nil {
		return explainMissing(cmd, err)
	}
	if err := cmd.ValidateFlagGroups(); err != nil {
		return err
	}
	if err := checkOutputs(cmd, args); err != nil {
		return err
	}
	a.ran = !cmd.HasSubCommands() || len(args) > 0
	return nil
}

// group returns a command that only holds others.
func group(name, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use:   name,
		Short: short,
		// Without these two, a mistyped subcommand would print the help and succeed.
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(commands...)
	return cmd
}

// requiredFlag adds a flag that the command cannot do without.
func requiredFlag(cmd *cobra.Command, value *string, name, usage string) {
	if slices.Contains(fromEnvironment, name) {
		usage += " (or " + variableFor(name) + ")"
	}
	cmd.Flags().StringVar(value, name, "", usage)
	cmd.MarkFlagRequired(name)
}

// failure is an error in JSON. Reason is for scripts to branch on: see docs/api.md.
type failure struct {
	Error  string `json:"error"`
	Reason string `json:"reason,omitempty"`
}

// A setupError is about a trust file, a key or a proxy that cannot be used.
type setupError struct{ error }

func (e setupError) Unwrap() error { return e.error }

func (a *app) failureOf(err error) failure {
	f := failure{Error: err.Error()}
	switch reason := wire.ReasonOf(err); {
	case errors.As(err, new(setupError)):
		f.Reason = "setup"
	case reason != wire.Reason_REASON_UNSPECIFIED:
		f.Reason = enumName(reason)
	case errors.Is(err, client.ErrNoAnswer):
		f.Reason = "unreachable"
	case !a.ran:
		f.Reason = "usage"
	}
	return f
}

// enumName turns REASON_BAD_MODEL into bad_model.
func enumName(value fmt.Stringer) string {
	_, name, _ := strings.Cut(value.String(), "_")
	return strings.ToLower(name)
}
