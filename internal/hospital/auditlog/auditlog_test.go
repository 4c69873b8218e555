package auditlog

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func testAuditRecord(tally uint64) ([]byte, Record) {
	hash := wire.Hash([]byte{byte(tally)})
	return hash, Record{Seed: wire.Hash(hash), Apart: true, Withdrawn: []int{int(tally), 100}}
}

func wantAuditRecord(t *testing.T, dir string, tally uint64) {
	t.Helper()
	hash, want := testAuditRecord(tally)
	if got, err := Find(dir, hash); err != nil || !reflect.DeepEqual(*got, want) {
		t.Errorf("audit record %d is %+v, with the error %v", tally, got, err)
	}
}

// keepAuditRecords appends lines as versions 1 to 3 did.
func keepAuditRecords(t *testing.T, dir string, tallies ...uint64) {
	log, _ := os.ReadFile(Path(dir))
	for _, tally := range tallies {
		hash, record := testAuditRecord(tally)
		log = fmt.Appendf(log, "\n%x %s", hash, lt.Must(json.Marshal(record)))
	}
	lt.Must(0, os.WriteFile(Path(dir), log, 0o600))
}

// A loss of power can cut the last audit record anywhere, and leave zeros in place of the rest.
func TestTornAuditRecordCostsNoOther(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, auditLogFile)
	keepAuditRecords(t, dir, 1)
	synced := len(lt.Must(os.ReadFile(path)))
	keepAuditRecords(t, dir, 2)
	whole := lt.Must(os.ReadFile(path))
	for cut := synced; cut < len(whole); cut += 7 {
		for _, zeros := range []int{0, len(whole) - cut} {
			if err := os.WriteFile(path, append(bytes.Clone(whole[:cut]), make([]byte, zeros)...), 0o600); err != nil {
				t.Fatal(err)
			}
			keepAuditRecords(t, dir, 3)
			wantAuditRecord(t, dir, 1)
			torn, _ := testAuditRecord(2)
			if _, err := Find(dir, torn); !errors.Is(err, errNoAuditRecord) {
				t.Errorf("an audit record cut at byte %d gave %v", cut-synced, err)
			}
		}
	}
}

// badSector is a file whose second sector cannot be read.
type badSector []byte

func (b badSector) ReadAt(p []byte, at int64) (int, error) {
	if at < 1024 && at+int64(len(p)) > 512 {
		return copy(p, b[min(at, 512):512]), syscall.EIO
	}
	return bytes.NewReader(b).ReadAt(p, at)
}

// F371.
func TestABadSectorCostsOnlyItsOwnAuditRecords(t *testing.T) {
	dir := t.TempDir()
	tallies := []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}
	keepAuditRecords(t, dir, tallies...)
	log := lt.Must(os.ReadFile(Path(dir)))
	for _, tally := range tallies {
		hash, want := testAuditRecord(tally)
		start := bytes.Index(log, hex.AppendEncode(nil, hash))
		isLost := start < 1024 && start+bytes.IndexByte(log[start:], '}') >= 512
		got, err := find(io.NewSectionReader(badSector(log), 0, int64(len(log))), hash)
		if errors.Is(err, syscall.EIO) != isLost || reflect.DeepEqual(got, &want) == isLost {
			t.Errorf("the audit record at byte %d is %+v, with the error %v", start, got, err)
		}
	}
}
