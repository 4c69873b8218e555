package ledger_test

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// awayFromAScore returns a stage whose last hospital has just been left out of a score, and the time after which that one is gone.
func awayFromAScore() (*stage, time.Duration) {
	s := newStage(10, nil)
	number := s.saveWithout(10, 9)
	s.wait(time.Minute, s.sealed(number))
	s.PretendToPublish(number)
	return s, time.Duration(ledger.LastingMs(s.status(number).Spec)) * time.Millisecond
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
