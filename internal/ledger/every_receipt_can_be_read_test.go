package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// The verifier reads 160 MiB of a state proof. The other seats are forged, since thousands of such enrolments would take minutes.
func TestNoPanelOutgrowsWhatTheVerifierReads(t *testing.T) {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Targets[0].Classes = strings.Fields("a b c d e f g h i j k l")
	spec.MinSubgroupRecords, spec.Groupings = 1, []*wire.Grouping{{Column: "site"}}
	for i := range 64 {
		spec.Groupings[0].Values = append(spec.Groupings[0].Values, fmt.Sprint(i))
	}
	c.Launch(spec, []uint64{1200})
	c.Pass(c.HospitalMotion("h1"))
	each := len(lt.Must(c.View().Enrolment("sepsis/test", "h0")).Anchors)

	for _, panel := range []struct {
		seats, featureBytes int
		fits                bool
	}{
		{988, 0, true},
		{160<<20/each + 1, 0, false},
		{64<<20/each + 1, ledger.MaxPanelFeatureBytes, false},
	} {
		c := c.Clone()
		lt.Forge(c, "panel/sepsis/test", func(p *wire.Panel) {
			p.Seats, p.FeatureBytes = slices.Repeat(p.Seats, panel.seats-1), uint64(panel.featureBytes)
		})
		err := ledger.Try(c.Store, c.At, c.Enrol("h1", "sepsis", 1200, 0))
		if (err == nil) != panel.fits || (err != nil && !strings.Contains(err.Error(), "receipts would be too large")) {
			_, size, err := receipt.PanelBytes(c.View().View, &wire.Tally{Panel: "sepsis/test", Proof: new(wire.ProofDue)})
			lt.Must(0, err)
			t.Errorf("with %d seats and %d MiB of enrolments, another got: %v", panel.seats, size>>20, err)
		}
	}

	spec.MinHospitals = uint32(160<<20/each + 1)
	if err := form.CheckSpec(spec); err == nil || !strings.Contains(err.Error(), "receipts would be too large") {
		t.Errorf("terms that need %d such hospitals got: %v", spec.MinHospitals, err)
	}
}
