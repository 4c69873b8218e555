package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const dailyJobs = 5

// allowance is the most that a hospital's policies on a panel have ever allowed.
type allowance struct {
	budget uint64
	exact  bool
}

func (r *Record) observeConsent(id string, value []byte) error {
	consent, err := wire.Decode[wire.Consent](value)
	was, policy := r.allowances[id], consent.GetPolicy()
	r.allowances[id] = allowance{max(was.budget, policy.GetBudget()), was.exact || policy.GetExactSums()}
	return err
}

// budgets adds up the rounds that each hospital was sealed into, and ignores the rules' own accounts.
func (r *Record) budgets(sealed []*wire.Tally) Check {
	c := Check{Name: "budgets", Claim: fmt.Sprintf(
		"%d training jobs kept to their rounds and their teams' quotas, and no hospital was summed beyond the greatest budget that it posted", len(r.jobs))}
	spent := map[string]uint64{}
	for _, t := range sealed {
		if t.Round == 0 {
			continue
		}
		spec, seats := r.jobs[fmt.Sprintf("%x", t.Job)].GetSpec(), r.panels[t.Panel].GetSeats()
		if t.Round > spec.GetRounds() {
			c.find("tally %d is a round that no job asked for", t.Number)
		}
		for number, seat := range seats {
			if !slices.Contains(t.Seal.Cohort, uint32(number)) {
				continue
			}
			id, cost := t.Panel+"/"+seat.Hospital, spec.GetRoundCost()
			spent[id] += cost
			isBeyond := spent[id] > r.allowances[id].budget || (cost == 0 && !r.allowances[id].exact)
			if isBeyond && !r.gap.has(t.Seal.At) { // the state keeps only a hospital's latest limits
				c.find("tally %d takes more from %s than it ever allowed", t.Number, seat.Hospital)
			}
		}
	}
	started := map[string]int{}
	for _, id := range slices.Sorted(maps.Keys(r.jobs)) {
		job := r.jobs[id]
		when := job.GetTeam() + " on " + time.UnixMilli(job.GetStarted().GetTimeMs()).UTC().Format(time.DateOnly)
		started[when]++
		if started[when] == dailyJobs+1 {
			c.find("more than %d jobs were started by %s", dailyJobs, when)
		}
	}
	return c
}

func (a *auditor) models(ctx context.Context) Check {
	c := Check{Name: "models"}
	rounds := 0
	for _, id := range slices.Sorted(maps.Keys(a.record.jobs)) {
		job := a.record.jobs[id]
		rounds += max(int(job.GetFinished())-1, 0) // round 0 is none of those that its terms count
		if job.GetFinished() == 0 {
			continue
		}
		patient := *a
		patient.Patience *= time.Duration(job.Finished)
		check := func(ctx context.Context) error { return a.once("job", job, func() error { return a.model(ctx, job) }) }
		if err := a.insist(ctx, patient.limit, check); err != nil {
			c.find("the job %s: %v", id, err)
		}
	}
	c.Claim = fmt.Sprintf("the weights of each training job follow from its rounds, and all %d rounds were checked as in a receipt", rounds)
	return c
}

func (a *auditor) model(ctx context.Context, replayed *wire.Job) error {
	trained, err := a.Client.JobReceipt(ctx, replayed.Id, io.Discard)
	// A running job may have gone on since the replay.
	if err == nil && trained.Rounds < replayed.Finished && !slices.Equal(trained.Weights, replayed.Weights) {
		return errors.New("its receipt comes from another history, so a quorum has signed two")
	}
	return err
}
