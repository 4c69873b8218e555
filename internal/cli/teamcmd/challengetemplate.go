package teamcmd

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
)

const prevalenceUsage = "the `SHARE` of them that are positive, or of the rarest class, or that have the event"

func (a *app) challengeTemplate() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "template",
		Short: "Print a challenge file to start from, with terms that suit your records",
		Long: `Print a challenge file to start from. Give the records, their prevalence and the teams. It has a leaderboard
with as many scores as half of those records can afford, or else none, and ends with a sealed final.`,
		Example: "  tallyboard challenge template --records 7000 --prevalence 0.1 --teams 60 --closes 2030-06-01T17:00:00Z > challenge.toml",
		Args:    cobra.NoArgs,
	}
	var p challenge.Plan
	flags := cmd.Flags()
	flags.Uint64Var(&p.Records, "records", 0, "how many test records there are in all, over all hospitals")
	flags.Float64Var(&p.Prevalence, "prevalence", 0, prevalenceUsage)
	flags.Uint32Var(&p.Teams, "teams", 0, "the most teams that you will invite")
	flags.Uint32Var(&p.Scores, "scores", 0, "the most scores that a team needs, such as 1 to validate one model (default: as many as the records afford)")
	flags.IntVar(&p.Hospitals, "hospitals", 0, "how many hospitals you expect (default 20)")
	flags.StringVar(&p.Target, "target", "class", "the `KIND` of target: class (one of two), classes (one of more), labels, time, number or mask")
	closes := flags.String("closes", "", "the `TIME` at which it closes, with its zone")
	cmd.RunE = func(*cobra.Command, []string) error {
		var unknown []string
		for _, name := range []string{"records", "prevalence", "teams"} {
			if !flags.Changed(name) && (name != "prevalence" || p.NeedsPrevalence()) {
				unknown = append(unknown, "--"+name)
			}
		}
		if flags.Changed("closes") {
			p.Closes = new(challenge.Time)
			if err := p.Closes.UnmarshalTOML(*closes); err != nil {
				return fmt.Errorf("--closes: %w", err)
			}
			if p.Closes.Before(time.Now()) {
				return fmt.Errorf("--closes: %s has passed", *closes)
			}
		}
		if unknown != nil {
			return fmt.Errorf("the terms that suit a challenge depend on %s, so give your best estimate, as in\n%s", strings.Join(unknown, " and "), cmd.Example)
		}
		text, terms, err := p.Template()
		if err != nil {
			return err
		}
		a.Note("%s", strings.Replace(terms.Forecast.Words(terms.RankBy), "WARNING", "warning", 1))
		if p.Closes == nil && terms.Forecast.Final != nil {
			a.Note("Set closes in the file, since the final starts then.")
		}
		return a.Print(map[string]string{"template": text}, func(w io.Writer) { io.WriteString(w, text) })
	}
	return cmd
}
