package identity

import (
	"errors"
	"os"
	"testing"
)

func TestAKeyWhoseCardWasNotWrittenCanBeMadeAgain(t *testing.T) {
	folder, first, second := t.TempDir(), NewKey(), NewKey()
	// A folder in the card's place stops the first run there, as a crash would.
	if err := os.Mkdir(CardPath(folder, "ada"), 0o700); err != nil {
		t.Fatal(err)
	}
	if first.WriteWithCard(folder, first.Card("ada")) == nil {
		t.Fatal("a card was written over a folder")
	}
	if err := errors.Join(os.Remove(CardPath(folder, "ada")), second.WriteWithCard(folder, second.Card("ada"))); err != nil {
		t.Error(err)
	}
}
