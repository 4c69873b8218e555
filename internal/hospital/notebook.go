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

const notebookFile = "notebook"

var errNoNote = errors.New("the data folder has no note of this report; restore the file named " + notebookFile + " from the time when it was made")

// A note is what an audit needs of one report, beyond the records and the public record.
// It is as secret as the records.
type note struct {
	Tally  uint64   `json:"tally"`
	Seed   []byte   `json:"seed"` // of the ciphertexts' randomness
	Counts []uint64 `json:"counts"`
}

// A notebook is a file with a line for each report: its hash, then its note in JSON. It is only
// ever appended to, and only an audit reads it, so losing it costs audits and nothing else.
// A line needs no checksum, since an audit checks the note against the report itself.
type notebook struct{ file *os.File }

func openNotebook(dir string) (*notebook, error) {
	file, err := os.OpenFile(filepath.Join(dir, notebookFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := durable.SyncDir(dir); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &notebook{file}, nil
}

// keep returns once the note is on disk. It is safe for concurrent use. A crash or an error may
// leave half a line, for a report that is then never sent; the next note starts a line of its own.
func (n *notebook) keep(reportHash []byte, kept note) error {
	text, err := json.Marshal(kept)
	if err != nil {
		return err
	}
	if _, err := fmt.Fprintf(n.file, "\n%x %s", reportHash, text); err != nil {
		return err
	}
	return n.file.Sync()
}

func (n *notebook) close() error { return n.file.Close() }

// findNote reads the notebook in dir, which a running hospital may be writing to.
func findNote(dir string, reportHash []byte) (*note, error) {
	file, err := os.Open(filepath.Join(dir, notebookFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errNoNote
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	prefix := append(hex.AppendEncode(nil, reportHash), ' ')
	for lines := bufio.NewReader(file); ; {
		line, err := lines.ReadBytes('\n')
		if text, ok := bytes.CutPrefix(line, prefix); ok {
			// Decoding stops at the note's end. A loss of power may have left zeros after it.
			found := new(note)
			if json.NewDecoder(bytes.NewReader(text)).Decode(found) == nil && len(found.Seed) == seedSize {
				return found, nil
			}
		}
		if err == io.EOF {
			return nil, errNoNote
		} else if err != nil {
			return nil, err
		}
	}
}
