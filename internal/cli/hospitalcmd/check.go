package hospitalcmd

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
)

func (a *app) hospitalCheck() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check [CHALLENGE]",
		Short: "Write the page that must be accepted before enrolling, and check the records",
		Long: `Write a page for each listed challenge, or for one, that a privacy officer can sign: the fields, who learns what and for
how long, what is not protected, and each refusal that the settings overrule. It also says what was found in the records.
It enrols nothing, and nothing about the records leaves this machine. Give the page's fingerprint to "tallyboard hospital enrol --accept".`,
		Args: cobra.MaximumNArgs(1),
	}
	patience := patienceFlag(cmd)
	noRecords := cmd.Flags().Bool("no-records", false, "read no records, and write the pages alone, with the same fingerprints")
	return withConfig(cmd, func(args []string, cfg *hospital.Config) (err error) {
		cfg.Patience = patience()
		isOther := func(challenge string) bool { return len(args) > 0 && challenge != args[0] }
		var (
			pages     []*enrolment.Page
			exposures []*enrolment.Exposure
			result    any
		)
		if *noRecords {
			pages, err = enrolment.Pages(cmd.Context(), cfg)
			pages = slices.DeleteFunc(pages, func(p *enrolment.Page) bool { return isOther(p.Challenge) })
			result = pages
		} else {
			exposures, err = enrolment.Assess(cmd.Context(), cfg)
			exposures = slices.DeleteFunc(exposures, func(e *enrolment.Exposure) bool { return e.Page == nil || isOther(e.Challenge) })
			result = exposures
		}
		for _, e := range exposures {
			if !slices.Contains(pages, e.Page) {
				pages = append(pages, e.Page)
			}
		}
		if len(pages) == 0 || (a.JSON && err != nil) { // stdout takes one JSON value, and a failure's is its error
			return cmp.Or(err, fmt.Errorf("%s lists no such set that is not retired; add a [[challenge]] table with name and records", cfg.Path))
		}
		return errors.Join(err, a.Print(result, func(w io.Writer) {
			for i, page := range pages {
				if i > 0 {
					fmt.Fprint(w, "\n\n")
				}
				writePage(w, cfg.Name, page, exposures)
			}
		}))
	})
}

func writePage(w io.Writer, name string, page *enrolment.Page, exposures []*enrolment.Exposure) {
	fmt.Fprintf(w, "What %s agrees to by enrolling in %s\n", name, page.Challenge)
	for _, section := range page.Sections {
		fmt.Fprintf(w, "\n%s\n", section.Heading)
		for _, item := range section.Items {
			cli.Wrap(w, "  - ", item)
		}
	}
	fmt.Fprintf(w, "\nFingerprint: %s\n", page.Fingerprint)
	cli.Wrap(w, "  ", "It stands for the challenge's terms and all that is above. If staff change these settings later, \"tallyboard hospital check\" gives another.")
	for _, e := range exposures {
		if e.Page != page {
			continue
		}
		fmt.Fprintf(w, "\nFound today in %s\n", e.Panel)
		for _, note := range e.Notes {
			cli.Wrap(w, "  - ", note+".")
		}
		for _, warning := range e.Warnings {
			cli.Wrap(w, "  - ", "WARNING: "+warning+".")
		}
	}
	fmt.Fprintf(w, "\nI accept this for %s.\n\n", name)
	fmt.Fprintf(w, "  Name and role: ________________________   Date: __________   Signature: ____________________\n\n")
	fmt.Fprintf(w, "Once it is signed: tallyboard hospital enrol --accept %s\n", page.Fingerprint)
}
