package teamcmd

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (a *app) challengeDownload() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "download [NAME]",
		Short: "Save a challenge's sample data, schema and file",
		Long: `Save a challenge's public sample data, the schema of its records, and its challenge file, all proved
against the ledger. With those, "tallyboard model check" works offline.`,
	}
	name := cli.ChallengeArgument(cmd)
	out := cmd.Flags().StringP("out", "o", "", "the `FOLDER` to write to (default: the challenge's name)")
	a.Online(cmd, "", func(ctx context.Context, c *cli.Connection, _ []string) error {
		info, err := readChallenge(ctx, c, *name)
		if err != nil {
			return err
		}
		files := map[string][]byte{"challenge.toml": info.Encode(), "schema.json": challenge.TableSchema(info.spec)}
		if sample := info.spec.Sample; sample != nil {
			files[sample.Name], err = c.Sample(ctx, info.spec)
			if err != nil {
				return err
			}
		}
		folder, hashes := cmp.Or(*out, info.Name), map[string]string{}
		// The files name each other, so none can take another name.
		for _, name := range slices.Sorted(maps.Keys(files)) {
			if path := filepath.Join(folder, name); cli.CheckNew(path) != nil && !durable.Holds(path, files[name]) {
				return fmt.Errorf("%s is not as the ledger has it now, and would be overwritten; move it away, or choose another folder with --out", path)
			}
		}
		if err := os.MkdirAll(folder, 0o755); err != nil {
			return fmt.Errorf("%w; choose another folder with --out", err)
		}
		for name, data := range files {
			path := filepath.Join(folder, name)
			if err := durable.WriteFile(path, data, 0o644); err != nil {
				return err
			}
			hashes[path] = fmt.Sprintf("%x", wire.Hash(data))
		}
		return a.Print(map[string]any{"challenge": info.Name, "sha256": hashes}, func(w io.Writer) {
			for _, path := range slices.Sorted(maps.Keys(hashes)) {
				fmt.Fprintf(w, "%s  %s\n", hashes[path], path)
			}
		})
	})
	return cmd
}

// challengeSample is for the Python package, which then downloads a sample only once.
func (a *app) challengeSample() *cobra.Command {
	cmd := &cobra.Command{Use: "sample FILE.terms SPARE-FOLDER --json", Short: "Show where a challenge's sample is kept", Hidden: true, Args: cobra.ExactArgs(2)}
	a.Online(cmd, "", func(ctx context.Context, c *cli.Connection, args []string) error {
		spec, err := readSpec(args[0])
		if err != nil {
			return err
		}
		path, err := c.SampleFile(ctx, spec, args[1])
		if err != nil {
			return err
		}
		return a.Print(map[string]string{"path": path}, func(w io.Writer) { fmt.Fprintln(w, path) })
	})
	return cmd
}
