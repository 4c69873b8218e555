package e2e

import (
	"errors"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAFalseReportThatDiffersForEachMemberGoesOnRecord(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	liar := c.Hospitals[4]
	liar.Kill()
	s, key := c.submit(k.linear(0)), c.keyOf(liar)
	for i, d := range c.doors(key) {
		blob := wire.Encode(key.Sign(c.Trust.ID, &wire.Report{Tally: s.tally, TallyId: s.id, Proved: []byte{byte(i)}}))
		if err := d.deliver(c.ctx, blob); link.Refusal(err).GetReason() != wire.Reason_REASON_BAD_PROOF {
			t.Fatalf("member %d said: %v", i, err)
		}
	}
	c.await(func() error {
		if record, _ := c.presence(k, 4); !record.Duties[0].Barred {
			return errors.New("the lie is not on record")
		}
		return nil
	})
	c.audit()
}

func TestAFalseShareThatDiffersForEachMemberGoesOnRecord(t *testing.T) {
	k := newTask("sepsis", 5)
	c := startRogues(t, setup{tasks: []*task{k}})
	c.tell(workload.Cheat, c.Members[0])
	c.scoreOver(5, c.submit(k.linear(0))) // an odd tally
	c.await(func() error { return atLeast(1, len(c.recordedLiars()), "liars are on record") })
	c.expectLiars(c.Members[0])
}
