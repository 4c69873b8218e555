package ledger_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/cohort"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// threeCells returns a stage of 15 hospitals that two brief absences have split into cells of five.
func threeCells() (s *stage, a, b, c []uint32) {
	s = newStage(15, nil)
	cells := func() []*wire.Cell { return lt.Must(s.View().Panel("sepsis/test")).Cells }
	for range 2 {
		away := slices.MaxFunc(cells(), func(a, b *wire.Cell) int { return len(a.Seats) - len(b.Seats) }).Seats[0]
		s.wait(time.Minute, s.sealed(s.saveWithout(15, away)))
		s.Accept(s.Working(lt.HospitalName(away)))
		s.serve(nil, firstSeats(15)...)
	}
	return s, cells()[0].Seats, cells()[1].Seats, cells()[2].Seats
}

func (s *stage) revokeInTurn(seats ...uint32) {
	for _, seat := range seats {
		s.revoke(seat)
		s.wait(4*time.Second, nil)
	}
}

func (s *stage) patches() [][]int {
	return ledger.CohortHistory(lt.Must(s.View().Panel("sepsis/test"))).Patches
}

// Hospitals of three cells are revoked one after another, and nothing is scored in between.
func TestPatchesThatNoScoreHasUsedStandInNoCohortsWay(t *testing.T) {
	start, a, b, c := threeCells()
	for name, test := range map[string]struct {
		revoked   []uint32
		onlyFresh bool // no patch is safe beside those that the earlier revocations brought
	}{
		"five":  {[]uint32{a[4], b[2], c[1], c[3], a[3]}, false},
		"seven": {[]uint32{a[3], b[3], a[2], b[2], a[4], c[3], c[0]}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, last, healthy := &stage{start.Clone(), start.models}, len(test.revoked)-1, firstSeats(15, test.revoked...)
			var sums [][]int
			for _, seats := range [][]uint32{a, b, c, healthy} {
				var sum []int
				for _, seat := range seats {
					sum = append(sum, int(seat))
				}
				sums = append(sums, sum)
			}
			if leak, err := cohort.Exposed(sums, 5); leak != nil || err != nil {
				t.Fatal("the sum over those who remain is not safe")
			}
			s.revokeInTurn(test.revoked[:last]...)

			// Blocks that a recovery gave up may have had a sum that lacked those patches.
			recovered, before := &stage{Consortium: s.Clone()}, s.patches()
			recovered.RecoveredAt = recovered.At.Height + 1
			recovered.revokeInTurn(test.revoked[last])
			if after := recovered.patches(); len(before) == 0 || len(after) < len(before) || !reflect.DeepEqual(after[:len(before)], before) {
				t.Errorf("the patches were %v before a recovery, and are %v after it", before, after)
			}
			if test.onlyFresh && recovered.refusal("ada") == nil {
				t.Error("patches from before a recovery were forgotten")
			}

			s.revokeInTurn(test.revoked[last])
			if err := s.refusal("ada"); err != nil {
				t.Fatalf("without %v, and with the patches %v: %v", test.revoked, s.patches(), err)
			}
			if got := s.scoreWithout(test.revoked); !slices.Equal(got, healthy) || len(s.patches()) != 1 {
				t.Errorf("a score is over %v with the patches %v, want %v with one", got, s.patches(), healthy)
			}
		})
	}
}

// scoreWithout returns the cohort of a new score.
func (s *stage) scoreWithout(revoked []uint32) []uint32 {
	number := s.save("ada")
	s.report(number, firstSeats(15, revoked...)...)
	s.wait(time.Minute, s.sealed(number))
	return s.Tally(number).GetSeal().GetCohort()
}

// A seal makes every patch permanent, and one that was needless may leave no room for the next.
func TestALastResortDoesNotBuildOnPatchesThatNoScoreHasUsed(t *testing.T) {
	s, a, b, c := threeCells()
	revoked := []uint32{c[0], a[0], b[4], a[4], a[1]}
	s.revokeInTurn(revoked...)
	if got := s.scoreWithout(revoked); len(got) < 9 {
		t.Errorf("a score is over %v with the patches %v, want 9 hospitals", got, s.patches())
	}
	s.revokeInTurn(a[3])
	if err := s.refusal("ada"); err != nil {
		t.Errorf("after a sixth revocation, with the patches %v: %v", s.patches(), err)
	}
}

// F671: two hospitals are gone, and return together before any score has lacked their patch.
func TestAnAbsenceThatHasPassedLeavesNoUnusedPatch(t *testing.T) {
	start, a, b, _ := threeCells()
	away, all := []uint32{a[0], b[0]}, firstSeats(15)
	present := firstSeats(15, away...)
	first := start.save("ada")
	start.report(first, present...)
	start.wait(time.Minute, start.sealed(first))
	start.PretendToPublish(first)
	start.wait(6*time.Minute, nil, present...)
	patches := start.patches()
	if len(patches) != 1 {
		t.Fatalf("the patches are %v, want one", patches)
	}
	comeBack := func(s *stage) {
		s.Accept(lt.Each(away, func(seat uint32) []byte { return s.Working(lt.HospitalName(seat)) })...)
		s.serve(nil, all...)
		s.wait(time.Minute, nil, all...)
		s.scoreWithout(nil)
	}

	used := &stage{start.Clone(), start.models}
	used.serve(nil, present...)
	comeBack(used)
	if !reflect.DeepEqual(used.patches(), patches) {
		t.Errorf("scores have lacked %v, and the patches are now %v", patches, used.patches())
	}

	comeBack(start)
	for _, test := range []struct {
		revoked []uint32
		want    int
	}{{[]uint32{6, 1, 4, 5}, 9}, {[]uint32{13, 11, 10, 2, 12, 5, 14}, 7}} {
		s := &stage{start.Clone(), start.models}
		s.revokeInTurn(test.revoked...)
		if err := s.refusal("ada"); err != nil {
			t.Errorf("without %v, and with the patches %v: %v", test.revoked, s.patches(), err)
		} else if got := s.scoreWithout(test.revoked); len(got) < test.want {
			t.Errorf("without %v a score is over %v, want %d hospitals, as if none had been away", test.revoked, got, test.want)
		}
	}
}
