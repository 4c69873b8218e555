package prepare_test

import (
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/jobfile"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func TestAJobsScalingIsHeldAgainstTheSample(t *testing.T) {
	spec, sample := terms()
	spec.MinHospitals = 5
	for i := range 300 {
		sample.Features[i] = float32(math.NaN())
	}
	for scaling, fits := range map[[2]float32]bool{{50, 30}: true, {0, 10}: true, {0, 1}: false, {5000, 30}: false} {
		file := jobfile.File{Model: "logistic", ExactSums: true, Scaling: map[string][2]float32{"*": scaling}}
		if err := prepare.CheckScaling(lt.Must(file.Plan(spec)), sample); (err == nil) != fits {
			t.Errorf("%v: %v", scaling, err)
		}
	}
}
