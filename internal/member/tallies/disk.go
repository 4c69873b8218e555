package tallies

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// All members store the same, so equal disks fill together, and a member whose disk is full must stop. So a member takes
// no new work, from teams or from peers, that would leave it too little to finish what is saved and to go on with the ledger.

const (
	// These are about what a report takes for each ciphertext, and for a proof of inference.
	ciphertextBytes, inferenceBytes = 96, 48 << 10
	// Jobs must fit so many times over, so that they leave as much for submissions as they take.
	jobRoom = 2
)

// CheckDisk returns nil if the disk can take so many bytes beside its reserve, and otherwise tells the caller to try again.
func (w *Worker) CheckDisk(bytes uint64) error {
	size, free, needed := durable.MeasureDisk(w.Blobs.Dir, bytes)
	if free >= needed {
		return nil
	}
	w.diskWarning.Do(func() {
		w.Log.Warn("the disk is nearly full, so this member takes no new submissions; make room, or set archive", "free_bytes", free, "needed_bytes", needed)
	})
	return link.Busy(fmt.Sprintf("this member's disk is nearly full, with %d of %d MiB free, so it takes nothing new until its operators make room", free>>20, size>>20), longestRetry)
}

// diskWarningEvery keeps teams that try again from filling the log.
const diskWarningEvery = time.Minute

// checkDiskFor is CheckDisk for a submission's model and reports, for the reports of the tallies that are collecting,
// which it takes to be as large as its own, and for what is left of the training jobs.
func (w *Worker) checkDiskFor(request *ledger.Request, modelBytes int) error {
	spec := request.Challenge.Spec
	layout := form.Layout(spec)
	if request.Submission.Bins.GetPair() {
		layout = form.PairLayout(spec)
	}
	report := (layout.BeforeLanes() + layout.Lanes + layout.AfterLanes()) * ciphertextBytes
	if spec.Inference != wire.Inference_INFERENCE_OFF {
		report += inferenceBytes
	}
	reports, err := replica.Get(w.Replica, func(v *ledger.View) (int, error) {
		agenda, err := v.Agenda()
		if err != nil {
			return 0, err
		}
		panel, err := v.Panel(form.TestPanel(spec.Name))
		return (len(agenda.Collecting) + 1) * len(panel.GetSeats()), err
	})
	if err != nil {
		return err
	}
	jobs, err := replica.Get(w.Replica, func(v *ledger.View) (uint64, error) {
		kept, _, err := w.roomForJobs(v)
		return kept, err
	})
	if err != nil {
		return err
	}
	return w.CheckDisk(uint64(modelBytes+reports*report) + jobs)
}

// CheckDiskForJob refuses a new training job that this member would not vouch for.
func (w *Worker) CheckDiskForJob(spec *wire.JobSpec) error {
	bytes, err := replica.Get(w.Replica, func(v *ledger.View) (uint64, error) {
		panel, err := v.Panel(form.TrainingPanel(spec.Challenge))
		if err != nil {
			return 0, err
		}
		own, err := roundsBytes(v, spec, spec.Rounds, len(panel.Seats))
		if err != nil {
			return 0, err
		}
		kept, _, err := w.roomForJobs(v)
		return own + kept, err
	})
	if err != nil {
		return err
	}
	return w.CheckDisk(jobRoom * bytes)
}

// roomForJobs returns about what jobs will yet take on this disk, and those of them that lack this member's vouch.
// It keeps room for each that runs or has its vouch, since nothing holds a round back, and then for the oldest others that fit.
// One that does not fit keeps none, so it turns no team away.
func (w *Worker) roomForJobs(v *ledger.View) (kept uint64, unvouched [][]byte, _ error) {
	agenda, err := v.Agenda()
	if err != nil {
		return 0, nil, err
	}
	wanted := make([]uint64, len(agenda.Jobs)) // by each of the others
	for i, id := range agenda.Jobs {
		job, err := v.Job(id)
		if err != nil {
			return 0, nil, err
		}
		bytes, err := roundsBytes(v, job.Spec, job.Spec.Rounds+1-max(job.Finished, 1), len(job.Seats))
		if err != nil {
			return 0, nil, err
		}
		if job.Waits && !slices.Contains(job.Vouchers, w.Replica.Self()) {
			wanted[i] = bytes
		} else {
			kept += bytes
		}
	}
	for i, bytes := range wanted {
		if bytes == 0 {
			continue
		}
		if _, free, needed := durable.MeasureDisk(w.Blobs.Dir, jobRoom*(kept+bytes)); free >= needed {
			kept, unvouched = kept+bytes, append(unvouched, agenda.Jobs[i])
		}
	}
	return kept, unvouched, nil
}

// roundsBytes returns about what the reports of so many hospitals take in so many rounds of a job.
func roundsBytes(v *ledger.View, spec *wire.JobSpec, rounds uint32, hospitals int) (uint64, error) {
	challenge, err := v.Challenge(spec.Challenge)
	if err != nil {
		return 0, err
	}
	plan, err := ledger.CheckJob(spec, challenge.Spec)
	if err != nil {
		return 0, err
	}
	ciphertexts := plan.Parameters
	if !plan.Exact() {
		ciphertexts *= 2
	}
	return uint64(rounds) * uint64(hospitals) * uint64(ciphertexts) * ciphertextBytes, nil
}
