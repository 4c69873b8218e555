package tallies_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// falseInItsRemainder returns a report that passes every part of its check but the one that is put off.
func (r provingRig) falseInItsRemainder(seat uint32) []byte {
	name := lt.HospitalName(seat)
	report, author, _ := form.ParseReport(r.Trust.ID, r.proved(seat, true))
	report.Inference[len(report.Inference)-group.ScalarSize] ^= 1
	form := lt.Must(r.View().Form(r.Tally(r.number), name))
	features := lt.Must(proving.Features(form, r.sets[seat].FeatureCommitments()))
	verdicts, left := proving.Begin([]proving.Sent{{Form: form, Model: r.model, Features: features, Report: report, Row: lt.Must(form.Sent(report, author))}})
	if verdicts[0].Inference != nil || left.Holds() {
		r.t.Fatalf("the flaw is not in the remainder: %v", verdicts[0].Inference)
	}
	return form.Blob(r.Key(name), report.Proved, report.Inference, nil, nil)
}

func TestAFalseRemainderGetsNoVouchAndSpoilsNoOtherReport(t *testing.T) {
	r := newProvingRig(t)
	var good [][]byte
	for seat := range uint32(hospitals) {
		good = append(good, r.proved(seat, true))
	}
	var sending sync.WaitGroup
	for seat, report := range append([][]byte{r.falseInItsRemainder(0)}, good[1:]...) {
		sending.Go(func() {
			if err := r.deliver(uint32(seat), report); (seat == 0 && wire.ReasonOf(err) != wire.Reason_REASON_BAD_PROOF) || (seat != 0 && err != nil) {
				t.Errorf("seat %d gets %v", seat, err)
			}
		})
	}
	sending.Wait()
	lt.Must(0, r.deliver(0, good[0]))
	r.Await("its accusation and its vouches", func() bool {
		return r.accuses(r.number, wire.Role_ROLE_HOSPITAL, 0) && len(r.vouched(r.number)) == hospitals
	})
	if !slices.EqualFunc(r.vouched(r.number), good, func(hash, report []byte) bool { return bytes.Equal(hash, wire.Hash(report)) }) {
		t.Error("it vouched for the false report")
	}
	if n := len(r.progress(r.number).Accusations); n != 1 {
		t.Errorf("it accused %d hospitals", n)
	}

	// The false report was summed before its remainder was checked.
	vouch := new(wire.Vouch)
	for seat, report := range good {
		vouch.Reports = append(vouch.Reports, r.Keep(r.number, uint32(seat), report))
	}
	r.Consortium.Accept(r.Vouches([]uint32{1, 2}, vouch)...)
	r.CatchUp()
	r.decryptWith(r.number, 1, 2)
}

func TestASealLeavesOutAFalseReportThatWaitsForItsGroup(t *testing.T) {
	r := newProvingRig(t)
	vouch, bad := new(wire.Vouch), r.falseInItsRemainder(0)
	for seat := range uint32(hospitals) {
		report := r.proved(seat, true)
		r.Hold(report)
		vouch.Reports = append(vouch.Reports, r.Keep(r.number, seat, report))
	}
	r.NoteSending(lt.HospitalName(1))
	verdict := make(chan error, 1)
	go func() { verdict <- r.deliver(0, bad) }()
	r.Await("it to be summed", func() bool { return r.HasSummed(r.number) || len(verdict) > 0 })
	r.Consortium.Accept(r.Vouches([]uint32{1, 2, 3}, vouch)...)
	r.CatchUp()
	r.decryptWith(r.number, 1, 2)
	if err := <-verdict; wire.ReasonOf(err) != wire.Reason_REASON_BAD_PROOF {
		t.Errorf("the false report gets %v", err)
	}
}

// P662: the doubt of the first check outlived a second that the seal had made moot.
func TestAReportInDoubtIsKeptIfASealNamesItMeanwhile(t *testing.T) {
	r := stoppedProvingRig(t)
	r.Go(r.RunRowVerifier, r.Worker.Run)
	vouch, verdicts, bad := new(wire.Vouch), make(chan error, hospitals), r.falseInItsRemainder(0)
	go func() { _ = r.deliver(0, bad) }()
	for seat := range uint32(hospitals) {
		report := r.proved(seat, true)
		vouch.Reports = append(vouch.Reports, r.Keep(r.number, seat, report))
		if seat == 0 {
			r.Hold(report)
		} else {
			go func() { verdicts <- r.deliver(seat, report) }()
		}
	}
	allWait := func() bool { return r.WaitingInferences() == hospitals }
	r.Await("the first checks", allWait)
	r.Await("those to be due", r.CheckDueInferences)
	r.Await("the second checks", allWait)
	r.Consortium.Accept(r.Vouches([]uint32{1, 2, 3}, vouch)...)
	r.CatchUp()
	for range hospitals - 1 {
		if err := <-verdicts; err != nil {
			t.Errorf("a sealed report gets %v", err)
		}
	}
	if r.HasVouchedForAReport(r.number) {
		t.Error("it vouched for a report whose proof of inference it had not checked")
	}
}
