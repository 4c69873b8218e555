// Tallyboard gives medical AI models trusted scores on hospitals' records that nobody else sees.
// This is its one binary, for teams, organisers, hospitals and members. Run it with --help.
package main

import (
	"os"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/sandbox"
)

func main() {
	sandbox.Main() // returns only if this process is not a model's sandbox
	os.Exit(cli.Main())
}
