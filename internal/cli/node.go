package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// ConfigFlag adds the flag that names the settings of a member or a hospital.
func ConfigFlag(cmd *cobra.Command, party string) *string {
	return cmd.Flags().String("config", party+".toml", "the "+party+"'s settings `FILE`")
}

// LogFlag adds --verbose, and returns the maker of a node's log. With --json the log is JSON too.
func (a *App) LogFlag(cmd *cobra.Command) func() *slog.Logger {
	// This adds the debug level to the log. It is off to keep the log short. Give it while looking into a fault. The gain was not measured, and no
	// journal entry covers it.
	verbose := cmd.Flags().BoolP("verbose", "v", false, "log in more detail")
	return func() *slog.Logger {
		options := new(slog.HandlerOptions)
		if *verbose {
			options.Level = slog.LevelDebug
		}
		a.log = slog.New(slog.NewTextHandler(a.Stderr, options))
		if a.JSON {
			a.log = slog.New(slog.NewJSONHandler(a.Stderr, options))
		}
		return a.log
	}
}

// RunFlag adds --run to a command that sets a node up. The function that it returns takes that command's outcome.
// After a success it turns the process into the node, which so holds nothing of what went before.
func (a *App) RunFlag(cmd *cobra.Command) (thenRun func(error) error) {
	cmd.Flags().BoolVar(&a.willRun, "run", false, `then start the node, as "run" does; a service should use "run" itself`)
	return func(err error) error {
		if err != nil || !a.willRun {
			return err
		}
		self, err := os.Executable()
		if err != nil {
			return err
		}
		line := []string{os.Args[0], cmd.Parent().Name(), "run"}
		for _, name := range []string{"config", "json", "proxy"} {
			if flag := cmd.Flags().Lookup(name); flag != nil && flag.Changed {
				value := flag.Value.String()
				if name == "proxy" { // it may hold a password, which any user could read among the arguments
					value, err = "env", os.Setenv(VariableFor(name), value)
				}
				line = append(line, "--"+name+"="+value)
			}
		}
		if err != nil {
			return err
		}
		os.Args = line
		return become(self)
	}
}

// Address is a flag's HOST:PORT.
type Address string

func (a *Address) String() string { return string(*a) }
func (*Address) Type() string     { return "address" }

func (a *Address) Set(text string) error {
	if _, _, err := net.SplitHostPort(text); err != nil {
		return errors.New("give HOST:PORT, such as 127.0.0.1:7400")
	}
	*a = Address(text)
	return nil
}

// NodeFiles are the files that "member init" and "hospital init" are told about.
type NodeFiles struct {
	party            string
	Config           *string
	Key, Trust, Data string
	Monitor          string
}

func NodeFlags(cmd *cobra.Command, party string) *NodeFiles {
	f := NewNodeFlags(cmd, party)
	RequiredFlag(cmd, &f.Key, "key", "the "+party+"'s key `FILE`")
	RequiredFlag(cmd, &f.Trust, "trust", TrustUsage)
	return f
}

// NewNodeFlags is [NodeFlags] for a command that makes the key and fetches the trust file.
func NewNodeFlags(cmd *cobra.Command, party string) *NodeFiles {
	f := &NodeFiles{party: party, Config: ConfigFlag(cmd, party)}
	cmd.Flags().StringVar(&f.Data, "data", party+"-data", "the `FOLDER` for what the "+party+" keeps")
	// See Monitor in the Config of package member or hospital.
	cmd.Flags().Var((*Address)(&f.Monitor), "monitor", "a private `HOST:PORT` at which to serve health and metrics")
	return f
}

// Read checks the files before any settings are written.
func (f *NodeFiles) Read() (*identity.Key, *identity.Trust, error) {
	if err := CheckNew(*f.Config); err != nil {
		return nil, nil, err
	}
	key, err := identity.ReadKey(f.Key)
	if err != nil {
		return nil, nil, err
	}
	trust, err := identity.ReadTrust(f.Trust)
	return key, trust, err
}

// FromConfig turns a path on the command line into one that means the same in the settings.
// It stays relative if it is within their folder, so that the folder can be moved.
func (f *NodeFiles) FromConfig(path string) string {
	folder, folderErr := filepath.Abs(filepath.Dir(*f.Config))
	absolute, err := filepath.Abs(path)
	if folderErr != nil || err != nil {
		return path
	}
	if relative, err := filepath.Rel(folder, absolute); err == nil && filepath.IsLocal(relative) {
		return relative
	}
	return absolute
}

func (a *App) PrintInit(f *NodeFiles, name string, trust *identity.Trust) error {
	made := struct {
		Config      string `json:"config"`
		Name        string `json:"name"`
		Consortium  string `json:"consortium"`
		Fingerprint string `json:"fingerprint"`
	}{*f.Config, name, trust.Genesis.Name, identity.Fingerprint(trust.ID)}
	enrol := ""
	if f.party == "hospital" {
		enrol = fmt.Sprintf("accept the page from \"tallyboard hospital check --config %s\" to enrol its records, ", made.Config)
	}
	if !a.willRun {
		defer a.Note("Check it with \"tallyboard doctor %s --config %s\", %sand start it with \"tallyboard %[1]s run --config %[2]s\".", f.party, made.Config, enrol)
	}
	return a.Print(made, func(w io.Writer) {
		fmt.Fprintf(w, "settings\t%s\n%s\t%s\nconsortium\t%s\nfingerprint\t%s\n", made.Config, f.party, made.Name, made.Consortium, made.Fingerprint)
	})
}

// UnlessInterrupted drops the error with which a node reports that it was asked to stop.
func UnlessInterrupted(cmd *cobra.Command, err error) error {
	if cmd.Context().Err() != nil && (errors.Is(err, context.Canceled) || errors.Is(err, context.Cause(cmd.Context()))) {
		return nil
	}
	return err
}
