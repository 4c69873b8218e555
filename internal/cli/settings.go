package cli

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli/profile"
)

// FromEnvironment lists the flags that a variable can set: TALLYBOARD_TRUST for --trust.
var FromEnvironment = []string{"trust", "key", "challenge", "config", "proxy", "timeout"}

// Literal marks a command whose flags are only ever what was typed.
const Literal = "literal"

func VariableFor(flag string) string { return "TALLYBOARD_" + strings.ToUpper(flag) }

// A source has values for some flags, and says where each came from.
type source func(flag string) (value, origin string)

// fillFlags sets each flag that was not typed, from the first source that has a value for it.
func fillFlags(cmd *cobra.Command) error {
	// Any user of a machine can read a command's arguments, so a password is better passed in the environment.
	if proxy := cmd.Flags().Lookup("proxy"); proxy != nil && proxy.Value.String() == "env" {
		value := os.Getenv(VariableFor("proxy"))
		if value == "" {
			return fmt.Errorf("--proxy env takes the proxy from %s, which is not set", VariableFor("proxy"))
		}
		_ = proxy.Value.Set(value) // it takes any text
	}
	open := slices.DeleteFunc(slices.Clone(FromEnvironment), func(name string) bool {
		flag := cmd.Flags().Lookup(name)
		return flag == nil || flag.Changed
	})
	if len(open) == 0 || cmd.Annotations[Literal] != "" {
		return nil
	}
	sources, err := sourcesOf(cmd)
	if err != nil {
		return err
	}
	for _, name := range open {
		for _, source := range sources {
			if value, origin := source(name); value != "" && !cmd.Flags().Changed(name) {
				if err := cmd.Flags().Set(name, value); err != nil {
					return explainFlag(cmd, fmt.Errorf("%s: %w", origin, err))
				}
			}
		}
	}
	return nil
}

// sourcesOf puts what is nearest to this command first: a profile named on its line, then the
// environment, then the standing profile.
func sourcesOf(cmd *cobra.Command) ([]source, error) {
	environment := func(flag string) (string, string) { return os.Getenv(VariableFor(flag)), VariableFor(flag) }
	typed, _ := cmd.Flags().GetString("profile")
	// A node has settings of its own, and must not be given the key of its operator's team by default.
	if cmd.Flags().Lookup("config") != nil && typed == "" {
		return []source{environment}, nil
	}
	file, err := profile.Load()
	if err != nil {
		return nil, err
	}
	name := cmp.Or(typed, os.Getenv(VariableFor("profile")), file.Default)
	if name == "" {
		return []source{environment}, nil
	}
	p, err := file.Named(name)
	if err != nil {
		return nil, err
	}
	chosen := func(flag string) (value, origin string) {
		if setting := p.Settings()[flag]; setting != nil {
			value = *setting
		}
		return value, fmt.Sprintf("the profile %s in %s", name, file.Path)
	}
	if typed != "" {
		return []source{chosen, environment}, nil
	}
	return []source{environment, chosen}, nil
}

// ChallengeArgument lets a command's one argument stand for --challenge, so that a profile can stand for both.
func ChallengeArgument(cmd *cobra.Command) *string {
	name := new(string)
	RequiredFlag(cmd, name, "challenge", "the challenge's `NAME`, in place of the argument")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if len(args) == 1 {
			return cmd.Flags().Set("challenge", args[0])
		}
		return cobra.MaximumNArgs(1)(cmd, args)
	}
	return name
}
