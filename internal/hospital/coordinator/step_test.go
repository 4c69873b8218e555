package coordinator

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/centred"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// aStep returns one on five of six finalists, each with just the noise that its share pays for.
func aStep(kind wire.Step_Kind, percent uint64) (*form.Form, []*wire.Tally) {
	spec := &wire.ChallengeSpec{
		Name: "c", MinHospitals: 5, SealedFinal: true, NoBoard: true, CentredRound: true, Noise: &wire.Noise{Budget: 1_052_000_000, Teams: 6},
		Targets: []*wire.Target{{Label: "y", Classes: []string{"0", "1"}, Bins: 32, Loss: &wire.Loss{Rule: wire.Loss_RULE_BRIER, Steps: 10_000, Parts: 9}}},
	}
	var finalists []*wire.Tally
	for number := range uint64(6) {
		width := form.SizeSealedNoise(spec, spec.Noise.Budget*centred.FirstPercent/100/6, 7).Width
		finalists = append(finalists, &wire.Tally{
			Number: number, Entered: 1, NoiseWidth: width.Stated(), Proof: new(wire.ProofDue), Seal: &wire.Seal{Cohort: lists.UpTo[uint32](7)}, Result: new(wire.Result),
		})
	}
	step := &wire.Tally{Step: &wire.Step{Kind: kind, Finalists: []uint64{0, 1, 2, 4, 5}, Top: 12}}
	step.NoiseWidth = form.RoundOf(spec, step).Sigma(spec.Noise.Budget*percent/100, 7)
	return &form.Form{Spec: spec, Tally: step}, finalists
}

func TestAHospitalAddsUpTheCentredRoundsChargesItself(t *testing.T) {
	for kind, percent := range map[wire.Step_Kind]uint64{wire.Step_KIND_LENGTHS: centred.LengthsPercent, wire.Step_KIND_SUMS: centred.WeighedPercent} {
		f, finalists := aStep(kind, percent)
		if named, err := checkStep(f, finalists); err != nil || !slices.Equal(named, slices.Concat(finalists[:3], finalists[4:])) {
			t.Fatalf("%v: a good step gives %v, %v", kind, named, err)
		}
		for flaw, c := range map[string]struct {
			change func(f *form.Form, finalists []*wire.Tally)
			want   string
		}{
			"terms without one":      {func(f *form.Form, _ []*wire.Tally) { f.Spec.CentredRound = false }, "terms have none"},
			"a finalist twice":       {func(f *form.Form, _ []*wire.Tally) { f.Tally.Step.Finalists[1] = 0 }, "not on proved"},
			"another tally":          {func(f *form.Form, _ []*wire.Tally) { f.Tally.Step.Finalists[4] = 9 }, "not on proved"},
			"no finalist":            {func(f *form.Form, _ []*wire.Tally) { f.Tally.Step.Finalists = nil }, "not on proved"},
			"an unproved finalist":   {func(_ *form.Form, all []*wire.Tally) { all[0].Proof = nil }, "not on proved"},
			"an unpublished one":     {func(_ *form.Form, all []*wire.Tally) { all[0].Result = nil }, "not on proved"},
			"a costly one, not kept": {func(_ *form.Form, all []*wire.Tally) { all[3].NoiseWidth = all[3].NoiseWidth * 99 / 100 }, "first round"},
			"two cohorts":            {func(_ *form.Form, all []*wire.Tally) { all[3].Seal.Cohort[6] = 7 }, "first round"},
			"too few hospitals":      {func(f *form.Form, _ []*wire.Tally) { f.Spec.MinHospitals = 8 }, "first round"},
			"less noise":             {func(f *form.Form, _ []*wire.Tally) { f.Tally.NoiseWidth-- }, "less noise"},
			"no noise":               {func(f *form.Form, _ []*wire.Tally) { f.Tally.NoiseWidth = 0 }, "less noise"},
			"a spare":                {func(f *form.Form, _ []*wire.Tally) { f.Tally.Step.Kind = wire.Step_KIND_SPARE }, "less noise"},
			"no such class":          {func(f *form.Form, _ []*wire.Tally) { f.Tally.Step.Top = 200 }, "less noise"},
			"longer vectors":         {func(f *form.Form, _ []*wire.Tally) { f.Tally.Step.Kind, f.Tally.Step.Top = wire.Step_KIND_SUMS, 31 }, "less noise"},
		} {
			f, finalists := aStep(kind, percent)
			c.change(f, finalists)
			if _, err := checkStep(f, finalists); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("%v with %s gives %v", kind, flaw, err)
			}
		}
	}
}
