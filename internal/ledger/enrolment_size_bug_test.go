package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The size of feature commitments halves whenever pages double, so a search for the largest set that fits says nothing of smaller ones.
func TestASetThatPassesTheCheckOfItsSizeCanEnrol(t *testing.T) {
	if bugtest.StillOpen(t, "S15") {
		return
	}
	c := ledgertest.New(4)
	spec := provingSpec(c, "wide", wire.Inference_INFERENCE_PROVABLE)
	spec.Features = nil
	for i := range 1500 {
		spec.Features = append(spec.Features, fmt.Sprint("x", i))
	}
	spec.Scales = slices.Repeat([]*wire.Scale{{Low: -8_000_000, High: 8_000_000, Decimals: 3}}, len(spec.Features)) // the default
	c.Pass(ledgertest.ChallengeMotion(spec), c.HospitalMotion("h0"), c.HospitalMotion("h1"))
	for hospital, records := range map[string]uint64{"h0": 120_000, "h1": 160_000} {
		if ledger.CheckSetSize(ledger.TestPanel(spec.Name), spec, records) != nil {
			continue
		}
		entry := c.Enrol(hospital, spec.Name, records, 0)
		if err := c.Block(entry).Verdicts[0]; err != nil {
			t.Errorf("a set of %d records is within the limit, and its entry of %d bytes is refused: %v", records, len(entry), err)
		}
	}
}
