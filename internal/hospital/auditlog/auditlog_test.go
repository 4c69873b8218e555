package auditlog

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"syscall"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func testAuditRecord(tally uint64) ([]byte, Record) {
	hash := wire.Hash([]byte{byte(tally)})
	return hash, Record{Tally: tally, Seed: wire.Hash(hash), Counts: []uint64{tally, 0, 1 << 40}}
}

func wantAuditRecord(t *testing.T, dir string, tally uint64) {
	t.Helper()
	hash, want := testAuditRecord(tally)
	if got, err := Find(dir, hash); err != nil || !reflect.DeepEqual(*got, want) {
		t.Errorf("audit record %d is %+v, with the error %v", tally, got, err)
	}
}

func keepAuditRecords(t *testing.T, dir string, tallies ...uint64) {
	log := lt.Must(Open(dir, nil))
	defer log.Close()
	var writers sync.WaitGroup
	for _, tally := range tallies {
		writers.Go(func() {
			if err := log.Keep(testAuditRecord(tally)); err != nil {
				t.Error(err)
			}
			wantAuditRecord(t, dir, tally)
		})
	}
	writers.Wait()
}

func TestAuditLogIsReadWhileWritten(t *testing.T) {
	dir := t.TempDir()
	if _, err := Find(dir, wire.Hash(nil)); !errors.Is(err, errNoAuditRecord) {
		t.Errorf("an empty folder gave %v", err)
	}
	keepAuditRecords(t, dir, 1, 2, 3, 4, 5, 6, 7, 8)
	if mode := lt.Must(os.Stat(filepath.Join(dir, auditLogFile))).Mode(); mode.Perm() != 0o600 {
		t.Errorf("the audit log's mode is %v", mode)
	}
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

// F141.
func TestALogThatIsMovedAwayIsBegunAgain(t *testing.T) {
	dir := t.TempDir()
	log := lt.Must(Open(dir, nil))
	defer log.Close()
	lt.Must(0, errors.Join(log.Keep(testAuditRecord(1)), os.Rename(Path(dir), Path(dir)+".1"), log.Keep(testAuditRecord(2))))
	wantAuditRecord(t, dir, 2)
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
