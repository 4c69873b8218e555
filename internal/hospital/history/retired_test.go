package history

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The names are written out, since data folders of version 1 hold them.
func TestStoredMarksKeepAChallengeRetired(t *testing.T) {
	m := &Memory{site: new(site.Site)}
	m.site.Data = t.TempDir()
	if err := os.CopyFS(m.site.Data, fstest.MapFS{"retired/old": {}, "forked/lost": {}}); err != nil {
		t.Fatal(err)
	}
	listed := []settings.Listing{{Challenge: "old"}, {Challenge: "lost", Revived: true}, {Challenge: "new"}}
	for _, l := range listed {
		if got := m.IsRetired(l, listed); got != (l.Challenge != "new") {
			t.Errorf("%s is retired: %t", l.Challenge, got)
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
		if got := m.IsRetired(settings.Listing{Challenge: name}, nil); got != (name != "new") {
			t.Errorf("%s is retired: %t", name, got)
		}
	}
}
