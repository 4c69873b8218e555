package cli

import (
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
)

func TestWhicheverWriteMeetsAFullDiskSaysWhatToDo(t *testing.T) {
	write := &fs.PathError{Op: "write", Path: "seen", Err: syscall.ENOSPC}
	for _, err := range []error{
		write,
		&fs.PathError{Op: "mkdir", Path: "served", Err: syscall.EDQUOT},
		&os.LinkError{Op: "rename", Old: ".seen", New: "seen", Err: syscall.ENOSPC},
		fmt.Errorf("check that the disk is sound and has room, then restart: %w", write),
	} {
		if said := withAdvice(new(cobra.Command), err).Error(); strings.Count(said, "has room") != 1 {
			t.Errorf("it says %q", said)
		}
	}
}
