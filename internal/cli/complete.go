package cli

import (
	"context"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli/profile"
)

// completionTimeout is the longest that a press of Tab waits for the consortium.
const completionTimeout = 2 * time.Second

// addCompletions says what fits each flag and argument, going by its name in the command's form.
func addCompletions(cmd *cobra.Command) {
	for _, child := range cmd.Commands() {
		addCompletions(child)
	}
	byFlag := map[string]cobra.CompletionFunc{
		"profile": completeProfiles, "challenge": completeChallenges,
		"trust": filesOf("json"), "key": filesOf("key"), "config": filesOf("toml"), "sample": filesOf("csv", "parquet", "npz"),
	}
	for name, complete := range byFlag {
		if cmd.Flags().Lookup(name) != nil || cmd.PersistentFlags().Lookup(name) != nil {
			_ = cmd.RegisterFlagCompletionFunc(name, complete) // the flag exists, and has none yet
		}
	}
	if !cmd.HasSubCommands() && cmd.ValidArgsFunction == nil {
		cmd.ValidArgsFunction = completeArgument
	}
}

func completeArgument(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
	form, _, _ := strings.Cut(cmd.Use, " --")
	words := strings.Fields(form)[1:]
	var word string
	if len(args) < len(words) || strings.HasSuffix(form, "...") {
		word = strings.Trim(words[min(len(args), len(words)-1)], "[].")
	}
	_, extension, isFile := strings.Cut(word, ".")
	switch parent := cmd.Parent().Name(); {
	case parent == "profile" && word != "":
		return completeProfiles(cmd, args, typed)
	case parent == "challenge" && word == "NAME":
		return completeChallenges(cmd, args, typed)
	case isFile:
		return filesOf(extension)(cmd, args, typed)
	case word == "CARD":
		return filesOf("card")(cmd, args, typed)
	case slices.Contains([]string{"FILE", "FOLDER", "RECEIPT"}, word):
		return nil, cobra.ShellCompDirectiveDefault
	}
	return nil, cobra.ShellCompDirectiveNoFileComp
}

func filesOf(extensions ...string) cobra.CompletionFunc {
	return cobra.FixedCompletions(extensions, cobra.ShellCompDirectiveFilterFileExt)
}

func completeProfiles(_ *cobra.Command, _ []string, typed string) ([]string, cobra.ShellCompDirective) {
	file, err := profile.Load()
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	return startingWith(typed, file.Names())
}

// completeChallenges asks the consortium that the command itself would. If it cannot, it offers nothing.
func completeChallenges(cmd *cobra.Command, _ []string, typed string) ([]string, cobra.ShellCompDirective) {
	var names []string
	if fillFlags(cmd) == nil {
		r := &Remote{Timeout: completionTimeout}
		r.TrustFile, _ = cmd.Flags().GetString("trust")
		r.Routes.Proxy, _ = cmd.Flags().GetString("proxy")
		quiet := &App{Stdout: io.Discard, Stderr: io.Discard}
		_ = quiet.Connect(cmd, r, func(ctx context.Context, c *Connection) error {
			view, err := c.Consortium(ctx)
			if err != nil {
				return err
			}
			directory, err := view.Directory()
			names = directory.GetChallenges()
			return err
		})
	}
	return startingWith(typed, names)
}

func startingWith(typed string, names []string) ([]string, cobra.ShellCompDirective) {
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, typed) }), cobra.ShellCompDirectiveNoFileComp
}
