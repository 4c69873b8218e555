package identity

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestAHugeFileIsNotReadToItsEnd(t *testing.T) {
	path := filepath.Join(t.TempDir(), "huge")
	if err := os.WriteFile(path, make([]byte, maxFileBytes+1), 0o600); err != nil {
		t.Fatal(err)
	}
	if data, err := readFile(path); err != nil || len(data) != maxFileBytes {
		t.Errorf("read %d bytes: %v", len(data), err)
	}
}

func TestFilesAreReadAsWindowsSavesThem(t *testing.T) {
	key, folder := NewKey(), t.TempDir()
	trust, err := NewTrust(genesisOf(4))
	if err != nil {
		t.Fatal(err)
	}
	// resaved returns the path of a file in UTF-16, with a byte order mark and CRLF.
	resaved := func(name string, write func(path string) error) string {
		path, wide := filepath.Join(folder, name), []byte("\xff\xfe")
		if err := write(path); err != nil {
			t.Fatal(err)
		}
		text, _ := os.ReadFile(path) // an empty one fails below
		for _, c := range bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n")) {
			wide = append(wide, c, 0)
		}
		if err := os.WriteFile(path, wide, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	if got, err := ReadKey(resaved("key", key.Write)); err != nil || !bytes.Equal(got.Public(), key.Public()) {
		t.Errorf("the key: %v", err)
	}
	if got, err := ReadTrust(resaved("trust", trust.Write)); err != nil || !bytes.Equal(got.ID, trust.ID) {
		t.Errorf("the trust file: %v", err)
	}
	card := trust.Genesis.Members[0]
	if got, err := ReadCard(resaved("card", func(path string) error { return WriteCard(path, card) })); err != nil || got.Name != card.Name {
		t.Errorf("the card: %v", err)
	}
}
