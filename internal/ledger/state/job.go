package state

import (
	"encoding/binary"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// JobID names a job. A team that sends the same one again starts nothing new.
func JobID(consortium, teamKey []byte, spec *wire.JobSpec) []byte {
	return wire.Digest("job", consortium, teamKey, wire.Encode(spec))
}

// RoundID is the id of a round's tally. Every report is tied to it, and so to the weights.
func RoundID(job []byte, round uint32, weights []int64) []byte {
	return wire.Digest("round", job, binary.BigEndian.AppendUint32(nil, round), training.Bytes(weights))
}

// Job returns a training job.
func (v *View) Job(id []byte) (*wire.Job, error) {
	job, err := Jobs.Find(v, BytesID(id), "there is no training job %.32x; check the id", id)
	if err == nil && (job.Spec == nil || job.Started == nil || len(job.Tallies) == 0 || uint64(job.Finished) > uint64(len(job.Tallies))) {
		return nil, fmt.Errorf("the record of the job %.32x is incomplete", id)
	}
	return job, err
}

// PanelOf returns the name of the panel on which a job trains.
func PanelOf(job *wire.Job) string { return form.TrainingPanel(job.Spec.Challenge) }

// WhyStopped says why a job ends early, or is "" if it does not.
func WhyStopped(job *wire.Job) string {
	switch job.GetStopped() {
	case wire.Cause_CAUSE_TEAM:
		return "its team stopped it"
	case wire.Cause_CAUSE_WITHDRAWALS:
		return "so many hospitals have withdrawn that no safe cohort is left"
	case wire.Cause_CAUSE_SPLIT:
		return "no safe cohort is left: other jobs have split its hospitals' cells, or sums under earlier rules exposed one of those hospitals"
	case wire.Cause_CAUSE_NO_ROOM:
		return "too few members have room for it on their disks; start a smaller one"
	case wire.Cause_CAUSE_REVOCATION:
		return "its team's key was revoked"
	case wire.Cause_CAUSE_DIVERGENCE:
		return fmt.Sprintf("the weights diverged in round %d, passing %d; lower learning_rate or clip, or check the scaling", job.Finished, training.MaxWeight)
	}
	return ""
}

// CohortRecords returns the number of records of each hospital in a sealed tally's cohort.
func CohortRecords(panel *wire.Panel, t *wire.Tally) []uint64 { return RecordsIn(panel, t.Seal.Cohort) }

// RecordsIn returns the number of records in each of some seats.
func RecordsIn(panel *wire.Panel, seats []uint32) []uint64 {
	return lists.Map(seats, func(seat uint32) uint64 { return panel.Seats[seat].Records })
}

// JobOf returns the job of which a tally is a round, or nil for a submission.
func (v *View) JobOf(t *wire.Tally) *wire.Job {
	if t.Job == nil {
		return nil
	}
	return Jobs.Must(v, BytesID(t.Job))
}

// PlanOf returns the plan of a job that has started.
func (v *View) PlanOf(job *wire.Job) *training.Plan {
	plan, err := training.NewPlan(job.Spec, v.SpecOf(PanelOf(job)))
	if err != nil {
		Fail(err) // it was checked when the job started
	}
	return plan
}

// Training is a job, with what it takes to check its rounds.
type Training struct {
	Job   *wire.Job
	Plan  *training.Plan
	Spec  *wire.ChallengeSpec
	Panel *wire.Panel
	// Starter is the team that has, or had, the key which started it.
	Starter *wire.Team
}

// Training returns that of the job with an id.
func (v *View) Training(id []byte) (_ *Training, err error) {
	defer Catch(&err)
	job, err := v.Job(id)
	if err != nil {
		return nil, err
	}
	starter, err := v.Team(job.Author)
	if err != nil {
		return nil, err
	}
	return &Training{Job: job, Plan: v.PlanOf(job), Spec: v.SpecOf(PanelOf(job)), Panel: Panels.Must(v, PanelOf(job)), Starter: starter}, nil
}
