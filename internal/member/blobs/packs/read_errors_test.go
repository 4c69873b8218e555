package packs

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// failReads makes every read of an open pack fail, and leaves its bytes as they are.
func failReads(t *testing.T, s *Store, id Hash) {
	writeOnly, err := os.OpenFile(s.path(id), os.O_WRONLY, 0)
	must(t, err)
	defer writeOnly.Close()
	must(t, unix.Dup2(int(writeOnly.Fd()), int(s.packs[id].pack.file.Fd())))
}

// The bytes on the disk are sound, and a read fails for a moment, as it may on a network disk or after a reset of the controller.
func TestAMoveDeletesNoBlobThatItCouldNotRead(t *testing.T) {
	a, s, blob := NewArchive(filepath.Join(t.TempDir(), "own")), open(t, t.TempDir()), []byte("a report")
	must(t, s.Put(packA, blob))
	failReads(t, s, packA)
	err := a.Move(t.Context(), testVolume, s, []Hash{packA})

	s.Forget(packA)
	_, inStore := s.Get(packA, sha256.Sum256(blob))
	_, inArchive := a.Get(testVolume, packA, sha256.Sum256(blob))
	if inStore != nil && inArchive != nil {
		t.Errorf("the move gave %v, and the blob is now neither in the data folder nor in the archive", err)
	}
}

// badSector fails, as a disk does, every read that comes to one sector.
type badSector struct {
	content []byte
	at      int64
}

func (b badSector) ReadAt(p []byte, offset int64) (int, error) {
	if offset < b.at+4096 && offset+int64(len(p)) > b.at {
		return copy(p, b.content[offset:max(offset, b.at)]), unix.EIO
	}
	return bytes.NewReader(b.content).ReadAt(p, offset)
}

// A pack that cannot be scanned gives an error that is not ErrMissing. So nothing in it is fetched again, and nothing can be added to it.
func TestABadSectorCostsOnlyTheBlobsThatItTouches(t *testing.T) {
	var content []byte
	for i := range byte(40) {
		report := bytes.Repeat([]byte{i}, 20<<10)
		content = appendFrame(content, sha256.Sum256(report), report)
	}
	if frames, err := scan(badSector{content, 100 << 12}, int64(len(content))); err != nil || len(frames) < 38 {
		t.Errorf("one bad sector leaves %d of 40 blobs, and the error %v", len(frames), err)
	}
}
