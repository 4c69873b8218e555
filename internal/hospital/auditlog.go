package hospital

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallyboard/tallyboard/internal/host/durable"
)

const auditLogFile = "audit.log"

var errNoAuditRecord = errors.New("the data folder has no audit record of this report; restore the file named " + auditLogFile + " from the time when it was made")

// An auditRecord is what an audit needs of one report, beyond the records and the public record.
// It is as secret as the records.
type auditRecord struct {
	Tally  uint64   `json:"tally"`
	Seed   []byte   `json:"seed"` // of the ciphertexts' randomness
	Counts []uint64 `json:"counts"`
}

// An auditLog is a file with a line for each report: its hash, then its audit record in JSON. It is only
// ever appended to, and only an audit reads it, so losing it costs audits and nothing else.
// A line needs no checksum, since an audit checks the audit record against the report itself.
type auditLog struct{ file *os.File }

func openAuditLog(dir string) (*auditLog, error) {
	file, err := os.OpenFile(filepath.Join(dir, auditLogFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := durable.SyncDir(dir); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &auditLog{file}, nil
}

// keep returns once the audit record is on disk. It is safe for concurrent use. A crash or an error may
// leave half a line, for a report that is then never sent; the next audit record starts a line of its own.
func (n *auditLog) keep(reportHash []byte, kept auditRecord) error {
	text, err := json.Marshal(kept)
	if err != nil {
		return err
	}
	if _, err := fmt.Fprintf(n.file, "\n%x %s", reportHash, text); err != nil {
		return err
	}
	return n.file.Sync()
}

func (n *auditLog) close() error { return n.file.Close() }

// findAuditRecord reads the audit log in dir, which a running hospital may be writing to.
func findAuditRecord(dir string, reportHash []byte) (*auditRecord, error) {
	file, err := os.Open(filepath.Join(dir, auditLogFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errNoAuditRecord
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	prefix := append(hex.AppendEncode(nil, reportHash), ' ')
	for lines := bufio.NewReader(file); ; {
		line, err := lines.ReadBytes('\n')
		if text, ok := bytes.CutPrefix(line, prefix); ok {
			// Decoding stops at the audit record's end. A loss of power may have left zeros after it.
			found := new(auditRecord)
			if json.NewDecoder(bytes.NewReader(text)).Decode(found) == nil && len(found.Seed) == seedSize {
				return found, nil
			}
		}
		if err == io.EOF {
			return nil, errNoAuditRecord
		} else if err != nil {
			return nil, err
		}
	}
}
