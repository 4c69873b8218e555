package e2e

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Two of seven members lie, so each score needs all five of the others.
func TestLyingMembersStopNothingAndCostNoHospitalItsPlace(t *testing.T) {
	k := newTask("sepsis", 5)
	c := startRogues(t, setup{members: 7, tasks: []*task{k}})
	liars, scores := c.Members[:2], 0
	for _, lie := range []workload.Action{workload.Discard, workload.Bluff, workload.Censor, workload.Mislead} {
		t.Log(lie)
		c.tell(lie, liars...)
		saved := c.submitAll(k.linears(scores, 3)...)
		c.scoreOver(5, saved...)
		scores += len(saved)
		c.checkLied(lie, liars[0], saved)
	}
	if recorded := c.recordedLiars(); len(recorded) > 0 {
		t.Errorf("none of those lies can be proved, and the ledger blames %v", recorded)
	}

	// A false share that comes after t good ones is never looked at, so it may take several scores.
	c.tell(workload.Cheat, liars...)
	for ; len(c.recordedLiars()) < len(liars); scores += 3 {
		c.scoreOver(5, c.submitAll(k.linears(scores, 3)...)...)
	}
	c.expectLiars(liars...)
	c.tell("", liars...)
	c.checkAgreement(k, scores)
}

// checkLied shows that a lie was really told.
func (c *cluster) checkLied(lie workload.Action, liar *local.Node, saved []submission) {
	c.t.Helper()
	switch lie {
	case workload.Censor:
		c.eachVouchOn(saved[0], func(proposer, author *local.Node) {
			if proposer == liar && author != liar {
				c.t.Errorf("a block from %s has a vouch by %s", liar.Name, author.Name)
			}
		})
	case workload.Bluff:
		c.await(func() error {
			vouches := 0
			c.eachVouchOn(saved[0], func(_, author *local.Node) {
				if author == liar {
					vouches++
				}
			})
			return atLeast(1, vouches, "bluffs are in a block")
		})
		fallthrough
	case workload.Discard:
		if reports, _ := c.onDisk(liar, saved[0]); reports > 0 {
			c.t.Errorf("%s was told to %s, and holds %d reports", liar.Name, lie, reports)
		}
	case workload.Mislead:
		d := c.doors(nil)[slices.Index(c.Members, liar)]
		c.await(func() error {
			_, err := d.Read(c.ctx, &wire.ReadRequest{Query: about(saved[0])})
			if err == nil {
				return fmt.Errorf("%s denies nothing", liar.Name)
			}
			return nil
		})
	}
}

// eachVouchOn visits each entry that vouches for a report on a submission.
func (c *cluster) eachVouchOn(s submission, visit func(proposer, author *local.Node)) {
	c.t.Helper()
	c.eachWholeBlock(func(block *wire.Block) {
		for _, data := range block.Entries {
			entry, author, _ := identity.Parse[wire.Entry](c.Trust.ID, data)
			if slices.ContainsFunc(entry.GetVouch().GetReports(), func(r *wire.ReportRef) bool { return r.Tally == s.tally }) {
				visit(c.Members[block.Proposer], c.Members[identity.MemberByKey(c.Trust.Roster(), author).Id])
			}
		}
	})
}

func (c *cluster) eachBlock(visit func(*wire.Block)) {
	c.t.Helper()
	genesis, err := ledger.Genesis(c.Trust)
	ok(c.t, err)
	view, err := c.Client.Consortium(c.ctx)
	ok(c.t, err)
	ok(c.t, c.Client.Blocks(c.ctx, context.WithCancel, genesis.Checkpoint, view.At(), func(block *wire.Block) error {
		visit(block)
		return nil
	}))
}

func TestLyingHospitalsAreLeftOutAndRecorded(t *testing.T) {
	k := newTask("sepsis", 10)
	k.file.Silence, k.file.Stall = "5s", "15s"
	c := startRogues(t, setup{tasks: []*task{k}})

	// Either of two valid reports may count, and it is no lie to sign both.
	c.tell(workload.Split, c.Hospitals[9])
	split := c.submit(k.linear(1))
	c.scoreOver(10, split)
	if !slices.ContainsFunc(c.Members, func(n *local.Node) bool { reports, _ := c.onDisk(n, split); return reports > 10 }) {
		t.Error("no member holds two reports from one hospital")
	}
	c.expectLiars()

	// Each false report takes part of a cell with it, so five lie and the other five are the cohort.
	c.tell(workload.Cheat, c.Hospitals[5:7]...)
	c.tell(workload.Copy, c.Hospitals[7:9]...)
	c.tell(workload.Stall, c.Hospitals[9])
	c.scoreOver(5, c.submit(k.linear(2)))
	c.expectLiars(c.Hospitals[5:9]...)
	c.checkAgreement(k, 2)
}

func TestAFalseDealIsRecordedAndIsNoPartOfTheKey(t *testing.T) {
	k := newTask("sepsis", 5)
	c := layOut(t, setup{tasks: []*task{k}})
	const dealer = 3
	c.restart(c.Members[:dealer]...)
	liar, err := client.New(c.Trust, c.keyOf(c.Members[dealer]), link.Routes{})
	ok(t, err)
	defer liar.Close()
	genesis, err := ledger.Genesis(c.Trust)
	ok(t, err)
	state := new(merkletree.Memory)
	state.Apply(genesis.Writes)
	ok(t, liar.Post(c.ctx, ledgertest.BadDealing(ledger.NewView(genesis.Checkpoint, merkletree.New(state)), dealer)))

	ok(t, c.Up(c.ctx, nil))
	c.expectLiars(c.Members[dealer])
	c.scoreOver(5, c.submit(k.linear(1)))
	c.checkAgreement(k, 1)
}

func TestProposersTakeTurnsAsTheBenchmarkExpects(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	// A block whose first round fails comes from a later member, which a busy machine can cause.
	byRound, blocks := make([]int, len(c.Members)), 0
	c.eachBlock(func(block *wire.Block) {
		byRound[slices.Index(consensus.Proposers(c.Trust, block.Height), int(block.Proposer))]++
		blocks++
	})
	if 2*byRound[0] <= blocks {
		t.Errorf("the blocks came from the first, second and later members in line: %v", byRound)
	}
}

// startRogues is start with nodes that can be told to lie.
func startRogues(t *testing.T, s setup) *cluster {
	t.Helper()
	c := layOut(t, s)
	each(c.nodes(), func(n *local.Node) { n.Wrapper = rogue.Command })
	ok(t, c.Up(c.ctx, nil))
	return c
}

func (c *cluster) tell(lie workload.Action, nodes ...*local.Node) {
	c.t.Helper()
	each(nodes, func(n *local.Node) { ok(c.t, rogue.Tell(n.Folder, lie)) })
}

// recordedLiars returns the sorted names of those whom the ledger blames.
func (c *cluster) recordedLiars() []string {
	c.t.Helper()
	view, err := c.Client.Consortium(c.ctx)
	ok(c.t, err)
	directory, err := view.Directory()
	ok(c.t, err)
	names := map[string]bool{}
	for number := range directory.Lies {
		lie, err := c.Client.Lie(c.ctx, number+1)
		ok(c.t, err)
		names[lie.Liar.Name] = true
	}
	return slices.Sorted(maps.Keys(names))
}

func (c *cluster) expectLiars(nodes ...*local.Node) {
	c.t.Helper()
	var want []string
	each(nodes, func(n *local.Node) { want = append(want, n.Name) })
	slices.Sort(want)
	if got := c.recordedLiars(); !slices.Equal(got, want) {
		c.t.Errorf("the ledger blames %v, and not %v", got, want)
	}
}
