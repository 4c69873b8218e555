// Tallyboard-hospital is the program for a hospital. People reach it as "tallyboard hospital".
package main

import (
	"os"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/cli/hospitalcmd"
)

func main() {
	os.Exit(cli.Main(hospitalcmd.Add))
}
