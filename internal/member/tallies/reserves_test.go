package tallies_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// newReserve returns a rig whose loops are not running yet, and a tally of which it is the reserve.
func newReserve(t *testing.T) (_ rig, number uint64) {
	t.Parallel()
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, hospitals), "ada")
	r := stoppedRig(t, c)
	for number == 0 || r.ReserveRank(number) < 0 {
		number = r.Save("ada", "sepsis", fmt.Sprint("model", number))
	}
	r.CatchUp()
	return r, number
}

// deliverAll sends one report for each seat while some other members vouch for them, and waits for the answers.
func (r rig) deliverAll(number uint64, report func(number uint64, seat uint32) []byte, vouchers ...uint32) (verdicts []error) {
	vouch, answers := new(wire.Vouch), make(chan error, hospitals)
	for seat := range uint32(hospitals) {
		blob := report(number, seat)
		vouch.Reports = append(vouch.Reports, r.Keep(number, seat, blob))
		go func() { answers <- r.deliver(seat, blob) }()
	}
	r.Consortium.Accept(r.Vouches(vouchers, vouch)...)
	r.Await("the answers", func() bool { return len(answers) == hospitals })
	for range hospitals {
		verdicts = append(verdicts, <-answers)
	}
	return verdicts
}

func TestEachMemberIsEachReserveOfOneTallyInTwelve(t *testing.T) {
	r, ranks := rigOn(t, lt.New(12)), []int(nil)
	for number := range uint64(12) {
		ranks = append(ranks, max(r.ReserveRank(100+number), -1))
	}
	slices.Sort(ranks)
	if !slices.Equal(ranks[8:], []int{-1, 0, 1, 2}) {
		t.Errorf("its ranks are %v", ranks)
	}
}

func TestAReserveCountsOnNoMemberThatHasFallenBehind(t *testing.T) {
	r, number := newReserve(t)
	old := &wire.SignedCheckpoint{Checkpoint: r.At, Signature: checkpoint.Sign(r.Consortium.Member(1), r.At)}
	for range 10 {
		r.Block()
	}
	r.CatchUp()
	if r.ReserveRank(number) != 0 {
		t.Fatal("it is no reserve while all keep up")
	}
	r.Worker.Replica.Endorsed(1, old)
	if rank := r.ReserveRank(number); rank >= 0 {
		t.Errorf("with a peer ten blocks behind, it is reserve %d", rank)
	}
}

func TestAStarvedReserveKeepsWhatCountsWithNoCheckAndNoVouch(t *testing.T) {
	r, number := newReserve(t)
	r.Starve()
	r.Go(r.Worker.Run) // and no verifier
	for _, verdict := range r.deliverAll(number, r.Report, 1, 2, 3) {
		lt.Must(0, verdict)
	}
	for _, hash := range r.Tally(number).Seal.Reports {
		if !r.Worker.Blobs.Holds(blobs.Evidence(r.Tally(number).Id, hash)) {
			t.Error("it has acknowledged a report that it does not hold")
		}
	}
	if r.HasVouchedForAReport(number) || len(r.sharesSent()) > 0 {
		t.Error("it has vouched or shared without a check")
	}

	// The others give no share, so it must make its own after all.
	r.Go(r.Worker.RunVerifiers)
	r.decryptWith(number, 1, 2)
}

func TestAReserveTakesThePlaceOfAMemberThatIsDown(t *testing.T) {
	for _, isStarved := range []bool{false, true} {
		t.Run(fmt.Sprint("starved ", isStarved), func(t *testing.T) {
			if isStarved && testing.Short() {
				t.Skip("it waits for the reserve's patience")
			}
			r, number := newReserve(t)
			if isStarved {
				r.Starve()
			}
			r.start()
			for _, verdict := range r.deliverAll(number, r.Report, 1, 2) {
				lt.Must(0, verdict)
			}
			r.Await("the seal", func() bool { return r.Tally(number).Seal != nil })
			r.decryptWith(number, 1, 2)
		})
	}
}

func TestAReserveRefusesAFalseReportThatALiarVouchesFor(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for the longest that a reserve stands by")
	}
	r, number := newReserve(t)
	r.Starve()
	r.start()
	for _, verdict := range r.deliverAll(number, r.FalseReport, 1) {
		if wire.ReasonOf(verdict) != wire.Reason_REASON_BAD_PROOF {
			t.Errorf("a false report gives %v", verdict)
		}
	}
	r.Await("its accusation", func() bool { return r.accuses(number, wire.Role_ROLE_HOSPITAL, 0) })
}

// The others have sealed false reports, as only more than f liars could.
func TestAReserveSharesNothingThatItHasKeptUnchecked(t *testing.T) {
	r, bad := newReserve(t)
	r.Starve()
	r.start()
	r.deliverAll(bad, r.FalseReport, 1, 2, 3)
	good := bad
	for good == bad || r.ReserveRank(good) < 0 {
		good = r.Save("ada", "sepsis", fmt.Sprint("later", good))
	}
	r.CatchUp()
	r.deliverAll(good, r.Report, 1, 2, 3)
	r.decryptWith(good, 1, 2)
	for _, signed := range r.sharesSent() {
		if lt.Must(wire.Decode[wire.Share](signed.Payload)).Tally == bad || ledger.HasClaimed(r.progress(bad), 0) {
			t.Error("it shared a sum of false reports")
		}
	}
}
