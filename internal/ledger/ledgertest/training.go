package ledgertest

import (
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// EnrolTraining returns a hospital's first enrolment of a training set.
func (c *Consortium) EnrolTraining(hospital, challenge string, records uint64) []byte {
	return c.Entry(hospital, &wire.Entry{Step: &wire.Entry_Enrol{Enrol: c.enrolment(hospital, challenge, form.TrainingPanel(challenge), records, 0)}})
}

// Consent returns a hospital's next policy.
func (c *Consortium) Consent(hospital, challenge string, policy *wire.Policy) []byte {
	panel := form.TrainingPanel(challenge)
	revision := Must(c.View().Consent(panel, hospital)).Revision + 1
	return c.Entry(hospital, &wire.Entry{Step: &wire.Entry_Consent{Consent: &wire.Consent{Panel: panel, Revision: revision, Policy: policy}}})
}

// LaunchTraining is [Consortium.Launch] for hospitals with training sets of 12 records, and this policy.
func (c *Consortium) LaunchTraining(spec *wire.ChallengeSpec, hospitals uint32, policy *wire.Policy, teams ...string) {
	c.Pass(ChallengeMotion(spec))
	var entries [][]byte
	for seat := range hospitals {
		name := HospitalName(seat)
		c.Pass(c.HospitalMotion(name))
		entries = append(entries, c.EnrolTraining(name, spec.Name, 12), c.Consent(name, spec.Name, policy))
	}
	for _, team := range teams {
		entries = append(entries, c.Invite(spec.Name, team))
	}
	c.Accept(append(entries, c.Open(spec.Name))...)
}

// JobSpec describes a job on a challenge from [Consortium.Spec]. With a cost of 0 it has no noise.
func JobSpec(challenge string, rounds uint32, roundCost uint64) *wire.JobSpec {
	spec := &wire.JobSpec{
		Challenge: challenge, Architecture: wire.Architecture_ARCHITECTURE_LOGISTIC, Rounds: rounds, RoundCost: roundCost,
		LearningRateMilli: 1000, MomentumMilli: 500, ClipMilli: 1000, Centres: []float32{0.5}, Scales: []float32{0.5},
	}
	if roundCost > 0 {
		spec.Delta = 1e-6
	}
	return spec
}

// Train returns a team's start of a job.
func (c *Consortium) Train(team string, spec *wire.JobSpec) []byte {
	return c.Entry(team, &wire.Entry{ExpiresMs: c.expiry(), Step: &wire.Entry_Train{Train: spec}})
}

// Stop returns a team's stop of a job.
func (c *Consortium) Stop(team string, job []byte) []byte {
	return c.Entry(team, &wire.Entry{Step: &wire.Entry_Stop{Stop: &wire.Stop{Job: job}}})
}

// Start starts a job, for which a quorum has room, and returns its id.
func (c *Consortium) Start(team string, spec *wire.JobSpec) []byte {
	id := state.JobID(c.Trust.ID, c.Key(team).Public(), spec)
	c.Accept(append([][]byte{c.Train(team, spec)}, c.Vouches(c.Quorum(), &wire.Vouch{Jobs: [][]byte{id}})...)...)
	return id
}

// Job returns a job that must exist.
func (c *Consortium) Job(id []byte) *wire.Job { return Must(c.View().Job(id)) }

// LatestRound returns the number of a job's newest tally.
func (c *Consortium) LatestRound(id []byte) uint64 {
	tallies := c.Job(id).Tallies
	return tallies[len(tallies)-1]
}

// PlayRounds takes a job through so many tallies, with real reports from everybody.
func (c *Consortium) PlayRounds(id []byte, n int) {
	for range n {
		number := c.LatestRound(id)
		c.Collect(number)
		c.Publish(number)
	}
}

// roundCounts is for records whose one feature is their label.
func (c *Consortium) roundCounts(hospital string, f *form.Form) []uint64 {
	records := training.Records{Labels: kinds(f.Enrolment.Records, form.EnrolmentLayout(f.Tally.Panel, f.Spec))}
	records.Features = lists.Convert[float32](records.Labels)
	return Must(f.Plan()).Counts(f.Tally.Round, f.Job.Weights, records, c.Key(hospital).Derive("test round", f.Tally.Id))
}
