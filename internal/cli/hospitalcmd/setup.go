package hospitalcmd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/invitation"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A draft is settings that have been checked, and not yet written.
type draft struct {
	*hospital.Config
	missing error // records that it lists are not there
}

// settingsFlags adds the flags that go into a hospital's settings, and returns what makes those.
func settingsFlags(cmd *cobra.Command, files *cli.NodeFiles) func(name string) (*draft, error) {
	cfg := new(hospital.Config)
	joins := cmd.Flags().StringArray("join", nil, "join a challenge with a .csv, .parquet or .npz test set, or a folder of images, as `CHALLENGE=FILE`; may be repeated")
	finals := cmd.Flags().StringArray("final", nil, "enrol a test set for a challenge's final, apart from the others, as `CHALLENGE=FILE`; may be repeated")
	// See Training in [hospital.Challenge].
	trains := cmd.Flags().StringArray("train", nil, "enrol a training set, apart from the test set, as `CHALLENGE=FILE`; may be repeated")
	var policy hospital.Training
	cmd.Flags().StringSliceVar(&policy.Teams, "train-for", nil, "the `TEAMS` whose training jobs the hospital joins, or * for all")
	cmd.Flags().Float64Var(&policy.Epsilon, "epsilon", 0, "each training set's privacy budget, over all jobs")
	cmd.Flags().Float64Var(&policy.Delta, "delta", 0, "the delta of that budget, such as 1e-6")
	cmd.MarkFlagsRequiredTogether("train", "train-for", "epsilon", "delta")
	// For what the next nine gain, why they are off and when to set them, see their fields in [settings.Limits].
	cmd.Flags().BoolVar(&cfg.AllowExactCounts, "allow-exact-counts", false, "also join challenges without noise, from whose scores a team can read patients' records")
	cmd.Flags().BoolVar(&cfg.AllowUnprovedModels, "allow-unproved-models", false, "also join challenges that admit models with no proof of inference, which could signal past the noise what records are here")
	cmd.Flags().BoolVar(&cfg.AllowLargeModels, "allow-large-models", false, "also join challenges whose models can take gigabytes of memory: files of over 128 MiB, or scans")
	cmd.Flags().StringSliceVar(&cfg.UnusualColumns, "unusual-columns", nil, "the `COLUMNS` that really are empty here, or far off the public sample's, or * for any")
	cmd.Flags().BoolVar(&cfg.AllowLookAlikeRecords, "allow-look-alike-records", false, "also enrol a set that seems to hold patients of another under other ids")
	cmd.Flags().Float64Var(&cfg.MaxEpsilon, "max-epsilon", 0, "enrol no test or training set with a larger privacy budget (default 8)")
	cmd.Flags().Float64Var(&cfg.MaxDelta, "max-delta", 0, "nor with a larger delta (default 1e-6)")
	cmd.Flags().StringVar(&cfg.IDColumn, "id-column", "", "the `NAME` of the column of patients' ids (default: id)")
	cmd.Flags().BoolVar(&cfg.OneRowPerPatient, "one-row-per-patient", false, "also enrol sets with no ids: you state that every row, in all sets, is another patient")
	cmd.Flags().Bool("allow-recognisable-records", false, "")
	_ = cmd.Flags().MarkHidden("allow-recognisable-records") // it allows nothing, since every operator accepts that risk
	cmd.Flags().IntVar(&cfg.Cores, "cores", 0, "how many cores to use (default: all)")
	// For when to use a proxy, see Proxy in [link.Routes].
	cmd.Flags().StringVar(&cfg.Routes.Proxy, "proxy", "", cli.ProxyUsage)
	return func(name string) (*draft, error) {
		for flag, limit := range map[string]float64{"max-epsilon": cfg.MaxEpsilon, "max-delta": cfg.MaxDelta} {
			if cmd.Flags().Changed(flag) && limit == 0 {
				return nil, fmt.Errorf("--%s must be above 0; leave it out for the default", flag)
			}
		}
		cfg.Name, cfg.Key, cfg.Trust, cfg.Data = name, files.FromConfig(files.Key), files.FromConfig(files.Trust), files.FromConfig(files.Data)
		cfg.Monitor = files.Monitor
		var missing error
		for i, set := range slices.Concat(*joins, *finals, *trains) {
			name, path, ok := strings.Cut(set, "=")
			if !ok {
				return nil, fmt.Errorf("--join, --final and --train take CHALLENGE=FILE, not %q", set)
			}
			if _, err := os.Stat(path); err != nil {
				missing = errors.Join(missing, fmt.Errorf("the records for %s: %w", name, err))
			}
			path = files.FromConfig(path)
			if i < len(*joins) {
				cfg.Challenges = append(cfg.Challenges, hospital.Challenge{Name: name, Records: path})
			} else if i < len(*joins)+len(*finals) {
				cfg.AddFinal(name, path)
			} else {
				policy.Records = path
				cfg.AddTraining(name, policy)
			}
		}
		return &draft{cfg, missing}, cfg.Check()
	}
}

func (a *app) write(d *draft, path string) error {
	if !sandbox.Probe().Sufficient() {
		a.Note("warning: the hospital will not start here: %v", sandbox.ErrUnsupported)
	}
	return d.Write(path)
}

func (a *app) hospitalInit() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init NAME",
		Short: "Write a hospital's settings",
		Long: `Write the settings of the hospital that has NAME on its card. To join another challenge later,
add a [[challenge]] table, with name and records, to that file, and run "tallyboard hospital enrol".`,
		Args: cobra.ExactArgs(1),
	}
	files := cli.NodeFlags(cmd, "hospital")
	settings := settingsFlags(cmd, files)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		d, err := settings(args[0])
		if err != nil {
			return err
		}
		_, trust, err := files.Read()
		if err := errors.Join(err, d.missing); err != nil {
			return err
		}
		if err := a.write(d, *files.Config); err != nil {
			return err
		}
		return a.PrintInit(files, d.Name, trust)
	}
	return cmd
}

func (a *app) hospitalAsk() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ask CODE...",
		Short: "Ask the members to admit this hospital, with the code that one of them sent",
		Long: `Fetch the trust file, make the hospital's key, write its settings beside those, and leave a request with
each member. No record is read, and the key stays here. Run it again to see whether the hospital is admitted.

Put a code of several lines in quotes, or give - to read it from the standard input.`,
		Args: cobra.MinimumNArgs(1),
	}
	var name string
	cli.RequiredFlag(cmd, &name, "name", "the hospital's `NAME`, which is public and for good")
	contact := cmd.Flags().String("contact", "", "whom the members should ask about it, as `TEXT` that only they see")
	files := cli.NewNodeFlags(cmd, "hospital")
	settings, remote := settingsFlags(cmd, files), timeoutFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		code, err := invitation.ParseToAsk(cli.CodeText(cmd.Context(), args))
		if err != nil {
			return cli.SetupError{Err: err}
		}
		folder := filepath.Dir(*files.Config)
		files.Key, files.Trust = identityfile.KeyPath(folder, name), filepath.Join(folder, "trust.json")
		d, err := settings(name)
		if err != nil {
			return err
		}
		kept, err := readConfig(cmd, *files.Config)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			remote.Routes = d.Routes
		case err != nil:
			return err
		case kept.Name != name:
			return fmt.Errorf("%s has the settings of %s; give that name, or to choose another before it is admitted, remove the file", *files.Config, kept.Name)
		default:
			files.Key, files.Trust, remote.Routes = kept.Key, kept.Trust, kept.Routes
		}
		ctx, cancel := remote.Limit(cmd.Context())
		defer cancel()
		trust, err := client.FetchTrust(ctx, code, remote.Routes)
		if err != nil {
			return err
		}
		if err := saveIdentity(files, name, trust, kept == nil); err != nil {
			return cli.SetupError{Err: err}
		}
		if err := a.writeUnlessKept(d, kept, *files.Config); err != nil {
			return err
		}
		remote.TrustFile, remote.KeyFile = files.Trust, files.Key
		return a.Connect(cmd, remote, func(ctx context.Context, c *cli.Connection) error {
			asked, err := c.Ask(ctx, code, &wire.JoinRequest{Contact: *contact, Admit: &wire.JoinRequest_Hospital{Hospital: c.Key.Card(name)}}, nil, remote.Routes)
			if err != nil {
				return err
			}
			const next = `Back up the key. Once the hospital is admitted, have the page from "tallyboard hospital check" signed, and run "tallyboard hospital enrol --accept FINGERPRINT --run".`
			return a.PrintAsked("hospital", name, trust, asked, next, [2]string{"key", files.Key}, [2]string{"settings", *files.Config})
		})
	}
	return cmd
}

// saveIdentity puts the trust file and the key on disk before the code is used. It keeps those that an earlier run has left.
func saveIdentity(files *cli.NodeFiles, name string, trust *identity.Trust, isNew bool) error {
	folder := filepath.Dir(files.Key)
	if err := durable.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	kept, err := identity.ReadTrust(files.Trust)
	if errors.Is(err, fs.ErrNotExist) {
		err = identityfile.WriteTrust(trust, files.Trust)
	} else if err == nil && !bytes.Equal(kept.ID, trust.ID) {
		err = fmt.Errorf("%s is the trust file of another consortium; use a folder for each", files.Trust)
	}
	if err != nil || !isNew {
		return err
	}
	key := identity.NewKey()
	return identityfile.WriteUnlessKept(key, folder, key.Card(name))
}

// writeUnlessKept never replaces settings, which their operator may have edited.
func (a *app) writeUnlessKept(d *draft, kept *hospital.Config, path string) error {
	if kept != nil {
		a.Note("%s exists, and is kept as it is; edit it to change the records or any other setting.", path)
		return nil
	}
	if d.missing != nil {
		a.Note("warning: put these in place before you enrol: %v", d.missing)
	}
	return a.write(d, path)
}
