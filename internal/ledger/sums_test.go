package ledger_test

import (
	"math"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func withCosts(spec *wire.ChallengeSpec) *wire.ChallengeSpec {
	spec.Targets[0].Loss = &wire.Loss{Rule: wire.Loss_RULE_COST, Weights: []float64{1, 2, 5, 3}, Steps: 100_000, Parts: 9}
	return spec
}

func TestNoPanelTakesMoreRecordsThanItsSumsCanHold(t *testing.T) {
	const most = 1 << 32 / 100_000
	c := lt.New(4)
	c.Pass(lt.ChallengeMotion(withCosts(c.NoisySpec("sepsis", 2, 10))))
	for seat := range uint32(16) {
		name := lt.HospitalName(seat)
		c.Pass(c.HospitalMotion(name))
		if err := c.Block(c.Enrol(name, "sepsis", most, 0)).Verdicts[0]; (err == nil) != (seat < 15) {
			t.Errorf("hospital %d: %v", seat+1, err)
		}
	}
}

func TestASumsNoiseIsWidenedWithItsTallys(t *testing.T) {
	var terms *wire.ChallengeSpec
	s := newStage(20, func(spec *wire.ChallengeSpec) {
		spec.Noise = &wire.Noise{Budget: 1e9, Delta: 1e-6, Teams: 2, ScoresPerTeam: 8}
		terms = withCosts(spec)
	})
	number, cohort := s.save("ada"), firstSeats(10)
	s.serve(nil, cohort...)
	s.wait(15*time.Second, nil, cohort...)
	vouch := new(wire.Vouch)
	for _, seat := range cohort {
		vouch.Reports = append(vouch.Reports, s.Keep(number, seat, s.Report(number, seat)))
	}
	s.Accept(s.Vouches(s.Quorum(), vouch)...)
	s.Publish(number)
	tally, layout := s.Tally(number), form.Layout(terms)
	if tally.Result == nil || tally.Widenings == 0 {
		t.Fatalf("the tally is %v", tally)
	}
	signed := form.SignedCounts(layout, lt.Must(state.RowOf(tally)))
	noise := float64(signed[len(signed)-1])
	for _, seat := range tally.Seal.Cohort {
		noise -= float64(s.Counts(number, seat)[layout.Decrypted()])
	}
	if sigma := layout.SumWidths(privacy.Width(tally.NoiseWidth))[0].Sigma(len(tally.Seal.Cohort)); noise == 0 || math.Abs(noise) > 6*sigma {
		t.Errorf("the sum has noise of %v, for a sigma of %v", noise, sigma)
	}
}
