package ledger_test

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// awayFromAScore returns a stage whose last hospital has just been found absent from a score, and the time after which that one is gone.
func awayFromAScore() (*stage, time.Duration) {
	s := newStage(10, nil)
	number := s.saveWithout(10, 9)
	s.wait(time.Minute, func() bool { return s.isAbsent(9, "sepsis/test") })
	return s, time.Duration(form.PatienceMs(s.status(number).Spec)) * time.Millisecond
}

func (s *stage) hasGone() bool { return len(lt.Must(s.View().Panel("sepsis/test")).Gone) > 0 }

// F441.
func TestAnOutageOfTheLedgerMakesNoHospitalGone(t *testing.T) {
	s, lasting := awayFromAScore()
	s.BlockAt(s.At.TimeMs+time.Hour.Milliseconds(), s.NextProposer())
	if waited := s.wait(2*lasting, s.hasGone); waited < lasting*8/10 || waited > lasting {
		t.Errorf("it is gone after the ledger has run for %v, and an absence may last %v", waited, lasting)
	}
	s.BlockAt(s.At.TimeMs+time.Hour.Milliseconds(), s.NextProposer())
	if !s.hasGone() {
		t.Error("a second outage has brought it back")
	}
}

// The only blocks are those for which members wake the ledger, each a little late.
func TestAHospitalIsGoneInTimeOnAQuietLedger(t *testing.T) {
	s, lasting := awayFromAScore()
	beganMs := s.At.TimeMs
	for !s.hasGone() {
		s.Accept(s.Tick(0))
		s.BlockAt(lt.Must(s.View().Agenda()).RollCalls[0].DueMs+100, s.NextProposer())
	}
	if waited := time.Duration(s.At.TimeMs-beganMs) * time.Millisecond; waited < lasting-time.Second || waited > lasting+2*time.Second {
		t.Errorf("it is gone after %v, and an absence may last %v", waited, lasting)
	}
}

// F430. A hospital that has left goes on posting its memo, which is a sign of life.
func TestAHospitalThatHasRetiredAChallengeIsNotWaitedForAndIsGone(t *testing.T) {
	s, lasting := awayFromAScore()
	say := func(retired ...string) {
		working := &wire.Working{SeenHeight: s.At.Height, Memo: make([]byte, ledger.MemoBytes), Retired: retired}
		s.Accept(s.Entry("h9", &wire.Entry{Step: &wire.Entry_Working{Working: working}}))
	}
	for range 2 {
		say("sepsis")
		s.Rest(lasting.Milliseconds() * 6 / 10)
	}
	say("sepsis")
	if number := s.saveWithout(10, 9); !s.hasGone() || !s.sealed(number)() {
		t.Errorf("it is gone: %t; a score goes on without it: %t", s.hasGone(), s.sealed(number)())
	}
	s.serve(nil, firstSeats(9)...)
	say()
	number := s.saveWithout(10, 9)
	if s.hasGone() || s.sealed(number)() {
		t.Errorf("once it is back, it is gone: %t; a score goes on without it: %t", s.hasGone(), s.sealed(number)())
	}
	say("sepsis")
	if !s.sealed(number)() {
		t.Error("a score still waits after it has left again")
	}
}

// Each of twelve restarts outlasts three scores. Two hospitals then stay away for good.
func TestBriefAbsencesLeaveThePatchesForOneThatLasts(t *testing.T) {
	s := newStage(20, nil)
	scoreWithout := func(away ...uint32) *wire.Seal {
		number := s.save([]string{"ada", "bob"}[s.models%2])
		s.report(number, firstSeats(20, away...)...)
		s.wait(time.Minute, s.sealed(number))
		s.serve(nil, firstSeats(20, away...)...)
		return s.Tally(number).Seal
	}
	for restart := range uint32(12) {
		seat := restart * 7 % 20
		for range 3 {
			scoreWithout(seat)
		}
		s.Accept(s.Working(lt.HospitalName(seat)))
		s.serve(nil, firstSeats(20)...)
	}
	if patches := lt.Must(s.View().Panel("sepsis/test")).Patches; len(patches) > 0 {
		t.Errorf("the restarts took the patches %v", patches)
	}
	cells := lt.Must(s.View().Panel("sepsis/test")).Cells
	gone := []uint32{cells[0].Seats[0], cells[1].Seats[0]}
	brief := scoreWithout(gone...).Cohort
	s.Rest((6 * time.Minute).Milliseconds())
	s.serve(nil, firstSeats(20, gone...)...)
	if lasting := scoreWithout(gone...).Cohort; len(brief) != 10 || len(lasting) != 15 {
		t.Errorf("without two hospitals a score covers %d at first, and %d once they are gone", len(brief), len(lasting))
	}
}

func TestByDefaultAHospitalIsGoneAfterSixHours(t *testing.T) {
	s := newStage(10, func(spec *wire.ChallengeSpec) { spec.PatienceMs = 0 })
	s.wait(time.Minute, s.sealed(s.saveWithout(10, 9)))
	s.Rest((6*time.Hour - time.Minute).Milliseconds())
	early := s.hasGone()
	s.Rest(time.Minute.Milliseconds())
	if early || !s.hasGone() {
		t.Errorf("a minute before six hours it is gone: %t; and then: %t", early, s.hasGone())
	}
}
