package cli

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
)

// The programs, one for each party.
const (
	TeamProgram     = "tallyboard"
	HospitalProgram = "tallyboard-hospital"
	MemberProgram   = "tallyboard-member"
	LabProgram      = "tallyboard-lab"
)

// siblingAnnotation marks a command that another program runs, and names that program.
const siblingAnnotation = "sibling"

// FindProgram returns the path of one of the programs. It looks beside the running program first,
// so that siblings from one build stay together, and then on the PATH.
func FindProgram(name string) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	if resolved, err := filepath.EvalSymlinks(self); err == nil {
		self = resolved
	}
	folder := filepath.Dir(self)
	for _, place := range []string{filepath.Join(folder, name), name} {
		if path, err := exec.LookPath(place); err == nil {
			return path, nil
		}
	}
	return "", SetupError{fmt.Errorf("this command is in the program %s, which is neither in %s nor on the PATH; "+
		"on Linux, run \"make build\" in Tallyboard's source and copy it from bin/, or ask your consortium for it", name, folder)}
}

// Forward returns a command that hands the whole command line to a sibling program.
// The sibling also answers for the command's help and its completions.
func (a *App) Forward(program, name, short string) *cobra.Command {
	forward := func() error {
		path, err := FindProgram(program)
		if err != nil {
			return err
		}
		return become(path)
	}
	cmd := &cobra.Command{
		Use: name, Short: short, DisableFlagParsing: true, Annotations: map[string]string{siblingAnnotation: program},
		RunE: func(*cobra.Command, []string) error {
			a.Ran, a.JSON = true, slices.Contains(os.Args, "--json")
			return forward()
		},
		ValidArgsFunction: func(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
			_ = forward() // it returns only if the sibling is missing, and then there is nothing to offer
			return nil, cobra.ShellCompDirectiveNoFileComp
		},
	}
	cmd.SetHelpFunc(func(*cobra.Command, []string) { a.Note("tallyboard: %v", forward()) })
	return cmd
}

// FrontProgram returns the path of a program that takes every command: this one if it has a team's
// commands, and otherwise its sibling "tallyboard".
func (a *App) FrontProgram() (string, error) {
	if child(a.root, "submit") != nil {
		return os.Executable()
	}
	return FindProgram(TeamProgram)
}
