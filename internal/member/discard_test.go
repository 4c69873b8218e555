package member

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestOnlyModelsThatCanNeverBeSavedAreDiscarded(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 5), "ada")
	c.Save("ada", "sepsis", "saved")
	today := ledger.Day(c.At.TimeMs)

	m, catchUp := replicaOf(t, c)
	m.models = lt.Must(blobs.Open(t.TempDir()))
	defer m.models.Close()

	lt.Must(0, m.put(m.models, wire.Hash([]byte("fetched")), []byte("fetched")))
	for model, days := range map[string][]uint32{"saved": {today}, "lapsed": {today}, "sent again": {today + 1, today}} {
		for _, day := range days {
			lt.Must(0, m.keepOffered(&wire.Submission{Model: wire.Hash([]byte(model)), Day: day}, []byte(model)))
		}
	}
	for day, want := range [][]string{{"fetched", "saved", "sent again", "lapsed"}, {"fetched", "saved", "sent again"}, {"fetched", "saved"}} {
		c.BlockAt(ledger.DayEnd(today+uint32(day)).UnixMilli()-1, 0)
		catchUp()
		lt.Must(0, m.discardUnsaved(t.Context()))
		for _, model := range want {
			if _, err := m.models.Get(blobs.Hash(wire.Hash([]byte(model))), blobs.Hash(wire.Hash([]byte(model)))); err != nil {
				t.Errorf("on day %d, the model that was %s: %v", day, model, err)
			}
		}
		if packs := lt.Must(m.models.Packs()); len(packs) != len(want) {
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

	m, catchUp := replicaOf(t, c)
	m.evidence, m.uploads = lt.Must(blobs.Open(t.TempDir())), lt.Must(blobs.Open(t.TempDir()))
	defer m.evidence.Close()
	defer m.uploads.Close()

	lt.Must(0, m.put(m.evidence, wire.Hash([]byte("report")), []byte("report")))
	for columns, days := range map[string][]uint32{enrolled: {today}, "lapsed": {today}, "uploaded again": {today + 1, today}} {
		for _, day := range days {
			lt.Must(0, m.keepUploaded([]byte(columns), day))
		}
	}
	all := []string{"report", enrolled, "uploaded again", "lapsed"}
	for day := range 3 {
		c.BlockAt(ledger.DayEnd(today+uint32(day)).UnixMilli()-1, 0)
		catchUp()
		lt.Must(0, m.discardUnenrolled())
		for i, blob := range all {
			hash := blobs.Hash(wire.Hash([]byte(blob)))
			if _, err := m.evidence.Get(hash, hash); (err == nil) != (i < len(all)-day) {
				t.Errorf("on day %d, reading %q gives %v", day, blob, err)
			}
		}
	}
	if left := lt.Must(m.uploads.Packs()); len(left) != 1 {
		t.Errorf("the days of %d columns are left", len(left))
	}
}
