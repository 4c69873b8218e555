package identity

import (
	"errors"
	"path/filepath"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// KeyPath returns where WriteWithCard puts the key of the party with this name.
func KeyPath(folder, name string) string { return filepath.Join(folder, name+".key") }

// CardPath returns where WriteWithCard puts its card.
func CardPath(folder, name string) string { return filepath.Join(folder, name+".card") }

// WriteWithCard saves a new key and its card in a folder, which it makes if need be.
func (k *Key) WriteWithCard(folder string, card *wire.Card) error {
	if err := CheckName(card.Name); err != nil {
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
	return k.Write(KeyPath(folder, card.Name))
}

// WriteUnlessKept is [Key.WriteWithCard] for a command that may be run again. A key that an earlier run has left stays, and k is then not saved.
func (k *Key) WriteUnlessKept(folder string, card *wire.Card) error {
	err := k.WriteWithCard(folder, card)
	if errors.Is(err, ErrKeyExists) {
		return durable.SyncDir(folder) // the run that wrote it may not have come so far
	}
	return err
}
