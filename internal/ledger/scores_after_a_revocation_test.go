package ledger_test

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A splitStage has challenges on the same 20 hospitals. Seat 0 has been away once, and its cell has the four small
// hospitals. So without a patch, any other that is absent takes four large ones along.
type splitStage struct {
	*stage
	challenges []string
}

func newSplitStage(challenges ...string) splitStage {
	return newSplitStageWith([]uint64{60, 60, 60, 60}, challenges...)
}

// newSplitStageWith takes the records of the small hospitals, from seat 1 on.
func newSplitStageWith(small []uint64, challenges ...string) splitStage {
	s := splitStage{&stage{Consortium: lt.New(4)}, challenges}
	records := slices.Repeat([]uint64{300}, 20)
	copy(records[1:], small)
	for _, name := range challenges {
		s.Launch(s.Spec(name), records, "ada")
	}
	s.score(0)
	s.comeBack(0)
	s.settle()
	return s
}

// score has a new model scored in each challenge, while some hospitals are away. Their reports come in the same block.
func (s splitStage) score(away ...uint32) []uint64 {
	numbers := s.seal(away...)
	for _, number := range numbers {
		s.PretendToPublish(number)
	}
	return numbers
}

// seal is score without the publication.
func (s splitStage) seal(away ...uint32) (numbers []uint64) {
	s.models++
	for _, name := range s.challenges {
		numbers = append(numbers, s.Save("ada", name, fmt.Sprint("model ", s.models)))
	}
	s.reportOnAll(away...)
	for _, number := range numbers {
		s.wait(time.Minute, s.sealed(number))
	}
	return numbers
}

// reportOnAll has all hospitals but some report on what they owe, in one block.
func (s splitStage) reportOnAll(except ...uint32) {
	vouch := new(wire.Vouch)
	for _, seat := range firstSeats(20, except...) {
		for _, duty := range lt.Must(s.View().Hospital(lt.HospitalName(seat))).Duties {
			for _, number := range duty.Owed {
				vouch.Reports = append(vouch.Reports, lt.MadeUp(number, seat, ""))
			}
		}
	}
	s.Block(s.Vouches(s.Everyone(), vouch)...)
}

func (s splitStage) comeBack(seat uint32) { s.Accept(s.Working(lt.HospitalName(seat))) }

// settle serves every tally. Like consensus, it makes blocks only for as long as they change the state. Their time stands still.
func (s splitStage) settle() {
	for before := []byte(nil); !bytes.Equal(before, s.At.Root); {
		before = s.At.Root
		s.BlockAt(s.At.TimeMs, s.NextProposer())
		s.serve(nil, firstSeats(20)...)
	}
}

// rankedCohort returns the cohort of the score that a board shows for a submission.
func (s splitStage) rankedCohort(number uint64) []uint32 {
	return s.Tally(cmp.Or(s.status(number).RescoredAs, number)).GetSeal().GetCohort()
}

// wantRankedWithLaterScores takes a submission of each challenge.
func (s splitStage) wantRankedWithLaterScores(t *testing.T, numbers []uint64) {
	t.Helper()
	s.settle()
	var later []uint64
	for range len(s.challenges) + 1 {
		s.wait(4*time.Second, nil)
		later = s.score()
	}
	s.settle()
	for i, number := range numbers {
		if got, want := s.rankedCohort(number), s.rankedCohort(later[i]); !slices.Equal(got, want) {
			t.Errorf("submission %d is ranked over %v, and later ones over %v", number, got, want)
		}
		if panel := lt.Must(s.View().Panel(s.Tally(number).Panel)); len(panel.Patches) != 1 {
			t.Errorf("%s has %d patches", panel.Challenge, len(panel.Patches))
		}
	}
}

// S210, against promise 114. With several challenges, all but one must wait for their search.
func TestScoresAroundARevocationAreRankedWithLaterOnes(t *testing.T) {
	for name, play := range map[string]func(splitStage) []uint64{
		"the first score after it": func(s splitStage) []uint64 {
			s.revoke(19)
			return s.score()
		},
		"a score that is queued": func(s splitStage) []uint64 {
			defer s.revoke(19)
			return s.score(19)
		},
		"a second score that waits for the revoked hospital": func(s splitStage) []uint64 {
			numbers := s.score(0, 19)
			s.comeBack(0)
			s.comeBack(19)
			s.reportOnAll(19)
			s.revoke(19)
			return numbers
		},
		"a second score that only the patch makes wider": func(s splitStage) []uint64 {
			numbers := s.score(19)
			s.comeBack(19)
			s.revoke(19)
			return numbers
		},
	} {
		for _, challenges := range [][]string{{"sepsis"}, {"sepsis", "stroke", "falls"}} {
			t.Run(fmt.Sprint(name, ", in ", len(challenges)), func(t *testing.T) {
				s := newSplitStage(challenges...)
				s.wantRankedWithLaterScores(t, play(s))
			})
		}
	}
}

func TestSearchesAfterARevocationAreRationed(t *testing.T) {
	s := newSplitStage("sepsis", "stroke", "falls")
	patches := func() (n int) {
		for _, name := range s.challenges {
			n += len(lt.Must(s.View().Panel(form.TestPanel(name))).Patches)
		}
		return n
	}
	s.revoke(19)
	s.settle()
	if patches() != 0 {
		t.Errorf("%d patches were made before any score needed one", patches())
	}
	offers := &wire.Vouch{ClockMs: s.At.TimeMs}
	for _, name := range s.challenges {
		offers.Offers = append(offers.Offers, &wire.OfferRef{Submission: s.Submission("ada", name, "the next model", ledger.Day(s.At.TimeMs))})
	}
	s.Accept(s.Vouches(s.Quorum(), offers)...)
	if patches() != 1 {
		t.Fatalf("one block made %d patches", patches())
	}
	s.BlockAt(s.At.TimeMs, s.NextProposer())
	if patches() != 1 {
		t.Errorf("there are %d patches before the pause has ended", patches())
	}
	s.settle()
	if agenda := lt.Must(s.View().Agenda()); patches() != 3 || len(agenda.Collecting) > 0 {
		t.Errorf("the ledger came to rest with %d patches, and %v are collecting", patches(), agenda.Collecting)
	}
}

// S212, against promise 114.
func TestALaterPatchOfTheSameSizeChangesNoCohort(t *testing.T) {
	newSplitStage("sepsis").wantNoScoreApartAfterAnOutage(t)
}

// S211, against promise 114. The revoked hospital's own patch would win back too little to be made.
func TestALaterOutageLeavesNoScoreSinceARevocationRankedApart(t *testing.T) {
	newSplitStageWith([]uint64{100, 100, 100, 100, 200, 200, 200, 200}, "sepsis").wantNoScoreApartAfterAnOutage(t)
}

func (s splitStage) wantNoScoreApartAfterAnOutage(t *testing.T) {
	s.revoke(19)
	first := s.score()[0]
	s.score(10)
	s.score(10)
	s.comeBack(10)
	s.settle()
	later := s.score()[0]
	s.settle()
	if got, want := s.rankedCohort(first), s.rankedCohort(later); !slices.Equal(got, want) {
		t.Errorf("the first submission is ranked over %v, and a later one over %v", got, want)
	}
}

// S214, against promise 114. The outage's patch leaves out as many records as the revoked hospital's own.
func TestScoresOnAPatchThatTiesAreRankedWithLaterOnes(t *testing.T) {
	s := newSplitStage("sepsis")
	s.revoke(19)
	before := s.score()[0]
	during := slices.Concat(s.score(10), s.score(10), s.score(10))
	s.comeBack(10)
	s.settle()
	later := s.score()[0]
	s.settle()
	for _, number := range append(during, before) {
		if got, want := s.rankedCohort(number), s.rankedCohort(later); !slices.Equal(got, want) {
			t.Errorf("submission %d is ranked over %v, and a later one over %v", number, got, want)
		}
	}
	if again := s.status(before).RescoredAs; again != 0 {
		t.Errorf("tally %d scores again what had the widest cohort", again)
	}
}

// S804. No score is waiting, and none could be saved, to bring the search about.
func TestAPanelScoresOnAfterARevocationInEveryCell(t *testing.T) {
	s := newStage(25, nil)
	cells := func() []*wire.Cell { return lt.Must(s.View().Panel("sepsis/test")).Cells }
	for range 4 {
		away := slices.MaxFunc(cells(), func(a, b *wire.Cell) int { return len(a.Seats) - len(b.Seats) }).Seats[0]
		s.wait(time.Minute, s.sealed(s.saveWithout(25, away)))
		s.Accept(s.Working(lt.HospitalName(away)))
		s.serve(nil, firstSeats(25)...)
	}
	var revoked []uint32
	for _, cell := range cells() {
		revoked = append(revoked, cell.Seats[0])
		s.revoke(cell.Seats[0])
	}
	s.wait(4*time.Second, nil)
	if err := s.refusal("ada"); err != nil || len(revoked) != 5 {
		t.Fatalf("without %v: %v", revoked, err)
	}
	number := s.save("ada")
	s.serve(nil, firstSeats(25, revoked...)...)
	if cohort := s.Tally(number).GetSeal().GetCohort(); !slices.Equal(cohort, firstSeats(25, revoked...)) {
		t.Errorf("without %v, the cohort is %v", revoked, cohort)
	}
}

// S821. One team's score is wide and the other's narrow, when revocations leave no cohort to mend that with.
func TestASplitBoardIsMendedOnceLatecomersGiveItACohortAgain(t *testing.T) {
	s := newStage(10, nil)
	wide := s.save("bob")
	s.serve(nil, firstSeats(10)...)
	narrow := s.save("ada")
	s.report(narrow, firstSeats(9)...)
	s.wait(time.Minute, s.sealed(narrow))
	s.PretendToPublish(narrow)
	for _, seat := range firstSeats(10, 0, 5) {
		s.revoke(seat)
	}
	s.wait(10*time.Second, nil)
	for _, seat := range firstSeats(15)[10:] {
		s.Pass(s.HospitalMotion(lt.HospitalName(seat)))
		s.Accept(s.Enrol(lt.HospitalName(seat), "sepsis", 100, 0))
	}
	s.serve(nil, firstSeats(15)...)
	for _, first := range []uint64{wide, narrow} {
		if again := s.status(first).RescoredAs; again == 0 || !slices.Equal(s.Tally(again).GetSeal().GetCohort(), firstSeats(15)[10:]) {
			t.Errorf("submission %d is not scored over the latecomers", first)
		}
	}
}
