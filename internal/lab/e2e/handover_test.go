package e2e

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/jobreceipt"
)

func (c *cluster) awaitRoster(epoch uint32) (roster *wire.Roster) {
	c.t.Helper()
	c.await(func() error {
		roster = c.roster()
		if roster.KeyIsInherited {
			return atLeast(1, 0, "keys are the new roster's own")
		}
		return atLeast(int(epoch), int(roster.Epoch), "handovers are done")
	})
	return roster
}

func (c *cluster) fail(words string, args ...string) {
	c.t.Helper()
	if out, code := c.run(args...); code != 1 || !strings.Contains(out, words) {
		c.t.Errorf("tallyboard %q gave %d, and should fail with %q:\n%s", args, code, words, out)
	}
}

func TestTheCommandsThatChangeARoster(t *testing.T) {
	exactAndOnDefaults(t, func(t *testing.T, newTask taskMaker) {
		k := newTask("sepsis", 5)
		c := start(t, setup{tasks: []*task{k}})
		c.write("before", c.score(c.submit(k.linear(0))).Data)
		ok(t, identityfile.WriteTrust(c.Trust, filepath.Join(c.Dir, "first.json")))
		ok(t, identityfile.WriteTrust(c.Trust, filepath.Join(c.Dir, "updated.json")))

		for threshold, words := range map[string]string{"1": "must be 3", "2": "must be 3", "4": "must be 3", "two": "not a number"} {
			c.fail(words, "member", "threshold", threshold, "--config", c.Members[0].Config())
		}
		for i, words := range []string{"1 of 3 approvals", "2 of 3 approvals", "passed"} {
			c.succeed(words, "member", "threshold", "3", "--config", c.Members[i].Config())
		}
		if roster := c.awaitRoster(1); roster.Threshold != 3 {
			t.Errorf("t is %d", roster.Threshold)
		}

		// The newcomer's settings are those that the command writes.
		newcomer, _, err := c.Newcomer("newcomer")
		ok(t, err)
		ok(t, os.Remove(newcomer.Config()))
		card, leaver := identityfile.CardPath(newcomer.Folder, newcomer.Name), c.Members[3]
		setUp := []string{"member", "init", "--key", newcomer.Key(), "--trust", "first.json", "--data", newcomer.Data(), "--config", newcomer.Config()}
		c.fail("use --join", setUp...)
		c.fail("is not the card of", append(setUp, "--join", identityfile.CardPath(leaver.Folder, leaver.Name))...)
		c.succeed("newcomer", append(setUp, "--join", card)...)
		c.restart(newcomer)
		leaver.Dismiss()
		for i, words := range []string{"1 of 3 approvals", "2 of 3 approvals", "passed"} {
			c.succeed(words, "member", "replace", leaver.Name, card, "--config", c.Members[i].Config())
		}
		c.awaitRoster(2)
		c.Members[0].Kill()
		c.write("after", c.score(c.submit(k.linear(1))).Data)

		c.succeed("newcomer", "consortium", "update", "--trust", "updated.json")
		updated, err := identity.ReadTrust(filepath.Join(c.Dir, "updated.json"))
		ok(t, err)
		if updated.Epoch() != 2 || !slices.Equal(updated.ID, c.Trust.ID) || updated.Latest().Threshold != 3 {
			t.Errorf("the updated trust file has roster %v", updated.Latest())
		}
		for _, trust := range []string{"first.json", "updated.json"} {
			c.succeed("is valid", "verify", "before", "--trust", trust)
			c.succeed("is valid", "verify", "after", "--trust", trust)
		}
		// The first trust file knows of no handover, but the commands above have seen them.
		c.succeed("have since handed over", "verify", "before", "--trust", "first.json")
	})
}

// The newcomer does not vote yet, so its answer does not stand in for the leaver's. The fourth member is dead.
func TestAMemberOnAnEmptyDiskHearsTheLeaverWhileThatStillVotes(t *testing.T) {
	exactAndOnDefaults(t, func(t *testing.T, newTask taskMaker) {
		k := newTask("sepsis", 5)
		c := start(t, setup{tasks: []*task{k}})
		wiped, leaver := c.Members[0], c.Members[2]
		newcomer, card, err := c.Newcomer("newcomer")
		ok(t, err)
		change := &wire.Change{Threshold: 3, Retire: leaver.Name, Admit: card}
		ok(t, c.Pass(c.ctx, &wire.Motion{To: &wire.Motion_ChangeRoster{ChangeRoster: change}}))

		each(to(wiped, leaver, c.Members[3]), (*local.Node).Kill)
		handover := &wire.Handover{Change: change}
		for id, n := range c.Members[:3] {
			signature := ed25519.Sign(c.keyOf(n).Signer(), identity.HandoverDigest(c.Trust.ID, change))
			handover.Endorsements = append(handover.Endorsements, &wire.Endorsement{Member: uint32(id), Signature: signature})
		}
		ahead, err := c.Trust.Extend([]*wire.Handover{handover})
		ok(t, err)
		ok(t, errors.Join(os.RemoveAll(wiped.Data()), os.Mkdir(wiped.Data(), 0o700), identityfile.WriteTrust(ahead, filepath.Join(wiped.Data(), "trust.json"))))
		c.restart(wiped, newcomer)
		c.awaitLog(wiped, "casts no vote")
		time.Sleep(watchFor)
		if timesInLog(wiped, "has joined") > 0 {
			t.Fatal("it went on, having heard only one of the members who vote")
		}
		c.restart(leaver, c.Members[3])
		leaver.Dismiss()
		c.awaitRoster(1)
		c.scoreOver(5, c.submit(k.linear(0)))
	})
}

// A member writes down a handover as soon as it hears of one, so a kill can leave that ahead of its ledger.
func TestALeaverThatRestartsGivesItsLastVotes(t *testing.T) {
	exactAndOnDefaults(t, func(t *testing.T, newTask taskMaker) {
		k := newTask("sepsis", 5)
		c := start(t, setup{tasks: []*task{k}})
		leaver := c.Members[2]
		newcomer, card, err := c.Newcomer("newcomer")
		ok(t, err)
		change := &wire.Change{Threshold: 3, Retire: leaver.Name, Admit: card}
		ok(t, c.Pass(c.ctx, &wire.Motion{To: &wire.Motion_ChangeRoster{ChangeRoster: change}}))

		// With the fourth gone, this is the only handover that there can be, and every block up to it needs the leaver.
		each(c.Members[2:4], (*local.Node).Kill)
		handover := &wire.Handover{Change: change}
		for id, n := range c.Members[:3] {
			signature := ed25519.Sign(c.keyOf(n).Signer(), identity.HandoverDigest(c.Trust.ID, change))
			handover.Endorsements = append(handover.Endorsements, &wire.Endorsement{Member: uint32(id), Signature: signature})
		}
		ahead, err := c.Trust.Extend([]*wire.Handover{handover})
		ok(t, err)
		ok(t, identityfile.WriteTrust(ahead, filepath.Join(leaver.Data(), "trust.json")))
		c.restart(leaver, newcomer)
		leaver.Dismiss()
		c.await(func() error { return atLeast(0, -leaver.PID(), "is the retired member's process") })
		if timesInLog(leaver, "has been replaced") != 1 {
			t.Fatal("the leaver did not stop as one that has been replaced")
		}
		c.awaitRoster(1)
		c.scoreOver(5, c.submit(k.linear(0)))
	})
}

func TestAJobGoesOnThroughAHandoverAndARevocation(t *testing.T) {
	c := startTrial(t, "cancer", exactSums)
	f := c.data.Job("logistic")
	f.Rounds = 500 // it is stopped once it has done what the test needs
	job, err := c.team.Train(c.ctx, c.plan(f).Spec)
	ok(t, err)
	goOn := func() { c.awaitRounds(job.ID, int(c.awaitRounds(job.ID, 0).Rounds)+2) }
	goOn()

	newcomer, card, err := c.Newcomer("newcomer")
	ok(t, err)
	c.restart(newcomer)
	ok(t, c.Change(c.ctx, &wire.Change{Threshold: 3, Retire: c.Members[0].Name, Admit: card}))
	goOn()
	revoked := c.keyOf(c.Hospitals[0]).Public()
	ok(t, c.Pass(c.ctx, &wire.Motion{To: &wire.Motion_Revoke{Revoke: &wire.Revocation{Key: revoked}}}))
	c.Members[1].Kill() // so every round needs the newcomer
	goOn()
	if out, code := c.train(nil, "stop"); code != 0 {
		t.Fatal(out)
	}
	c.wantFailure("its team stopped it", nil, "wait", "--out", "joint.onnx")

	file, err := os.Open(filepath.Join(c.Dir, "joint.receipt"))
	ok(t, err)
	defer file.Close()
	trained, err := jobreceipt.Verify(c.Trust, file)
	ok(t, err)
	view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Job{Job: job.ID}})
	ok(t, err)
	record, err := view.Job(job.ID)
	ok(t, err)
	view, err = c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Tally{Tally: record.Tallies[trained.Rounds]}})
	ok(t, err)
	last, err := view.Tally(record.Tallies[trained.Rounds])
	ok(t, err)
	if len(trained.Hospitals) != 10 || len(record.Seats) != 9 || len(last.Seal.Cohort) != 5 {
		t.Errorf("%d hospitals trained, %d are left, and the last round had %v", len(trained.Hospitals), len(record.Seats), last.Seal.Cohort)
	}
	c.audit()
}

// Nobody holds a certificate then, and none can be made until the member on the empty disk is back.
func TestASnapshotIsRestoredAfterAllHaveRestarted(t *testing.T) {
	exactAndOnDefaults(t, func(t *testing.T, newTask taskMaker) {
		k := newTask("sepsis", 5)
		c := start(t, setup{tasks: []*task{k}})
		early := c.submit(k.linear(0))
		c.scoreOver(5, early)
		c.grow(140)
		each(c.Members, (*local.Node).Kill)
		ok(t, os.RemoveAll(c.Members[3].Data()))
		c.restart(c.Members[1:]...)
		c.helpToJoin(c.Members[3], c.Members[0])
		c.scoreOver(5, early, c.submit(k.linear(1)))
		c.expectInLog(c.Members[3], "the snapshot is restored")
	})
}
