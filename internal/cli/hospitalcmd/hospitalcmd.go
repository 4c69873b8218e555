// Package hospitalcmd holds the commands of the program "tallyboard-hospital". It links no consensus
// code, so that a hospital's security review covers only what runs beside its records.
package hospitalcmd

import "github.com/tallyboard/tallyboard/internal/cli"

// app has this package's commands as its methods.
type app struct{ *cli.App }

// Add adds this package's commands to a program.
func Add(program *cli.App) {
	a := &app{program}
	a.Add(cli.SettingUp, a.hospital())
	a.AddDoctor(a.doctorHospital())
}
