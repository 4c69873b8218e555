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
		lt.Must(0, k.discardUnsaved(t.Context()))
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

func TestOnlyColumnsThatCanNeverBeEnrolledAreDiscarded(t *testing.T) {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 1
	c.Launch(spec, slices.Repeat([]uint64{10}, 5), "ada")
	// The test consortium names made-up columns by the hash of the commitment.
	enrolled := string(lt.Must(c.View().Enrolment(ledger.TestPanel("sepsis"), "h0")).Commitment)
	today := ledger.Day(c.At.TimeMs)

	k := newConsortium(t, c).keepers[0]
	catchUp := k.catchUp

	lt.Must(0, k.put(k.evidence, wire.Hash([]byte("report")), []byte("report")))
	for columns, days := range map[string][]uint32{enrolled: {today}, "lapsed": {today}, "uploaded again": {today + 1, today}} {
		for _, day := range days {
			lt.Must(0, k.PutUploaded([]byte(columns), day))
		}
	}
	all := []string{"report", enrolled, "uploaded again", "lapsed"}
	for day := range 3 {
		c.BlockAt(ledger.DayEnd(today+uint32(day)).UnixMilli()-1, 0)
		catchUp()
		lt.Must(0, k.discardUnenrolled())
		for i, blob := range all {
			hash := Hash(wire.Hash([]byte(blob)))
			if _, err := k.evidence.Get(hash, hash); (err == nil) != (i < len(all)-day) {
				t.Errorf("on day %d, reading %q gives %v", day, blob, err)
			}
		}
	}
	if left := lt.Must(k.uploads.Packs()); len(left) != 1 {
		t.Errorf("the days of %d columns are left", len(left))
	}
}
