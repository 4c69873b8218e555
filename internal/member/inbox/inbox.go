// Package inbox keeps the requests of hospitals and organisers to join, in a member's data folder, until its operator has seen them.
//
// They are on no ledger, so a sample is not public before members have looked at it, and a request that nobody approves leaves no trace.
// A request admits nobody: members approve the same motions as they do from files. One that is lost is simply sent again.
//
// The node calls [Open] and [Inbox.Put]. Its operator's commands call [List] and [KeepTrust] beside it.
package inbox

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	folder = "requests"
	// A request's file is named for the member that invited it, and then for its code.
	requestSuffix, trustSuffix = ".request", ".trust"

	// keptFor is how long a request stays after its code has expired.
	keptFor = 30 * 24 * time.Hour
	// mostBytes bounds the requests that one member's codes can leave, each of which counts as at least leastBytes.
	// A member that lies can therefore crowd out only its own.
	mostBytes, leastBytes = 64 << 20, 16 << 10
)

// An Inbox is safe for concurrent use.
type Inbox struct {
	dir string
	mu  sync.Mutex // held while a request is stored
}

// Open returns the inbox in a data folder, and makes it if need be.
func Open(data string) (*Inbox, error) {
	in := &Inbox{dir: filepath.Join(data, folder)}
	return in, durable.MkdirAll(in.dir, 0o700)
}

// Put returns once a request is on disk. It replaces an earlier one under the same code only if the same key signed both.
func (in *Inbox) Put(r *Request) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	ofInviter, encoded := fmt.Sprint(r.Inviter.Id, "-"), wire.Encode(r.sent)
	name := ofInviter + hex.EncodeToString(r.Code) + requestSuffix
	if earlier, err := readSent(filepath.Join(in.dir, name)); err == nil && !bytes.Equal(earlier.GetRequest().GetAuthor(), r.Key) {
		return wire.Refuse(wire.Reason_REASON_CONFLICT, "another key has used this code; if that is yours, ask again where it is, and otherwise tell %s, and ask for a new code", r.Inviter.Card.Name)
	}
	files, err := os.ReadDir(in.dir)
	if err != nil {
		return err
	}
	held := max(int64(len(encoded)), leastBytes)
	for _, file := range files {
		info, err := file.Info()
		switch {
		case err != nil || file.Name() == name || !strings.HasSuffix(file.Name(), requestSuffix):
		case time.Since(info.ModTime()) > keptFor:
			_ = os.Remove(filepath.Join(in.dir, file.Name())) // if it stays, the next request tries again
		case strings.HasPrefix(file.Name(), ofInviter):
			held += max(info.Size(), leastBytes)
		}
	}
	if held > mostBytes {
		return wire.Refuse(wire.Reason_REASON_QUOTA, "the codes of %s have left too many requests; ask another member for a code", r.Inviter.Card.Name)
	}
	if err := durable.WriteFile(filepath.Join(in.dir, name), encoded, 0o600); err != nil {
		return err
	}
	// The file is dated by its code's expiry, so that old ones are found without being read. After a crash just here, it only goes sooner.
	return os.Chtimes(filepath.Join(in.dir, name), time.Time{}, r.Expires)
}

func readSent(path string) (*wire.AskRequest, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return wire.Decode[wire.AskRequest](encoded)
}

// List returns the requests in a data folder, by name. It checks each again, and passes over any that is damaged or old, or whose inviter has left the roster.
func List(data string, consortium []byte, roster *wire.Roster) (requests []*Request, _ error) {
	files, err := os.ReadDir(filepath.Join(data, folder))
	if err != nil {
		return nil, explainFolder(err)
	}
	for _, file := range files {
		if !strings.HasSuffix(file.Name(), requestSuffix) {
			continue
		}
		sent, err := readSent(filepath.Join(data, folder, file.Name()))
		if errors.Is(err, fs.ErrPermission) {
			return nil, explainFolder(err)
		}
		if r, err := Check(consortium, roster, sent); err == nil && time.Since(r.Expires) <= keptFor {
			requests = append(requests, r)
		}
	}
	slices.SortStableFunc(requests, func(a, b *Request) int { return strings.Compare(a.Name(), b.Name()) })
	return requests, nil
}

// KeepTrust has the node on a data folder serve an encoded trust file, which its operator's codes pin.
func KeepTrust(data string, genesis []byte) error {
	return explainFolder(durable.WriteFile(filepath.Join(data, folder, hex.EncodeToString(wire.Hash(genesis))+trustSuffix), genesis, 0o644))
}

// Trust returns such a file by its hash, or nil.
func (in *Inbox) Trust(hash []byte) []byte {
	genesis, _ := os.ReadFile(filepath.Join(in.dir, hex.EncodeToString(hash)+trustSuffix)) // most hashes are of none
	return genesis
}

func explainFolder(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w; run this on the member's machine, as its node's user, once that node has started", err)
	}
	return err
}
