package challenge

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// Proposal is some lines for a challenge's file, with which its board would rank models on the records that are expected.
type Proposal struct {
	Lines  []string `json:"lines"`
	RankBy string   `json:"rank_by"`
	// Noise is the error that the ranking figure would then have.
	Noise float64 `json:"noise"`
}

// Propose returns the terms that keep the most scores for each team without being too noisy, or nil if there are none.
// The file must be one with noise that gives a spec. Its epsilon and its teams stay as they are.
func (f File) Propose(p Population) *Proposal {
	f.ExpectedRecords = p.Records
	spec, err := f.Spec()
	if err != nil {
		return nil
	}
	rankings := []string{spec.RankBy}
	if spec.Targets[0].Loss == nil && target.Tables(spec.Targets)[0].Kind == target.Risk {
		rankings = append(rankings, "brier")
	}
	f.Noise = new(*f.Noise)
	for i, scores := range []uint32{spec.Noise.ScoresPerTeam, 200, 100, 50, 20, 10, 5, 2, 1} {
		if i > 0 && scores >= spec.Noise.ScoresPerTeam {
			continue
		}
		for _, f.RankBy = range rankings {
			f.Noise.ScoresPerTeam = scores
			changed, err := f.Spec()
			if err != nil {
				continue
			}
			if forecast, err := NewForecast(changed, p); err == nil && !forecast.TooNoisy {
				noise, _ := noiseOf(changed).MarshalTOML()
				lines := []string{fmt.Sprint("expected_records = ", p.Records), fmt.Sprintf("rank_by = %q", f.RankBy), fmt.Sprintf("noise = %s", noise)}
				return &Proposal{lines, f.RankBy, *forecast.Errors[0].Noise}
			}
		}
	}
	return nil
}
