package ledger_test

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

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
