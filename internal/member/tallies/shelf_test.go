package tallies

import (
	"bytes"
	"errors"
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
