package e2e

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
)

// Each member is a process of its own, and learns the others' clocks only from what they send it.
func TestWrongClocksNeitherStopScoresNorMoveTheirTimes(t *testing.T) {
	k := newTask("sepsis", 5)
	c := startRogues(t, setup{tasks: []*task{k}})
	scoreOnTime := func(when string, seed int) {
		began := time.Now()
		s := c.score(c.submit(k.linear(seed))).Score
		// A block has the time of the votes for the one before it, so the score is the first that must be after began.
		if s.Published.Before(began.Add(-time.Second)) || s.Published.After(time.Now()) || s.Saved.After(s.Published) {
			t.Errorf("%s, a score that was sent at %v was saved at %v and published at %v", when, began, s.Saved, s.Published)
		}
	}
	// A member complains once its clock has been wrong for three seconds.
	awaitComplaint := func(n *local.Node) {
		c.await(func() error {
			log, _ := os.ReadFile(n.Log())
			return atLeast(1, bytes.Count(log, []byte("this machine's clock is wrong")), "complaints are in the log")
		})
	}
	scoreOnTime("with right clocks", 1)

	c.tell(rogue.ClockAhead, c.Members[:2]...)
	scoreOnTime("with half of the clocks two hours ahead", 2)
	awaitComplaint(c.Members[0])
	each(c.Members, (*local.Node).Stop)
	c.restart(c.Members...)
	scoreOnTime("after a restart with those clocks", 3)

	c.tell("", c.Members...)
	c.tell(rogue.ClockBehind, c.Members[3])
	awaitComplaint(c.Members[3])
	c.Members[0].Kill() // so every block needs the slow member's vote
	scoreOnTime("with one clock 90 s behind", 4)
}
