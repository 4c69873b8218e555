package blobs

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestOnlyModelsThatCanNeverBeSavedAreDiscarded(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 5), "ada")
	c.Save("ada", "sepsis", "saved")
	today := ledger.Day(c.At.TimeMs)

	k := newConsortium(t, c).keepers[0]
	catchUp := k.catchUp

	lt.Must(0, k.put(k.models, wire.Hash([]byte("fetched")), []byte("fetched")))
	for model, days := range map[string][]uint32{"saved": {today}, "lapsed": {today}, "sent again": {today + 1, today}} {
		for _, day := range days {
			lt.Must(0, k.PutOffered(&wire.Submission{Model: wire.Hash([]byte(model)), Day: day}, []byte(model)))
		}
	}
	for day, want := range [][]string{{"fetched", "saved", "sent again", "lapsed"}, {"fetched", "saved", "sent again"}, {"fetched", "saved"}} {
		c.BlockAt(ledger.DayEnd(today+uint32(day)).UnixMilli()-1, 0)
		catchUp()
		lt.Must(0, k.discard(t.Context()))
		for _, model := range want {
			if _, err := k.models.Get(Hash(wire.Hash([]byte(model))), Hash(wire.Hash([]byte(model)))); err != nil {
				t.Errorf("on day %d, the model that was %s: %v", day, model, err)
			}
		}
		if packs := lt.Must(k.models.Packs()); len(packs) != len(want) {
			t.Errorf("on day %d there are %d models, and should be only %q", day, len(packs), want)
		}
	}
}
