package ledger_test

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// awayFromAScore returns a stage whose last hospital has just been left out of a score, and the time after which that one is gone.
func awayFromAScore() (*stage, time.Duration) {
	s := newStage(10, nil)
	number := s.saveWithout(10, 9)
	s.wait(time.Minute, s.sealed(number))
	s.PretendToPublish(number)
	return s, time.Duration(form.LastingMs(s.status(number).Spec)) * time.Millisecond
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
