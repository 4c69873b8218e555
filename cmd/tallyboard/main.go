// Tallyboard gives medical AI models trusted scores on hospitals' records that nobody else sees.
// This is its one binary, for teams, organisers, hospitals and members. Run it with --help.
package main

import (
	"os"

	"github.com/tallyboard/tallyboard/internal/cli"
)

func main() {
	os.Exit(cli.Main())
}
