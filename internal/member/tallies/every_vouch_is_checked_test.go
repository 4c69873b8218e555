package tallies_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A vouch says that a member has checked a report, and promise 18 that a false proof goes on record.
func TestABusyMemberTakesNoFalseProofOfInference(t *testing.T) {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost = wire.Inference_INFERENCE_REQUIRED, []*wire.Scale{{High: 100}}, 25e6
	c.Launch(spec, slices.Repeat([]uint64{10}, hospitals), "ada")
	r := rigOn(t, c)
	r.MakeBusy()
	for number := uint64(1); number <= 4; number++ { // once for each place in a rotation
		entry := lt.Must(prepare.InBins(spec, membertest.Model(float32(number)), nil))
		request := r.Request("ada", "sepsis", entry.File)
		r.Hold(request.Model)
		offer := &wire.OfferRef{Submission: request.Submission, Proof: entry.Due()}
		c.Accept(c.Vouches([]uint32{1, 2, 3}, &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
		r.CatchUp()

		report, _, _ := identity.Parse[wire.Report](c.Trust.ID, c.Report(number, 0))
		form := lt.Must(c.View().Form(c.Tally(number), "h0"))
		err := r.deliver(0, form.Blob(c.Key("h0"), report.Proved, []byte("no proof at all"), nil, nil))
		r.Await(fmt.Sprint("its word on tally ", number), func() bool {
			return len(r.vouched(number)) > 0 || ledger.HasAccused(r.progress(number), 0, wire.Role_ROLE_HOSPITAL, 0, c.Faulty())
		})
		if len(r.vouched(number)) > 0 {
			t.Errorf("on tally %d it vouched for a report whose proof of inference is the words \"no proof at all\", and answered %v", number, err)
		}
	}
}
