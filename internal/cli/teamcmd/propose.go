package teamcmd

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/cli/profile"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/invitation"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (a *app) challengePropose() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "propose FILE CODE...",
		Short: "Ask the members to admit a challenge, with the code that one of them sent",
		Long: `Send a challenge and its sample to the members, with the code that one of them sent. Only they see it
until they have admitted it. This also fetches the trust file, and keeps it with the organiser's key in a
profile, which becomes the default. Run it again to send a corrected file, or to see whether it is admitted.`,
		Args: cobra.MinimumNArgs(2),
	}
	key := cmd.Flags().String("key", "", "the organiser's key `FILE`, if it is not beside the card that the challenge names")
	remote := new(cli.Remote)
	remote.LinkFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		code, err := invitation.ParseToAsk(cli.CodeText(cmd.Context(), args[1:]))
		if err != nil {
			return cli.SetupError{Err: err}
		}
		proposal, err := challenge.ReadProposed(args[0])
		if err != nil {
			return err
		}
		spec := proposal.Spec
		if spec.Sample != nil && proposal.Sample == nil {
			return fmt.Errorf("%s has sample_hashes; name the file itself as its sample, so that the members can look at it", args[0])
		}
		j := &joined{Team: fmt.Sprintf("%.38s-organiser", spec.Name), Challenge: spec.Name}
		j.Key, err = findOrganiserKey(spec, strings.TrimSuffix(proposal.File.Organiser, ".card")+".key", *key)
		if err != nil {
			return cli.SetupError{Err: err}
		}
		ctx, cancel := remote.Limit(cmd.Context())
		defer cancel()
		trust, err := client.FetchTrust(ctx, code, remote.Routes)
		if err != nil {
			return err
		}
		profiles, err := profile.Load()
		if err == nil {
			err = j.saveTrust(profiles, trust, code.Pin)
		}
		if err != nil {
			return cli.SetupError{Err: err}
		}
		remote.TrustFile, remote.KeyFile = j.Trust, j.Key
		return a.Connect(cmd, remote, func(ctx context.Context, c *cli.Connection) error {
			asked, err := c.Ask(ctx, code, proposal.Request(), proposal.Sample, remote.Routes)
			if err != nil {
				return err
			}
			if err := j.saveProfile(remote.Routes.Proxy); err != nil {
				return fmt.Errorf("the members have %s, but there is no profile until this is run again: %w", spec.Name, err)
			}
			a.warnOfVariables(j)
			return a.PrintAsked("challenge", spec.Name, trust, asked, `Once it is admitted, "tallyboard challenge show" says which hospitals have enrolled.`,
				[2]string{"trust", j.Trust}, [2]string{"profile", j.Profile})
		})
	}
	return cmd
}

// findOrganiserKey returns the absolute path of the first of some files that has a challenge's key.
func findOrganiserKey(spec *wire.ChallengeSpec, paths ...string) (string, error) {
	var trouble error
	for _, path := range paths {
		key, err := identity.ReadKey(path)
		if err == nil && bytes.Equal(key.Public(), spec.Organiser) {
			return filepath.Abs(path)
		}
		if err == nil {
			err = fmt.Errorf("%s is another key", path)
		}
		if path != "" {
			trouble = err
		}
	}
	return "", fmt.Errorf("give the key of this challenge's organiser with --key: %w", trouble)
}
