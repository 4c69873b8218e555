package e2e

import (
	"crypto/rand"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The same number of scores is made twice. The second time, a liar sends each member junk for as long as that member trusts it.
func TestALiarsJunkGrowsNoDiskByTwiceWhatHonestWorkNeeds(t *testing.T) {
	if bugtest.StillOpen(t, "R163") {
		return
	}
	const scores = 3
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.Members[3].Kill()
	growth := func(first int, meanwhile func()) int64 {
		before := bytesIn(c.Members[0].Data())
		meanwhile()
		for _, m := range k.linears(first, scores) {
			c.scoreOver(5, c.submit(m))
		}
		return bytesIn(c.Members[0].Data()) - before
	}
	honest := growth(0, func() {})
	attacked := growth(scores, func() {
		for _, d := range c.doors(c.keyOf(c.Members[3]))[:3] {
			stream, err := d.link.Open(c.ctx, link.GossipStream)
			ok(t, err)
			t.Cleanup(func() { stream.Close() })
			go func() { _, _ = stream.Next() }()
			for range 5 {
				junk := make([]byte, 200<<10)
				rand.Read(junk)
				ok(t, stream.Send(&wire.GossipMessages{Messages: []*wire.GossipMessage{{Is: &wire.GossipMessage_Entry{Entry: junk}}}}))
			}
		}
	})
	if attacked > 2*honest {
		t.Errorf("a member's folder grew by %d KiB, and by %d KiB without the liar", attacked>>10, honest>>10)
	}
}
