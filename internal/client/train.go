package client

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/jobreceipt"
)

// jobPace is how often a wait asks about a job. Its rounds do not wait for the client.
const jobPace = 250 * time.Millisecond

// Job is how far a training job has come.
type Job struct {
	ID        []byte `json:"-"`
	Job       string `json:"job"`
	Challenge string `json:"challenge"`
	Team      string `json:"team"`
	Title     string `json:"title,omitempty"`
	// Hospitals is how many have agreed to take part.
	Hospitals int `json:"hospitals"`
	// Rounds is how many of the planned ones are in the weights, not counting round 0.
	Rounds     uint32 `json:"rounds"`
	Planned    uint32 `json:"planned_rounds"`
	HasWeights bool   `json:"has_weights"`

	// Until the job ends, these describe the round under way, as for a submission.
	Round    uint32       `json:"round"`
	Stage    ledger.Stage `json:"stage,omitempty"`
	WaitsFor string       `json:"waits_for,omitempty"`
	Held     string       `json:"held,omitempty"`

	Started time.Time `json:"started"`
	Ended   time.Time `json:"ended,omitzero"`
	Stopped string    `json:"stopped,omitempty"` // why it ends early
}

func jobOf(s *ledger.JobStatus) *Job {
	job := s.Job
	j := &Job{
		ID: job.Id, Job: hex.EncodeToString(job.Id), Challenge: job.Spec.Challenge, Team: job.Team, Title: job.Spec.Title,
		Hospitals: len(job.Seats), Rounds: max(job.Finished, 1) - 1, Planned: job.Spec.Rounds, HasWeights: job.Finished > 0,
		Round: s.Latest.Tally.Round, Started: time.UnixMilli(job.Started.TimeMs).UTC(), Stopped: state.WhyStopped(job),
	}
	if job.Ended != nil {
		j.Ended = time.UnixMilli(job.Ended.TimeMs).UTC()
	} else {
		j.Stage, j.WaitsFor, j.Held = s.Latest.Stage, s.Latest.WaitsFor, s.Latest.Held
	}
	return j
}

func aboutJob(id []byte) *wire.Query { return &wire.Query{About: &wire.Query_Job{Job: id}} }

// Train starts a training job for the team that has the client's key. Sending the same job again
// is safe, under a later key too, and returns it as it stands.
func (c *Client) Train(ctx context.Context, spec *wire.JobSpec) (*Job, error) {
	if c.key == nil {
		return nil, errNoKey
	}
	team, err := c.Team(ctx, c.key.Public())
	if err != nil {
		return nil, err
	}
	if bytes.Equal(team.GetCard().GetKey(), c.key.Public()) {
		for _, key := range team.FormerKeys {
			if job, err := c.Job(ctx, state.JobID(c.trust.ID, key, spec)); wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND {
				return job, err
			}
		}
	}
	id := state.JobID(c.trust.ID, c.key.Public(), spec)
	err = c.enact(ctx, &wire.Entry{Step: &wire.Entry_Train{Train: spec}}, aboutJob(id), func(v *ledger.View) bool {
		job, _ := v.Job(id)
		return job != nil
	})
	if err != nil {
		return nil, err
	}
	return c.Job(ctx, id)
}

// StopJob stops a job of the client's team. The job keeps its finished rounds.
func (c *Client) StopJob(ctx context.Context, id []byte) error {
	return c.enact(ctx, &wire.Entry{Step: &wire.Entry_Stop{Stop: &wire.Stop{Job: id}}}, aboutJob(id), func(v *ledger.View) bool {
		job, _ := v.Job(id)
		return job.GetEnded() != nil || state.WhyStopped(job) != ""
	})
}

// Job returns how far a training job has come.
func (c *Client) Job(ctx context.Context, id []byte) (*Job, error) {
	status, err := lookUp(ctx, c, aboutJob(id), func(v *ledger.View) (*ledger.JobStatus, error) { return v.JobStatus(id) })
	if err != nil {
		return nil, err
	}
	return jobOf(status), nil
}

// WaitJob returns a job once it has ended. Unless progress is nil, it is told each time that WaitJob looks.
func (c *Client) WaitJob(ctx context.Context, id []byte, progress func(*Job)) (*Job, error) {
	for ; ; wait.For(ctx, jobPace) {
		job, err := c.Job(ctx, id)
		if err != nil && ctx.Err() != nil {
			return nil, fmt.Errorf("stopped waiting (%w); the job goes on, and \"tallyboard train wait %x\" follows it", context.Cause(ctx), id)
		}
		if err != nil || !job.Ended.IsZero() {
			return job, err
		}
		if progress != nil {
			progress(job)
		}
	}
}

// JobReceipt checks every round that a job has finished, writes the receipt for them to file,
// and returns the model that follows.
func (c *Client) JobReceipt(ctx context.Context, id []byte, file io.Writer) (*jobreceipt.Trained, error) {
	if err := c.CatchUp(ctx); err != nil {
		return nil, err
	}
	var head []byte
	request := c.request(aboutJob(id))
	request.Roster = 0 // a receipt holds every handover, even those that the client has seen
	_, err := ask(ctx, c, &c.reads,
		func(ctx context.Context, m *member) (*wire.StateProof, error) { return m.api.Read(ctx, request) },
		func(w *wire.StateProof) (*wire.Job, error) {
			view, err := c.view(w, request.Query, request.MinHeight)
			if err != nil {
				return nil, err
			}
			if _, _, err := c.checkpoints.Standalone(w); err != nil {
				return nil, err
			}
			head = wire.Encode(&wire.JobReceipt{Job: id, StateProof: w})
			return view.Job(id)
		})
	if err != nil {
		return nil, err
	}
	replay, err := jobreceipt.NewReplay(c.trust, head)
	if err != nil {
		return nil, err
	}
	if err := jobreceipt.WriteHead(file, head); err != nil {
		return nil, err
	}
	for number, more := replay.Next(); more; number, more = replay.Next() {
		// The reports come apart, as for a score, since those of a wide cohort would not fit in one answer.
		request := &wire.ReceiptRequest{Tally: number, MinHeight: c.Height(), WithoutReports: true, Outline: true}
		round, err := ask(ctx, c, &c.downloads,
			outlineGetter(request),
			func(blob *wire.Blob) (round []byte, _ error) {
				reports := func(ctx context.Context, o *outline) ([][]byte, error) {
					return c.reports(ctx, new(link.Pieces), o.tally.Number, o.tally.GetSeal().GetReports(), false)
				}
				err := c.complete(ctx, blob.Data, replay.NextID(), reports, func(whole []byte) error {
					round = whole
					return replay.Round(whole)
				})
				return round, err
			})
		if err == nil {
			err = jobreceipt.WritePart(file, round)
		}
		if err != nil {
			return nil, err
		}
	}
	return replay.Finish()
}

// SetPolicy replaces the policy on a training panel of the hospital that has the client's key.
func (c *Client) SetPolicy(ctx context.Context, hospital, panel string, policy *wire.Policy) error {
	query := &wire.Query{About: &wire.Query_Hospital{Hospital: hospital}}
	for sent := false; ; sent = true {
		posted, err := lookUp(ctx, c, query, func(v *ledger.View) (*wire.Consent, error) { return v.Consent(panel, hospital) })
		if err != nil {
			return err
		}
		if bytes.Equal(wire.Encode(posted.Policy), wire.Encode(policy)) {
			if sent {
				return nil
			}
			if err := c.VoidRequestsOn(ctx, panel); err != nil {
				return err
			}
			continue
		}
		next := &wire.Consent{Panel: panel, Revision: posted.Revision + 1, Policy: policy}
		err = c.enact(ctx, &wire.Entry{Step: &wire.Entry_Consent{Consent: next}}, query, func(v *ledger.View) bool {
			now, _ := v.Consent(panel, hospital)
			return now.GetRevision() >= next.Revision
		})
		if err != nil {
			return err
		}
	}
}
