package teamcmd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/cli/profile"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/invitation"
)

// joined is where a team's files are, and what it has joined.
type joined struct {
	Team        string   `json:"team"`
	ListedAs    string   `json:"listed_as"` // by hospitals that approve it
	Challenge   string   `json:"challenge"`
	Consortium  string   `json:"consortium"`
	Fingerprint string   `json:"fingerprint"` // the consortium's
	Profile     string   `json:"profile"`
	Key         string   `json:"key"`
	Trust       string   `json:"trust"`
	Approvers   []string `json:"approvers"`
}

func (a *app) join() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join CODE...",
		Short: "Join a challenge with the code that its organiser sent",
		Long: `Join a challenge with the code that its organiser sent. This fetches the trust file, makes the
team's key, and keeps both in a profile of the team's name, which becomes the default. If that
profile has a key already, it is used. It is safe to run again, with the same name.

Put a code of several lines in quotes, or give - to read it from the standard input.`,
		Args: cobra.MinimumNArgs(1),
	}
	name := cmd.Flags().String("name", "", "the team's `NAME`, which is public and for good; a terminal asks for it")
	remote := new(cli.Remote)
	remote.LinkFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		code, err := invitation.Parse(cli.CodeText(cmd.Context(), args))
		if err != nil {
			return cli.SetupError{Err: err}
		}
		j := new(joined)
		j.Team, err = a.teamName(cmd.Context(), *name)
		if err != nil {
			return cli.SetupError{Err: err}
		}
		ctx, cancel := remote.Limit(cmd.Context())
		defer cancel()
		trust, err := client.FetchTrust(ctx, code, remote.Routes)
		if err != nil {
			return err
		}
		if err := j.saveFiles(trust, code.Pin); err != nil {
			return cli.SetupError{Err: err}
		}
		remote.TrustFile, remote.KeyFile = j.Trust, j.Key
		if err := a.Connect(cmd, remote, func(ctx context.Context, c *cli.Connection) error { return j.redeem(ctx, c, code) }); err != nil {
			return err
		}
		if err := j.saveProfile(remote.Routes.Proxy); err != nil {
			return fmt.Errorf("%s has joined, but has no profile until this is run again: %w", j.Team, err)
		}
		a.warnOfVariables(j)
		if len(j.Approvers) > 0 {
			a.Note("warning: before its first submission, %s needs the approval of %s; ask the organiser to put you in touch.", j.ListedAs, cli.Few(j.Approvers))
		}
		defer a.Note(`"tallyboard challenge show" says what a model must do, and "tallyboard submit" sends one.`)
		return a.Print(j, func(w io.Writer) {
			fmt.Fprintf(w, "team\t%s\nfor hospitals\t%s\nchallenge\t%s\nconsortium\t%s (%s)\nkey\t%s (secret; back it up)\nprofile\t%s (default)\n",
				j.Team, j.ListedAs, j.Challenge, j.Consortium, j.Fingerprint, j.Key, j.Profile)
		})
	}
	return cmd
}

// warnOfVariables names the variables that would send the next command elsewhere, since they come before the default profile.
func (a *app) warnOfVariables(j *joined) {
	for _, setting := range [][2]string{{"profile", j.Profile}, {"trust", j.Trust}, {"key", j.Key}, {"challenge", j.Challenge}} {
		variable := cli.VariableFor(setting[0])
		if value := os.Getenv(variable); value != "" && value != setting[1] {
			a.Note("warning: %s overrides the default profile; unset it, or name the profile %s.", variable, j.Profile)
		}
	}
}

func (a *app) teamName(ctx context.Context, name string) (string, error) {
	if input, err := os.Stdin.Stat(); name == "" && !a.JSON && err == nil && input.Mode()&os.ModeCharDevice != 0 {
		a.Note("What is your team's name? It is public, and cannot be changed.")
		name = strings.TrimSpace(cli.ReadInput(ctx, '\n'))
	}
	if name == "" {
		return "", errors.New("give your team's name with --name")
	}
	return name, identity.CheckName(name)
}

// saveFiles puts the trust file and the key on disk, before the code is used. Their place depends
// only on the consortium and the team's name, so a run after a crash finds the same key from any folder.
func (j *joined) saveFiles(trust *identity.Trust, pin []byte) error {
	file, err := profile.Load()
	if err != nil {
		return err
	}
	if err := j.saveTrust(file, trust, pin); err != nil {
		return err
	}
	if p := file.Profiles[j.Profile]; p != nil && p.Key != "" {
		j.Key = p.Key
		return nil
	}
	folder := filepath.Dir(j.Trust)
	j.Key = identityfile.KeyPath(folder, j.Team)
	key := identity.NewKey()
	return identityfile.WriteUnlessKept(key, folder, key.TeamCard(j.Team))
}

// saveTrust also chooses the profile's name.
func (j *joined) saveTrust(file *profile.File, trust *identity.Trust, pin []byte) error {
	settings, err := file.Folder()
	if err != nil {
		return err
	}
	j.Consortium, j.Fingerprint, j.Profile = trust.Genesis.Name, identity.Fingerprint(trust.ID), j.Team
	if isForAnother(file.Profiles[j.Profile], trust) {
		j.Profile = fmt.Sprintf("%.39s-%.8s", j.Team, j.Fingerprint)
	}
	if isForAnother(file.Profiles[j.Profile], trust) {
		return fmt.Errorf("the profiles %s and %s are for other consortia; remove one, or choose another name", j.Team, j.Profile)
	}
	folder := filepath.Join(settings, j.Fingerprint)
	if err := durable.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	// Each pin has a file of its own, so that no code changes the addresses that another profile uses.
	j.Trust = filepath.Join(folder, "trust-"+identity.Fingerprint(pin)+".json")
	return identityfile.WriteTrust(trust, j.Trust)
}

// isForAnother reports whether a profile has the trust file of another consortium.
func isForAnother(p *profile.Profile, trust *identity.Trust) bool {
	if p == nil {
		return false
	}
	its, err := identity.ReadTrust(p.Trust)
	return err == nil && !bytes.Equal(its.ID, trust.ID)
}

func (j *joined) redeem(ctx context.Context, c *cli.Connection, code *invitation.Code) (err error) {
	j.Challenge, err = c.Redeem(ctx, code, j.Team)
	if err != nil {
		return err
	}
	team, err := c.Team(ctx, c.Key.Public())
	if err != nil {
		return err
	}
	j.ListedAs = ledger.ListedAs(team)
	admitted, _, err := c.Challenge(ctx, j.Challenge)
	j.Approvers = cli.OrEmpty(admitted.GetApprovers())
	return err
}

// saveProfile reads the profiles again in its turn, so that teams which join at once on one machine each keep theirs.
func (j *joined) saveProfile(proxy string) error {
	defer durable.TakeTurn(filepath.Dir(filepath.Dir(j.Trust)))()
	file, err := profile.Load()
	if err != nil {
		return err
	}
	p := cmp.Or(file.Profiles[j.Profile], new(profile.Profile))
	if _, err := identity.ReadTrust(p.Trust); err != nil { // one that works is this consortium's, and may have corrected addresses
		p.Trust = j.Trust
	}
	p.Key, p.Challenge, p.Proxy = j.Key, j.Challenge, cmp.Or(proxy, p.Proxy)
	file.Profiles[j.Profile], file.Default = p, j.Profile
	return file.Save()
}
