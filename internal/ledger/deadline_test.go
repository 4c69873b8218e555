package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (s *stage) signOfLife(seat uint32, seenHeight uint64, needsTime bool) []byte {
	return s.Entry(lt.HospitalName(seat), &wire.Entry{Step: &wire.Entry_Working{Working: &wire.Working{SeenHeight: seenHeight, NeedsNoTime: !needsTime}}})
}

func (s *stage) noReport(members []uint32, seat uint32, seenHeight uint64) [][]byte {
	word := &wire.Entry{Step: &wire.Entry_Unreachable{Unreachable: &wire.Unreachable{Hospitals: []string{lt.HospitalName(seat)}, SeenHeight: seenHeight}}}
	return lt.Each(members, func(member uint32) []byte { return s.Entry(lt.MemberName(member), word) })
}

// withhold has a hospital give signs of life, and some members say that no report comes, until a tally is sealed. It returns how long that took.
func (s *stage) withhold(number uint64, seat uint32, needsTime bool, members []uint32) (waited time.Duration) {
	for ; !s.sealed(number)() && waited < 2*time.Minute; waited += 500 * time.Millisecond {
		entries := s.noReport(members, seat, s.At.Height)
		if waited%(2*time.Second) == 0 {
			entries = append(entries, s.signOfLife(seat, s.At.Height, needsTime))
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

func TestAHospitalWhoseReportsDoNotComeCostsSecondsOnce(t *testing.T) {
	s := newStage(20, nil)
	first := s.saveWithout(20, 19)
	if waited := s.withhold(first, 19, false, s.Quorum()); waited < 4*time.Second || waited > 5*time.Second {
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

// Such a hospital gets no coins, and so delivers only the reports that need none.
func TestAHospitalThatDeliversOnlyOtherReportsCostsSeconds(t *testing.T) {
	if bugtest.StillOpen(t, "S740") {
		return
	}
	s := newStage(20, nil)
	first, began := s.saveWithout(20, 19), s.At.TimeMs
	for block := 0; !s.sealed(first)(); block++ {
		if s.At.TimeMs-began > 25_000 {
			t.Fatal("the score has waited 25 s")
		}
		entries := s.noReport(s.Quorum(), 19, s.At.Height)
		if block%6 == 0 {
			s.report(s.saveWithout(20, 19), 19)
			entries = [][]byte{s.signOfLife(19, s.At.Height, false)}
		}
		s.BlockAt(s.At.TimeMs+500, s.NextProposer(), entries...)
	}
}

func TestOnlyAQuorumsWordOnAHospitalThatNeedsNoTimeShortensTheWait(t *testing.T) {
	for name, play := range map[string]func(*stage, uint64) time.Duration{
		"it asks for time": func(s *stage, number uint64) time.Duration { return s.withhold(number, 19, true, s.Everyone()) },
		"its report is arriving at two members": func(s *stage, number uint64) time.Duration {
			return s.withhold(number, 19, false, s.Everyone()[:2])
		},
		"two members have vouched for it": func(s *stage, number uint64) time.Duration {
			s.Accept(s.Vouches(s.Everyone()[:2], &wire.Vouch{Reports: []*wire.ReportRef{lt.MadeUp(number, 19, "")}})...)
			return s.withhold(number, 19, false, s.Everyone())
		},
	} {
		s := newStage(20, nil)
		if waited := play(s, s.saveWithout(20, 19)); waited < time.Minute || waited > 62*time.Second {
			t.Errorf("%s: the score waited %v", name, waited)
		}
	}
}

func TestNoDeadlineIsMissedOnOldWordsOrWhileOthersAreLateToo(t *testing.T) {
	// Each returns the height that the members have seen.
	for name, play := range map[string]func(*stage) uint64{
		"a third of the panel is as late": func(s *stage) uint64 {
			s.report(s.save("ada"), firstSeats(14)...)
			s.Accept(s.signOfLife(19, s.At.Height, false))
			return s.At.Height
		},
		"it has had no time to speak": func(s *stage) uint64 {
			s.saveWithout(20, 19)
			return s.At.Height
		},
		"it spoke before it saw the submission": func(s *stage) uint64 {
			early := s.signOfLife(19, s.At.Height, false)
			s.saveWithout(20, 19)
			s.Accept(early)
			return s.At.Height
		},
		"it has delivered since": func(s *stage) uint64 {
			first, _ := s.saveWithout(20, 19), s.saveWithout(20, 19)
			s.Accept(s.signOfLife(19, s.At.Height, false))
			heldBack := s.signOfLife(19, s.At.Height, false)
			s.report(first, 19)
			s.Accept(heldBack)
			return s.At.Height
		},
		"the members spoke while it needed time": func(s *stage) uint64 {
			s.saveWithout(20, 19)
			s.Accept(s.signOfLife(19, s.At.Height, false))
			return s.At.Height - 1
		},
	} {
		s := newStage(20, nil)
		seen := play(s)
		s.wait(6*time.Second, nil)
		s.Block(s.noReport(s.Everyone(), 19, seen)...)
		if s.hasMissed(19) {
			t.Errorf("%s, and it has missed its deadline", name)
		}
	}
}

// The largest hospitals miss in turn, three scores each. Forty have seven splits.
func TestMissesMakeNoPatchAndLeaveMostSplits(t *testing.T) {
	s := &stage{Consortium: lt.New(4)}
	s.Launch(s.Spec("sepsis"), slices.Concat(equalSets(4, 60), equalSets(36, 300)), "ada", "bob")
	panel := func() *wire.Panel { return lt.Must(s.View().Panel("sepsis/test")) }
	for round := range 4 {
		widest := slices.MaxFunc(panel().Cells, func(a, b *wire.Cell) int { return len(a.Seats) - len(b.Seats) })
		seat := slices.Max(widest.Seats)
		number := s.saveWithout(40, seat)
		if waited := s.withhold(number, seat, false, s.Quorum()); (waited >= time.Minute) != (round == 3) || waited > 62*time.Second {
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

// S626. The report arrives just before the members' words do, and the next sign of life is slow.
func TestWordsThatMakeNoMissDoNotMakeALiveHospitalUnreachable(t *testing.T) {
	s := newStage(20, nil)
	number := s.saveWithout(20, 19)
	s.Accept(s.signOfLife(19, s.At.Height, false))
	s.Accept(s.Vouches(s.Everyone()[:2], &wire.Vouch{Reports: []*wire.ReportRef{lt.MadeUp(number, 19, "")}})...)
	s.Accept(s.noReport(s.Quorum(), 19, s.At.Height)...)
	s.wait(6*time.Second, nil)
	if s.isAbsent(19, "sepsis/test") {
		t.Fatal("it is absent")
	}
	s.Accept(s.noReport(s.Quorum(), 19, s.At.Height)...) // which they repeat only if they have no bytes at all
	if !s.isAbsent(19, "sepsis/test") {
		t.Error("a hospital that is really lost is still waited for")
	}
}
