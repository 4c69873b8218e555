package packs

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"os"
	"slices"
	"testing"
)

func TestCopyGivesWhatWasPutWhereverAnEscapeFalls(t *testing.T) {
	s, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	blobs := [][]byte{{}, []byte("short"), bytes.Repeat(magic, CopyBytes), bytes.Repeat(escapedMagic, CopyBytes), bytes.Repeat(magic[:1], 3*CopyBytes)}
	for shift := range 2 * len(escapedMagic) {
		blobs = append(blobs, slices.Concat(make([]byte, CopyBytes-headerBytes-shift), escapedMagic, frameStart))
	}
	for i, blob := range blobs {
		var copied bytes.Buffer
		putErr := s.Put(Hash{}, blob)
		size, checkErr := s.Check(Hash{}, sha256.Sum256(blob))
		if err := errors.Join(putErr, checkErr, s.Copy(&copied, Hash{}, sha256.Sum256(blob))); err != nil || size != len(blob) || !bytes.Equal(copied.Bytes(), blob) {
			t.Errorf("blob %d of %d bytes came back with %d, and a size of %d: %v", i, len(blob), copied.Len(), size, err)
		}
	}

	file, _ := os.OpenFile(s.path(Hash{}), os.O_WRONLY, 0)
	file.WriteAt([]byte("damage"), 2*CopyBytes)
	file.Close()
	for _, hash := range []Hash{sha256.Sum256(blobs[2]), {1}} {
		if _, err := s.Check(Hash{}, hash); !errors.Is(err, ErrMissing) || s.Has(Hash{}, hash) || s.Copy(new(bytes.Buffer), Hash{}, hash) == nil {
			t.Errorf("a damaged or absent blob gives %v", err)
		}
	}
}
