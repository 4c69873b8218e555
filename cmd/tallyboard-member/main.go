// Tallyboard-member is the program for a member of the consortium. People reach it as "tallyboard member".
package main

import (
	"os"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/cli/membercmd"
)

func main() {
	os.Exit(cli.Main(membercmd.Add))
}
