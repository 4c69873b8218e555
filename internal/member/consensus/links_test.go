package consensus

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"google.golang.org/protobuf/proto"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestLinksAreDrawnAtRandomFromThoseWhoAreHeard(t *testing.T) {
	peers, isHeard := []p2p.ID{"a", "b", "c", "silent"}, func(id p2p.ID) bool { return id != "silent" }
	drawn := map[p2p.ID]bool{}
	for range 200 {
		drawn[draw(peers, 1, isHeard)[0]] = true
	}
	if len(drawn) != 3 || drawn["silent"] {
		t.Errorf("it draws %v", drawn)
	}
	if all := draw(peers, 9, isHeard); !slices.Equal(slices.Sorted(slices.Values(all)), peers) || len(draw(peers, -1, isHeard)) > 0 {
		t.Errorf("asked for more than there are, it draws %v", all)
	}
}

// A member starts again within its process while a peer is slow to answer its dial. That peer takes no second link from it while the first is open.
func TestANodeThatStopsWhileItDialsLeavesNoLinkOpen(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 4)
	defer w.stop()
	n, peer := w.start(0, nil), w.start(1, nil)
	meetAt := func(n, other *networkNode, address string) {
		member := proto.CloneOf(other.member)
		member.Card.LedgerAddress = address
		n.Meet([]*wire.Member{member})
	}
	relay := lt.Must(net.Listen("tcp", freeAddress()))
	defer relay.Close()
	meetAt(peer, n, freeAddress())
	meetAt(n, peer, relay.Addr().String())
	dial := lt.Must(relay.Accept())
	defer dial.Close()
	n.Stop()
	defer n.open(n.db)

	onward := lt.Must(net.Dial("tcp", peer.member.Card.LedgerAddress))
	defer onward.Close()
	go func() { _, _ = io.Copy(dial, onward) }()
	lt.Must(0, dial.SetReadDeadline(time.Now().Add(time.Minute)))
	if _, err := io.Copy(onward, dial); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the node has stopped, and holds a link open")
	}
}
