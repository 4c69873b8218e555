package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

// withAdvice says what to do about a file that cannot be used, which the system's own words do not.
func withAdvice(cmd *cobra.Command, err error) error {
	isFull := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
	if isFull && !strings.Contains(err.Error(), "has room") {
		return fmt.Errorf("%w; check that the disk has room, then run this again", err)
	}
	failed, isPath := errors.AsType[*fs.PathError](err)
	if !isPath || !strings.HasSuffix(err.Error(), failed.Err.Error()) { // then it has advice already
		return err
	}
	config, missing := cmd.Flags().Lookup("config"), errors.Is(failed, fs.ErrNotExist)
	switch here, _ := os.Getwd(); {
	case missing && config != nil && failed.Path == config.Value.String() && cmd.Name() != "init":
		return fmt.Errorf("%w; name the node's settings with --config, or write them with \"tallyboard %s init\"", err, strings.TrimSuffix(config.DefValue, ".toml"))
	case missing, errors.Is(failed, syscall.EISDIR), errors.Is(failed, syscall.ENOTDIR):
		return fmt.Errorf("%w; check that path (this ran in %s)", err, here)
	case errors.Is(failed, fs.ErrPermission):
		return fmt.Errorf("%w; run this as the user who owns it", err)
	}
	return err
}

func explainFlag(_ *cobra.Command, err error) error {
	if strings.Contains(err.Error(), "duration") {
		return fmt.Errorf("%w; write a duration such as 90s or 2m", err)
	}
	return err
}

// explainMissing adds the other ways to give a flag that is required.
func explainMissing(cmd *cobra.Command, err error) error {
	for _, name := range FromEnvironment {
		if strings.Contains(err.Error(), `"`+name+`"`) && cmd.Flags().Lookup("config") == nil {
			return fmt.Errorf("%w; give --%s, or set %s, or keep it with \"tallyboard profile set NAME --%[2]s ...\"", err, name, VariableFor(name))
		}
	}
	return err
}

// explainArguments makes a command that gets the wrong number of arguments show which it takes.
func explainArguments(cmd *cobra.Command) {
	for _, child := range cmd.Commands() {
		explainArguments(child)
	}
	if check := cmd.Args; check != nil && strings.Contains(cmd.Use, " ") {
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			if err := check(cmd, args); err != nil {
				return fmt.Errorf("%w; the form is: %s", err, cmd.UseLine())
			}
			return nil
		}
	}
}
