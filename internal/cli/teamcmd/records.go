package teamcmd

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/records"
)

func (a *app) challengeRecords() *cobra.Command {
	var nameOrFile string
	cmd := &cobra.Command{
		Use:   "records FILE --challenge NAME",
		Short: "Show the values that are read from a file of records",
		Long: `Read a file of records as a trial or a hospital does, and print it as plain CSV.
Columns, classes and categories get the challenge's spelling, numbers a decimal point, and gaps an empty cell.
The file does not leave this machine.`,
		Args: cobra.ExactArgs(1),
	}
	r := challengeFlags(cmd, &nameOrFile)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		spec, _, err := a.findSpec(cmd, r, nameOrFile, args[0], false) // which checks any labels
		if err != nil {
			return err
		}
		var table strings.Builder
		schema := challenge.Schema(spec)
		schema.OnLedger = challenge.IsItsSample(args[0], spec)
		if err := records.Tidy(&table, args[0], schema); err != nil {
			return err
		}
		return a.Print(map[string]string{"csv": table.String()}, func(w io.Writer) { io.WriteString(w, table.String()) })
	}
	return cmd
}

// challengeCells is for the Python package's converters, so that they have no reader of tables of their own.
func (a *app) challengeCells() *cobra.Command {
	var ofFiles bool
	cmd := &cobra.Command{
		Use:    "cells FILE COLUMN... --json",
		Short:  "Show the cells of a CSV file, of which these columns hold free text",
		Hidden: true,
		Args:   cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, args []string) (err error) {
			var table struct {
				Columns   []string   `json:"columns"`
				Rows      [][]string `json:"rows"`
				Separator string     `json:"separator,omitempty"`
			}
			if ofFiles {
				table.Columns, table.Rows, table.Separator, err = records.CellsOfFiles(args[0], args[1:])
			} else {
				table.Columns, table.Rows, err = records.Cells(args[0], args[1:])
			}
			if err != nil {
				return err
			}
			return a.Print(table, func(w io.Writer) { fmt.Fprintf(w, "%q\n%q\n", table.Columns, table.Rows) })
		},
	}
	cmd.Flags().BoolVar(&ofFiles, "files", false, "the columns name files")
	return cmd
}

// challengeInputs is for the converter of patients, so that it has no reader of a challenge's file of its own.
func (a *app) challengeInputs() *cobra.Command {
	return &cobra.Command{
		Use:    "inputs FILE --json",
		Short:  "Show the named inputs in a challenge's file",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			f, err := challenge.ReadFile(args[0]) // its sample may be what is to be converted
			if err != nil {
				return err
			}
			inputs := cli.OrEmpty(f.Inputs)
			return a.Print(map[string]any{"inputs": inputs}, func(w io.Writer) { fmt.Fprintln(w, inputs) })
		},
	}
}
