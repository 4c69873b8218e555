package teamcmd

import (
	"encoding/hex"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/member/web"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (a *app) checker() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "checker",
		Short: "Write a web page that checks receipts offline",
		Long: `Write one HTML file that checks receipts as "tallyboard verify" does. It opens in any recent browser,
takes a receipt and a trust file, and cannot use the network. Give it to those who have no command line.`,
		Args: cobra.NoArgs,
	}
	out := cmd.Flags().StringP("out", "o", "", "the `FILE` to write (default tallyboard-checker.html)")
	cmd.RunE = func(*cobra.Command, []string) error {
		page, err := web.StandAlone()
		if err != nil {
			return err
		}
		path, err := a.Save(cli.Output{Named: *out, Usual: "tallyboard-checker.html", Perm: 0o644, Write: durable.Bytes(page)})
		if err != nil {
			return fmt.Errorf("saving the verifier: %w; choose another --out", err)
		}
		result := struct {
			File string `json:"file"`
			Hash string `json:"sha256"`
		}{path, hex.EncodeToString(wire.Hash(page))}
		return a.Print(result, func(w io.Writer) {
			fmt.Fprintf(w, "Open %s in a browser. Its SHA-256 is %s.\n", result.File, result.Hash)
		})
	}
	return cmd
}
