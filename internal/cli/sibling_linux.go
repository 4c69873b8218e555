package cli

import (
	"fmt"
	"os"
	"syscall"
)

// become replaces this process with the program at path, and returns only if that fails.
// The process keeps its id, so a service manager's signals reach the node itself.
func become(path string) error {
	return fmt.Errorf("starting %s: %w", path, syscall.Exec(path, os.Args, os.Environ()))
}
