package history

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/tallyboard/tallyboard/internal/hospital/site"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The names are written out, since data folders of versions 1 to 3 hold them.
func TestStoredMarksKeepAChallengeRetiredUnlessVersion3HadRejoinedIt(t *testing.T) {
	m := &Memory{site: &site.Site{Data: t.TempDir()}}
	text := func(s string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(s)} }
	lt.Must(0, os.CopyFS(m.site.Data, fstest.MapFS{
		"retired/old": {}, "forked/lost": {},
		"retired/waiting": {}, "undone/waiting": text("18446744073709551615"),
		"retired/again": {}, "undone/again": text("7"), "forked/again": {},
		"retired/unasked": {}, "undone/unasked": text("7"), "left/unasked": text("1799559990"),
		"retired/rejoined": {}, "undone/rejoined": text("7"), "left/rejoined": text("0"),
	}))
	for _, name := range []string{"old", "lost", "waiting", "again", "unasked", "rejoined", "new"} {
		if got := m.IsRetired(name); got != (name != "new" && name != "rejoined") {
			t.Errorf("%s is retired: %t", name, got)
		}
		lt.Must(0, m.Rejoin(name, 9))
		if m.IsRetired(name) {
			t.Errorf("%s cannot be rejoined", name)
		}
		lt.Must(0, m.Retire(name))
		if !m.IsRetired(name) {
			t.Errorf("%s cannot be retired again", name)
		}
	}
}

// S310. The hospital reported from a disk that it has lost, and has served nothing from this one.
func TestAForkRetiresWhatWasReportedOnBeforeTheFolderWasUsed(t *testing.T) {
	m := &Memory{site: &site.Site{Data: t.TempDir()}}
	m.keptSeen = filepath.Join(m.site.Data, "seen")
	record := &wire.Hospital{Duties: []*wire.Duty{{Panel: "scored/test", Delivered: 7}, {Panel: "owed/training", Owed: []uint64{8}}, {Panel: "new/test"}}}
	if err := errors.Join(m.noteEarlier(record), m.retireAfterFork()); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"scored", "owed", "new"} {
		if got := m.IsRetired(name); got != (name != "new") {
			t.Errorf("%s is retired: %t", name, got)
		}
	}
}
