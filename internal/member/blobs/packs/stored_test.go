package packs

import (
	"crypto/sha256"
	"os"
	"testing"
)

// The pack is a model's, from a member of the stored consortium of version 1. Its name is the model's hash.
func TestAPackOfVersion1IsRead(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/v1")); err != nil {
		t.Fatal(err)
	}
	store, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	ids, err := store.Packs()
	if err != nil || len(ids) != 1 {
		t.Fatalf("found the packs %x, want one: %v", ids, err)
	}
	if model, err := store.Get(ids[0], ids[0]); err != nil || sha256.Sum256(model) != ids[0] {
		t.Errorf("the pack gave %d bytes that are not its model: %v", len(model), err)
	}
}
