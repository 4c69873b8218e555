package labcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/lab/local"
)

func layOutRehearsal(ctx context.Context, dir, binary string, sizes local.Sizes, challengeFile, recordsFolder string) (*local.Consortium, *local.Refusals, error) {
	r, err := local.ReadRehearsal(challengeFile, recordsFolder)
	if err != nil {
		return nil, nil, err
	}
	refusals, err := r.Refusals(ctx)
	if err != nil {
		return nil, nil, err
	}
	c, err := r.LayOut(dir, binary, sizes)
	return c, refusals, err
}

func (a *app) checkRehearsal(ctx context.Context, challengeFile, recordsFolder string) error {
	if challengeFile == "" {
		return errors.New("--check is for a challenge of your own; give --challenge-file and --records-dir")
	}
	r, err := local.ReadRehearsal(challengeFile, recordsFolder)
	if err != nil {
		return err
	}
	refusals, err := r.Refusals(ctx)
	if err != nil {
		return err
	}
	return a.Print(refusals, func(w io.Writer) { writeRefusals(w, refusals) })
}

func writeRefusals(w io.Writer, r *local.Refusals) {
	if len(r.Reasons) == 0 {
		fmt.Fprintf(w, "On their default settings, all %d hospitals would enrol, once their operators have accepted the page from \"tallyboard hospital check\".\n", r.Hospitals)
	} else {
		fmt.Fprintf(w, "On their default settings, %d of the %d hospitals would refuse to enrol.\n", len(r.Reasons), r.Hospitals)
	}
	writeByHospital(w, r.Reasons)
	if len(r.Advice) > 0 {
		fmt.Fprintln(w, "Their operators would also be told:")
	}
	writeByHospital(w, r.Advice)
	for _, panel := range slices.Sorted(maps.Keys(r.TooLarge)) {
		cli.Wrap(w, "", "WARNING: in "+panel+", "+r.TooLarge[panel]+".")
	}
}

// writeByHospital gives each text once, under all the hospitals that have it.
func writeByHospital(w io.Writer, byHospital map[string][]string) {
	var texts []string
	holders := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(byHospital)) {
		for _, text := range byHospital[name] {
			if holders[text] == nil {
				texts = append(texts, text)
			}
			holders[text] = append(holders[text], name)
		}
	}
	for _, text := range texts {
		cli.Wrap(w, "  - ", cli.Few(holders[text])+": "+text)
	}
}
