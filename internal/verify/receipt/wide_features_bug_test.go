package receipt_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// The state proof holds every hospital's feature commitments, and the verifier reads at most 64 MiB of it.
// This is 2 million records at 988 hospitals, with 3,000 features on the default scale.
func TestAnHonestReceiptOfAWidePanelWithManyFeaturesIsValid(t *testing.T) {
	if bugtest.StillOpen(t, "W26") {
		return
	}
	const hospitals = 988
	c := lt.New(4)
	spec := c.Spec("genes")
	spec.Features = nil
	for i := range 3000 {
		spec.Features = append(spec.Features, fmt.Sprint("x", i))
	}
	spec.Inference, spec.MaxProofCost = wire.Inference_INFERENCE_REQUIRED, 25_000_000
	spec.Scales = slices.Repeat([]*wire.Scale{{Low: -8_000_000, High: 8_000_000, Decimals: 3}}, len(spec.Features))
	c.Launch(spec, slices.Repeat([]uint64{2024}, hospitals), "ada")
	offer := &wire.OfferRef{Submission: c.Submission("ada", spec.Name, "a", ledger.Day(c.At.TimeMs)), Proof: &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: 1, MostRecords: 1 << 20}}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)

	// Without the model's file, the verifier only sees that a proof of inference is there.
	vouch := new(wire.Vouch)
	for seat := range uint32(hospitals) {
		report, _, err := identity.Parse[wire.Report](c.Trust.ID, c.Report(1, seat))
		lt.Must(0, err)
		report.Inference = []byte{1}
		vouch.Reports = append(vouch.Reports, c.Keep(1, seat, wire.Encode(c.Key(lt.HospitalName(seat)).Sign(c.Trust.ID, report))))
	}
	c.Accept(c.Vouches(c.Quorum(), vouch)...)
	c.Publish(1)

	whole := c.Receipt(1)
	if _, err := receipt.NewVerifier(c.Trust).Verify(wire.Encode(whole)); err != nil {
		t.Errorf("with a state proof of %d MB: %v", len(whole.StateProof.Proof)/1e6, err)
	}
}
