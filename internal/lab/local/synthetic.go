package local

import (
	"fmt"
	"path/filepath"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
)

// Synthetic returns the plan of a workload's consortium, whose hospitals hold the world's records.
// Members, hospitals and teams keep their indexes.
func Synthetic(w *workload.Workload, world *synth.World) (Plan, error) {
	plan := Plan{
		Members:   w.Members,
		Threshold: w.Threshold,
		Hospitals: Names(string(hospitalRole), w.Hospitals.Count),
		Teams:     Names("team", w.Teams.Count),
	}
	for i, c := range w.Challenges {
		file, err := world.Challenge(i)
		if err != nil {
			return Plan{}, err
		}
		plan.Challenges = append(plan.Challenges, Challenge{
			File: file,
			Records: func(hospital int, folder string) (string, error) {
				file := c.Name + ".parquet"
				return file, save(folder, file, func() *records.Set { return world.TestSet(i, hospital) })
			},
		})
	}
	return plan, nil
}

// save does nothing if there is no folder.
func save(folder, file string, set func() *records.Set) error {
	if folder == "" {
		return nil
	}
	return set().Save(filepath.Join(folder, file))
}

// TrainingDelta is the delta of the budgets that this package gives hospitals.
const TrainingDelta = 1e-6

// generous is the policy of a hospital that is there to be tried out. No real one should copy it.
func generous(records string) hospital.Training {
	return hospital.Training{Records: records, Teams: []string{settings.AnyTeam}, Epsilon: privacy.MaxEpsilon, Delta: TrainingDelta, AllowExactSums: true}
}

// SyntheticTraining returns a [Challenge]'s Training, for the world's training sets.
func SyntheticTraining(world *synth.World, challenge int) func(int, string) (hospital.Training, error) {
	return func(index int, folder string) (hospital.Training, error) {
		file := fmt.Sprintf("training-%d.parquet", challenge)
		return generous(file), save(folder, file, func() *records.Set { return world.TrainingSet(challenge, index) })
	}
}
