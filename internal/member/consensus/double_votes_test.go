package consensus

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/vfs"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// One member of four votes twice in each of many rounds, and lets the others know by CometBFT's own gossip.
// The three honest members must go on making blocks, also once that evidence has expired.
func TestOneMembersManyDoubleVotesDoNotStopTheOthers(t *testing.T) {
	const liar, doubleVotes = 3, 100
	g := &grid{Consortium: ledgertest.Found(4, 3), t: t, histories: map[uint64][]byte{}, votes: map[string]types.BlockID{}}
	g.Trust.Genesis.FoundedMs = time.Now().UnixMilli()
	g.cut, g.dark = make(chan struct{}), make(chan struct{})
	g.syncsLeft.Store(-1)
	var members []*wire.Member
	for range 4 { // all of them first, since a site that has started reads the list
		g.sites = append(g.sites, &site{grid: g, now: time.Now, disk: vfs.NewStrictMem()})
	}
	for id := range uint32(4) {
		members = append(members, g.sites[id].start(id))
	}
	for _, s := range g.sites {
		s.node.Meet(members)
	}
	heights := func() (all []uint64) {
		for _, s := range g.sites {
			all = append(all, s.replica.Head().Height)
		}
		return all
	}
	reach := func(height uint64, ids ...int) {
		t.Helper()
		giveUp := time.Now().Add(25 * time.Second)
		for _, id := range ids {
			for ; heights()[id] < height; time.Sleep(40 * time.Millisecond) {
				if time.Now().After(giveUp) {
					t.Fatalf("the members have stopped at heights %v, short of %d", heights(), height) // and cannot be stopped either
				}
				for _, s := range g.sites { // a member with no entry waits for one
					go s.node.Offer([]byte(rand.Text()))
				}
			}
		}
	}
	reach(4, 0, 1, 2, liar)

	db := g.sites[liar].db
	signer := ledgertest.Must(OpenSigner(newDisk(t), g.Member(liar), g.Trust))
	height := int64(heights()[liar]) - 1
	voters := ledgertest.Must(statesIn(db).LoadValidators(height))
	index, _ := voters.GetByAddress(signer.key.PubKey().Address())
	prevote := func(round int32, block byte) *types.Vote {
		hash := bytes.Repeat([]byte{block}, 32)
		v := &types.Vote{
			Type: cmtproto.PrevoteType, Height: height, Round: round, Timestamp: time.Now(),
			BlockID:          types.BlockID{Hash: hash, PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash}},
			ValidatorAddress: signer.key.PubKey().Address(), ValidatorIndex: index,
		}
		v.Signature = ledgertest.Must(signer.key.Sign(types.VoteSignBytes(signer.chain, v.ToProto())))
		return v
	}
	for round := range int32(doubleVotes) {
		evidence := ledgertest.Must(types.NewDuplicateVoteEvidence(prevote(round, 1), prevote(round, 2), blocksIn(db).LoadBlockMeta(height).Header.Time, voters))
		list := &cmtproto.EvidenceList{Evidence: []cmtproto.Evidence{*ledgertest.Must(types.EvidenceToProto(evidence))}}
		const evidenceChannel = 0x38
		g.sites[liar].node.links.Peers().ForEach(func(peer p2p.Peer) { peer.TrySend(p2p.Envelope{ChannelID: evidenceChannel, Message: list}) })
		for _, s := range g.sites {
			s.node.conflicts.ReportConflictingVotes(evidence.VoteA, evidence.VoteB)
		}
	}
	time.Sleep(2 * time.Second) // for the gossip

	for range 3 { // evidence expires by blocks and by time
		reach(heights()[0]+2*evidenceBlocks, 0, 1, 2)
		time.Sleep(time.Second)
	}
	for id, s := range g.sites[:liar] {
		if caught := s.node.DoubleVotes(); len(caught) != 1 || caught[0].Member != liar {
			t.Errorf("member %d holds %d pairs of votes, and not the liar's first", id, len(caught))
		}
	}
	close(g.dark)
	for _, s := range g.sites {
		s.stop()
	}
}
