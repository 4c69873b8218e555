// Package identityfile saves keys, cards and trust files so that they outlast a crash. Package identity reads them.
package identityfile

import (
	"errors"
	"path/filepath"

	"fmt"
	"io/fs"
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// KeyPath returns where WriteWithCard puts the key of the party with this name.
func KeyPath(folder, name string) string { return filepath.Join(folder, name+".key") }

// CardPath returns where WriteWithCard puts its card.
func CardPath(folder, name string) string { return filepath.Join(folder, name+".card") }

// WriteWithCard saves a new key and its card in a folder, which it makes if need be.
func WriteWithCard(k *identity.Key, folder string, card *wire.Card) error {
	if err := identity.CheckName(card.Name); err != nil {
		return err
	}
	if err := durable.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	// Of two runs at once, the one that loses the key must not have the last word on the card.
	defer durable.TakeTurn(folder)()
	if err := checkNoKey(KeyPath(folder, card.Name)); err != nil {
		return err
	}
	// The key comes last. A crash then leaves at most a card, which the next run replaces, and never a key that has none.
	if err := WriteCard(CardPath(folder, card.Name), card); err != nil {
		return err
	}
	return WriteKey(k, KeyPath(folder, card.Name))
}

// WriteUnlessKept is [WriteWithCard] for a command that may be run again. A key that an earlier run has left stays, and k is then not saved.
func WriteUnlessKept(k *identity.Key, folder string, card *wire.Card) error {
	err := WriteWithCard(k, folder, card)
	if errors.Is(err, ErrKeyExists) {
		return durable.SyncDir(folder) // the run that wrote it may not have come so far
	}
	return err
}

// WriteCard saves a card as JSON.
func WriteCard(path string, card *wire.Card) error { return writeJSON(path, card) }

func writeJSON(path string, m proto.Message) error {
	data, err := identity.EncodeJSON(m)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o644)
}

// WriteKey saves the key in a new file that only its owner can read.
func WriteKey(k *identity.Key, path string) error {
	if err := checkNoKey(path); err != nil {
		return err
	}
	return durable.WriteFile(path, k.Encode(), 0o600)
}

// ErrKeyExists is wrapped by the error for a key's file that is there already. A caller that resumes its own work reads that one instead.
var ErrKeyExists = errors.New("exists, and a key that is overwritten is lost for good")

func checkNoKey(path string) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s %w; choose another name", path, ErrKeyExists)
	}
	return nil
}

// WriteTrust saves the trust file.
func WriteTrust(t *identity.Trust, path string) error { return writeJSON(path, t.Genesis) }
