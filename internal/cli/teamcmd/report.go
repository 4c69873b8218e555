package teamcmd

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/member/web"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/verify/jobreceipt"
)

func (a *app) report() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "report RECEIPT --trust FILE",
		Short: "Check a receipt, and write the report of its model's validation, for a paper",
		Long: `Check a receipt as "tallyboard verify" does. If it is valid, write report.html, which follows TRIPOD+AI and prints well,
with its figures in report.json and report.csv. The score must be of one label with two classes.`,
		Args: cobra.ExactArgs(1),
	}
	out := cmd.Flags().StringP("out", "o", "", "the `FOLDER` for the three files, in which they replace any of those names (default CHALLENGE-NUMBER-report)")
	checkOffline(cmd, func(o *offline, trust *identity.Trust, file io.Reader) error {
		hash := sha256.New()
		hashed := bufio.NewReader(io.TeeReader(file, hash))
		if jobreceipt.Detect(hashed) {
			return errors.New(`this is the receipt of a trained model, which has no score to report; "tallyboard verify" checks it`)
		}
		proved, err := o.verify(trust, hashed)
		if err != nil {
			return a.printRejection(err)
		}
		report, err := web.NewReport(trust, proved, hash.Sum(nil)) // a receipt is valid only if it has been read to its end
		if err != nil {
			return err
		}
		folder, paths := cmp.Or(*out, fmt.Sprintf("%s-%d-report", proved.Score.Challenge, proved.Score.Tally)), map[string]string{}
		err = durable.MkdirAll(folder, os.ModePerm)
		for kind, write := range map[string]func(io.Writer) error{"html": report.WriteHTML, "json": report.WriteJSON, "csv": report.WriteCSV} {
			output := cli.Output{Usual: filepath.Join(folder, "report."+kind), Perm: 0o644, Write: write}
			if *out != "" {
				output.Named = output.Usual
			}
			if err == nil {
				paths[kind], err = a.Save(output)
			}
		}
		if err != nil {
			return fmt.Errorf("saving the report: %w; choose another --out", err)
		}
		return a.Print(paths, func(w io.Writer) {
			fmt.Fprintf(w, "The receipt is valid. Open %s in a browser, which can print it as a PDF. Its figures are in %s and %s.\n", paths["html"], paths["csv"], paths["json"])
		})
	})
	return cmd
}
