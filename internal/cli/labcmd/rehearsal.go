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

// writeRefusals gives each reason once, under all the hospitals that have it.
func writeRefusals(w io.Writer, r *local.Refusals) {
	if len(r.Reasons) == 0 {
		fmt.Fprintf(w, "On their default settings, all %d hospitals would enrol.\n", r.Hospitals)
		return
	}
	fmt.Fprintf(w, "On their default settings, %d of the %d hospitals would refuse to enrol.\n", len(r.Reasons), r.Hospitals)
	var reasons []string
	holders := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(r.Reasons)) {
		for _, reason := range r.Reasons[name] {
			if holders[reason] == nil {
				reasons = append(reasons, reason)
			}
			holders[reason] = append(holders[reason], name)
		}
	}
	for _, reason := range reasons {
		cli.Wrap(w, "  - ", cli.Few(holders[reason])+": "+reason)
	}
	if len(r.Cures) > 0 {
		fmt.Fprintln(w, "With all of these changes to the challenge, their check would tell none from the sample:")
	}
	for _, cure := range r.Cures {
		fmt.Fprintln(w, "  "+cure.Words)
	}
}
