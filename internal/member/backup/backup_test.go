package backup

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/consensus/consensustest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/recovery"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func sourceOf(t *testing.T, r *replica.Replica) Source {
	s := Source{Key: r.Key, Trust: r.Trust, Data: t.TempDir()}
	s.Database = recovery.PreparedDir(s.Data)
	lt.Must(0, r.DB.CopyTo(s.Database))
	for _, name := range blobs.Folders {
		lt.Must(0, os.Mkdir(filepath.Join(s.Data, name), 0o700))
	}
	return s
}

// O1. Like one that came from a snapshot, this member has the votes for its last block only.
func TestABackupThatNoOtherMemberWouldBelieveIsNotSound(t *testing.T) {
	c := lt.New(4)
	r, _ := membertest.Replica(t, c, 0)
	keys := []*identity.Key{c.Member(0), c.Member(1), c.Member(2), c.Member(3)}
	lt.Must(0, consensustest.Decide(r.DB, c.Trust, keys, c.At))
	for _, sound := range []bool{false, true} {
		m := lt.Must(Take(t.Context(), sourceOf(t, r), filepath.Join(t.TempDir(), "backup")))
		if err := m.Incomplete(); (err == nil) != sound {
			t.Errorf("the last certificate is stored: %t, and the backup gives %v", sound, err)
		}
		lt.Must(0, r.StoreCertificate())
	}
}

// O11
func TestABackupTakesNothingFromADisksReserve(t *testing.T) {
	r, _ := membertest.Replica(t, lt.New(4), 0)
	source := sourceOf(t, r)
	lt.Must(0, os.WriteFile(filepath.Join(source.Data, "models", "large"), make([]byte, 2<<20), 0o600))
	defer func() { measureDisk = durable.MeasureDisk }()
	for name, atFirst := range map[string]uint64{"is nearly full": 1 << 20, "fills up meanwhile": 1 << 30} {
		measureDisk = func(folder string, bytes uint64) (size, free, needed uint64) {
			if filepath.Base(folder) == "models" {
				return 1 << 40, 1 << 20, bytes
			}
			return 1 << 40, atFirst, bytes
		}
		to := t.TempDir()
		_, err := Take(t.Context(), source, filepath.Join(to, "backup"))
		if err == nil || !strings.Contains(err.Error(), "make room") || len(lt.Must(os.ReadDir(to))) > 0 {
			t.Errorf("on a disk that %s, a backup gives %v, or leaves something", name, err)
		}
	}
}

// O9
func TestEveryChangedBitOfAManifestIsFound(t *testing.T) {
	m := &Manifest{Summary: Summary{Consortium: "a", Height: 7, Time: time.Unix(1e9, 0).UTC(), Census: blobs.Census{Lacking: 1}}, SHA256: map[string]string{"b": "c"}}
	if parseManifest(lt.Must(json.Marshal(m))) == nil {
		t.Error("a manifest of version 2 is refused")
	}
	text := lt.Must(m.seal())
	for bit := range 8 * len(text) {
		text[bit/8] ^= 1 << (bit % 8)
		if parseManifest(text) != nil {
			t.Fatalf("this passes:\n%s", text)
		}
		text[bit/8] ^= 1 << (bit % 8)
	}
	if parseManifest(text) == nil {
		t.Error("an unchanged one is refused")
	}
}

// A start reads only the newest blobs if its folder says that a scrub has ended.
func TestABackupCarriesNoScrubOfItsMembersDisk(t *testing.T) {
	r, _ := membertest.Replica(t, lt.New(4), 0)
	source, to := sourceOf(t, r), filepath.Join(t.TempDir(), "backup")
	lt.Must(0, os.WriteFile(filepath.Join(source.Data, "evidence", "progress"), nil, 0o600))
	lt.Must(Take(t.Context(), source, to))
	if _, err := os.Stat(filepath.Join(to, "evidence", "progress")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("looking for it gives %v", err)
	}
}

// F49. The last certificate on its disk is the former members'.
func TestABackupThatEndsAtARemovalIsSound(t *testing.T) {
	c := lt.New(10)
	change := c.Exposing(c.Removal(0, 1, 2, 3, 4, 5))
	c.Accept(lt.Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, lt.ChangeMotion(change)) })...)
	c.Reshare()
	r, _ := membertest.Replica(t, c, 6)
	var keys []*identity.Key
	for _, id := range c.Everyone() {
		keys = append(keys, c.Member(id))
		r.Endorsed(id, &wire.SignedCheckpoint{Checkpoint: c.At, Signature: checkpoint.Sign(c.Member(id), c.At)})
	}
	lt.Must(0, consensustest.Decide(r.DB, c.Trust, keys, c.At))
	lt.Must(r.Execute(c.Block(lt.Each(c.Quorum(), func(m uint32) []byte { return c.HandOver(m, change) })...).Block))
	lt.Must(0, r.Commit())
	if err := lt.Must(Take(t.Context(), sourceOf(t, r), filepath.Join(t.TempDir(), "backup"))).Incomplete(); err != nil || len(r.Roster().Members) != 4 {
		t.Errorf("with %d members, it gives %v", len(r.Roster().Members), err)
	}
}

// A badSector fails any read that touches the second 4 KiB.
type badSector struct{ io.ReaderAt }

func (b badSector) ReadAt(p []byte, offset int64) (int, error) {
	if offset < 8192 && offset+int64(len(p)) > 4096 {
		return 0, syscall.EIO
	}
	return b.ReaderAt.ReadAt(p, offset)
}

// F47
func TestOnlyAPackIsCopiedPastABadSector(t *testing.T) {
	sector := strings.Repeat("x", 4096)
	file, copied := badSector{strings.NewReader(sector + sector + "end")}, new(strings.Builder)
	if err := copyContent(copied, file, 8195, true); err != nil || copied.String() != sector+string(make([]byte, 4096))+"end" {
		t.Errorf("a pack's copy has %d bytes, and gives %v", copied.Len(), err)
	}
	if err := copyContent(io.Discard, file, 8195, false); !errors.Is(err, syscall.EIO) {
		t.Errorf("another file gives %v", err)
	}
}

// F70, F71
func TestTheBackupOfAnEarlierVersionsFolderIsNotSoundAndStaysThatVersions(t *testing.T) {
	r, _ := membertest.Replica(t, lt.New(4), 0)
	source, to := sourceOf(t, r), filepath.Join(t.TempDir(), "backup")
	runVersion2 := func(dir string) {
		lt.Must(0, lt.Must(pebble.Open(dir, &pebble.Options{FormatMajorVersion: pebble.FormatVirtualSSTables})).Close())
	}
	source.Database = t.TempDir()
	runVersion2(source.Database)
	if lt.Must(Take(t.Context(), source, to)).Incomplete() == nil {
		t.Error("it is called sound")
	}
	runVersion2(recovery.StateDir(to))
	db, err := statedb.Open(recovery.StateDir(to))
	if err != nil || db.LostWrites() {
		t.Fatalf("once version 2 has run on it, it passes for damaged; the error is %v", err)
	}
	db.Close()
}
