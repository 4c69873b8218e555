package jobreceipt_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/jobreceipt"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// jobParts returns the head of a job's receipt, and its rounds.
func jobParts(c *ledgertest.Consortium, id []byte) [][]byte {
	stateProof := c.StateProof(func(v *ledger.View) { _, _ = v.JobStatus(id) })
	parts, job := [][]byte{wire.Encode(&wire.JobReceipt{Job: id, StateProof: stateProof})}, c.Job(id)
	for _, number := range job.Tallies[:job.Finished] {
		parts = append(parts, wire.Encode(c.Receipt(number)))
	}
	return parts
}

func jobFile(parts ...[]byte) []byte {
	var file bytes.Buffer
	_ = jobreceipt.WriteHead(&file, parts[0])
	for _, part := range parts[1:] {
		_ = jobreceipt.WritePart(&file, part)
	}
	return file.Bytes()
}

func TestAJobsReceipt(t *testing.T) {
	c := ledgertest.New(4)
	c.LaunchTraining(c.Spec("sepsis"), 5, &wire.Policy{AnyTeam: true, ExactSums: true}, "ada", "bob")
	id, other := c.Start("ada", ledgertest.JobSpec("sepsis", 2, 0)), c.Start("bob", ledgertest.JobSpec("sepsis", 2, 0))
	c.PlayRounds(id, 3)
	c.PlayRounds(other, 2)
	parts, verifier := jobParts(c, id), receipt.NewVerifier(c.Trust)
	good := jobFile(parts...)
	trained, err := jobreceipt.Verify(c.Trust, bytes.NewReader(good))
	if err != nil || trained.Rounds != 2 || trained.Records != 60 || trained.Epsilon != nil || !slices.Equal(trained.Weights, c.Job(id).Weights) {
		t.Fatalf("got %+v, %v", trained, err)
	}
	if _, err := verifier.Verify(parts[2]); err == nil {
		t.Error("a round passed as a score")
	}

	// These are what a quorum of liars could sign.
	wrongWeights, wrongSum := c.Clone(), c.Clone()
	ledgertest.Forge(wrongWeights, fmt.Sprintf("job/%x", id), func(job *wire.Job) { job.Weights[1]++ })
	ledgertest.Forge(wrongSum, fmt.Sprint("tally/", c.LatestRound(id)), func(t *wire.Tally) { t.Result.Counts[0]++ })
	for name, flawed := range map[string]struct {
		file []byte
		step string
	}{
		"other weights":       {jobFile(jobParts(wrongWeights, id)...), "weights"},
		"another sum":         {jobFile(jobParts(wrongSum, id)...), "round 2, counts"},
		"a round left out":    {jobFile(parts[0], parts[1], parts[3]), "round 1, place"},
		"another job's round": {jobFile(parts[0], parts[1], jobParts(c, other)[2], parts[3]), "round 1, place"},
		"no last round":       {jobFile(parts[:3]...), "round 2"},
		"a byte short":        {good[:len(good)-1], "round 2"},
		"a byte more":         {append(slices.Clone(good), 0), "rounds"},
		"a huge length":       {append(jobFile(parts[0]), 0xff, 0xff, 0xff, 0xff), "round 0"},
		"a score's form":      {parts[1], "job"},
	} {
		_, err := jobreceipt.Verify(c.Trust, bytes.NewReader(flawed.file))
		if failure, ok := errors.AsType[*receipt.Failure](err); !ok || failure.Step != flawed.step {
			t.Errorf("%s: got %v, want a failure at %q", name, err, flawed.step)
		}
	}
	for name, spoil := range map[string]func(*wire.Job){
		"no spec":         func(job *wire.Job) { job.Spec = nil },
		"no rounds":       func(job *wire.Job) { job.Tallies = nil },
		"no start":        func(job *wire.Job) { job.Started = nil },
		"too many rounds": func(job *wire.Job) { job.Finished = 9 },
		"another step":    func(job *wire.Job) { job.Spec.LearningRateMilli++ },
		"another model":   func(job *wire.Job) { job.Spec.Architecture = wire.Architecture_ARCHITECTURE_SOFTMAX },
	} {
		forged := c.Clone()
		ledgertest.Forge(forged, fmt.Sprintf("job/%x", id), spoil)
		head := wire.Encode(&wire.JobReceipt{Job: id, StateProof: forged.StateProof(func(v *ledger.View) { _, _ = v.JobStatus(id) })})
		if _, err := jobreceipt.Verify(c.Trust, bytes.NewReader(jobFile(append([][]byte{head}, parts[1:]...)...))); err == nil {
			t.Errorf("a job with %s passed", name)
		}
	}
	for at := 0; at < len(good); at += len(good) / 60 {
		changed := slices.Clone(good)
		changed[at] ^= 1
		if _, err := jobreceipt.Verify(c.Trust, bytes.NewReader(changed)); err == nil {
			t.Errorf("byte %d can be changed", at)
		}
	}
}

func TestAJobsReceiptAfterChangesOfKeysAndMembers(t *testing.T) {
	c := ledgertest.New(4)
	c.LaunchTraining(c.Spec("sepsis"), 5, &wire.Policy{AnyTeam: true, ExactSums: true}, "ada")
	id := c.Start("ada", ledgertest.JobSpec("sepsis", 2, 0))
	c.PlayRounds(id, 2)
	early := jobParts(c, id)
	c.Change(c.Replacement(0, 4))
	c.PlayRounds(id, 1)
	verify := func(parts [][]byte) error {
		_, err := jobreceipt.Verify(c.Trust, bytes.NewReader(jobFile(parts...)))
		return err
	}
	mixed := jobParts(c, id)
	if err := errors.Join(verify(early), verify(mixed)); err != nil {
		t.Fatal(err)
	}
	// The keys of a retired roster could sign a round with any cohort.
	mixed[2] = early[2]
	if verify(mixed) == nil {
		t.Error("a round passed on the word of members who had handed over before the head was signed")
	}
	c.Pass(ledgertest.RevocationMotion(c.Key("ada").Public(), c.Key("ada again").Public()))
	if err := verify(jobParts(c, id)); err != nil {
		t.Errorf("once the team has another key: %v", err)
	}
}

func TestAJobsReceiptProvesItsNoiseAndItsCoins(t *testing.T) {
	c := ledgertest.New(4)
	c.LaunchTraining(c.Spec("sepsis"), 5, &wire.Policy{AnyTeam: true, Budget: 1e9}, "ada")
	id := c.Start("ada", ledgertest.JobSpec("sepsis", 2, 50_000_000))
	c.PlayRounds(id, 2)
	first, number := c.Tally(c.Job(id).Tallies[1]), c.LatestRound(id)
	c.Collect(number)
	c.Change(c.Replacement(0, 4))
	c.Publish(number)
	if trained, err := jobreceipt.Verify(c.Trust, bytes.NewReader(jobFile(jobParts(c, id)...))); err != nil || trained.Epsilon == nil {
		t.Fatalf("got %+v, %v", trained, err)
	}
	for name, flaw := range map[string]struct {
		spoil func(*wire.Tally)
		step  string
	}{
		"no coin":            {func(t *wire.Tally) { t.Result.Coin = nil }, "round 2, reports"},
		"an earlier coin":    {func(t *wire.Tally) { t.Result.Coin = first.Result.Coin }, "round 2, shares"},
		"no noise":           {func(t *wire.Tally) { t.NoiseWidth = 0 }, "round 2, reports"},
		"noise of another σ": {func(t *wire.Tally) { t.NoiseWidth-- }, "round 2, reports"},
	} {
		forged := c.Clone()
		ledgertest.Forge(forged, fmt.Sprint("tally/", number), flaw.spoil)
		_, err := jobreceipt.Verify(c.Trust, bytes.NewReader(jobFile(jobParts(forged, id)...)))
		if failure, ok := errors.AsType[*receipt.Failure](err); !ok || failure.Step != flaw.step {
			t.Errorf("%s: got %v, want a failure at %q", name, err, flaw.step)
		}
	}

	// Nor does a hospital report on a round whose noise is not its job's.
	form := ledgertest.Must(c.View().Form(c.Tally(number), "h0"))
	form.Tally.NoiseWidth = 0
	if _, err := form.Statement(); err == nil {
		t.Error("a round without its noise has a statement")
	}
}

// A client fetches the head and then each round, which for a long job takes minutes.
func TestAnAmendmentBetweenItsPartsDoesNotSpoilAJobsReceipt(t *testing.T) {
	c := ledgertest.New(4)
	c.LaunchTraining(c.Spec("sepsis"), 5, &wire.Policy{AnyTeam: true, ExactSums: true}, "ada")
	id := c.Start("ada", ledgertest.JobSpec("sepsis", 1, 0))
	c.PlayRounds(id, 2)
	head := jobParts(c, id)[0]
	amendment := &wire.Amendment{Challenge: "sepsis", Revision: 1, Title: new("Sepsis, again"), Contact: new("ward 4"), MaxModelBytes: 2 << 20}
	c.Pass(&wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: amendment}})
	verify := func(c *ledgertest.Consortium) error {
		_, err := jobreceipt.Verify(c.Trust, bytes.NewReader(jobFile(append([][]byte{head}, jobParts(c, id)[1:]...)...)))
		return err
	}
	if err := verify(c); err != nil {
		t.Error(err)
	}
	ledgertest.Forge(c, "challenge/sepsis", func(c *wire.Challenge) { c.Spec.Features[0] = "another" })
	if failure, ok := errors.AsType[*receipt.Failure](verify(c)); !ok || failure.Step != "round 0, place" {
		t.Errorf("with a change that no amendment can make, got %v", failure)
	}
}

// F6
func TestAJobsReceiptSaysIfFewerMembersCanDecrypt(t *testing.T) {
	c := ledgertest.New(4)
	c.LaunchTraining(c.Spec("sepsis"), 5, &wire.Policy{AnyTeam: true, ExactSums: true}, "ada")
	id := c.Start("ada", ledgertest.JobSpec("sepsis", 2, 0))
	for _, hasGrown := range []bool{false, true} {
		if hasGrown {
			c.Change(c.Addition(3))
		}
		c.PlayRounds(id, 1)
		steps := ledgertest.Must(jobreceipt.Verify(c.Trust, bytes.NewReader(jobFile(jobParts(c, id)...)))).Steps
		if bytes.Contains(fmt.Append(nil, steps), []byte("or only 3 of a smaller roster")) != hasGrown {
			t.Errorf("among %d members, it says %v", len(c.Everyone()), steps)
		}
	}
}
