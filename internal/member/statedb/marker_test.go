package statedb

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// X192: Pebble renames that marker at each start, so a copy that is made meanwhile can lack it.
func TestADatabaseWithoutItsMarkerIsDamaged(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "state")
	db, err := Open(dir)
	must(t, err)
	must(t, errors.Join(db.Put("name", []byte("value")), db.Close()))
	db.Wait()
	markers, err := filepath.Glob(filepath.Join(dir, "marker.manifest.*"))
	must(t, err)
	must(t, os.Remove(markers[0]))
	if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "delete the folder") || !strings.Contains(err.Error(), "go back to a backup") {
		t.Errorf("got %v", err)
	}
}
