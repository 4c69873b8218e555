// Tallyboard is the program for teams, organisers and auditors. It runs its siblings for the other parties' commands.
package main

import (
	"os"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/cli/teamcmd"
)

func main() {
	os.Exit(cli.Main(teamcmd.Add))
}
