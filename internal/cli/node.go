package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// configFlag adds the flag that names the settings of a member or a hospital.
func configFlag(cmd *cobra.Command, party string) *string {
	return cmd.Flags().String("config", party+".toml", "the "+party+"'s settings `FILE`")
}

// logFlag adds --verbose, and returns the maker of a node's log. With --json the log is JSON too.
func (a *app) logFlag(cmd *cobra.Command) func() *slog.Logger {
	verbose := cmd.Flags().BoolP("verbose", "v", false, "log in more detail")
	return func() *slog.Logger {
		options := new(slog.HandlerOptions)
		if *verbose {
			options.Level = slog.LevelDebug
		}
		if a.log = slog.New(slog.NewTextHandler(a.stderr, options)); a.json {
			a.log = slog.New(slog.NewJSONHandler(a.stderr, options))
		}
		return a.log
	}
}

// address is a flag's HOST:PORT.
type address string

func (a *address) String() string { return string(*a) }
func (*address) Type() string     { return "address" }

func (a *address) Set(text string) error {
	if _, _, err := net.SplitHostPort(text); err != nil {
		return errors.New("give HOST:PORT, such as 127.0.0.1:7400")
	}
	*a = address(text)
	return nil
}

// nodeFiles are the files that "member init" and "hospital init" are told about.
type nodeFiles struct {
	party            string
	config           *string
	key, trust, data string
	monitor          string
}

func nodeFlags(cmd *cobra.Command, party string) *nodeFiles {
	f := &nodeFiles{party: party, config: configFlag(cmd, party)}
	requiredFlag(cmd, &f.key, "key", "the "+party+"'s key `FILE`")
	requiredFlag(cmd, &f.trust, "trust", trustUsage)
	cmd.Flags().StringVar(&f.data, "data", party+"-data", "the `FOLDER` for what the "+party+" keeps")
	cmd.Flags().Var((*address)(&f.monitor), "monitor", "a private `HOST:PORT` at which to serve health and metrics")
	return f
}

// read checks the files before any settings are written.
func (f *nodeFiles) read() (*identity.Key, *identity.Trust, error) {
	if err := checkNew(*f.config); err != nil {
		return nil, nil, err
	}
	key, err := identity.ReadKey(f.key)
	if err != nil {
		return nil, nil, err
	}
	trust, err := identity.ReadTrust(f.trust)
	return key, trust, err
}

// fromConfig turns a path on the command line into one that means the same in the settings.
// It stays relative if it is within their folder, so that the folder can be moved.
func (f *nodeFiles) fromConfig(path string) string {
	folder, folderErr := filepath.Abs(filepath.Dir(*f.config))
	absolute, err := filepath.Abs(path)
	if folderErr != nil || err != nil {
		return path
	}
	if relative, err := filepath.Rel(folder, absolute); err == nil && filepath.IsLocal(relative) {
		return relative
	}
	return absolute
}

func (a *app) printInit(f *nodeFiles, name string, trust *identity.Trust) error {
	made := struct {
		Config      string `json:"config"`
		Name        string `json:"name"`
		Consortium  string `json:"consortium"`
		Fingerprint string `json:"fingerprint"`
	}{*f.config, name, trust.Genesis.Name, identity.Fingerprint(trust.ID)}
	defer a.note("Check it with \"tallyboard doctor %s --config %s\", and start it with \"tallyboard %[1]s run --config %[2]s\".", f.party, made.Config)
	return a.print(made, func(w io.Writer) {
		fmt.Fprintf(w, "settings\t%s\n%s\t%s\nconsortium\t%s\nfingerprint\t%s\n", made.Config, f.party, made.Name, made.Consortium, made.Fingerprint)
	})
}

// unlessInterrupted drops the error with which a node reports that it was asked to stop.
func unlessInterrupted(cmd *cobra.Command, err error) error {
	if cmd.Context().Err() != nil && (errors.Is(err, context.Canceled) || errors.Is(err, context.Cause(cmd.Context()))) {
		return nil
	}
	return err
}
