package consensus

import (
	"cmp"
	"fmt"
	"net"
	"time"

	"github.com/cometbft/cometbft/config"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

const (
	maxBlockBytes = 2 << 20 // for fewer than 50 members: see blockBytes
	// maxBlockEntries bounds the signatures that a lying proposer can make everyone check.
	maxBlockEntries = 1024

	// Consensus keeps only its last blocks, with their votes. The member archives all of them without,
	// and one that has fallen further behind than this starts from a snapshot.
	keepBlocks     = 500
	pruneEvery     = 50
	evidenceBlocks = 16

	// These bound the mempool.
	mostWaiting, mostWaitingBytes = 20_000, 64 << 20

	rememberedEntries = 40_000
	bufferedEvents    = 64

	shortestBlock = 150 * time.Millisecond
	// longestRest keeps an idle ledger's time from standing still. Its next block would otherwise take what expired weeks ago.
	longestRest = ledger.RequestLifeMs * time.Millisecond / 2
)

// blockBytes bounds a block. Every member vouches for every report, so a score's entries grow with their number.
func blockBytes(members int) int { return maxBlockBytes * min(max(members/25, 1), 4) }

// Crowding returns a delay that grows with the number of members: none for 12, and 88 ms for 100. Broadcasts cost
// the square of that number, so members wait some multiple of this between them, and send fewer and larger ones.
func Crowding(members int) time.Duration { return time.Duration(max(members-12, 0)) * time.Millisecond }

func newSettings(c Config) (*config.Config, error) {
	s := config.DefaultConfig().SetRoot(c.Dir)

	// Of a name's addresses this picks the one on which the API listens too. CometBFT would pick the first.
	listen, err := net.ResolveTCPAddr("tcp", c.Listen)
	if err != nil {
		return nil, fmt.Errorf("finding the ledger's own address (ledger_listen sets another): %w", err)
	}
	if listen.IP == nil {
		listen.IP = net.IPv4zero
	}
	s.P2P.ListenAddress = "tcp://" + listen.String()
	s.P2P.AllowDuplicateIP = true
	s.P2P.MaxNumInboundPeers = maxIncoming
	s.P2P.HandshakeTimeout = handshakeTimeout
	s.P2P.FlushThrottleTimeout = 20 * time.Microsecond // a block waits for this three times in turn
	s.P2P.MaxPacketMsgPayloadSize = 64 << 10
	s.P2P.SendRate, s.P2P.RecvRate = 0, 0 // see steady.go

	s.Mempool.Recheck = false
	s.Mempool.Size = mostWaiting
	s.Mempool.CacheSize = rememberedEntries
	s.Mempool.MaxTxBytes = ledger.MaxDealBytes(identity.MaxMembers) // the rules hold a deal to its roster
	s.Mempool.MaxTxsBytes = mostWaitingBytes

	// CometBFT would panic on a decided block whose time is a minute ahead of this machine's clock.
	// The check adds nothing: a block's time lies between those of two honest votes.
	s.Consensus.BlockTimeTolerance = 100 * 365 * 24 * time.Hour

	// A dead proposer costs one TimeoutPropose. The deltas let a slow network through in a later round.
	s.Consensus.CreateEmptyBlocks = false
	s.Consensus.CreateEmptyBlocksInterval = cmp.Or(c.rest, longestRest)
	// The pause after a block keeps members who are close together from spending their cores on tiny
	// blocks. Members who are far apart need less of it, since a block takes them two round trips anyway.
	s.Consensus.TimeoutCommit = max(shortestBlock-2*c.RoundTrip, 0)
	s.Consensus.TimeoutPropose, s.Consensus.TimeoutProposeDelta = 500*time.Millisecond, 100*time.Millisecond
	s.Consensus.TimeoutPrevote, s.Consensus.TimeoutPrevoteDelta = 100*time.Millisecond, 100*time.Millisecond
	s.Consensus.TimeoutPrecommit, s.Consensus.TimeoutPrecommitDelta = 20*time.Millisecond, 40*time.Millisecond
	// Gossip polls, twice for each peer. It only makes up for a push that failed, and any peer's next poll does.
	s.Consensus.PeerGossipSleepDuration = gossipPoll

	crowding := Crowding(len(c.Trust.Latest().Members))
	s.P2P.FlushThrottleTimeout += crowding / 8
	s.Consensus.TimeoutCommit += 4 * crowding
	s.Consensus.TimeoutPropose += 32 * crowding

	return s, s.ValidateBasic()
}
