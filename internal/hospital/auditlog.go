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
	"regexp"
	"sync"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

const auditLogFile = "audit.log"

var errNoAuditRecord = errors.New("the data folder has no audit record of this report; restore the file named " + auditLogFile + " from the time when it was made")

// An auditRecord is what an audit needs of one report, beyond the records and the public record.
// It is as secret as the records.
type auditRecord struct {
	Tally  uint64   `json:"tally"`
	Seed   []byte   `json:"seed"` // of the ciphertexts' randomness
	Counts []uint64 `json:"counts"`
	// Seen is the hospital's [link.Seen], for a start after a kill. It must come last.
	Seen string `json:"seen,omitempty"`
}

// An auditLog is a file with a line for each report: its hash, then its audit record in JSON. It is only
// ever appended to, and only an audit reads more than its end, so losing it costs audits and nothing else.
// A line needs no checksum, since an audit checks the audit record against the report itself.
type auditLog struct {
	file *os.File
	seen func() link.Seen // may be nil
	mu   sync.Mutex       // keeps the lines in the order of their Seen
}

func openAuditLog(dir string) (*auditLog, error) {
	file, err := os.OpenFile(filepath.Join(dir, auditLogFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := durable.SyncDir(dir); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &auditLog{file: file}, nil
}

// keep returns once the audit record is on disk. It is safe for concurrent use. A crash or an error may
// leave half a line, for a report that is then never sent; the next audit record starts a line of its own.
func (n *auditLog) keep(reportHash []byte, kept auditRecord) error {
	if err := n.write(reportHash, kept); err != nil {
		return err
	}
	return n.file.Sync()
}

func (n *auditLog) write(reportHash []byte, kept auditRecord) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.seen != nil {
		kept.Seen = n.seen().String()
	}
	text, err := json.Marshal(kept)
	if err == nil {
		_, err = fmt.Fprintf(n.file, "\n%x %s", reportHash, text)
	}
	return err
}

func (n *auditLog) close() error { return n.file.Close() }

var endOfAuditRecord = regexp.MustCompile(`"seen":"([^"]*)"}$`)

// seenAtLastReport returns what the hospital had seen as it made its last report. It finds nothing if that line is torn.
func seenAtLastReport(dir string) (_ link.Seen, found bool) {
	file, err := os.Open(filepath.Join(dir, auditLogFile))
	if err != nil {
		return link.Seen{}, false
	}
	defer file.Close()
	_, _ = file.Seek(-256, io.SeekEnd) // a shorter file is read whole
	end, _ := io.ReadAll(io.LimitReader(file, 256))
	match := endOfAuditRecord.FindSubmatch(end)
	if match == nil {
		return link.Seen{}, false
	}
	seen, err := link.ParseSeen(string(match[1]))
	return seen, err == nil
}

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
