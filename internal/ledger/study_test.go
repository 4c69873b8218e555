package ledger_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAStudyOfOneModelSpendsItsWholeBudget(t *testing.T) {
	for _, present := range []uint32{20, 12} {
		s := &stage{Consortium: lt.New(4)}
		terms := withCosts(s.Spec("sepsis"))
		terms.Noise = &wire.Noise{Budget: 1e9, Delta: 1e-6, Teams: 1, ScoresPerTeam: 1, Withdrawals: 2, Study: true}
		s.Launch(terms, slices.Repeat([]uint64{100}, 20), "ada")
		number, cohort := s.save("ada"), firstSeats(present)
		if present < 20 {
			s.serve(nil, cohort...)
			s.wait(15*time.Second, nil, cohort...)
		}
		vouch := new(wire.Vouch)
		for _, seat := range cohort {
			vouch.Reports = append(vouch.Reports, s.Keep(number, seat, s.Report(number, seat)))
		}
		s.Accept(s.Vouches(s.Quorum(), vouch)...)
		s.Publish(number)
		score, layout := s.Tally(number), form.Layout(terms)
		if least := map[uint32]uint64{20: 0.995e9, 12: 0.8e9}[present]; score.Result == nil || score.Seal.Spent > 1e9 || score.Seal.Spent < least || (score.Widenings > 0) != (present < 20) {
			t.Fatalf("with %d hospitals the tally is %v", present, score)
		}
		widths, places := layout.NoiseWidths(layout.Width(score.NoiseWidth)), layout.NoisedPlaces()
		for j, noise := range form.SignedCounts(layout, lt.Must(state.RowOf(score))) {
			for _, seat := range cohort {
				noise -= int64(s.Counts(number, seat)[places[j]])
			}
			if sigma := widths[j].Sigma(len(cohort)); math.Abs(float64(noise)) > 6*sigma || (j == 0 && sigma > 4) || (j == len(places)-1 && noise == 0) {
				t.Errorf("count %d has noise of %d, for a sigma of %v", j, noise, sigma)
			}
		}
	}
}

func TestAStudyHasFewScoresAndSumsThatCanBeDecrypted(t *testing.T) {
	c := lt.New(4)
	study := func(c *lt.Consortium, scores uint32, budget uint64) *wire.ChallengeSpec {
		spec := c.NoisySpec("sepsis", 1, scores)
		spec.Noise.Study, spec.Noise.Budget = true, budget
		return spec
	}
	good := study(c, 15, 1e9)
	if form.CheckSpec(good) != nil || form.CheckSpec(study(c, 16, 1e9)) == nil || form.CheckSpec(withCosts(study(c, 1, 10))) == nil {
		t.Error("it must take 15 scores, and refuse 16, and noise that no report could prove")
	}
	if most := form.MostRecordsInAll(good, 100); most*1024+100*form.SizeNoise(good, 0).Width.Bound() > tally.MaxCount || most < 67e6 {
		t.Errorf("a study may have %d records", most)
	}
	if form.CheckWidth(good, 31) == nil || form.CheckWidth(good, 32) != nil {
		t.Error("the least sigma is not 32")
	}
}

// A study of one score on ten hospitals, whose noise has been widened for five of them.
func widenedStudy(t *testing.T) (*stage, uint64) {
	s := &stage{Consortium: lt.New(4)}
	terms := s.Spec("sepsis")
	terms.Noise = &wire.Noise{Budget: 1e9, Delta: 1e-6, Teams: 1, ScoresPerTeam: 1, Study: true}
	s.Launch(terms, slices.Repeat([]uint64{100}, 10), "ada")
	number := s.save("ada")
	s.report(number, firstSeats(5)...)
	s.wait(15*time.Second, nil, firstSeats(5)...)
	if s.Tally(number).Widenings != 1 {
		t.Fatalf("the tally is %v", s.Tally(number))
	}
	return s, number
}

func TestAStudysNoiseIsNarrowedWhenItsHospitalsReturn(t *testing.T) {
	s, number := widenedStudy(t)
	wide := s.Tally(number)
	s.report(number, firstSeats(10)...)
	if narrow := s.Tally(number); narrow.Seal != nil || form.AttemptOf(narrow) <= form.AttemptOf(wide) || len(lt.Must(s.View().Progress(number)).Candidates) > 0 {
		t.Fatalf("with noise for five and reports from ten, the tally is %v", narrow)
	}
	s.report(number, firstSeats(10)...)
	if seal := s.Tally(number).Seal; len(seal.GetCohort()) != 10 || seal.Spent < 0.99e9 || seal.Spent > 1e9 {
		t.Errorf("the seal is %v", seal)
	}
}
