package tallies

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func newShelf(t *testing.T, pool *fair.Pool, folder string) *shelf {
	s := &shelf{pool: pool, owner: fair.Owner{"sepsis", "ada"}, folder: folder, leastPlace: 100}
	t.Cleanup(s.close)
	return s
}

func wantShelved(t *testing.T, s *shelf, key shelfKey, want []byte) {
	t.Helper()
	if got, err := s.get(key); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("under %v it has %v, and not %v: %v", key, got, want, err)
	}
}

func TestALiarsSharesOfAllSizesTakeOnePlaceOnTheDisk(t *testing.T) {
	pool := fair.NewPool(250)
	s, sum := newShelf(t, pool, t.TempDir()), bytes.Repeat([]byte{255}, 200)
	s.put(shelfKey{kind: packedSum}, sum)
	for size := 1; size <= s.leastPlace; size++ {
		share := bytes.Repeat([]byte{byte(size)}, size)
		s.put(shelfKey{newShare, 3}, share)
		wantShelved(t, s, shelfKey{newShare, 3}, share)
		wantShelved(t, s, shelfKey{kind: packedSum}, sum)
	}
	if size := lt.Must(s.file.Stat()).Size(); size > 300 || pool.Held(s.owner) != 0 {
		t.Errorf("the file has %d bytes, and the pool %d", size, pool.Held(s.owner))
	}
}

func TestAShelfKeepsWhatTheDiskDoesNotTake(t *testing.T) {
	s := newShelf(t, fair.NewPool(1), filepath.Join(t.TempDir(), "missing"))
	s.put(shelfKey{kind: ownShare}, []byte("share"))
	wantShelved(t, s, shelfKey{kind: ownShare}, []byte("share"))
}

func TestWhatTheDiskHasDamagedIsNeverReturnedAndCanBePutAgain(t *testing.T) {
	s, key := newShelf(t, fair.NewPool(1), t.TempDir()), shelfKey{newShare, 1}
	s.put(key, []byte("share"))
	lt.Must(s.file.WriteAt([]byte("S"), 0))
	if got, err := s.get(key); !errors.Is(err, errShelf) {
		t.Errorf("it returns %q and %v", got, err)
	}
	s.put(key, []byte("share"))
	wantShelved(t, s, key, []byte("share"))
}

// A disk of 200 MiB has a reserve of 20, and 24 are free. It is mounted in a user namespace, and reached through the process that holds that.
func TestAShelfLeavesTheDisksReserveAlone(t *testing.T) {
	mount := t.TempDir()
	holder := exec.Command("unshare", "-Urm", "sh", "-c", `mount -t tmpfs -o size=200m disk "$0" && fallocate -l 176M "$0/ballast" && echo && exec cat`, mount)
	in, out := lt.Must(holder.StdinPipe()), lt.Must(holder.StdoutPipe())
	err := holder.Start()
	if err == nil {
		t.Cleanup(func() { in.Close(); holder.Wait() })
		_, err = io.ReadFull(out, make([]byte, 1))
	}
	if err != nil {
		t.Skipf("this system gives no small disk without root: %v", err)
	}
	s := newShelf(t, fair.NewPool(1), fmt.Sprintf("/proc/%d/root%s", holder.Process.Pid, mount))
	for member := range uint32(10) {
		key, share := shelfKey{newShare, member}, bytes.Repeat([]byte{byte(member)}, 1<<20)
		s.put(key, share)
		wantShelved(t, s, key, share)
	}
	if size := lt.Must(s.file.Stat()).Size(); size != 4<<20 {
		t.Errorf("it has taken %d KiB of the disk", size>>10)
	}
}
