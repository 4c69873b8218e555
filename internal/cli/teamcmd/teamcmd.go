// Package teamcmd holds the commands for teams, organisers and auditors, which make up the program
// "tallyboard". It builds for macOS and Windows too, and links no node.
package teamcmd

import "github.com/tallyboard/tallyboard/internal/cli"

// app has this package's commands as its methods.
type app struct{ *cli.App }

// Add adds this package's commands to a program.
func Add(program *cli.App) {
	a := &app{program}
	a.Add("Scoring models:", a.join(), a.submit(), a.status(), a.leaderboard(), a.final(), a.model())
	a.Add("Training models:", a.train())
	a.Add("Checking scores:", a.receipt(), a.verify(), a.report(), a.checker(), a.audit(), receiptsTopic())
	a.Add(cli.SettingUp, a.keygen(), a.profile(), a.doctor(), a.consortium(), a.renounce(), a.challenge(),
		a.Forward(cli.MemberProgram, "member", "Run one of the consortium's members"),
		a.Forward(cli.HospitalProgram, "hospital", "Score models on a hospital's own records"))
	a.Add(cli.OnOneMachine,
		a.Forward(cli.LabProgram, "demo", "Score a few models and train one, on a consortium that lasts a minute, and explain each step"),
		a.Forward(cli.LabProgram, "up", "Run a whole consortium on this machine, until Ctrl-C"),
		a.Forward(cli.LabProgram, "bench", "Run a workload on a consortium of its own, and check every score"))
}
