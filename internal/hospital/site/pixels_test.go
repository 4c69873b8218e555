package site

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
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

// F324.
func TestTheFirstAnswerAboutPixelsIsKept(t *testing.T) {
	for _, first := range []bool{true, false} {
		path := filepath.Join(t.TempDir(), "scans", "test")
		if _, err := decideOnce(path, func() (bool, error) { return !first, errors.New("no member answers") }); err == nil {
			t.Error("it decided without the ledger")
		}
		for _, answer := range []bool{first, !first} {
			if lt.Must(decideOnce(path, func() (bool, error) { return answer, nil })) != first {
				t.Errorf("the answer %t was not kept", first)
			}
		}
	}
}

func TestALostFolderChangesNoPixelsOfASetFirstScoredDuringTheUpgrade(t *testing.T) {
	if bugtest.StillOpen(t, "F380") {
		return
	}
	c, panel := lt.Stored(1, "saved"), form.TestPanel("sepsis")
	atTheUpgrade := ledgerSays(c, panel)
	c.Migrate().Pass(lt.SetAsideMotion(c.Tally(1).Id, wire.Grounds_GROUNDS_REQUESTED))
	if ledgerSays(c, panel) != atTheUpgrade {
		t.Error("an empty data folder gets another answer")
	}
}
