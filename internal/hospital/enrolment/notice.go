package enrolment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// noticeFile, in the data folder, changes whenever [Enrol] has run, which is how a running node learns of that.
const noticeFile = "last-enrol"

// leaveNotice does nothing without a data folder, since no node runs then. A node that starts reads the ledger anyway.
func leaveNotice(data string) error {
	err := durable.WriteFile(filepath.Join(data, noticeFile), fmt.Appendln(nil, time.Now().UTC().Format(time.RFC3339Nano)), 0o644)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return fmt.Errorf("a node that is running must be restarted, since it could not be told: %w", err)
}

func readNotice(data string) string {
	notice, _ := os.ReadFile(filepath.Join(data, noticeFile)) // there may never have been one
	return string(notice)
}
