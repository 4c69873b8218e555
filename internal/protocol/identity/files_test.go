package identity

import (
	"bytes"
	"errors"
	"os"
	"sync"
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

func TestOfTwoRunsAtOnceOneWritesBothKeyAndCard(t *testing.T) {
	for range 20 {
		folder := t.TempDir()
		var runs sync.WaitGroup
		for range 4 {
			key := NewKey()
			runs.Go(func() { _ = key.WriteWithCard(folder, key.Card("ada")) })
		}
		runs.Wait()
		key, keyErr := ReadKey(KeyPath(folder, "ada"))
		card, cardErr := ReadCard(CardPath(folder, "ada"))
		if err := errors.Join(keyErr, cardErr); err != nil || !bytes.Equal(key.Public(), card.Key) {
			t.Fatalf("the card is not the key's (%v)", err)
		}
	}
}
