// Package membercmd holds the commands of the program "tallyboard-member", for a member's operators.
package membercmd

import "github.com/tallyboard/tallyboard/internal/cli"

// app has this package's commands as its methods.
type app struct{ *cli.App }

// Add adds this package's commands to a program.
func Add(program *cli.App) {
	a := &app{program}
	a.Add(cli.SettingUp, a.member())
	a.AddDoctor(a.doctorMember())
}
