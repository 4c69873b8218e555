package consensus

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"

	"github.com/tallyboard/tallyboard/internal/durable"
)

// mendWAL rewrites CometBFT's log of votes as the mark that ends this height, and the whole messages
// that follow its last mark.
//
// CometBFT replays the log only from such a mark, and otherwise goes on without the block that it was
// locked on. It writes none for a block that came from a snapshot, or if it is killed
// just after storing one.
func mendWAL(path string, height int64) error {
	rotated := rotatedFiles(path)
	var messages []*cmtconsensus.TimedWALMessage
	for _, file := range slices.Backward(append(rotated, path)) {
		data, err := os.ReadFile(file)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		earlier, marked := afterLastMark(data)
		if messages = append(earlier, messages...); marked {
			break
		}
	}

	var mended bytes.Buffer
	mark := &cmtconsensus.TimedWALMessage{Time: time.Now(), Msg: cmtconsensus.EndHeightMessage{Height: height}}
	for _, message := range slices.Insert(messages, 0, mark) {
		if err := cmtconsensus.NewWALEncoder(&mended).Encode(message); err != nil {
			return err
		}
	}
	err := durable.WriteFile(path, mended.Bytes(), 0o600)
	for _, file := range rotated {
		if err == nil {
			err = os.Remove(file)
		}
	}
	return err
}

// pruneWAL removes all but the newest of the log's full files, just after a block is committed.
// Only the present height is ever replayed, and CometBFT would keep a gigabyte.
func pruneWAL(path string) {
	rotated := rotatedFiles(path)
	for _, file := range rotated[:max(len(rotated)-1, 0)] {
		_ = os.Remove(file) // the next call tries again
	}
}

// rotatedFiles returns the log's full files, oldest first.
func rotatedFiles(path string) []string {
	entries, _ := os.ReadDir(filepath.Dir(path)) // a log that cannot be listed cannot be opened either
	var rotated []string
	for _, entry := range entries {
		if number, ok := strings.CutPrefix(entry.Name(), filepath.Base(path)+"."); ok && strings.Trim(number, "0123456789") == "" {
			rotated = append(rotated, path+"."+number)
		}
	}
	// Their numbers have three digits or more.
	slices.SortStableFunc(rotated, func(a, b string) int { return len(a) - len(b) })
	return rotated
}

// afterLastMark reads one file of the log, as far as its end or a torn message.
func afterLastMark(data []byte) (messages []*cmtconsensus.TimedWALMessage, marked bool) {
	for decoder := cmtconsensus.NewWALDecoder(bytes.NewReader(data)); ; {
		message, err := decoder.Decode()
		if err != nil {
			return messages, marked
		}
		if _, isMark := message.Msg.(cmtconsensus.EndHeightMessage); isMark {
			messages, marked = nil, true
		} else {
			messages = append(messages, message)
		}
	}
}
