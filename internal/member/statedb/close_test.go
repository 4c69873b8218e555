package statedb

import (
	"testing"
	"time"
)

func TestAFolderOpensAgainThoughAReaderWasSlow(t *testing.T) {
	dir := t.TempDir()
	db, err := Open(dir)
	must(t, err)
	snapshot, err := db.Snapshot()
	must(t, err)
	time.AfterFunc(100*time.Millisecond, snapshot.Release)
	must(t, db.Close())
	db.Wait()
	db, err = Open(dir)
	must(t, err)
	must(t, db.Close())
}
