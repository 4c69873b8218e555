package history

import (
	"os"
	"testing"
	"testing/fstest"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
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
