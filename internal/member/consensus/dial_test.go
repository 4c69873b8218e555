package consensus

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// In this package's tests, the name 127.0.0.2+127.0.0.3 has those two addresses.
func init() {
	lookUp = func(_ context.Context, _, name string) (ips []net.IP, _ error) {
		for host := range strings.SplitSeq(name, "+") {
			ips = append(ips, net.ParseIP(host))
		}
		return ips, nil
	}
}

func TestTheLedgerAndItsProbeTryEveryAddressOfAName(t *testing.T) {
	w := newNetwork(t, 4)
	defer w.stop()
	n, peer := w.start(0, nil), w.start(1, nil)
	at := func(other *networkNode, address string) *wire.Member {
		member := proto.CloneOf(other.member)
		member.Card.LedgerAddress = address
		return member
	}
	// At the first address nothing listens, and at the second something else does.
	_, port, _ := net.SplitHostPort(peer.member.Card.LedgerAddress)
	closed, _, _ := net.SplitHostPort(freeAddress())
	foreign, _, _ := net.SplitHostPort(freeAddress())
	listener := lt.Must(net.Listen("tcp", net.JoinHostPort(foreign, port)))
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close()
		}
	}()
	named := at(peer, closed+"+"+foreign+"+"+peer.member.Card.LedgerAddress)
	peer.Meet([]*wire.Member{at(n, freeAddress())})
	n.Meet([]*wire.Member{named})

	for began := time.Now(); !n.links.Peers().Has(linkID(named.Card)); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the ledger has made no link")
		}
	}
	if err := Probe(t.Context(), named.Card, link.Routes{}); err != nil {
		t.Errorf("the probe fails where the ledger succeeds: %v", err)
	}
	for words, address := range map[string]string{"does not answer as a ledger": listener.Addr().String(), "another member's": n.member.Card.LedgerAddress} {
		routes := link.Routes{Ledger: map[string]string{named.Card.Name: address}}
		if err := Probe(t.Context(), named.Card, routes); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want %q", err, words)
		}
	}
}
