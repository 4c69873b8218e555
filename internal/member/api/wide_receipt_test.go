package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// The ledger admits a panel whose feature commitments are larger than the strangers' whole pool of memory.
// "receipt" and "audit" have no key, so they are strangers.
func TestAnIdleMemberServesTheReceiptOfTheWidestPanel(t *testing.T) {
	const hospitals = 600
	c := lt.New(4)
	spec := c.Spec("genes")
	spec.Features = nil
	for i := range 3000 {
		spec.Features = append(spec.Features, fmt.Sprint("x", i))
	}
	spec.Inference, spec.MaxProofCost = wire.Inference_INFERENCE_REQUIRED, 25_000_000
	spec.Scales = slices.Repeat([]*wire.Scale{{Low: -8_000_000, High: 8_000_000, Decimals: 3}}, len(spec.Features))
	c.Launch(spec, slices.Repeat([]uint64{32_000}, hospitals), "ada")
	offer := &wire.OfferRef{Submission: c.Submission("ada", spec.Name, "model", ledger.Day(c.At.TimeMs)), Proof: &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: 1, MostRecords: 1 << 20}}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	vouch := new(wire.Vouch)
	for seat := range uint32(hospitals) {
		report, _, err := identity.Parse[wire.Report](c.Trust.ID, c.Report(1, seat))
		lt.Must(0, err)
		report.Inference = []byte{1} // nothing here checks it
		vouch.Reports = append(vouch.Reports, c.Keep(1, seat, form.SignReport(c.Trust.ID, c.Key(lt.HospitalName(seat)), report)))
	}
	c.Accept(c.Vouches(c.Quorum(), vouch)...)
	c.Publish(1)
	size := len(c.Receipt(1).StateProof.Proof)
	if size < 80<<20 {
		t.Fatalf("the state proof has only %d bytes", size)
	}

	l := rigOn(t, c).dial(nil)
	api := wireconnect.NewPublicServiceClient(l, l.URL, link.Calling(link.MaxResponse))
	blob, err := api.GetReceipt(t.Context(), &wire.ReceiptRequest{Tally: 1, WithoutReports: true})
	if len(blob.GetData()) < size {
		t.Errorf("with a state proof of %d MB, it sends %d bytes: %v", size/1e6, len(blob.GetData()), err)
	}
}

// An ordinary turn is outside the capacity, and there are up to four. On a panel of 988, this proof would have 50 MiB.
func TestAProofThatIsWideForItsAnchorsIsBuiltInTheLargeRoom(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.ManySubgroupsSpec("regions"), slices.Repeat([]uint64{7560}, 80), "ada")
	c.Pretend("ada", "regions", "model")
	d := new(Download)
	r := rigOn(t, c)
	d.keeper = r.server.Blobs
	lt.Must(publicAPI{r.server}.proveScore(t.Context(), &wire.ReceiptRequest{Tally: 1}, d))
	if d.size <= wideProofBytes || d.spooled != d.size {
		t.Errorf("of a proof of %d bytes, %d went through the large room to a scratch file", d.size, d.spooled)
	}
}

// Beside a large admission and a flood, a pool may have only a few megabytes.
func TestAWideReceiptNeedsNoMemoryForItsScratchFile(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.ManySubgroupsSpec("regions"), slices.Repeat([]uint64{7560}, 80), "ada")
	c.Pretend("ada", "regions", "model")
	r, owner := rigOn(t, c), fair.Owner{link.Strangers}
	a := &account{owner: owner, canStream: true, claim: fair.NewPool(1<<20).Claim(owner, 0, func() {}), scratch: r.server.limits.scratch}
	ctx := context.WithValue(t.Context(), accountKey{}, a)
	if _, err := deliver[wire.Blob](ctx, &Download{size: 100 << 20, spooled: 100 << 20}); err != nil {
		t.Error(err)
	}
	_, err := publicAPI{r.server}.GetReceipt(ctx, &wire.ReceiptRequest{Tally: 1, WithoutReports: true})
	// The score is made up, so the call gets as far as its shares.
	if held := a.scratch.Held(owner); !strings.Contains(fmt.Sprint(err), "the shares of tally 1") || held <= wideProofBytes {
		t.Errorf("it is charged for %d bytes of the disk: %v", held, err)
	}
}
