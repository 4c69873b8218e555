// Package labcmd holds the commands of the program "tallyboard-lab", which runs a whole consortium
// to try or to measure it. No other program links the lying nodes, the benchmark or the history checker.
package labcmd

import "github.com/tallyboard/tallyboard/internal/cli"

// app has this package's commands as its methods.
type app struct{ *cli.App }

// Add adds this package's commands to a program.
func Add(program *cli.App) {
	a := &app{program}
	a.Add(cli.OnOneMachine, a.demo(), a.up(), a.bench())
}
