package consensus

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/crypto/merkle"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// voters are four members before their first block.
type voters struct {
	t     *testing.T
	state state.State
	keys  []types.PrivValidator
}

func newVoters(t *testing.T) voters {
	set, keys := types.RandValidatorSet(4, 1)
	genesis := &types.GenesisDoc{ChainID: "chain"}
	for _, v := range set.Validators {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: v.PubKey, Power: 1})
	}
	s, err := state.MakeGenesisState(genesis)
	v := voters{t, s, keys}
	v.ok(err)
	return v
}

func (v voters) ok(err error) {
	v.t.Helper()
	if err != nil {
		v.t.Fatal(err)
	}
}

func inOnePart(data []byte) [][]byte { return [][]byte{data} }

// decide returns what a member serves of a block that its proposer cut into parts, and that so many voted for.
func (v voters) decide(entry string, cut func([]byte) [][]byte, votes int) *wire.Decision {
	block, err := v.state.MakeBlock(1, types.Txs{[]byte(entry)}, new(types.Commit), nil, v.state.Validators.Proposer.Address)
	v.ok(err)
	encoded, err := block.ToProto()
	v.ok(err)
	data, err := encoded.Marshal()
	v.ok(err)
	pieces := cut(data)
	root, proofs := merkle.ProofsFromByteSlices(pieces)
	parts := types.NewPartSetFromHeader(types.PartSetHeader{Total: uint32(len(pieces)), Hash: root})
	for i, piece := range pieces {
		part := &types.Part{Index: uint32(i), Bytes: piece, Proof: *proofs[i]}
		v.ok(part.ValidateBasic())
		_, err := parts.AddPart(part)
		v.ok(err)
	}
	commit := &types.Commit{Height: 1, BlockID: types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}}
	commit.Signatures = slices.Repeat([]types.CommitSig{types.NewCommitSigAbsent()}, len(v.keys))
	for i, key := range v.keys[:votes] {
		vote, err := types.MakeVote(key, v.state.ChainID, int32(i), 1, 0, cmtproto.PrecommitType, commit.BlockID, time.Now())
		v.ok(err)
		commit.Signatures[i] = vote.CommitSig()
	}
	blocks := store.NewBlockStore(dbm.NewMemDB())
	blocks.SaveBlock(block, parts, commit)
	decision, err := loadDecision(blocks, 1)
	v.ok(err)
	return decision
}

// padded adds a field that no decoder knows, up to the size of a part.
func padded(data []byte) []byte {
	data = protowire.AppendTag(data, 15, protowire.BytesType)
	return protowire.AppendBytes(data, make([]byte, int(types.BlockPartSizeBytes)-len(data)-3))
}

// Members vote for the bytes that a proposer sent, and CometBFT lets it choose among many for one block.
func TestADecidedBlockIsTakenHoweverItsProposerEncodedIt(t *testing.T) {
	v := newVoters(t)
	for what, cut := range map[string]func([]byte) [][]byte{
		"as usual":              inOnePart,
		"with an unknown field": func(data []byte) [][]byte { return inOnePart(padded(data)) },
		"with an empty part":    func(data []byte) [][]byte { return [][]byte{padded(data), {}} },
	} {
		decision := v.decide("entry", cut, 3)
		next, err := checkDecision(v.state, decision)
		if err != nil {
			t.Errorf("a block %s is not adopted: %v", what, err)
			continue
		}
		after := v.state.Copy()
		after.LastBlockHeight, after.LastBlockID, after.LastValidators = 1, next.BlockID(), after.Validators
		if err := Plant(newDisk(t), &wire.Checkpoint{Height: 1}, &wire.BootstrapState{State: after.Bytes(), Last: decision}); err != nil {
			t.Errorf("a block %s is no bootstrap state: %v", what, err)
		}
	}
}

func TestAnUndecidedBlockIsRefusedUnread(t *testing.T) {
	v := newVoters(t)
	good := v.decide("entry", inOnePart, 3)
	// Each of these two-byte fields would be decoded to a whole signature.
	blanks := bytes.Repeat([]byte{0x22, 0}, maxBlockBytes/2)
	for what, decision := range map[string]*wire.Decision{
		"nothing":               nil,
		"too few votes":         v.decide("entry", inOnePart, 2),
		"strangers' votes":      newVoters(t).decide("entry", inOnePart, 4),
		"another block's votes": {Block: v.decide("other", inOnePart, 1).Block, Commit: good.Commit},
		"half of a block":       {Block: good.Block[:len(good.Block)/2], Commit: good.Commit},
		"more than a block":     {Block: append(padded(slices.Clone(good.Block)), 0x78, 0), Commit: good.Commit},
		"a flood of votes":      {Block: good.Block, Commit: blanks},
		"a flood in the block":  {Block: protowire.AppendBytes([]byte{0x22}, blanks[:len(blanks)-8]), Commit: good.Commit},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := checkDecision(v.state, decision)
		runtime.ReadMemStats(&after)
		if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > 4*maxBlockBytes {
			t.Errorf("%s took %d bytes, and gave %v", what, spent, err)
		}
	}
}
