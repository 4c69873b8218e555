package statedb

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// Pebble keeps a few logs whose writes are all in tables, only to write over them later. Harm to one loses nothing, so the note
// must not name it. Pebble says only how many logs it still needs, and those are the newest.

// dropFlushedLogs follows a synced write, by which the newest log is in the note. The change goes to disk with the next note.
func (db *DB) dropFlushedLogs() {
	if !db.files.flushed.Swap(false) {
		return
	}
	logs := db.files.logs() // first, so that a log which begins meanwhile can only keep an old one in the note
	flushed := flushedOf(logs, db.pebble.Metrics().WAL.Files)
	db.files.mu.Lock()
	defer db.files.mu.Unlock()
	db.files.note.drop(flushed)
}

// logs returns those in the note, oldest first.
func (n *notingFS) logs() []string {
	names := slices.SortedFunc(maps.Keys(n.noted().Files), func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, logSuffix) })
}

func flushedOf(logs []string, needed int64) []string { return logs[:max(len(logs)-int(needed), 0)] }
