package consensus

import (
	"bytes"
	"crypto/rand"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// alone is one real node of four at the first height. The test speaks for the other three, of whom the first proposes.
type alone struct {
	warnings lines
	*ledgertest.Consortium
	*Node
	t       *testing.T
	disk    *statedb.DB
	self    uint32
	others  []int
	replica *replica.Replica
}

func (*alone) Send(uint32, *wire.GossipMessage) {}
func (*alone) Broadcast(*wire.GossipMessage)    {}

// startAlone returns once the node has given up waiting for a proposal, and prevoted for no block.
func startAlone(t *testing.T) *alone {
	a := &alone{Consortium: ledgertest.Found(4, 3), t: t, disk: newDisk(t)}
	a.Trust.Genesis.FoundedMs = time.Now().UnixMilli()
	order := Proposers(a.Trust, 1)
	a.others, a.self = order[:3], uint32(order[3])
	a.replica = ledgertest.Must(replica.Open(replica.Config{DB: a.disk, Key: a.Member(a.self), Trust: a.Trust, Peers: a, Committed: func(*wire.Block, []error) {}}))
	a.start()
	t.Cleanup(func() { a.Node.Stop(); a.replica.Close() })
	a.ownVote(cmtproto.PrevoteType)
	return a
}

func (a *alone) start() {
	key := a.Member(a.self)
	signer := ledgertest.Must(OpenSigner(a.disk, key, a.Trust))
	a.Node = ledgertest.Must(Start(Config{
		DB: a.disk, Dir: a.t.TempDir(), Listen: "127.0.0.1:0", Key: key, Signer: signer, Trust: a.Trust,
		Log: slog.New(slog.NewTextHandler(&a.warnings, &slog.HandlerOptions{Level: slog.LevelWarn})), Now: time.Now, Fail: func(err error) { a.t.Error(err) },
	}, a.replica))
}

func (a *alone) keyOf(id int) ed25519.PrivKey { return ed25519.PrivKey(a.Member(uint32(id)).VoteKey()) }

// ownVote waits for the node's vote in round 0, which is then on its disk.
func (a *alone) ownVote(kind cmtproto.SignedMsgType) *types.Vote {
	for giveUp := time.Now().Add(3 * time.Minute); time.Now().Before(giveUp); time.Sleep(10 * time.Millisecond) {
		votes := a.consensus.GetRoundState().Votes
		set := map[cmtproto.SignedMsgType]*types.VoteSet{cmtproto.PrevoteType: votes.Prevotes(0), cmtproto.PrecommitType: votes.Precommits(0)}[kind]
		if vote := set.GetByAddress(a.keyOf(int(a.self)).PubKey().Address()); vote != nil {
			return vote
		}
	}
	a.t.Fatalf("the node casts no %v", kind)
	return nil
}

func (a *alone) prevote(id int, block types.BlockID) *types.Vote {
	v := &types.Vote{Type: cmtproto.PrevoteType, Height: 1, BlockID: block, Timestamp: time.Now(), ValidatorAddress: a.keyOf(id).PubKey().Address()}
	v.ValidatorIndex, _ = a.consensus.GetState().Validators.GetByAddress(v.ValidatorAddress)
	v.Signature = ledgertest.Must(a.keyOf(id).Sign(types.VoteSignBytes(a.chain, v.ToProto())))
	return v
}

func (a *alone) hear(votes ...*types.Vote) {
	for _, vote := range votes {
		ledgertest.Must(a.consensus.AddVote(vote, "peer"))
	}
}

func (a *alone) propose() (*types.Proposal, *types.PartSet) {
	key := a.keyOf(a.others[0])
	block := ledgertest.Must(a.consensus.GetState().MakeBlock(1, nil, new(types.Commit), nil, key.PubKey().Address()))
	parts := ledgertest.Must(block.MakePartSet(types.BlockPartSizeBytes))
	proposal := types.NewProposal(1, 0, -1, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()})
	proposal.Signature = ledgertest.Must(key.Sign(types.ProposalSignBytes(a.chain, proposal.ToProto())))
	ledgertest.Must(0, a.consensus.SetProposalAndBlock(proposal, block, parts, "peer"))
	return proposal, parts
}

func randomBlock() types.BlockID {
	hash := wire.Hash([]byte(rand.Text()))
	return types.BlockID{Hash: hash, PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash}}
}

func TestOnlyWhatConsensusTakesInIsLogged(t *testing.T) {
	a := startAlone(t)
	proposal, parts := a.propose()
	stray := types.NewPartSetFromData(make([]byte, 1000), types.BlockPartSizeBytes).GetPart(0)
	for range 500 {
		forged := a.prevote(a.others[1], proposal.BlockID)
		forged.Signature[0]++
		a.hear(a.prevote(a.others[0], randomBlock()), forged)
		ledgertest.Must(0, a.consensus.SetProposal(proposal, "peer"))
		for _, part := range []*types.Part{stray, parts.GetPart(0)} {
			ledgertest.Must(0, a.consensus.AddProposalBlockPart(1, 0, part, "peer"))
		}
	}
	a.hear(a.prevote(a.others[1], types.BlockID{}))
	a.ownVote(cmtproto.PrecommitType)
	if size := len(bytes.Join(ledgertest.Must((&voteLog{db: a.disk}).read()), nil)); size > 4000 {
		t.Errorf("a block and five votes take %d bytes of the log", size)
	}
	if caught := a.DoubleVotes(); len(caught) != 1 || int(caught[0].Member) != a.others[0] {
		t.Errorf("it holds %d double votes, and one member has cast any", len(caught))
	}
}

func TestARestartKeepsALockThatRestsOnADoubleVote(t *testing.T) {
	for { // it locks unless it is held up between the last two votes for longer than its timeout
		a := startAlone(t)
		proposal, _ := a.propose()
		id, liar := proposal.BlockID, a.others[0]
		ledgertest.Must(0, a.consensus.GetRoundState().Votes.SetPeerMaj23(0, cmtproto.PrevoteType, "peer", id))
		a.hear(a.prevote(liar, types.BlockID{}), a.prevote(liar, id), a.prevote(a.others[1], id), a.prevote(a.others[2], id))
		if !isLock(a.ownVote(cmtproto.PrecommitType)) {
			continue
		}
		a.Node.Stop()
		a.start()
		if !a.consensus.GetRoundState().LockedBlock.HashesTo(id.Hash) {
			t.Error("it has forgotten its lock")
		}
		return
	}
}

func TestAProposedBlockPassesOnlyIfItsHashFixesItsBytes(t *testing.T) {
	v := newVoters(t)
	encode := func(transactions types.Txs, flaw func(*cmtproto.Block)) []byte {
		block := ledgertest.Must(v.state.MakeBlock(1, transactions, new(types.Commit), nil, v.state.Validators.Proposer.Address))
		encoded := ledgertest.Must(block.ToProto())
		flaw(encoded)
		return ledgertest.Must(encoded.Marshal())
	}
	screen := &screen{executor: state.NewBlockExecutor(nil, nil, nil, nil, state.EmptyEvidencePool{}, nil)}
	check := func(data []byte) error {
		return checkProposed(v.state, data, types.NewPartSetFromData(data, types.BlockPartSizeBytes).Header(), screen.validate)
	}
	sound, one := func(*cmtproto.Block) {}, types.Txs{make([]byte, 100_000)}
	v.ok(check(encode(nil, sound)))
	v.ok(check(encode(one, sound)))
	other, plain := randomBlock(), encode(nil, sound)
	for what, data := range map[string][]byte{
		"an unknown field":      padded(slices.Clone(plain)),
		"a length made longer":  slices.Concat(plain[:2], []byte{plain[2] | 0x80, 0}, plain[3:]),
		"half of its bytes":     plain[:len(plain)/2],
		"two transactions":      encode(types.Txs{{1}, {2}}, sound),
		"a wild time":           encode(one, func(b *cmtproto.Block) { b.Header.Time = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC) }),
		"an earlier round":      encode(one, func(b *cmtproto.Block) { b.LastCommit.Round = 1 }),
		"an earlier block":      encode(one, func(b *cmtproto.Block) { b.LastCommit.BlockID = other.ToProto() }),
		"no last commit":        encode(one, func(b *cmtproto.Block) { b.LastCommit = nil }),
		"a flood of signatures": encode(one, func(b *cmtproto.Block) { b.LastCommit.Signatures = make([]cmtproto.CommitSig, 100_000) }),
		"evidence": encode(one, func(b *cmtproto.Block) {
			b.Evidence.Evidence = []cmtproto.Evidence{{Sum: &cmtproto.Evidence_LightClientAttackEvidence{LightClientAttackEvidence: new(cmtproto.LightClientAttackEvidence)}}}
		}),
	} {
		if check(data) == nil {
			t.Errorf("a block with %s passes", what)
		}
	}
}
