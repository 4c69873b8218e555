package score

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAScoreSaysHowMuchOfItIsProved(t *testing.T) {
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{{Classes: []string{"no", "yes"}}}, RankBy: "balanced_accuracy", Inference: wire.Inference_INFERENCE_PROVABLE, ProofSample: 8000}
	rare := &wire.ChallengeSpec{Targets: []*wire.Target{{Classes: spec.Targets[0].Classes}}, RankBy: spec.RankBy, RareClasses: []uint32{1}, RarePerMille: 31}
	panel, everyone := new(wire.Panel), []uint32{}
	for seat := range uint32(40) {
		panel.Seats, everyone = append(panel.Seats, &wire.Seat{Records: 50_000}), append(everyone, seat)
	}
	sampled := &wire.Sampling{Stride: 256, RareStride: 256}
	for _, c := range []struct {
		spec        *wire.ChallengeSpec
		row         *wire.Row
		extent      Extent
		misreported uint64
		sensitivity float64 // how far it could move
		words       string
	}{
		{spec, &wire.Row{Cohort: everyone}, None, 2_000_000, 0, "is not proved"},
		{spec, &wire.Row{Cohort: everyone, Sampling: &wire.Sampling{Stride: 1, RareStride: 1}}, Exact, 0, 0, "on every record, 2,000,000 in all"},
		{spec, &wire.Row{Cohort: everyone, Sampling: sampled, Entered: 1}, Sampled, 6988, 0.3494, "Up to 6,988 records (0.35%) could be misreported"},
		{spec, &wire.Row{Cohort: everyone[5:], Sampling: sampled, Entered: 1}, Sampled, 11189, 0.55945, "with 5 of the hospitals absent"},
		{spec, &wire.Row{Cohort: everyone, Sampling: sampled}, Sampled, 6988, 0.3494, "by 0.1747. More would pass with a chance below one in a million, even if all hospitals colluded, in the best of 360,000 tries by all teams"},
		{rare, &wire.Row{Cohort: everyone, Sampling: &wire.Sampling{Stride: 485, RareStride: 16}}, Sampled, 13252, 0.0212, "up to 424 of the rare classes"},
	} {
		c.row.Counts = []uint64{1_900_000, 80_000, 5000, 15_000}
		s, err := Of(c.spec, panel, c.row)
		if err != nil {
			t.Fatal(err)
		}
		p := s.Proof
		if p.Extent != c.extent || p.Misreported != c.misreported || s.CouldMove["sensitivity"] != c.sensitivity || !strings.Contains(p.Words, c.words) {
			t.Errorf("got %+v and %v, want %+v", p, s.CouldMove["sensitivity"], c)
		}
		if s.InferenceProved != (c.extent != None) || strings.Contains(p.Words+p.Label(), "proved exactly") != (c.extent == Exact) {
			t.Errorf("a proof that is %s is called %q: %s", c.extent, p.Label(), p.Words)
		}
	}
}

// A proof covers the counts before their noise. Hospitals that lie about that can move a figure far more than the sample lets them.
func TestAProvedScoreSaysThatItsNoiseIsOnlyBounded(t *testing.T) {
	panel := &wire.Panel{Seats: []*wire.Seat{{Records: 2_000_000}}}
	for _, stride := range []uint32{1, 250} {
		for _, width := range []uint32{0, 63} {
			spec := &wire.ChallengeSpec{Targets: []*wire.Target{{Classes: []string{"no", "yes"}}}, RankBy: "accuracy"}
			if width != 0 {
				spec.Noise = &wire.Noise{Budget: 1e9, Delta: 1e-6, ScoresPerTeam: 600}
			}
			s, err := Of(spec, panel, &wire.Row{
				Cohort: []uint32{0}, Counts: []uint64{1_900_000, 80_000, 5000, 15_000}, NoiseWidth: width, Sampling: &wire.Sampling{Stride: stride, RareStride: stride},
			})
			if err != nil {
				t.Fatal(err)
			}
			if strings.Contains(s.Proof.Words, "each hospital that lies about its noise can move each count by up to 252") != (width != 0) {
				t.Errorf("with a width of %d: %s", width, s.Proof.Words)
			}
		}
	}
}

func TestAnOrganiserIsWarnedOfASmallSample(t *testing.T) {
	for _, c := range []struct {
		sample  uint32
		records uint64
		rare    []uint32
		shares  []float64
		warning string
	}{
		{sample: 8000},
		{sample: 8000, shares: []float64{0.8, 0.2}},
		{sample: 500, warning: "too small to mean much"},
		{sample: 500, records: 400},
		{sample: 8000, shares: []float64{0.99, 0.01}, warning: "name it in rare_classes"},
		{sample: 8000, shares: []float64{0.99, 0.01}, rare: []uint32{1}},
	} {
		spec := &wire.ChallengeSpec{
			Targets: []*wire.Target{{Classes: []string{"no", "yes"}}}, Inference: wire.Inference_INFERENCE_PROVABLE, ProofSample: c.sample, RareClasses: c.rare, RarePerMille: uint32(30 * len(c.rare)),
		}
		warnings := strings.Join(OutlookOf(spec, c.records, c.shares).Warnings, "\n")
		if !strings.Contains(warnings, c.warning) || (warnings == "") != (c.warning == "") {
			t.Errorf("%+v: got %q", c, warnings)
		}
	}
}
