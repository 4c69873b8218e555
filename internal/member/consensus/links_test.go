package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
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

// The liar is a member, so no firewall keeps it out. It keeps 1,600 silent connections to each of the others, who have just started.
func TestALiarsSilentConnectionsKeepNobodyUnlinked(t *testing.T) {
	t.Parallel()
	var (
		w            = newNetwork(t, 4)
		liar         = net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
		ctx, stop    = context.WithCancel(t.Context())
		begun, flood sync.WaitGroup
	)
	defer flood.Wait()
	defer stop()
	for id := range uint32(3) {
		address := w.start(id, nil).member.Card.LedgerAddress
		for range 1600 {
			begun.Add(1)
			flood.Go(func() {
				for dialled := sync.OnceFunc(begun.Done); ctx.Err() == nil; {
					var greeting int64
					conn, err := liar.DialContext(ctx, "tcp", address)
					dialled()
					if err == nil {
						keep := context.AfterFunc(ctx, func() { conn.Close() })
						greeting, _ = io.Copy(io.Discard, conn)
						keep()
						conn.Close()
					}
					if greeting == 0 { // it was turned away, and this is no test of sheer speed
						wait.For(ctx, 10*time.Second)
					}
				}
			})
		}
	}
	begun.Wait()
	w.run(func() bool { return w.leastHeight() > 0 })
}

func TestLiarsLeavePlacesForEveryOtherMembersConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a arrivals
		for range 3 {
			for id := range identity.MaxMembers {
				address := fmt.Sprintf("192.0.2.%d:1", id)
				if !a.admit(address) {
					t.Fatalf("member %d is turned away", id)
				}
				for id < identity.Faulty(identity.MaxMembers) && a.admit(address) {
				}
			}
			a.dialled.Store("192.0.2.0:2", true)
			for range arrivalsEach + 1 {
				if !a.admit("192.0.2.0:2") || !a.admit("127.0.0.1:1") {
					t.Error("its own dial, or a caller on its own machine, is turned away")
				}
			}
			time.Sleep(longestHandshake + time.Millisecond)
		}
	})
}

// L171. The peers' addresses are known, since this node dials them too.
func TestALiarWithManyAddressesLeavesPlacesForThePeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a arrivals
		const peers = 11
		for id := range peers {
			a.dialling(p2p.ID(fmt.Sprint(id)), fmt.Sprintf("192.0.2.%d:1", id))()
		}
		for host := range 2 * maxIncoming {
			a.admit(fmt.Sprintf("[2001:db8::%x]:1", host))
		}
		for id := range peers * arrivalsEach {
			if !a.admit(fmt.Sprintf("192.0.2.%d:2", id%peers)) {
				t.Fatalf("peer %d is turned away", id%peers)
			}
		}
		if len(a.recent)+peers > maxIncoming {
			t.Errorf("%d connections leave no places for the peers' links", len(a.recent))
		}
	})
}
