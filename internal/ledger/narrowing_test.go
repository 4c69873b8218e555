package ledger_test

import (
	"slices"
	"testing"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// These hold any fix for S1000 to what its first one broke.

// savedStudy has one pending score of twelve, on so many hospitals.
func savedStudy(hospitals int) (*stage, uint64) {
	s := &stage{Consortium: lt.New(4)}
	terms := s.Spec("sepsis")
	terms.Noise = &wire.Noise{Budget: 1e9, Delta: 1e-6, Teams: 4, ScoresPerTeam: 3, Study: true}
	s.Launch(terms, slices.Repeat([]uint64{100}, hospitals), "ada")
	return s, s.save("ada")
}

func TestARecoveryTakesNoReportThatAStudyAskedForInLostBlocks(t *testing.T) {
	s, number := savedStudy(20)
	backup := &stage{Consortium: s.Clone()}
	s.report(number, firstSeats(5)...)
	s.wait(15*time.Second, nil, firstSeats(5)...)
	for s.Tally(number).Seal == nil {
		s.report(number, firstSeats(20)...)
	}
	lost, again := s.Tally(number), new(wire.Vouch)
	for _, seat := range firstSeats(19) {
		ref := lt.MadeUp(number, seat, "")
		ref.NoiseWidth, ref.AskedAgain = lost.NoiseWidth, lost.AskedAgain
		again.Reports = append(again.Reports, ref)
	}
	backup.RecoveredAt = backup.At.Height + 1
	backup.Block()
	backup.Block(backup.Vouches(backup.Quorum(), again)...)
	backup.wait(15*time.Second, backup.sealed(number))
	if seal := backup.Tally(number).Seal; seal != nil {
		t.Errorf("the same reports are summed over %v and over %v", lost.Seal.Cohort, seal.Cohort)
	}
}

func TestHospitalsThatReturnInPairsDoNotHoldAStudy(t *testing.T) {
	s, number := savedStudy(30)
	for present := uint32(5); present < 30 && s.Tally(number).Seal == nil; present += 2 {
		s.report(number, firstSeats(present)...)
		s.wait(15*time.Second, nil, firstSeats(present)...)
	}
	if score := s.Tally(number); score.Seal == nil || score.AskedAgain > 2 {
		t.Errorf("it was narrowed %d times, and its seal is %v", score.AskedAgain, score.Seal)
	}
}
