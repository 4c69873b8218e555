package hospital

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/progress"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// OwnResult is how a model did on this hospital's records alone, with no noise. It must never leave the hospital.
type OwnResult struct {
	Challenge string `json:"challenge"`
	Team      string `json:"team"`
	Title     string `json:"title,omitempty"`
	Tally     uint64 `json:"tally"`
	Final     bool   `json:"final"`
	Records   uint64 `json:"records"`
	RankBy    string `json:"rank_by"`
	score.Result
	Subgroups []score.Subgroup `json:"subgroups,omitempty"`
	// The figures are of the same version as the submission's score, and so can have errata as that does.
	AllErrata []score.Erratum `json:"errata,omitempty"`
	Erratum   string          `json:"erratum,omitempty"`
}

// OwnResults runs the models of some submissions on the enrolled records. It sends nothing but
// requests for the models, and can run beside [Run].
func OwnResults(ctx context.Context, cfg *settings.Config, submissionIDs [][]byte) ([]*OwnResult, error) {
	r, err := openRecounter(cfg)
	if err != nil {
		return nil, err
	}
	defer r.close()
	results := make([]*OwnResult, len(submissionIDs))
	running := progress.Begin(ctx, "running models", len(submissionIDs))
	defer running.End()
	for i, id := range submissionIDs {
		results[i], err = r.ownResult(ctx, id)
		if err != nil {
			return nil, err
		}
		running.Add(1)
	}
	return results, nil
}

func (r *recounter) ownResult(ctx context.Context, submissionID []byte) (*OwnResult, error) {
	f, err := r.readForm(ctx, submissionID)
	if err != nil {
		return nil, err
	}
	t := f.Tally
	// A hospital that knew how the finalists fare on its records could choose whether to be in their cohort.
	if t.Entered != 0 && t.Result == nil {
		return nil, fmt.Errorf("the final of %s is blind until its scores are published; see \"tallyboard final show\"", f.Spec.Name)
	}
	submission, err := form.SubmissionOf(t)
	if err != nil {
		return nil, err
	}
	set, withdrawn, err := r.enrolledSet(ctx, f)
	if err != nil {
		return nil, err
	}
	results, err := r.run(ctx, set, f)
	if err != nil {
		return nil, err
	}
	counts, err := set.Without(f, results, withdrawn, true)
	if err != nil {
		return nil, err
	}
	exact := withoutNoise(form.InPhase(f.Spec, t.Entered != 0))
	alone := &wire.Panel{Seats: []*wire.Seat{{Hospital: r.site.Name, Records: f.Enrolment.Records - uint64(len(withdrawn))}}}
	own, err := score.Of(exact, alone, &wire.Row{Tally: t.Number, Entered: t.Entered, Figures: t.Figures, Cohort: []uint32{0}, Bins: submission.Bins, Counts: counts[:form.ShapeOf(exact, t).Decrypted()]})
	if err != nil {
		return nil, err
	}
	return &OwnResult{
		Challenge: exact.Name, Team: t.Team, Title: submission.Title, Tally: t.Number, Final: t.Entered != 0,
		Records: own.Records, RankBy: exact.RankBy, Result: own.Result, Subgroups: own.Subgroups,
		AllErrata: own.AllErrata, Erratum: own.Erratum,
	}, nil
}

// withoutNoise returns terms under which a report's true counts can be read as a score.
func withoutNoise(spec *wire.ChallengeSpec) *wire.ChallengeSpec {
	exact := proto.CloneOf(spec)
	exact.Noise = nil
	return exact
}
