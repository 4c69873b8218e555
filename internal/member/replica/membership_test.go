package replica

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// follower returns a replica, with the key of this name, that has run all of a consortium's blocks.
func follower(t *testing.T, c *ledgertest.Consortium, name string) *Replica {
	n := &network{Consortium: c, t: t}
	db := ledgertest.Must(statedb.Open(t.TempDir()))
	t.Cleanup(func() { db.Close() })
	r := ledgertest.Must(Open(Config{DB: db, Key: c.Key(name), Trust: c.Trust, Peers: peers{n, 0}, Committed: func(*wire.Block, []error) {}}))
	t.Cleanup(r.Close)
	for n.replicas = []*Replica{r}; r.Head().Height < c.At.Height; {
		n.advance(0)
	}
	return r
}

// A newcomer is linked before it is a member, so with the f liars it could make f+1.
func TestOnlyMembersShowThatOneIsBehind(t *testing.T) {
	r := follower(t, ledgertest.New(4), "m0")
	far := &wire.SignedCheckpoint{Checkpoint: &wire.Checkpoint{Height: 1002}, Signature: make([]byte, 64)}
	r.Endorsed(liar, far)
	r.Endorsed(4, far)
	if behind := r.Behind(); behind != 0 {
		t.Errorf("a liar and a newcomer put it %d blocks behind", behind)
	}
	r.Endorsed(1, far)
	if r.Behind() != 1000 {
		t.Errorf("two members put it %d blocks behind", r.Behind())
	}
}

// A newcomer opens a replica before the ledger names it, so a stranger can too. Its word must count for nothing.
func TestAStrangersReplicaCountsItselfForNothing(t *testing.T) {
	c := ledgertest.New(4)
	r := follower(t, c, "stranger")
	endorse := func(id uint32) {
		r.Endorsed(id, &wire.SignedCheckpoint{Checkpoint: c.At, Signature: checkpoint.Sign(c.Member(id), c.At)})
	}
	endorse(1)
	endorse(2)
	if r.certified != nil || r.Self() != nobody {
		t.Fatalf("with two members' signatures, the stranger %d has a certificate", r.Self())
	}
	endorse(3)
	p := (&network{t: t, replicas: []*Replica{r}}).confirm(0)
	for id := range uint32(3) {
		if p.isDone() {
			t.Fatalf("%d members' answers confirmed the stranger", id)
		}
		r.Ponged(id+1, &wire.ReadIndex{Nonce: p.nonce, Height: c.At.Height})
	}
	if !p.isDone() {
		t.Error("a quorum's answers did not confirm it")
	}
}

// An idle ledger's time stands still, so Try goes by the clock, unless the ledger is ahead of that.
func TestTryKnowsWhatDayItIs(t *testing.T) {
	founded := ledgertest.Founded
	t.Cleanup(func() { ledgertest.Founded = founded })
	for days, want := range map[int]wire.Reason{-2: wire.Reason_REASON_UNSPECIFIED, 2: wire.Reason_REASON_QUOTA} {
		ledgertest.Founded = time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, days)
		c := ledgertest.New(4)
		c.LaunchTraining(c.Spec("sepsis"), 5, &wire.Policy{AnyTeam: true, ExactSums: true}, "ada")
		for rounds := range uint32(ledger.DailyJobs) {
			c.Accept(c.Stop("ada", c.Start("ada", ledgertest.JobSpec("sepsis", rounds+2, 0))))
		}
		another := c.Entry("ada", &wire.Entry{Step: &wire.Entry_Train{Train: ledgertest.JobSpec("sepsis", 1, 0)}}) // which never expires
		if err := ledger.Try(c.Store, c.At, another); wire.ReasonOf(err) != wire.Reason_REASON_QUOTA {
			t.Fatalf("by the ledger's own time, the verdict is %v", err)
		}
		if err := follower(t, c, "m0").Try(another); wire.ReasonOf(err) != want || (err == nil) != (days < 0) {
			t.Errorf("with the last block %+d days from now, the verdict is %v", days, err)
		}
	}
}

// The old members' votes decide the block after the handover too. Whoever read of the new roster
// before that block could stop old members that the ledger still needs.
func TestNoReadShowsAHandoverWhileTheOldQuorumIsNeeded(t *testing.T) {
	n := newNetwork(t)
	n.Accept(ledgertest.Each(n.Quorum(), n.Dealing)...)
	change := n.Replacement(liar, 4)
	n.Accept(ledgertest.Each(n.Quorum(), func(m uint32) []byte { return n.Approve(m, ledgertest.ChangeMotion(change)) })...)
	n.Reshare()
	n.Accept(ledgertest.Each(n.Quorum(), func(m uint32) []byte { return n.HandOver(m, change) })...)
	confirms := func() bool {
		for n.replicas[0].Head().Height < n.At.Height {
			n.advance(0, 1, 2)
		}
		p := n.confirm(0)
		n.replicas[0].ping(n.replicas[0].polls.running[0]) // as a caller that waits does
		for len(n.notes) > 0 {
			if n.notes[0].to < liar {
				n.deliver(0)
			} else {
				n.notes = n.notes[1:]
			}
		}
		return p.isDone()
	}
	if confirms() {
		t.Error("a read shows the new roster, and the next block needs a quorum of the old")
	}
	n.Block()
	if !confirms() {
		t.Error("no read is answered once the new members vote")
	}
}
