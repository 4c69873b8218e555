package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The members are down for eight days. The second approval races their first block.
func TestAnApprovalLapsesWhileTheLedgerIsStopped(t *testing.T) {
	c := startRogues(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	motion := &wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: &wire.Amendment{Challenge: "sepsis", Revision: 1, Title: new("Sepsis, corrected")}}}
	operator, err := client.New(c.Trust, c.keyOf(c.Members[0]), link.Routes{})
	ok(t, err)
	defer operator.Close()
	_, err = operator.Approve(c.ctx, motion)
	ok(t, err)
	time.Sleep(2 * time.Second) // for the ledger to come to rest
	each(c.Members, (*local.Node).Stop)
	c.tell(rogue.ClockOffBy(8*24*time.Hour), c.Members...)

	second := c.keyOf(c.Members[1]).SignEntry(c.Trust.ID, &wire.Entry{Step: &wire.Entry_Approve{Approve: &wire.Approval{Motion: motion}}})
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	for _, d := range c.doors(nil) {
		go func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				d.Post(ctx, second)
			}
		}()
	}
	c.restart(c.Members...)
	for ; ; time.Sleep(100 * time.Millisecond) {
		view, err := operator.Read(c.ctx, &wire.Query{About: &wire.Query_Motion{Motion: ledger.MotionID(motion)}})
		ok(t, err)
		ballot, err := view.Ballot(ledger.MotionID(motion))
		ok(t, err)
		if ballot.GetPassed() {
			t.Fatal("the motion has passed on an approval that is eight days old")
		}
		if approvals := ballot.GetApprovals(); len(approvals) == 1 && approvals[0] == 1 {
			return
		}
	}
}
