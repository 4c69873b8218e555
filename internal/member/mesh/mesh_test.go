package mesh

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAPausedPeersQueueHoldsFewWideSharesAndStillTakesOtherMessages(t *testing.T) {
	const size = 320 << 10
	p := new(Mesh).newOutlet(nil, gossip)
	share := &wire.GossipMessage{Is: &wire.GossipMessage_Share{Share: &wire.Signed{Payload: make([]byte, size)}}}
	for range 2 {
		for range 2 * queueMessages {
			p.send(share)
		}
		p.send(new(wire.GossipMessage))
		if want := queueLongBytes/size + 1; len(p.queue) != want {
			t.Fatalf("the queue has %d messages, and not %d", len(p.queue), want)
		}
		for len(p.queue) > 0 {
			p.batch(p.taken(<-p.queue))
		}
	}
}
