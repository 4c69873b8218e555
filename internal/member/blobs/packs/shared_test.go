package packs

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// reportsOnOneToss each have nine of its twelve shares. Each share begins with the given bytes.
func reportsOnOneToss(n, inferenceBytes int, start []byte) (items []Item, size int) {
	source := rand.NewChaCha8([32]byte{})
	random := func(n int) []byte {
		b := make([]byte, n)
		source.Read(b)
		return b
	}
	toss := coin.Pieces(random(coin.ProofSize(12)))
	for _, share := range toss[1:] {
		copy(share, start)
	}
	for range n {
		proof := slices.Clone(toss[0])
		for _, member := range slices.Sorted(slices.Values(rand.New(source).Perm(12)[:9])) {
			proof = append(proof, toss[1+member]...)
		}
		report := wire.JoinReport(wire.Encode(&wire.Attachment{CoinProof: proof, Inference: random(inferenceBytes)}), &wire.Signed{Payload: random(50)})
		items, size = append(items, Item{Hash{1}, report}), size+len(report)
	}
	return items, size
}

func storeWith(t *testing.T, items []Item) (s *Store, file []byte) {
	dir := t.TempDir()
	for range 2 { // so that it is read from the disk
		var err error
		s, err = Open(dir)
		if err == nil && file == nil {
			err = putAll(s, items...)
		}
		if err != nil {
			t.Fatal(err)
		}
		opened := s
		t.Cleanup(func() { opened.Close() })
		file, _ = os.ReadFile(s.path(Hash{1}))
	}
	return s, file
}

func TestATossIsKeptOnceInAPackAndInTheArchive(t *testing.T) {
	const reports = 16
	for _, inferenceBytes := range []int{100, CopyBytes, 3 * CopyBytes} {
		items, size := reportsOnOneToss(reports, inferenceBytes, nil)
		s, file := storeWith(t, append(items, Item{Hash{1}, []byte("shares")}))
		most := size - reports*coin.ProofSize(9) + coin.ProofSize(12) + reports*120
		for _, item := range items {
			var copied bytes.Buffer
			got, err := s.Get(item.Pack, sha256.Sum256(item.Data))
			if err != nil || s.Copy(&copied, item.Pack, sha256.Sum256(item.Data)) != nil || !bytes.Equal(got, item.Data) || !bytes.Equal(copied.Bytes(), got) {
				t.Fatalf("a report came back otherwise: %v", err)
			}
		}
		a := NewArchive(filepath.Join(t.TempDir(), "archive"))
		if err := a.Move(t.Context(), "volume", s, []Hash{{1}}); err != nil {
			t.Fatal(err)
		}
		volume, _ := os.ReadFile(filepath.Join(a.dir, "volume"))
		if len(file) > most || len(volume) > most+(reports+2)*entryBytes {
			t.Errorf("reports of %d bytes take %d in a pack, and %d in a volume", size, len(file), len(volume))
		}
		for _, item := range items {
			if got, err := a.Get("volume", item.Pack, sha256.Sum256(item.Data)); !bytes.Equal(got, item.Data) {
				t.Fatalf("a report came back otherwise from the archive: %v", err)
			}
		}
	}
}

func TestNoDamageToWhatReportsShareGivesAWrongOne(t *testing.T) {
	items, _ := reportsOnOneToss(3, 10, nil)
	s, file := storeWith(t, items)
	for at := range file {
		damaged := bytes.NewReader(slices.Concat(file[:at], []byte{^file[at]}, file[at+1:]))
		frames, err := scan(damaged, damaged.Size())
		if err != nil {
			t.Fatalf("with damage at byte %d: %v", at, err)
		}
		for hash, f := range frames {
			if blob, _ := readFrame(damaged, f); sha256.Sum256(blob) != hash {
				t.Fatalf("with damage at byte %d it gives a wrong report", at)
			}
		}
	}

	file[20] ^= 1 // in what they all share
	if err := os.WriteFile(s.path(Hash{1}), file, 0o600); err != nil {
		t.Fatal(err)
	}
	before, _ := s.List(Hash{1})
	err := putAll(s, items...)
	if after, _ := s.List(Hash{1}); err != nil || len(before) != 0 || len(after) != len(items) {
		t.Errorf("%d reports were left, and %d after they were put again: %v", len(before), len(after), err)
	}
}

func TestAFalseTossSmugglesInNoFrame(t *testing.T) {
	items, _ := reportsOnOneToss(3, 10, framed([]byte("smuggled")))
	s, _ := storeWith(t, items)
	if hashes, err := s.List(Hash{1}); len(hashes) != len(items) || slices.Contains(hashes, sha256.Sum256([]byte("smuggled"))) {
		t.Errorf("it lists %d blobs: %v", len(hashes), err)
	}
}
