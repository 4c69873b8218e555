package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Hospitals that pick which tallies to report on can make a backlog seal in one block, with
// a new lasting absence in every second tally. Only a patch shows that there was a search.
func TestABlockSearchesForOnePatchAtMost(t *testing.T) {
	const hospitals = 40
	c := ledgertest.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, hospitals), "ada")
	random := rand.New(rand.NewPCG(1, 0))
	vouch := new(wire.Vouch)
	for outage := range 10 {
		present := random.Perm(hospitals)[4:]
		for i := range 2 {
			number := c.Save("ada", "sepsis", fmt.Sprint(outage, i))
			for _, seat := range present {
				vouch.Reports = append(vouch.Reports, ledgertest.MadeUp(number, uint32(seat), ""))
			}
		}
	}
	c.Accept(c.Vouches(c.Quorum(), vouch)...)

	patches := 0
	for range 200 {
		c.BlockAt(c.At.TimeMs+500, c.NextProposer())
		before := patches
		patches = len(ledgertest.Must(c.View().Panel(form.TestPanel("sepsis"))).Patches)
		if patches > before+1 {
			t.Fatalf("one block made %d patches", patches-before)
		}
	}
	if waiting := ledgertest.Must(c.View().Agenda()).Collecting; len(waiting) > 0 {
		t.Errorf("%v are not sealed", waiting)
	}
}

// Members hold hospitals to the head of the queue when they are short of cores, and a large run would stand there for minutes.
func TestLargeRunsAreNotInTheQueue(t *testing.T) {
	c := ledgertest.New(1)
	images := c.Spec("images")
	images.Features, images.Shape = nil, []uint32{3, 224, 224}
	for _, spec := range []*wire.ChallengeSpec{images, c.Spec("sepsis")} {
		c.Launch(spec, []uint64{10, 10, 10, 10, 10}, "ada")
		c.Save("ada", spec.Name, "model")
	}
	if queue := ledgertest.Must(c.View().Queue()); len(queue) != 1 || queue[0] != 2 {
		t.Errorf("the queue is %v", queue)
	}
}
