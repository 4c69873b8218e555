package consensus

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// dialTimeout is CometBFT's, which no setting changes.
const dialTimeout = time.Second

// lookUp is a variable so that a test can give a name several addresses.
var lookUp = net.DefaultResolver.LookupIP

func ledgerAddress(card *wire.Card, routes link.Routes) string {
	return cmp.Or(routes.Ledger[card.Name], card.LedgerAddress)
}

// tryEachAddress calls try with each address of a peer's host in turn, until one succeeds. CometBFT would dial only the first.
func tryEachAddress(ctx context.Context, id p2p.ID, hostAndPort string, try func(*p2p.NetAddress) error) error {
	host, portText, err := net.SplitHostPort(hostAndPort)
	if err != nil {
		return err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return err
	}
	ips, failures := lookUp(ctx, "ip", host)
	for _, ip := range ips {
		err := try(&p2p.NetAddress{ID: id, IP: ip, Port: uint16(port)})
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (n *Node) dial(ctx context.Context, network *p2p.Switch, id p2p.ID, hostAndPort string) error {
	return tryEachAddress(ctx, id, hostAndPort, func(peer *p2p.NetAddress) error {
		if network.IsDialingOrExistingAddress(peer) {
			return nil // an earlier call is still going through the addresses, or has made the link
		}
		defer n.app.arrivals.dialling(id, peer.DialString())()
		return network.DialPeerWithAddress(peer)
	})
}

// Probe dials a member as the ledger does, and goes far enough into the handshake to see that it holds that member's key.
// It shows a key of its own, so it disturbs no link.
func Probe(ctx context.Context, member *wire.Card, routes link.Routes) error {
	return tryEachAddress(ctx, linkID(member), ledgerAddress(member, routes), func(peer *p2p.NetAddress) error {
		raw, err := peer.DialTimeout(dialTimeout)
		if err != nil {
			return err
		}
		defer raw.Close()
		_ = raw.SetDeadline(time.Now().Add(handshakeTimeout)) // it fails only if the handshake will
		secret, err := conn.MakeSecretConnection(raw, ed25519.GenPrivKey())
		if err != nil {
			return fmt.Errorf("what listens at %s does not answer as a ledger: %w", peer.DialString(), err)
		}
		if !bytes.Equal(secret.RemotePubKey().Bytes(), member.LinkKey) {
			return fmt.Errorf("the ledger at %s is another member's", peer.DialString())
		}
		return nil
	})
}
