package ledger_test

import (
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const roundCost = 50_000_000

// tenRounds is a policy with a budget for ten rounds.
func tenRounds() *wire.Policy { return &wire.Policy{AnyTeam: true, Budget: 10 * roundCost} }

var trainers = sync.OnceValue(func() *lt.Consortium {
	c := lt.New(4)
	c.LaunchTraining(c.Spec("sepsis"), 10, tenRounds(), "ada", "bob")
	return c
})

func titled(title string, rounds uint32) *wire.JobSpec {
	spec := lt.JobSpec("sepsis", rounds, roundCost)
	spec.Title = title
	return spec
}

func wantRoundsSpent(t *testing.T, c *lt.Consortium, seat uint32, rounds uint64) {
	t.Helper()
	duty := ledger.DutyOn(lt.Must(c.View().Hospital(lt.HospitalName(seat))), form.TrainingPanel("sepsis"))
	if duty.Spent != rounds*roundCost {
		t.Errorf("seat %d has spent %d, want the cost of %d rounds", seat, duty.Spent, rounds)
	}
}

func wantJobRefusal(t *testing.T, c *lt.Consortium, entry []byte, reason wire.Reason, words string) {
	t.Helper()
	if err := c.Block(entry).Verdicts[0]; wire.ReasonOf(err) != reason || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v (%v), want %v with %q", err, wire.ReasonOf(err), reason, words)
	}
}

func wantNoTraining(t *testing.T, c *lt.Consortium) {
	t.Helper()
	if a := lt.Must(c.View().Agenda()); len(a.Jobs)+len(a.Collecting)+len(a.Decrypting)+len(a.Owing) > 0 {
		t.Errorf("the agenda still has %v", a)
	}
}

func TestAJobRunsRoundAfterRoundAndEnds(t *testing.T) {
	c := trainers().Clone()
	id := c.Start("ada", titled("", 3))
	wantRoundsSpent(t, c, 0, 3)
	c.PlayRounds(id, 4)
	job := c.Job(id)
	if job.Ended == nil || job.Stopped != nil || job.Finished != 4 || job.Weights[0] < training.One/4 {
		t.Errorf("the job ended as %v", job)
	}
	for round, number := range job.Tallies[1:] {
		if c.Tally(number).Saved.Height != c.Tally(job.Tallies[round]).Result.At.Height {
			t.Errorf("round %d did not start in the block that published the one before", round+1)
		}
	}
	if lt.Must(c.View().Board("sepsis")).Rows != 0 {
		t.Error("a round is on the leaderboard")
	}
	wantRoundsSpent(t, c, 9, 3)
	wantNoTraining(t, c)
	wantJobRefusal(t, c, c.Train("ada", titled("", 3)), wire.Reason_REASON_REPLAYED, "already")
}

func TestBadJobsAreRefused(t *testing.T) {
	network := wire.Architecture_ARCHITECTURE_NETWORK
	for words, spoil := range map[string]func(*wire.JobSpec){
		"2002 parameters":      func(s *wire.JobSpec) { s.Architecture, s.Hidden = network, 667 },
		"a network needs":      func(s *wire.JobSpec) { s.Architecture, s.Hidden = network, math.MaxUint32 },
		"only a network":       func(s *wire.JobSpec) { s.Hidden = 1 },
		"logistic, softmax":    func(s *wire.JobSpec) { s.Architecture = 9 },
		"a scale for each":     func(s *wire.JobSpec) { s.Scales = nil },
		"a finite centre":      func(s *wire.JobSpec) { s.Centres[0] = float32(math.NaN()) },
		"a finite scale":       func(s *wire.JobSpec) { s.Scales[0] = 0 },
		"not 0":                func(s *wire.JobSpec) { s.Rounds = 0 },
		"not 501":              func(s *wire.JobSpec) { s.Rounds = 501 },
		"learning_rate":        func(s *wire.JobSpec) { s.LearningRateMilli = math.MaxUint32 },
		"momentum":             func(s *wire.JobSpec) { s.MomentumMilli = 1000 },
		"clip":                 func(s *wire.JobSpec) { s.ClipMilli = 0 },
		"epsilon is out":       func(s *wire.JobSpec) { s.RoundCost = 1 << 63 }, // two rounds would wrap to 0
		"out of range":         func(s *wire.JobSpec) { s.RoundCost = 0 },       // it states a delta, and has no noise
		"more noise":           func(s *wire.JobSpec) { s.RoundCost = 1 },
		"delta must":           func(s *wire.JobSpec) { s.Delta = math.NaN() },
		"title must be plain ": func(s *wire.JobSpec) { s.Title = "\x1b[2J" },
	} {
		c, spec := trainers().Clone(), titled("", 2)
		spoil(spec)
		wantJobRefusal(t, c, c.Train("ada", spec), wire.Reason_REASON_MALFORMED, words)
		wantRoundsSpent(t, c, 0, 0)
	}
	c := trainers().Clone()
	c.Pass(lt.ChallengeMotion(c.Spec("stroke")))
	c.Accept(c.Invite("stroke", "eve"))
	wantJobRefusal(t, c, c.Train("eve", titled("", 2)), wire.Reason_REASON_NOT_ALLOWED, "not invited")
	wantJobRefusal(t, c, c.Train("h0", titled("", 2)), wire.Reason_REASON_NOT_FOUND, "unknown team")
	wantJobRefusal(t, c, c.Train("eve", lt.JobSpec("stroke", 2, roundCost)), wire.Reason_REASON_NOT_OPEN, "has not opened")
	c.Accept(c.Open("stroke"))
	wantJobRefusal(t, c, c.Train("eve", lt.JobSpec("stroke", 2, roundCost)), wire.Reason_REASON_NOT_OPEN, "0 hospitals have enrolled")
	wantJobRefusal(t, c, c.Train("ada", lt.JobSpec("sepsis", 2, 0)), wire.Reason_REASON_NOT_ALLOWED, "at 10, the policy allows no job without noise")
	wantJobRefusal(t, c, c.EnrolTraining("h0", "stroke", training.MaxRecords+1), wire.Reason_REASON_MALFORMED, "1 to 1048576 records")
}

func TestABudgetCoversAllJobsAndGetsBackWhatWasNotDecrypted(t *testing.T) {
	c := trainers().Clone()
	first := c.Start("ada", titled("", 8))
	wantJobRefusal(t, c, c.Train("bob", titled("", 3)), wire.Reason_REASON_NOT_ALLOWED, "at 10, too little of the privacy budget")
	c.PlayRounds(first, 3)
	wantJobRefusal(t, c, c.Stop("bob", first), wire.Reason_REASON_NOT_ALLOWED, "only ada")

	dropped, weights := c.LatestRound(first), c.Job(first).Weights
	c.Accept(c.Stop("ada", first))
	wantRoundsSpent(t, c, 0, 2)
	wantNoTraining(t, c)
	for seat := range uint32(10) {
		c.Block(c.Vouches(c.Quorum(), &wire.Vouch{Reports: []*wire.ReportRef{lt.MadeUp(dropped, seat, "")}})...)
	}
	if job := c.Job(first); c.Tally(dropped).Seal != nil || job.Finished != 3 || !slices.Equal(job.Weights, weights) {
		t.Errorf("after its stop, the job is %v", job)
	}

	// A round that is sealed may be decrypted, so it is paid for, and counts.
	second := c.Start("bob", titled("", 8))
	c.PlayRounds(second, 1)
	c.Collect(c.LatestRound(second))
	c.Accept(c.Stop("bob", second))
	wantJobRefusal(t, c, c.Stop("bob", second), wire.Reason_REASON_REPLAYED, "already")
	c.Publish(c.LatestRound(second))
	if job := c.Job(second); job.Finished != 2 || job.Ended == nil {
		t.Errorf("the job ended as %v", job)
	}
	wantRoundsSpent(t, c, 0, 3)
	wantNoTraining(t, c)
}

func TestAHospitalThatDeclinesIsNeitherAwaitedNorSummed(t *testing.T) {
	c := trainers().Clone()
	spec := titled("", 2)
	id := state.JobID(c.Trust.ID, c.Key("ada").Public(), spec)
	c.Accept(
		c.Consent("h0", "sepsis", &wire.Policy{Teams: []string{"bob"}, Budget: 10 * roundCost}),
		c.Consent("h1", "sepsis", &wire.Policy{Jobs: [][]byte{id}, Budget: 10 * roundCost}))
	c.Start("ada", spec)
	if owing := lt.Must(c.View().Agenda()).Owing; slices.Contains(owing, "h0") || !slices.Contains(owing, "h1") {
		t.Errorf("the job waits for %v", owing)
	}
	c.PlayRounds(id, 3) // with reports from h0 as well
	cohort := c.Tally(c.LatestRound(id)).Seal.Cohort
	if len(cohort) != 5 || slices.Contains(cohort, 0) {
		t.Fatalf("the cohort is %v, and leaving out fewer than five would expose them", cohort)
	}
	for seat := range uint32(10) {
		if slices.Contains(cohort, seat) {
			wantRoundsSpent(t, c, seat, 2)
		} else {
			wantRoundsSpent(t, c, seat, 0)
		}
	}

	// The cells outlive the job: with one out of each, no later job has a cohort.
	c.Accept(c.Consent(lt.HospitalName(cohort[0]), "sepsis", nil))
	wantJobRefusal(t, c, c.Train("ada", titled("again", 2)), wire.Reason_REASON_NOT_ALLOWED, "would expose")
}

func TestAHospitalCanWithdraw(t *testing.T) {
	c := trainers().Clone()
	id := c.Start("ada", titled("", 5))
	c.PlayRounds(id, 2)
	old := c.Consent("h0", "sepsis", tenRounds())
	c.Accept(c.Consent("h0", "sepsis", &wire.Policy{AnyTeam: true, Budget: 4 * roundCost}))
	wantJobRefusal(t, c, old, wire.Reason_REASON_REPLAYED, "revision 3")
	wantRoundsSpent(t, c, 0, 1)
	c.PlayRounds(id, 1)
	cohort := c.Tally(c.Job(id).Tallies[2]).Seal.Cohort
	if slices.Contains(cohort, 0) {
		t.Fatal("a hospital that withdrew was summed")
	}
	c.Accept(c.Consent(lt.HospitalName(cohort[0]), "sepsis", nil))
	if job := c.Job(id); job.Ended == nil || job.Finished != 3 || !strings.Contains(state.WhyStopped(job), "withdrawn") {
		t.Errorf("with no cohort left, the job is %v", job)
	}
	wantRoundsSpent(t, c, cohort[0], 2)
	wantRoundsSpent(t, c, cohort[1], 2)
	wantNoTraining(t, c)
}

func TestATeamsJobsAreLimited(t *testing.T) {
	c := trainers().Clone()
	for i := range ledger.DailyJobs {
		id := c.Start("ada", titled(strings.Repeat("x", i), 1))
		wantJobRefusal(t, c, c.Train("ada", titled("beside", 1)), wire.Reason_REASON_QUOTA, "one job at a time")
		c.Accept(c.Stop("ada", id))
	}
	wantJobRefusal(t, c, c.Train("ada", titled("more", 1)), wire.Reason_REASON_QUOTA, "resets at 2030-03-02")
	c.BlockAt(ledger.DayEnd(ledger.Day(c.At.TimeMs)).UnixMilli(), 0)
	c.Start("ada", titled("more", 1))
}

func TestAJobThatDivergesKeepsItsLastWeights(t *testing.T) {
	c := trainers().Clone()
	spec := titled("", 5)
	spec.LearningRateMilli = 1_000_000
	id := c.Start("ada", spec)
	c.PlayRounds(id, 1)
	first := c.Job(id).Weights
	c.PlayRounds(id, 1)
	if job := c.Job(id); job.Ended == nil || job.Finished != 1 || !slices.Equal(job.Weights, first) || !strings.Contains(state.WhyStopped(job), "diverged in round 1") {
		t.Errorf("the job ended as %v", job)
	}
	wantRoundsSpent(t, c, 0, 1)
	wantNoTraining(t, c)
}

// Whoever stole the key could otherwise spend the hospitals' budgets to the end, with nobody left to stop the job.
func TestARevokedTeamsJobStops(t *testing.T) {
	c := trainers().Clone()
	id := c.Start("ada", titled("", 10))
	c.PlayRounds(id, 2)
	c.Pass(lt.RevocationMotion(c.Key("ada").Public(), c.Key("ada again").Public()))
	if job := c.Job(id); job.Stopped != nil {
		t.Fatalf("a team that can stop its own job lost it: %s", state.WhyStopped(job))
	}
	c.Pass(lt.RevocationMotion(c.Key("ada again").Public(), nil))
	if why := state.WhyStopped(c.Job(id)); !strings.Contains(why, "revoked") {
		t.Errorf("the job's end is %q", why)
	}
	wantRoundsSpent(t, c, 0, 1)
	wantNoTraining(t, c)
}

func TestAJobThatAnotherHasSplitGivesItsBudgetBack(t *testing.T) {
	c := trainers().Clone()
	for seat := range uint32(10) {
		team := []string{"ada", "bob"}[seat/5]
		policy := &wire.Policy{Teams: []string{team}, Budget: 10 * roundCost}
		if seat == 4 || seat == 5 {
			policy.Teams = [][]string{{"ada", "bob"}, nil}[seat-4]
		}
		c.Accept(c.Consent(lt.HospitalName(seat), "sepsis", policy))
	}
	// Seats 0 to 4 are a safe cohort, and so are 4 and 6 to 9, but only until the other has been decrypted.
	ada, bob := c.Start("ada", titled("", 9)), c.Start("bob", titled("", 1))
	c.PlayRounds(bob, 2)
	c.Collect(c.LatestRound(ada))
	if why := state.WhyStopped(c.Job(ada)); !strings.Contains(why, "other jobs") {
		t.Errorf("the job's end is %q", why)
	}
	wantRoundsSpent(t, c, 0, 0)
	wantRoundsSpent(t, c, 4, 1)
	wantNoTraining(t, c)
}

// A hospital can deliver nothing on a round that is dropped, so that wait must not be held against it.
func TestStoppedJobsMakeNoHospitalAbsent(t *testing.T) {
	c := trainers().Clone()
	spec := lt.Must(c.View().Challenge("sepsis")).Spec
	wait := func() { // for a quarter of what makes a stall, with signs of life
		for range spec.StallMs / 4 / 500 {
			c.BlockAt(c.At.TimeMs+500, c.NextProposer(), c.Working("h0"))
		}
	}
	teams := []string{"ada", "bob"}
	last := c.Start(teams[0], titled("", 1))
	for i := range 6 { // there is always a round to wait for, and none is old
		wait()
		next := c.Start(teams[(i+1)%2], titled(strings.Repeat("i", i+1), 1))
		c.Accept(c.Stop(teams[i%2], last))
		last = next
	}
	if duty := ledger.DutyOn(lt.Must(c.View().Hospital("h0")), form.TrainingPanel("sepsis")); ledger.Stalled(duty, spec, c.Faulty()) {
		t.Errorf("h0 is absent: %v", duty)
	}
}

func TestNoRoundIsMostlyOneHospitals(t *testing.T) {
	for hospitals, words := range map[uint32]string{5: "h0 holds over 75% of the records", 6: ""} {
		c := lt.New(4)
		c.Pass(lt.ChallengeMotion(c.Spec("sepsis")))
		for seat := range hospitals {
			name, records := lt.HospitalName(seat), uint64(12)
			if seat == 0 {
				records = 1000
			}
			c.Pass(c.HospitalMotion(name))
			c.Accept(c.EnrolTraining(name, "sepsis", records), c.Consent(name, "sepsis", tenRounds()))
		}
		c.Accept(c.Invite("sepsis", "ada"), c.Open("sepsis"))
		if words != "" {
			wantJobRefusal(t, c, c.Train("ada", titled("", 1)), wire.Reason_REASON_NOT_OPEN, words)
		} else if seats := c.Job(c.Start("ada", titled("", 1))).Seats; slices.Contains(seats, 0) {
			t.Errorf("the job has the seats %v", seats)
		}
	}
}

// Each member holds a round's noise in memory until the seal, and a job can wait for a hospital for ever.
func TestRunningJobsAreLimitedInSizeTogether(t *testing.T) {
	const hospitals, fit = 60, 14 // a job has 1,999 parameters
	var teams []string
	for i := range fit + 1 {
		teams = append(teams, "team-"+strings.Repeat("i", i+1))
	}
	c := lt.New(4)
	c.LaunchTraining(c.Spec("sepsis"), hospitals, &wire.Policy{AnyTeam: true, Budget: 20 * roundCost}, teams...)
	large := titled("", 1)
	large.Architecture, large.Hidden = wire.Architecture_ARCHITECTURE_NETWORK, 666
	var running []byte
	for _, team := range teams[:fit] {
		running = c.Start(team, large)
	}
	wantJobRefusal(t, c, c.Train(teams[fit], large), wire.Reason_REASON_QUOTA, "room in the members' memory")
	wantRoundsSpent(t, c, 0, fit)
	c.Accept(c.Stop(teams[fit], c.Start(teams[fit], titled("small", 1))), c.Stop(teams[fit-1], running))
	c.Start(teams[fit], large)
}

// The rules know no member's disk, and nothing holds the rounds back once they run.
func TestAJobWaitsUntilAQuorumHasRoomForIt(t *testing.T) {
	c := trainers().Clone()
	spec := titled("", 2)
	id := state.JobID(c.Trust.ID, c.Key("ada").Public(), spec)
	room := &wire.Vouch{Jobs: [][]byte{id}}
	wantWaiting := func() {
		t.Helper()
		c, round := c.Clone(), c.LatestRound(id)
		if owing := lt.Must(c.View().Agenda()).Owing; len(owing) > 0 {
			t.Fatalf("%v are asked", owing)
		}
		countReports(c, seatsUpTo(0, 10), round) // which nobody has asked for
		if why := whyItWaits(c, round); c.Tally(round).Seal != nil || !strings.Contains(why, "disks have room") {
			t.Fatalf("the job does not wait, or says: %s", why)
		}
	}
	c.Accept(c.Train("ada", spec), c.Vouch(0, room), c.Vouch(1, room))
	c.Block(c.Vouch(0, room))
	wantWaiting()

	// A member that has left keeps no room.
	c.Change(c.Replacement(0, 4))
	c.Accept(c.Vouch(2, room))
	wantWaiting()

	stopped := c.Clone()
	stopped.Accept(stopped.Stop("ada", id))
	stopped.Block(stopped.Vouch(3, room))
	wantNoTraining(t, stopped)
	wantRoundsSpent(t, stopped, 0, 0)

	c.Accept(c.Vouch(3, room))
	if owing := lt.Must(c.View().Agenda()).Owing; len(owing) != 10 {
		t.Fatalf("with a quorum's word, only %v are asked", owing)
	}
	c.PlayRounds(id, 3)
	wantNoTraining(t, c)
}
