package site

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/tallyboard/tallyboard/internal/eval/jpeg"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// ledgerSays returns the answer for a hospital that some published scores cover.
func ledgerSays(c *lt.Consortium, panel string, published ...uint64) bool {
	return lt.Must(mayHaveServedVersion1(panel, func(*wire.Query) (*ledger.View, error) { return c.View(), nil }, func() ([]uint64, error) { return published, nil }))
}

// F324.
func TestNoScoreAfterTheSwitchChangesWhichPixelsTheLedgerGives(t *testing.T) {
	c, panel, first := lt.Stored(1, "saved"), form.TestPanel("sepsis"), uint64(1)
	before := ledgerSays(c, panel)
	later := c.Migrate().Save("ada", "sepsis", "later")
	if !before || !ledgerSays(c, panel) || ledgerSays(c, form.FinalPanel("sepsis")) {
		t.Error("a pending submission of version 1 must count for its own panel, and for no other")
	}
	c.Collect(first)
	c.Publish(first)
	if !ledgerSays(c, panel, later, first) {
		t.Error("it no longer counts once it is published")
	}
	if ledgerSays(c, panel, later) {
		t.Error("a tally that began after the switch, as a latecomer's second score does, counts")
	}
}

// F324 and F380. No member could be asked here.
func TestPixelsThatAreKeptHoldAndThoseInDoubtMustBeStated(t *testing.T) {
	spec, panel := &wire.ChallengeSpec{Shape: []uint32{3, 224, 224}}, form.TestPanel("scans")
	folderOf := func(start string) string {
		folder := t.TempDir()
		lt.Must(0, os.CopyFS(folder, fstest.MapFS{"labels.csv": {Data: []byte("file,y\nscan,ill\n")}, "scan": {Data: []byte(start)}}))
		return folder
	}
	s, photos := &Site{Data: t.TempDir(), Trust: lt.Stored(1, "saved").Trust}, folderOf(jpeg.Signature)
	lt.Must(0, s.DoubtPixels(panel))
	if _, err := s.KeepsFirstPixels(t.Context(), panel, spec, photos); err == nil || !strings.Contains(err.Error(), "write true in it") {
		t.Errorf("in doubt, it says %v", err)
	}
	lt.Must(s.KeepsFirstPixels(t.Context(), panel, spec, folderOf("\x89PNG")))
	lt.Must((&Site{Data: s.Data, Trust: lt.New(4).Trust}).KeepsFirstPixels(t.Context(), panel, spec, photos))
	for stated, want := range map[string]bool{"true\r\n": true, "\ufefffalse\n": false} {
		lt.Must(0, errors.Join(os.WriteFile(filepath.Join(s.Data, "first-pixels", panel), []byte(stated), 0o600), s.DoubtPixels(panel)))
		if lt.Must(s.KeepsFirstPixels(t.Context(), panel, spec, photos)) != want {
			t.Errorf("%q does not hold", stated)
		}
	}
}
