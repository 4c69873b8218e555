package teamcmd

import (
	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/cli/doctor"
)

func (a *app) doctor() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check this machine: sandbox, runtime, clock, disk and the way to the members",
		Long: `Check that this machine is fit for a team or an organiser. For a node, use one of the commands below,
as the user that runs it. Nothing is changed. The exit status is 1 if a check fails.`,
		Args: cobra.NoArgs,
	}
	r := new(cli.Remote)
	cmd.Flags().StringVar(&r.TrustFile, "trust", "", cli.TrustUsage)
	cmd.Flags().StringVar(&r.KeyFile, "key", "", "the team's or organiser's key `FILE`")
	// For when to use a proxy, see Proxy in [link.Routes].
	cmd.Flags().StringVar(&r.Routes.Proxy, "proxy", "", cli.ProxyUsage)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		a.Ran = true
		const forChecks = `only "tallyboard model check" needs it`
		findings := []doctor.Finding{doctor.Runtime().Optional(forChecks), doctor.Sandbox().Optional(forChecks)}
		if r.KeyFile != "" {
			findings = append(findings, doctor.Key(r.KeyFile))
		}
		if r.TrustFile == "" {
			defer a.Note("Give --trust to check the clock and the way to the members too.")
			return a.PrintFindings(findings)
		}
		replies, err := cli.Survey(cmd.Context(), r.TrustFile, r.Routes)
		if err != nil {
			return err
		}
		return a.PrintFindings(append(findings, doctor.Clock(replies, nil).Optional(cli.OnlyMembersKeepTime), doctor.Reachability(replies), doctor.Recovery(replies),
			doctor.Line(cmd.Context(), replies, r.Routes, nil, doctor.TeamLine)))
	}
	cmd.AddCommand(a.Forward(cli.MemberProgram, "member", "Check a member's machine"), a.Forward(cli.HospitalProgram, "hospital", "Check a hospital's machine"))
	return cmd
}
