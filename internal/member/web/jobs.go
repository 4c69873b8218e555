package web

import (
	"slices"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/verify/jobreceipt"
)

// job is how far a training job has come.
type job struct {
	*ledger.JobStatus
	Model   string
	Rounds  uint32  // in the weights, not counting round 0
	Epsilon float64 // 0 for exact sums
	Started time.Time
	Stopped string // why it ends early
}

func jobOf(status *ledger.JobStatus) job {
	record := status.Job
	j := job{
		JobStatus: status, Rounds: max(record.Finished, 1) - 1, Started: time.UnixMilli(record.Started.TimeMs), Stopped: state.WhyStopped(record),
		Model: strings.ToLower(strings.TrimPrefix(record.Spec.Architecture.String(), "ARCHITECTURE_")),
	}
	if !status.Plan.Exact() {
		j.Epsilon = privacy.Epsilon(status.Plan.Cost(), record.Spec.Delta)
	}
	return j
}

func (s *Site) jobs(v *visit) (*response, error) {
	if err := s.index.update(v.view); err != nil {
		return nil, err
	}
	ids := slices.Clone(s.index.jobs)
	slices.Reverse(ids)
	data := struct {
		Jobs      []job
		Pager     pager
		NotProved []string
	}{NotProved: jobreceipt.NotProved}
	ids, data.Pager = paginate(v.Request, ids)
	for _, id := range ids {
		status, err := v.view.JobStatus(id)
		if err != nil {
			return nil, err
		}
		data.Jobs = append(data.Jobs, jobOf(status))
	}
	return s.render(v, page{Template: "jobs", Title: "Training jobs", Section: "jobs", Live: true, Data: data})
}
