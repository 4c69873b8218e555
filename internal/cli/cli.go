// Package cli is the top area: the command line of Tallyboard's four programs. It may import every other area.
//
// This package holds what all commands share: output, flags, profiles and the connection to a
// consortium. The commands themselves are in one package for each program:
//
//	teamcmd      tallyboard           for teams, organisers and auditors, on any system
//	hospitalcmd  tallyboard-hospital  "tallyboard hospital ..."
//	membercmd    tallyboard-member    "tallyboard member ..."
//	labcmd       tallyboard-lab       "tallyboard up", "demo" and "bench"
//
// People type only "tallyboard", which runs the sibling that has the command, as git does. So each
// party installs and reviews only the code that it needs.
//
// Results go to stdout, as text or with --json as one JSON value, and everything else goes to
// stderr. To add a command, write a method that returns it, and list that in its package's Add.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/progress"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The exit statuses besides 0.
const (
	ExitFailed = 1
	ExitUsage  = 2
)

// App is one run of a program.
type App struct {
	Stdout, Stderr io.Writer
	willRun        bool         // see [App.RunFlag]
	JSON           bool         // --json was given
	Ran            bool         // the command line was understood
	Printed        bool         // stdout has had its one result
	log            *slog.Logger // set once a node has one
	root           *cobra.Command
	keepSeen       func() // set while a command has a connection
}

// Main runs the command on the command line, and returns the exit status.
// Each of parts adds one party's commands.
func Main(parts ...func(*App)) int {
	a := &App{Stdout: &plainText{Writer: os.Stdout}, Stderr: &plainText{Writer: os.Stderr}}
	a.root = a.newRoot()
	for _, add := range parts {
		add(a)
	}
	explainArguments(a.root)
	addCompletions(a.root)
	ctx, stop := a.catchSignals()
	defer stop()
	cmd, err := a.root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	err = withAdvice(cmd, err)
	if a.log != nil {
		a.log.Error("stopped", "error", err)
		return ExitFailed
	}
	a.Note("tallyboard: %v", err)
	if a.JSON && !a.Printed {
		a.Print(a.FailureOf(err), nil)
	}
	if !a.Ran {
		a.Note("Run %q for usage.", cmd.CommandPath()+" --help")
		return ExitUsage
	}
	return ExitFailed
}

// catchSignals returns a context that Ctrl-C and SIGTERM end. It catches neither if the command is a sibling's,
// since the sibling would never hear of a signal that this program had caught.
func (a *App) catchSignals() (context.Context, context.CancelFunc) {
	if cmd, _, err := a.root.Find(os.Args[1:]); err == nil && cmd.Annotations[siblingAnnotation] != "" {
		return context.WithCancel(context.Background())
	}
	runtime.UnlockOSThread() // see init
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second Ctrl-C ends the process at once
	return ctx, stop
}

// init keeps the program on its first thread until it knows that it runs no sibling. Signals go to that thread.
// If another replaced the program, it would end the first in the middle of handling one, and the signal would be lost.
func init() { runtime.LockOSThread() }

func (a *App) newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:   "tallyboard",
		Short: "Trusted scores for medical AI models, on records that never leave their hospitals",
		Long: `Trusted scores for medical AI models, on records that never leave their hospitals.

To see it work, run "tallyboard demo". The flags --trust, --key, --challenge, --config, --proxy
and --timeout can also be set by variables such as TALLYBOARD_TRUST, or by "tallyboard profile".`,
		Version:           describeBuild(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: a.prepare,
	}
	root.PersistentFlags().BoolVar(&a.JSON, "json", false, "print the result, or the error, as JSON")
	root.PersistentFlags().String("profile", "", "take settings from the profile with this `NAME` (or TALLYBOARD_PROFILE)")
	root.SetFlagErrorFunc(explainFlag)
	return root
}

// The sections of the help that several programs add to.
const (
	SettingUp    = "Setting up:"
	OnOneMachine = "On one machine:"
)

// Add lists commands under a section of the help. A command replaces an earlier one of its name,
// so a test that links several parties' commands runs them in place of their [App.Forward].
func (a *App) Add(section string, commands ...*cobra.Command) {
	if !a.root.ContainsGroup(section) {
		a.root.AddGroup(&cobra.Group{ID: section, Title: section})
	}
	for _, cmd := range commands {
		cmd.GroupID = section
		replaceChild(a.root, cmd)
	}
}

// AddDoctor adds a node's command under "doctor".
func (a *App) AddDoctor(cmd *cobra.Command) {
	if child(a.root, "doctor") == nil {
		a.Add(SettingUp, Group("doctor", "Check this machine"))
	}
	replaceChild(child(a.root, "doctor"), cmd)
}

func child(parent *cobra.Command, name string) *cobra.Command {
	return lists.Find(parent.Commands(), func(cmd *cobra.Command) bool { return cmd.Name() == name })
}

func replaceChild(parent, cmd *cobra.Command) {
	if earlier := child(parent, cmd.Name()); earlier != nil {
		parent.RemoveCommand(earlier)
	}
	parent.AddCommand(cmd)
}

// describeBuild says what the program was built from, and which versions of Tallyboard's formats it knows.
func describeBuild() string {
	release := "(devel)"
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		release = info.Main.Version // a tag, or a commit and its date
	}
	return fmt.Sprintf("%s, built with %s for %s/%s\nledger rules: %d\nreceipts: 1 to %[5]d\ninteger models: 1 to %d\nlinks: %d\ndata folders: %d for a member, %d for a hospital",
		release, runtime.Version(), runtime.GOOS, runtime.GOARCH, version.Rules, version.IntegerModels.Newest(), version.Link, version.MemberData, version.HospitalData)
}

func (a *App) prepare(cmd *cobra.Command, args []string) error {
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
	a.Ran = !cmd.HasSubCommands() || len(args) > 0
	if !a.JSON && cmd.Flags().Lookup("verbose") == nil { // a node has its log
		cmd.SetContext(progress.Watch(cmd.Context(), func(line string) { a.Note("%s", line) }))
	}
	return nil
}

// Group returns a command that only holds others.
func Group(name, short string, commands ...*cobra.Command) *cobra.Command {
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

// RequiredFlag adds a flag that the command cannot do without.
func RequiredFlag(cmd *cobra.Command, value *string, name, usage string) {
	if slices.Contains(FromEnvironment, name) {
		usage += " (or " + VariableFor(name) + ")"
	}
	cmd.Flags().StringVar(value, name, "", usage)
	cmd.MarkFlagRequired(name)
}

// Failure is an error in JSON. Reason is for scripts to branch on: see docs/reference/api.md.
type Failure struct {
	Error  string `json:"error"`
	Reason string `json:"reason,omitempty"`
}

// A SetupError is about a trust file, a key or a proxy that cannot be used.
type SetupError struct{ Err error }

func (e SetupError) Error() string { return e.Err.Error() }
func (e SetupError) Unwrap() error { return e.Err }

// FailureOf returns what a result must embed if its command goes on to fail with err, since stdout takes one JSON value. It is nil for nil.
func (a *App) FailureOf(err error) *Failure {
	if err == nil {
		return nil
	}
	f := &Failure{Error: err.Error()}
	switch reason := wire.ReasonOf(err); {
	case errors.As(err, new(SetupError)):
		f.Reason = "setup"
	case errors.As(err, new(*version.TooOld)):
		f.Reason = "too_old"
	case reason != wire.Reason_REASON_UNSPECIFIED:
		f.Reason = wire.EnumName(reason)
	case errors.Is(err, client.ErrNoAnswer), errors.As(err, new(timedOut)):
		f.Reason = "unreachable"
	case !a.Ran:
		f.Reason = "usage"
	}
	return f
}
