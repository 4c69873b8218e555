package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// signOfLife says that a hospital is stuck on a tally, unless that is 0.
func (s *stage) signOfLife(seat uint32, stuckOn uint64) []byte {
	return s.Entry(lt.HospitalName(seat), &wire.Entry{Step: &wire.Entry_Working{Working: &wire.Working{SeenHeight: s.At.Height, StuckOn: stuckOn}}})
}

func (s *stage) noReport(members []uint32, seat uint32, seenHeight uint64) [][]byte {
	word := &wire.Entry{Step: &wire.Entry_Unreachable{Unreachable: &wire.Unreachable{Hospitals: []string{lt.HospitalName(seat)}, SeenHeight: seenHeight}}}
	return lt.Each(members, func(member uint32) []byte { return s.Entry(lt.MemberName(member), word) })
}

// withhold has a hospital give signs of life, and some members say that no report comes, until a tally is sealed. It returns how long that took.
func (s *stage) withhold(number uint64, seat uint32, stuckOn uint64, members []uint32) (waited time.Duration) {
	for ; !s.sealed(number)() && waited < 2*time.Minute; waited += 500 * time.Millisecond {
		entries := s.noReport(members, seat, s.At.Height)
		if waited%(2*time.Second) == 0 {
			entries = append(entries, s.signOfLife(seat, stuckOn))
		}
		s.BlockAt(s.At.TimeMs+500, s.NextProposer(), entries...)
	}
	return waited
}

// saveWithout saves a submission, on which all of so many hospitals but one report.
func (s *stage) saveWithout(hospitals, seat uint32) uint64 {
	number := s.save([]string{"ada", "bob"}[s.models%2])
	s.report(number, firstSeats(hospitals, seat)...)
	return number
}

func (s *stage) hasMissed(seat uint32) bool {
	return ledger.DutyOn(lt.Must(s.View().Hospital(lt.HospitalName(seat))), "sepsis/test").Missed
}

// withSmallHospitals has 20, of which the last five hold so little that a score does not wait for them to return.
func withSmallHospitals() *stage {
	s := &stage{Consortium: lt.New(4)}
	s.Launch(s.Spec("sepsis"), slices.Concat(equalSets(15, 100), equalSets(5, 20)), "ada", "bob")
	return s
}

func TestAHospitalWhoseReportsDoNotComeCostsSecondsOnce(t *testing.T) {
	s := withSmallHospitals()
	first := s.saveWithout(20, 19)
	if waited := s.withhold(first, 19, first, nil); waited < 4*time.Second || waited > 5*time.Second {
		t.Fatalf("the score waited %v", waited)
	}
	if !s.sealed(s.saveWithout(20, 19))() {
		t.Fatal("the next score waits too")
	}
	s.report(first, 19)
	if s.sealed(s.saveWithout(20, 19))() {
		t.Fatal("a late report does not bring the hospital back")
	}
	s.serve(nil, firstSeats(20)...)
	if again := s.status(first).RescoredAs; again == 0 || len(s.Tally(again).GetSeal().GetCohort()) != 20 {
		t.Error("the first is not scored again")
	}
}

// S740. Such a hospital gets no coins, and so delivers only the reports that need none. Among ten, a miss may split no cell.
func TestAHospitalThatDeliversOnlyOtherReportsCostsSeconds(t *testing.T) {
	for hospitals, mostMs := range map[uint32]int64{20: 8_000, 10: 68_000} {
		s, seat := newStage(int(hospitals), nil), hospitals-1
		if hospitals == 20 {
			s = withSmallHospitals()
		}
		first, began := s.saveWithout(hospitals, seat), s.At.TimeMs
		for block := 0; !s.sealed(first)(); block++ {
			if s.At.TimeMs-began > mostMs {
				t.Fatalf("among %d hospitals, the score has waited %d ms", hospitals, mostMs)
			}
			var entries [][]byte
			if block%6 == 0 {
				s.report(s.saveWithout(hospitals, seat), seat)
				entries = [][]byte{s.signOfLife(seat, first)}
			}
			s.BlockAt(s.At.TimeMs+500, s.NextProposer(), entries...)
		}
	}
}

func TestOnlyAHospitalsOwnWordShortensTheWaitWhileItIsAlive(t *testing.T) {
	for name, play := range map[string]func(*stage, uint64) time.Duration{
		"every member says that nothing comes": func(s *stage, number uint64) time.Duration { return s.withhold(number, 19, 0, s.Everyone()) },
		"two members have vouched for it": func(s *stage, number uint64) time.Duration {
			s.Accept(s.Vouches(s.Everyone()[:2], &wire.Vouch{Reports: []*wire.ReportRef{lt.MadeUp(number, 19, "")}})...)
			return s.withhold(number, 19, number, s.Everyone())
		},
	} {
		s := newStage(20, nil)
		if waited := play(s, s.saveWithout(20, 19)); waited < time.Minute || waited > 62*time.Second {
			t.Errorf("%s: the score waited %v", name, waited)
		}
	}
}

func TestNoDeadlineIsMissedOnOldWordsOrWhileOthersAreLateToo(t *testing.T) {
	// Each returns the tally that the hospital will name.
	for name, play := range map[string]func(*stage) uint64{
		"a third of the panel is as late": func(s *stage) uint64 {
			number := s.save("ada")
			s.report(number, firstSeats(14)...)
			return number
		},
		"there is no such tally": func(s *stage) uint64 { return s.saveWithout(20, 19) + 1 },
		"an older one is due": func(s *stage) uint64 {
			s.saveWithout(20, 19)
			return s.saveWithout(20, 19)
		},
		"it has delivered since": func(s *stage) uint64 {
			first, _ := s.saveWithout(20, 19), s.saveWithout(20, 19)
			s.report(first, 19)
			return first
		},
	} {
		s := newStage(20, nil)
		number := play(s)
		s.wait(6*time.Second, nil)
		s.Accept(s.signOfLife(19, number))
		if s.hasMissed(19) {
			t.Errorf("%s, and it has missed its deadline", name)
		}
	}
}

// The largest hospitals miss in turn, three scores each. Forty have seven splits.
func TestMissesMakeNoPatchAndLeaveMostSplits(t *testing.T) { missInTurn(t, func(*stage) {}) }

// F101
func TestALaterChallengeGivesMissesNoMoreSplits(t *testing.T) {
	missInTurn(t, func(s *stage) {
		later := s.Spec("later")
		later.SameRecordsAs = "sepsis"
		s.Pass(lt.ChallengeMotion(later))
	})
}

func missInTurn(t *testing.T, beforeTheLast func(*stage)) {
	s := &stage{Consortium: lt.New(4)}
	s.Launch(s.Spec("sepsis"), slices.Concat(equalSets(4, 60), equalSets(36, 300)), "ada", "bob")
	panel := func() *wire.Panel { return lt.Must(s.View().Panel("sepsis/test")) }
	for round := range 4 {
		widest := slices.MaxFunc(panel().Cells, func(a, b *wire.Cell) int { return len(a.Seats) - len(b.Seats) })
		seat := slices.Max(widest.Seats)
		if round == 3 {
			beforeTheLast(s)
		}
		number := s.saveWithout(40, seat)
		if waited := s.withhold(number, seat, number, nil); (waited >= time.Minute) != (round == 3) || waited > 62*time.Second {
			t.Fatalf("miss %d cost %v", round+1, waited)
		}
		if round < 3 {
			s.saveWithout(40, seat)
			s.report(s.saveWithout(40, seat), seat)
			s.wait(4*time.Second, nil)
		}
	}
	if len(panel().Patches) > 0 {
		t.Errorf("the patches are %v", panel().Patches)
	}
}

// S626. The report arrives just before the hospital's word does, and the next sign of life is slow.
func TestWordsThatMakeNoMissDoNotMakeALiveHospitalUnreachable(t *testing.T) {
	s := newStage(20, nil)
	number := s.saveWithout(20, 19)
	s.Accept(s.Vouches(s.Everyone()[:2], &wire.Vouch{Reports: []*wire.ReportRef{lt.MadeUp(number, 19, "")}})...)
	s.Accept(s.signOfLife(19, number))
	s.wait(6*time.Second, nil)
	if s.isAbsent(19, "sepsis/test") {
		t.Fatal("it is absent")
	}
	s.Accept(s.noReport(s.Quorum(), 19, s.At.Height)...) // which they say only if they have no bytes at all
	if !s.isAbsent(19, "sepsis/test") {
		t.Error("a hospital that is really lost is still waited for")
	}
}
