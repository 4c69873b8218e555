package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/checker"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/player"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// watch starts the checker. It runs in this process, so it counts in the clients' CPU time.
func (r *run) watch(ctx context.Context, c *local.Consortium, models []modelFile, start time.Time) (*checker.Watcher, error) {
	setting := checker.Setting{Trust: c.Trust, Newcomers: r.layout.Newcomers, Plan: r.plan, World: r.world, Model: func(hash []byte) []byte {
		if i := slices.IndexFunc(models, func(m modelFile) bool { return bytes.Equal(m.hash[:], hash) }); i >= 0 {
			file, _ := os.ReadFile(models[i].path) // without it, the checker says that the proofs went unchecked
			return file
		}
		return nil
	}}
	if checker.NeedsTeam(r.plan.Workload) {
		setting.Team = c.Teams[r.plan.Teams.Count].Key
	}
	return checker.Watch(ctx, setting, start)
}

// outsideFaultsFile, in the driver's working folder, lists all the faults that someone else has played.
const outsideFaultsFile = "outside-faults.json"

// An outsideFault hit some machines, at some time between two Unix times.
type outsideFault struct {
	Hosts []string `json:"hosts"`
	From  int64    `json:"from"`
	To    int64    `json:"to"`
}

func (r *run) schedule(c *local.Consortium, start time.Time, statuses []player.Status) (s checker.Schedule, _ error) {
	for _, status := range statuses {
		s.Faults, s.Returns = append(s.Faults, status.Faults...), append(s.Returns, status.Returns...)
	}
	if r.plan.OutsideFaultsUntil == 0 {
		return s, nil
	}
	var outside []outsideFault
	data, err := os.ReadFile(filepath.Join(r.folder, outsideFaultsFile))
	if errors.Is(err, fs.ErrNotExist) {
		s.Outside = start.Add(r.plan.OutsideFaultsUntil.Duration())
		return s, nil
	} else if err := errors.Join(err, json.Unmarshal(data, &outside)); err != nil {
		return s, fmt.Errorf("%s: %w", outsideFaultsFile, err)
	}
	r.say("the checker is told of %d faults from outside", len(outside))
	for _, f := range outside {
		for _, host := range f.Hosts {
			at := slices.IndexFunc(r.layout.Machines, func(m player.Machine) bool { return m.Host == host })
			if at < 0 {
				return s, fmt.Errorf("%s names %s, which has no nodes in this run", outsideFaultsFile, host)
			}
			for _, i := range r.layout.Machines[at].Members {
				s.Faults = append(s.Faults, checker.Suspected(c.Members[i].Name, time.Unix(f.From, 0), time.Unix(f.To, 0)))
			}
			for _, i := range r.layout.Machines[at].Hospitals {
				s.Faults = append(s.Faults, checker.Suspected(c.Hospitals[i].Name, time.Unix(f.From, 0), time.Unix(f.To, 0)))
			}
		}
	}
	return s, nil
}

func (h *history) found(p checker.Promise, evidence string) {
	h.record.Findings = append(h.record.Findings, checker.Finding{Promise: p, Evidence: evidence})
}

// brokenPromises has the checker judge its own record together with what the teams and readers saw.
func (h *history) brokenPromises() (broken []string) {
	record := *h.record
	if h.unresized != nil {
		broken = append(broken, checker.Finding{Promise: checker.MembersChange, Evidence: h.unresized.Error()}.String())
	}
	at := func(since time.Duration) (t time.Time) {
		if since != 0 {
			t = record.Start.Add(since)
		}
		return t
	}
	for _, a := range h.attempts {
		if a.sent != 0 {
			call := a.asCall(at)
			call.Model, call.Nudged = h.attempts[a.Original].Model, a.Model.Kind == workload.Repeat
			record.Calls = append(record.Calls, call)
		}
	}
	for _, job := range h.jobs {
		if job.sent != 0 {
			record.Jobs = append(record.Jobs, checker.JobCall{Job: job.id, Sent: at(job.sent), Checked: at(job.checked)})
		}
	}
	for _, r := range h.reads {
		if r.absent {
			record.Calls = append(record.Calls, checker.Call{
				Kind: checker.Status, Member: checker.AnyMember, Submission: h.attempts[r.Arrival].submission,
				Sent: record.Start.Add(r.Due), Returned: at(r.answered),
			})
		}
	}
	for submission, versions := range h.shown.versions {
		for _, s := range versions {
			var counts []uint64
			for _, count := range decrypted(s) {
				counts = append(counts, uint64(count+4*int64(s.Privacy.Width)*int64(len(s.Hospitals))))
			}
			record.Shown = append(record.Shown, checker.Shown{
				Submission: submission, Hospitals: s.Hospitals, Counts: counts,
				InferenceProved: s.InferenceProved, Exact: s.Proof.Extent == score.Exact, Misreported: s.Proof.Misreported,
			})
		}
	}
	for _, finding := range record.Check() {
		broken = append(broken, finding.String())
	}
	return broken
}

var refusals = map[workload.Outcome]wire.Reason{
	workload.RefusedMalformed: wire.Reason_REASON_BAD_MODEL,
	workload.RefusedOverQuota: wire.Reason_REASON_QUOTA,
}

func (a *attempt) asCall(at func(time.Duration) time.Time) checker.Call {
	c := checker.Call{
		Kind: checker.Submit, Member: checker.AnyMember, Submission: a.submission, Team: a.team, Challenge: a.challenge,
		Sent: at(a.sent), Returned: at(max(a.saved, a.refused)), Scored: at(a.checked),
		MustRefuse: refusals[a.Expect], Refused: a.refusal.GetReason(),
	}
	if s := a.confirmation; s != nil {
		c.Height, c.Tally = s.Height, &wire.Tally{Number: s.Tally, Saved: &wire.Moment{Height: s.SavedHeight}}
	}
	return c
}
