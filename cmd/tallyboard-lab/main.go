// Tallyboard-lab is the program that runs a whole consortium. People reach it as "tallyboard up", "demo" and "bench".
package main

import (
	"os"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/cli/labcmd"
)

func main() {
	os.Exit(cli.Main(labcmd.Add))
}
