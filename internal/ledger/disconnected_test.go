package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// disconnect has some members say that these hospitals' streams have ended.
func (s *stage) disconnect(members []uint32, seats ...uint32) {
	word := &wire.Unreachable{SeenHeight: s.At.Height, Disconnected: true}
	for _, seat := range seats {
		word.Hospitals = append(word.Hospitals, lt.HospitalName(seat))
	}
	s.Block(lt.Each(members, func(member uint32) []byte {
		return s.Entry(lt.MemberName(member), &wire.Entry{Step: &wire.Entry_Unreachable{Unreachable: word}})
	})...)
}

func TestAScorePassesOverADisconnectedHospitalOnlyIfItIsRankedWithoutIt(t *testing.T) {
	quorum := []uint32{0, 1, 2}
	for name, c := range map[string]struct {
		hospitals     uint32
		members, gone []uint32
		speaks        bool
		atOnce        bool
	}{
		"one of 60":                 {60, quorum, []uint32{7}, false, true},
		"a tenth of 60":             {60, quorum, firstSeats(6), false, true},
		"more than the tolerance":   {60, quorum, firstSeats(7), false, false},
		"a panel with no tolerance": {50, quorum, []uint32{7}, false, false},
		"fewer than a quorum":       {60, []uint32{0, 1, 1}, []uint32{7}, false, false},
		"it has spoken since":       {60, quorum, []uint32{7}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(int(c.hospitals), nil)
			number := s.save("ada")
			s.disconnect(c.members, c.gone...)
			if c.speaks {
				s.Accept(s.Working(lt.HospitalName(c.gone[0])))
			}
			s.report(number, firstSeats(c.hospitals, c.gone...)...)
			seal, panel := s.Tally(number).Seal, lt.Must(s.View().Panel(form.TestPanel("sepsis")))
			if (seal != nil) != c.atOnce {
				t.Fatalf("its seal is %v", seal)
			}
			if c.atOnce {
				if base := lt.Must(s.View().EpochsOf("sepsis")).Current; !state.Ranks(panel, base, seal.Cohort) || slices.Contains(seal.Cohort, c.gone[0]) {
					t.Errorf("it is sealed over %v", seal.Cohort)
				}
				return
			}
			if status := s.status(number); len(panel.Cells) != 1 || status.Held != "" {
				t.Errorf("the wait has left %d cells, and the status %q", len(panel.Cells), status.Held)
			}
			s.report(number, c.gone...)
			if cohort := s.Tally(number).GetSeal().GetCohort(); len(cohort) != int(c.hospitals) {
				t.Errorf("once all are back, it is sealed over %v", cohort)
			}
		})
	}
}

func TestAScoreThatCannotPassOverDisconnectedHospitalsGoesOnceTheyAreAbsent(t *testing.T) {
	s := newStage(60, nil)
	number, gone := s.save("ada"), firstSeats(7)
	s.disconnect(s.Quorum(), gone...)
	s.report(number, firstSeats(60, gone...)...)
	for _, seat := range gone {
		s.Accept(s.noReport(s.Quorum(), seat, s.At.Height)...)
	}
	s.wait(time.Minute, s.sealed(number))
	if t1 := s.Tally(number); t1.Seal == nil || t1.Seal.At.TimeMs-t1.Saved.TimeMs < ledger.LeastUnreachableMs || t1.Seal.At.TimeMs-t1.Saved.TimeMs > ledger.LeastUnreachableMs+500 {
		t.Errorf("it was saved at %v, and its seal is %v", t1.Saved, t1.Seal.GetAt())
	}
}

func TestOneHospitalThatDisconnectsForEveryScoreCostsOneSplit(t *testing.T) {
	s := newStage(60, nil)
	for range 15 {
		number := s.save("ada")
		s.disconnect(s.Quorum(), 7)
		s.report(number, firstSeats(60, 7)...)
		s.Accept(s.Working(lt.HospitalName(7)))
		panel := lt.Must(s.View().Panel(form.TestPanel("sepsis")))
		if cohort := s.Tally(number).GetSeal().GetCohort(); len(cohort) < 55 || len(panel.Cells) > 2 {
			t.Fatalf("score %d covers %d hospitals, and leaves %d cells", number, len(cohort), len(panel.Cells))
		}
	}
}

func TestBriefRestartsSpendAtMostHalfOfTheSplits(t *testing.T) {
	s, waited := newStage(60, nil), 0
	for seat := range uint32(40) {
		number := s.save([]string{"ada", "bob"}[seat%2])
		s.disconnect(s.Quorum(), seat)
		s.report(number, firstSeats(60, seat)...)
		s.Accept(s.Working(lt.HospitalName(seat)))
		if s.Tally(number).Seal == nil {
			waited++
			s.report(number, seat)
		}
		if cohort := s.Tally(number).GetSeal().GetCohort(); len(cohort) < 54 {
			t.Fatalf("score %d covers %d hospitals", number, len(cohort))
		}
	}
	if panel := lt.Must(s.View().Panel(form.TestPanel("sepsis"))); len(panel.Cells) > 1+(60/5-1)/2 || waited == 0 || waited == 40 {
		t.Errorf("they have left %d cells, and %d scores waited", len(panel.Cells), waited)
	}
}
