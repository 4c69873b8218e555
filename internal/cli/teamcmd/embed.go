package teamcmd

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (a *app) modelEmbed() *cobra.Command {
	var nameOrFile string
	cmd := &cobra.Command{
		Use:   "embed ENCODER.onnx [RECORDS] --challenge NAME",
		Short: "Run a challenge's frozen encoder on images or notes",
		Long: `Check that a file is the encoder that the challenge pins, run it in the sandbox, and print each record's embedding as CSV.
RECORDS is a folder whose labels.csv names a file for each record, in the column "image". For notes, use tallyboard.encoders.embed
in Python, which also joins the embeddings to your table. With no records, this only checks the file. Nothing leaves this machine.`,
		Args: cobra.RangeArgs(1, 2),
	}
	r := challengeFlags(cmd, &nameOrFile)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		terms, err := a.findEncoder(cmd, r, nameOrFile)
		if err != nil {
			return err
		}
		pinned, err := terms.Spec()
		if err != nil {
			return err
		}
		file, err := readModel(args[0])
		if err != nil {
			return err
		}
		m, err := model.AdmitEncoder(file, pinned, form.MaxModelBytes)
		if err != nil {
			return wire.Refuse(wire.Reason_REASON_BAD_MODEL, "%s cannot be the encoder: %v", args[0], err)
		}
		if len(args) == 1 {
			return a.Print(terms, func(w io.Writer) { fmt.Fprintf(w, "encoder\t%s, at a cost of at most %d\n", terms.Name, m.Cost) })
		}
		set, err := records.LoadUnlabelled(args[1], records.Schema{Inputs: m.Bundle, Scratch: os.TempDir()})
		if err != nil {
			return err
		}
		embedded, err := here.Embed(cmd.Context(), pinned, m.OnlyToRun(), set)
		if err != nil {
			return err
		}
		return a.Print(embedded, func(w io.Writer) { csv.NewWriter(w).WriteAll(embedded.Lines()) })
	}
	return cmd
}

// findEncoder reads nothing else of a challenge's file, whose sample may still be to embed.
func (a *app) findEncoder(cmd *cobra.Command, r *cli.Remote, nameOrFile string) (_ *challenge.Encoder, err error) {
	var file *challenge.File
	switch {
	case strings.ContainsAny(nameOrFile, "./"):
		file, err = challenge.ReadFile(nameOrFile)
	case r.TrustFile == "":
		err = errNoTrustForName
	default:
		err = a.Connect(cmd, r, func(ctx context.Context, c *cli.Connection) error {
			admitted, _, err := c.Challenge(ctx, nameOrFile)
			if err == nil {
				file = challenge.FileOf(admitted.Spec)
			}
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	if file.Encoder == nil {
		return nil, errors.New("the challenge pins no encoder")
	}
	return file.Encoder, nil
}
