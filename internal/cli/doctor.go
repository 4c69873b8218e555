package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyboard/tallyboard/internal/cli/doctor"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

const onlyMembersKeepTime = "the ledger goes by the members' clocks, but times shown here will mislead"

func (a *app) doctor() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check this machine: sandbox, runtime, clock, disk and the way to the members",
		Long: `Check that this machine is fit for a team or an organiser. For a node, use one of the commands below,
as the user that runs it. Nothing is changed. The exit status is 1 if a check fails.`,
		Args: cobra.NoArgs,
	}
	r := new(remote)
	cmd.Flags().StringVar(&r.trustFile, "trust", "", trustUsage)
	cmd.Flags().StringVar(&r.keyFile, "key", "", "the team's or organiser's key `FILE`")
	cmd.Flags().StringVar(&r.routes.Proxy, "proxy", "", proxyUsage)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		a.ran = true
		const forChecks = `only "tallyboard model check" needs it`
		findings := []doctor.Finding{doctor.Runtime().Optional(forChecks), doctor.Sandbox().Optional(forChecks)}
		if r.keyFile != "" {
			findings = append(findings, doctor.Key(r.keyFile))
		}
		if r.trustFile == "" {
			defer a.note("Give --trust to check the clock and the way to the members too.")
			return a.printFindings(findings)
		}
		replies, err := survey(cmd.Context(), r.trustFile, r.routes)
		if err != nil {
			return err
		}
		return a.printFindings(append(findings, doctor.Clock(replies, nil).Optional(onlyMembersKeepTime), doctor.Reachability(replies)))
	}
	cmd.AddCommand(a.doctorMember(), a.doctorHospital())
	return cmd
}

func (a *app) doctorMember() *cobra.Command {
	cmd := &cobra.Command{Use: "member", Short: "Check a member's machine", Args: cobra.NoArgs}
	config := configFlag(cmd, "member")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := member.ReadConfig(*config)
		if err != nil {
			return err
		}
		replies, err := survey(cmd.Context(), cfg.Trust, cfg.Routes)
		if err != nil {
			return err
		}
		var self []byte
		if key, err := identity.ReadKey(cfg.Key); err == nil {
			self = key.Public()
		}
		return a.printFindings([]doctor.Finding{
			doctor.Key(cfg.Key), doctor.Disk(cfg.Data, doctor.MemberDisk), doctor.Clock(replies, self),
			doctor.Reachability(replies), doctor.LedgerPorts(cmd.Context(), replies, cfg.Routes),
		})
	}
	return cmd
}

func (a *app) doctorHospital() *cobra.Command {
	cmd := &cobra.Command{Use: "hospital", Short: "Check a hospital's machine", Args: cobra.NoArgs}
	config := configFlag(cmd, "hospital")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := hospital.ReadConfig(*config)
		if err != nil {
			return err
		}
		replies, err := survey(cmd.Context(), cfg.Trust, cfg.Routes)
		if err != nil {
			return err
		}
		confinement := doctor.Sandbox()
		if cfg.RunModelsWithoutASandbox {
			confinement = confinement.Optional("the settings let models run without one")
		}
		return a.printFindings([]doctor.Finding{
			doctor.Runtime(), confinement, doctor.Key(cfg.Key), doctor.Disk(cfg.Data, doctor.HospitalDisk),
			doctor.Clock(replies, nil).Optional(onlyMembersKeepTime), doctor.Reachability(replies),
		})
	}
	return cmd
}

func survey(ctx context.Context, trustFile string, routes link.Routes) ([]*doctor.Reply, error) {
	trust, err := identity.ReadTrust(trustFile)
	if err == nil {
		trust, err = resumeTrust(trust)
	}
	if err != nil {
		return nil, err
	}
	return doctor.Survey(ctx, trust, routes), nil
}

func (a *app) printFindings(findings []doctor.Finding) error {
	err := a.print(findings, func(w io.Writer) {
		for _, f := range findings {
			lead := fmt.Sprintf("%-6s%-14s", f.Verdict, f.Check)
			for line := range strings.Lines(f.Detail) {
				wrap(w, lead, line)
				lead = strings.Repeat(" ", len(lead))
			}
		}
	})
	if slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Verdict == doctor.Fail }) {
		return errors.Join(errors.New("a check has failed; do what it says, and run this again"), err)
	}
	return err
}
