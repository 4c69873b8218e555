package e2e

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The fourth member's key is in an enemy's hands. It sends random bytes as entries, within its rate, for 30 s.
// Honest members put them into blocks, and blocks are kept for good. A full disk stops a member.
func TestOneMemberCannotFillTheOthersDisksWithJunk(t *testing.T) {
	if bugtest.StillOpen(t, "R1") {
		return
	}
	const lasts, entryBytes = 30 * time.Second, 200 << 10
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	c.Members[3].Kill()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	var gossip []func(any) error
	for _, d := range c.doors(c.keyOf(c.Members[3]))[:3] {
		stream, err := d.link.Open(ctx, link.GossipStream)
		ok(t, err)
		go stream.Next() // to hear the answers to its pings
		gossip = append(gossip, stream.Send)
	}
	before := bytesIn(c.Members[0].Data())
	for began := time.Now(); time.Since(began) < lasts; time.Sleep(200 * time.Millisecond) {
		for _, send := range gossip { // each member has its own rate, so each gets junk of its own
			junk := make([]byte, entryBytes)
			rand.Read(junk)
			send(&wire.GossipMessages{Messages: []*wire.GossipMessage{{Is: &wire.GossipMessage_Entry{Entry: junk}}}})
		}
	}
	kept := 0
	c.eachBlock(func(b *wire.Block) {
		for _, entry := range b.Entries {
			if len(entry) == entryBytes {
				kept += entryBytes
			}
		}
	})
	if kept > 1<<20 {
		t.Errorf("in %v the ledger took %d MB of junk for good, which is %.0f GB a day; a member's folder grew by %d MB",
			lasts, kept/1e6, float64(kept)/1e9*float64(24*time.Hour/lasts), (bytesIn(c.Members[0].Data())-before)/1e6)
	}
}
