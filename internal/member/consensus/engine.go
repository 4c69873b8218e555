package consensus

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/cometbft/cometbft/config"
	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// A member needs four of CometBFT's parts: consensus, its executor of blocks, a mempool and links. This file puts them together.
// CometBFT's own node would add RPC, indexing and reactors for blocks, evidence, entries and snapshots, all of which a peer could reach.

// openEngine replays the blocks that the machine lacks, and makes a consensus that has not started.
func (n *Node) openEngine(settings *config.Config, genesis *types.GenesisDoc, log logger) (_ state.State, err error) {
	states := statesIn(n.db)
	s, err := states.LoadFromDBOrGenesisDoc(genesis)
	if err != nil {
		return s, err
	}
	// Each kind of call has its own lock, so offering an entry does not wait for a block to run.
	calls := proxy.NewAppConns(proxy.NewConnSyncLocalClientCreator(n.app), proxy.NopMetrics())
	calls.SetLogger(log)
	if err := calls.Start(); err != nil {
		return s, err
	}
	handshaker := cmtconsensus.NewHandshaker(states, s, n.blocks, genesis)
	handshaker.SetLogger(log)
	if err := handshaker.HandshakeWithContext(context.Background(), calls); err != nil {
		return s, err
	}
	s, err = states.Load()
	if err != nil {
		return s, err
	}

	n.waiting = mempool.NewCListMempool(settings.Mempool, calls.Mempool(), s.LastBlockHeight, mempool.WithPreCheck(state.TxPreCheck(s)))
	n.waiting.SetLogger(log)
	n.waiting.EnableTxsAvailable()
	n.executor = state.NewBlockExecutor(states, log, calls.Consensus(), n.waiting, state.EmptyEvidencePool{}, n.blocks,
		state.BlockExecutorWithBlockTimeTolerance(settings.Consensus.BlockTimeTolerance))
	n.consensus = cmtconsensus.NewState(settings.Consensus, s.Copy(), n.executor, n.blocks, n.waiting, &n.conflicts, cmtconsensus.StateMetrics(n.metrics))
	n.consensus.SetTimeoutTicker(steady(cmtconsensus.NewTimeoutTicker(), settings.Consensus))
	n.consensus.SetLogger(log)
	n.consensus.SetPrivValidator(n.pacer)
	const awaitsBlockSync = false // see decided.go
	n.inner = cmtconsensus.NewReactor(n.consensus, awaitsBlockSync, cmtconsensus.ReactorMetrics(n.metrics))
	n.inner.SetLogger(log)
	n.inner.SetEventBus(n.events)
	return s, nil
}

// listen starts consensus, behind links that only peers can make.
func (n *Node) listen(settings *config.Config, key *identity.Key, s state.State, r p2p.Reactor, log logger) error {
	linkKey := p2p.NodeKey{PrivKey: ed25519.PrivKey(key.LinkKey())}
	self := p2p.DefaultNodeInfo{
		ProtocolVersion: p2p.NewProtocolVersion(version.P2PProtocol, s.Version.Consensus.Block, s.Version.Consensus.App),
		DefaultNodeID:   linkKey.ID(), ListenAddr: settings.P2P.ListenAddress, Network: n.chain,
		Version: version.TMCoreSemVer, Moniker: identity.Fingerprint(key.Public()),
	}
	for _, channel := range r.GetChannels() {
		self.Channels = append(self.Channels, channel.ID)
	}
	address, err := p2p.NewNetAddressString(p2p.IDAddressString(linkKey.ID(), self.ListenAddr))
	if err := errors.Join(err, self.Validate()); err != nil {
		return err
	}
	n.transport = p2p.NewMultiplexTransport(self, linkKey, p2p.MConnConfig(settings.P2P))
	p2p.MultiplexTransportConnFilters(n.admitConnection)(n.transport)
	p2p.MultiplexTransportMaxIncomingConnections(maxIncoming)(n.transport)
	n.links = p2p.NewSwitch(settings.P2P, n.transport, p2p.SwitchPeerFilters(n.admitPeer))
	n.links.SetLogger(log)
	n.links.SetNodeInfo(self)
	n.links.SetNodeKey(&linkKey)
	n.links.SetAddrBook(noAddressBook{})
	n.links.AddReactor("CONSENSUS", r)
	if err := n.transport.Listen(*address); err != nil {
		return err
	}
	if err := n.links.Start(); err != nil {
		return errors.Join(err, n.transport.Close())
	}
	return nil
}

func (n *Node) admitConnection(_ p2p.ConnSet, c net.Conn, _ []net.IP) error {
	if !n.app.arrivals.admit(c.RemoteAddr().String()) {
		return errors.New("too many connections")
	}
	return nil
}

// admitPeer keeps only links to peers, and none once the node is stopping. CometBFT would leave that open and unused,
// and the peer would refuse this member's next link until it had given up on this one.
func (n *Node) admitPeer(_ p2p.IPeerSet, peer p2p.Peer) error {
	if n.app.links()[peer.ID()] == "" || n.app.stopping.Load() {
		return fmt.Errorf("%s is not a member", peer.ID())
	}
	return nil
}

// noAddressBook keeps nothing, since the roster has every address. The switch calls it if a twin dials this member.
type noAddressBook struct{}

func (noAddressBook) AddAddress(_, _ *p2p.NetAddress) error { return nil }
func (noAddressBook) AddPrivateIDs([]string)                {}
func (noAddressBook) AddOurAddress(*p2p.NetAddress)         {}
func (noAddressBook) OurAddress(*p2p.NetAddress) bool       { return false }
func (noAddressBook) MarkGood(p2p.ID)                       {}
func (noAddressBook) RemoveAddress(*p2p.NetAddress)         {}
func (noAddressBook) HasAddress(*p2p.NetAddress) bool       { return false }
func (noAddressBook) Save()                                 {}
