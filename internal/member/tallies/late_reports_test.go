package tallies_test

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The checks of one tally's large circuit hold the large room for as long as they overlap. A barred hospital
// can send the same late report without end, and nothing else would then get the room.
func TestOneHospitalsLateReportsOnALargeCircuitAreCheckedOneAtATime(t *testing.T) {
	const others = 19 // enough for a seal without the last
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 25_000_000
	c.Launch(spec, slices.Repeat([]uint64{10}, others+1), "ada")
	offer := &wire.OfferRef{
		Submission: c.Submission("ada", spec.Name, "model", ledger.Day(c.At.TimeMs)),
		Proof:      &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: spec.MaxProofCost, MostRecords: 100},
	}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	c.Accept(c.Vouches([]uint32{1, 2}, &wire.Vouch{FalseReports: []*wire.ReportRef{lt.MadeUp(1, others, "false")}})...)
	vouch := new(wire.Vouch)
	for seat := range uint32(others) {
		vouch.Reports = append(vouch.Reports, lt.MadeUp(1, seat, ""))
	}
	c.Accept(c.Vouches(c.Quorum(), vouch)...)
	if status := lt.Must(c.View().Status(c.Tally(1))); status.Tally.Seal == nil {
		t.Fatalf("the tally waits for %s: %s", status.WaitsFor, status.Held)
	}
	report, _, err := identity.Parse[wire.Report](c.Trust.ID, c.Report(1, others))
	lt.Must(0, err)
	report.Inference = []byte{1} // no check gets as far as this
	key := c.Key(lt.HospitalName(others))
	late := form.SignReport(c.Trust.ID, key, report)

	r, ended := stoppedRig(t, c), make(chan error, 2)
	r.Hold([]byte("model"))
	send := func() { ended <- r.TakeReport(t.Context(), key.Public(), late, nil) }
	isTurnedAway := func() bool {
		r.Await("a report's answer", func() bool { return len(ended) > 0 })
		return connect.CodeOf(<-ended) == connect.CodeResourceExhausted
	}
	// While the room is taken, no check can end.
	lt.Must(0, r.InLargeRoom(t.Context(), 1, func() error {
		go send()
		go send()
		if !isTurnedAway() {
			t.Fatal("neither report was turned away")
		}
		return nil
	}))
	if isTurnedAway() {
		t.Error("both were turned away")
	}
	send()
	if isTurnedAway() {
		t.Error("the next was turned away too")
	}
}

// Two barred hospitals could take turns, so that one of their checks is always under way.
func TestTwoHospitalsLateReportsShareNoTurnAtTheLargeRoom(t *testing.T) {
	const others = 38 // enough for a seal without the last two
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 25_000_000
	c.Launch(spec, slices.Repeat([]uint64{10}, others+2), "ada")
	offer := &wire.OfferRef{
		Submission: c.Submission("ada", spec.Name, "model", ledger.Day(c.At.TimeMs)),
		Proof:      &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: spec.MaxProofCost, MostRecords: 100},
	}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	c.Accept(c.Vouches([]uint32{1, 2}, &wire.Vouch{FalseReports: []*wire.ReportRef{lt.MadeUp(1, others, "false"), lt.MadeUp(1, others+1, "false")}})...)
	vouch := new(wire.Vouch)
	for seat := range uint32(others) {
		vouch.Reports = append(vouch.Reports, lt.MadeUp(1, seat, ""))
	}
	c.Accept(c.Vouches(c.Quorum(), vouch)...)
	if c.Tally(1).Seal == nil {
		t.Fatal("the tally is not sealed")
	}

	r, ended := stoppedRig(t, c), make(chan error, 2)
	r.Hold([]byte("model"))
	// While the room is taken, no check can end.
	lt.Must(0, r.InLargeRoom(t.Context(), 1, func() error {
		for _, seat := range []uint32{others, others + 1} {
			report, _, err := identity.Parse[wire.Report](c.Trust.ID, c.Report(1, seat))
			lt.Must(0, err)
			report.Inference = []byte{1} // no check gets as far as this
			key := c.Key(lt.HospitalName(seat))
			late := form.SignReport(c.Trust.ID, key, report)
			go func() { ended <- r.TakeReport(t.Context(), key.Public(), late, nil) }()
		}
		r.Await("a check to begin", func() bool { return r.UsersOfTheLargeModel() > 0 })
		time.Sleep(500 * time.Millisecond)
		if users := r.UsersOfTheLargeModel(); users != 1 {
			t.Errorf("%d late reports share a turn", users)
		}
		return nil
	}))
	r.Await("both answers", func() bool { return len(ended) == 2 })
	for range 2 {
		if err := <-ended; connect.CodeOf(err) == connect.CodeResourceExhausted {
			t.Errorf("one hospital's report turns another's away: %v", err)
		}
	}
}
