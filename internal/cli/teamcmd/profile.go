package teamcmd

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/cli/profile"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

func (a *app) profile() *cobra.Command {
	cmd := cli.Group("profile", "Keep a trust file, a key and a challenge under a name", a.profileSet(), a.profileUse(), a.profileRemove(), a.profileList())
	cmd.Long = `Keep a trust file, a key and a challenge under a name, so that other commands need no flags.

A flag comes first, then a profile named with --profile, then a variable such as TALLYBOARD_KEY,
and last the profile in TALLYBOARD_PROFILE or the default one.`
	return cmd
}

func (a *app) profileSet() *cobra.Command {
	cmd := &cobra.Command{
		Use:         "set NAME",
		Short:       "Make or change a profile; the first becomes the default",
		Long:        `Make or change a profile. The first becomes the default. An empty value, as in --proxy "", removes a setting.`,
		Args:        cobra.ExactArgs(1),
		Annotations: map[string]string{cli.Literal: "true"},
	}
	cmd.Flags().String("trust", "", cli.TrustUsage)
	cmd.Flags().String("key", "", "a team's or an organiser's key `FILE`")
	cmd.Flags().String("challenge", "", "the challenge's `NAME`")
	// For when to use a proxy, see Proxy in [link.Routes].
	cmd.Flags().String("proxy", "", cli.ProxyUsage)
	cmd.Flags().String("timeout", "", "how long to keep trying members: a `DURATION` such as 2m")
	return a.onProfiles(cmd, func(file *profile.File, args []string) error {
		name := args[0]
		if err := identity.CheckName(name); err != nil {
			return err
		}
		if len(file.Profiles) == 0 {
			file.Default = name
		}
		file.Profiles[name] = cmp.Or(file.Profiles[name], new(profile.Profile))
		for flag, setting := range file.Profiles[name].Settings() {
			if typed := cmd.Flags().Lookup(flag); typed.Changed {
				value, err := checkedSetting(flag, typed.Value.String())
				if err != nil {
					return fmt.Errorf("--%s: %w", flag, err)
				}
				*setting = value
			}
		}
		return file.Save()
	})
}

// checkedSetting returns a value that will work later, from any folder.
func checkedSetting(flag, value string) (_ string, err error) {
	switch {
	case value == "":
	case flag == "trust":
		_, err = identity.ReadTrust(value)
		if err == nil {
			return filepath.Abs(value)
		}
	case flag == "key":
		_, err = identity.ReadKey(value)
		if err == nil {
			return filepath.Abs(value)
		}
	case flag == "challenge":
		err = identity.CheckName(value)
	case flag == "proxy":
		_, err = link.ParseProxy(value)
	case flag == "timeout":
		_, err = time.ParseDuration(value)
		if err != nil {
			err = fmt.Errorf("%q is not a duration such as 90s or 2m", value)
		}
	}
	return value, err
}

func (a *app) profileUse() *cobra.Command {
	cmd := &cobra.Command{Use: "use PROFILE", Short: "Make a profile the default", Args: cobra.ExactArgs(1)}
	return a.onProfiles(cmd, func(file *profile.File, args []string) error {
		if _, err := file.Named(args[0]); err != nil {
			return err
		}
		file.Default = args[0]
		return file.Save()
	})
}

func (a *app) profileRemove() *cobra.Command {
	cmd := &cobra.Command{Use: "remove PROFILE", Short: "Forget a profile; its key and trust file stay", Args: cobra.ExactArgs(1)}
	return a.onProfiles(cmd, func(file *profile.File, args []string) error {
		if _, err := file.Named(args[0]); err != nil {
			return err
		}
		delete(file.Profiles, args[0])
		if file.Default == args[0] {
			file.Default = ""
		}
		return file.Save()
	})
}

func (a *app) profileList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the profiles", Args: cobra.NoArgs}
	return a.onProfiles(cmd, func(*profile.File, []string) error { return nil })
}

// onProfiles makes cmd act on the user's profiles, and then list them.
func (a *app) onProfiles(cmd *cobra.Command, act func(file *profile.File, args []string) error) *cobra.Command {
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		file, err := profile.Load()
		if err != nil {
			return err
		}
		if err := act(file, args); err != nil {
			return err
		}
		for _, p := range file.Profiles {
			p.Proxy = link.RedactProxy(p.Proxy)
		}
		return a.Print(file, func(w io.Writer) { writeProfiles(w, file) })
	}
	return cmd
}

func writeProfiles(w io.Writer, file *profile.File) {
	if len(file.Profiles) == 0 {
		fmt.Fprintln(w, `There are no profiles. "tallyboard profile set" makes one.`)
		return
	}
	fmt.Fprintln(w, "PROFILE\tCHALLENGE\tKEY\tTRUST")
	for _, name := range file.Names() {
		p := file.Profiles[name]
		if name == file.Default {
			name += " (default)"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", name, cmp.Or(p.Challenge, "-"), cmp.Or(p.Key, "-"), cmp.Or(p.Trust, "-"))
	}
}
