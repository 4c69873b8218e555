package identityfile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAKeyWhoseCardWasNotWrittenCanBeMadeAgain(t *testing.T) {
	folder, first, second := t.TempDir(), identity.NewKey(), identity.NewKey()
	// A folder in the card's place stops the first run there, as a crash would.
	if err := os.Mkdir(CardPath(folder, "ada"), 0o700); err != nil {
		t.Fatal(err)
	}
	if WriteWithCard(first, folder, first.Card("ada")) == nil {
		t.Fatal("a card was written over a folder")
	}
	if err := errors.Join(os.Remove(CardPath(folder, "ada")), WriteWithCard(second, folder, second.Card("ada"))); err != nil {
		t.Error(err)
	}
}

func TestOfTwoRunsAtOnceOneWritesBothKeyAndCard(t *testing.T) {
	for range 20 {
		folder := t.TempDir()
		var runs sync.WaitGroup
		for range 4 {
			key := identity.NewKey()
			runs.Go(func() { _ = WriteWithCard(key, folder, key.Card("ada")) })
		}
		runs.Wait()
		key, keyErr := identity.ReadKey(KeyPath(folder, "ada"))
		card, cardErr := identity.ReadCard(CardPath(folder, "ada"))
		if err := errors.Join(keyErr, cardErr); err != nil || !bytes.Equal(key.Public(), card.Key) {
			t.Fatalf("the card is not the key's (%v)", err)
		}
	}
}

func TestFilesAreReadAsWindowsSavesThem(t *testing.T) {
	key, folder := identity.NewKey(), t.TempDir()
	trust, err := identity.NewTrust(genesisOf(4))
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
	if got, err := identity.ReadKey(resaved("key", func(path string) error { return WriteKey(key, path) })); err != nil || !bytes.Equal(got.Public(), key.Public()) {
		t.Errorf("the key: %v", err)
	}
	if got, err := identity.ReadTrust(resaved("trust", func(path string) error { return WriteTrust(trust, path) })); err != nil || !bytes.Equal(got.ID, trust.ID) {
		t.Errorf("the trust file: %v", err)
	}
	card := trust.Genesis.Members[0]
	if got, err := identity.ReadCard(resaved("card", func(path string) error { return WriteCard(path, card) })); err != nil || got.Name != card.Name {
		t.Errorf("the card: %v", err)
	}
}

func TestKeyFiles(t *testing.T) {
	dir, key := t.TempDir(), identity.NewKey()
	if err := WriteWithCard(key, dir, key.Card("ada")); err != nil {
		t.Fatal(err)
	}
	keyPath, cardPath := KeyPath(dir, "ada"), CardPath(dir, "ada")
	if WriteKey(identity.NewKey(), keyPath) == nil {
		t.Error("a key was overwritten")
	}
	if read, err := identity.ReadKey(keyPath); err != nil || !bytes.Equal(read.Encode(), key.Encode()) || !read.Public().Equal(key.Public()) {
		t.Error("the key came back as", read, err)
	}
	if card, err := identity.ReadCard(cardPath); err != nil || !proto.Equal(card, key.Card("ada")) {
		t.Error("the card came back as", card, err)
	}
	if info, _ := os.Stat(keyPath); info.Mode().Perm() != 0o600 {
		t.Error("others can read the key:", info.Mode())
	}
	if _, err := identity.ReadKey(cardPath); err == nil {
		t.Error("a card passed for a key")
	}
	if _, err := identity.ReadCard(keyPath); err == nil {
		t.Error("a key passed for a card")
	}
	if WriteWithCard(key, dir, key.Card("../ada")) == nil {
		t.Error("a name left its folder")
	}
	if printed := fmt.Sprintf("%v %+v %s", key, key, key); strings.Count(printed, "identity key "+identity.Fingerprint(key.Public())) != 3 {
		t.Error("a key prints as", printed)
	}
}

func genesisOf(n int) *wire.Genesis {
	genesis := &wire.Genesis{Name: "test", FoundedMs: 1, Threshold: uint32(identity.Quorum(n))}
	for i := range n {
		genesis.Members = append(genesis.Members, identity.NewKey().MemberCard(fmt.Sprint("m", i), "a:1", "a:2"))
	}
	return genesis
}
