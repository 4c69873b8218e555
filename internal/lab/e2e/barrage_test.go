package e2e

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtbits "github.com/cometbft/cometbft/proto/tendermint/libs/bits"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/lab/local"
)

// A liar sends every kind of consensus message, with values at and beyond each limit, and links again whenever it is hung up on.
// It does that at its own turn, and then while blocks are made. The others must go on, also after a restart.
func TestNothingThatALiarSendsStopsAMemberOrFillsItsLog(t *testing.T) {
	const messages, mostLogBytes = 12_000, 256 << 10
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	height, order := c.atRest()
	honest := order[1:]
	b := &barrage{scripted: c.takeOver(order[0], height, honest...), Rand: rand.New(rand.NewPCG(1, 2))}
	b.prepare()

	invited := make(chan error, 1)
	for i := range messages {
		if i == messages/2 {
			go func() { invited <- c.inviteWithin(patience) }()
		}
		b.dial(honest[i%len(honest)]).Send(b.next())
	}
	ok(t, <-invited)
	b.leave()
	for _, n := range honest {
		log, err := os.Stat(n.Log())
		ok(t, err)
		if log.Size() > mostLogBytes {
			t.Errorf("the liar has made %s log %d bytes", n.Name, log.Size())
		}
	}
	each(honest, (*local.Node).Kill)
	c.restart(honest...)
	ok(t, c.inviteWithin(goesOnWithin))
}

type barrage struct {
	*scripted
	*rand.Rand
	ids   []types.BlockID
	parts []*types.Part
}

// prepare makes blocks that each have one flaw.
func (b *barrage) prepare() {
	plain := b.encode(b.block())
	wild, otherRound := b.block(), b.block()
	wild.Time = time.Date(9999, 12, 31, 23, 59, 59, 999_999_999, time.UTC)
	otherRound.LastCommit = b.last.Clone()
	otherRound.LastCommit.Round++
	b.ids = []types.BlockID{noBlock}
	for _, data := range [][]byte{b.encode(wild), b.encode(otherRound), paddedTo(100_000, plain), plain[:len(plain)/2], bytes.Repeat([]byte{0x22, 0}, 50_000)} {
		parts := types.NewPartSetFromData(data, types.BlockPartSizeBytes)
		b.ids = append(b.ids, types.BlockID{Hash: b.block().Hash(), PartSetHeader: parts.Header()})
		for i := range int(parts.Total()) {
			b.parts = append(b.parts, parts.GetPart(i))
		}
	}
}

func anyOf[T any](b *barrage, values ...T) T { return values[b.IntN(len(values))] }

// mostly returns usual, or now and then one of the values that CometBFT hangs up on.
func mostly[T any](b *barrage, usual T, odd ...T) T {
	if b.IntN(400) == 0 {
		return anyOf(b, odd...)
	}
	return usual
}

func (b *barrage) next() p2p.Envelope {
	var (
		height = mostly(b, b.height+anyOf[int64](b, 0, 0, 0, 0, -1, -2, 1, 2), 0, -1, 1, math.MaxInt64)
		round  = mostly(b, anyOf[int32](b, 0, 0, 0, 1, 2, math.MaxInt32), -1, math.MinInt32)
		kind   = mostly(b, anyOf(b, prevote, precommit), 0, cmtproto.ProposalType)
		index  = mostly(b, anyOf[int32](b, 0, 1, 2, 3, 4, 64, math.MaxInt32), -1)
		size   = mostly(b, anyOf[int64](b, 1, 2, 4, 4, 64, 1600), 0, -1, -100, math.MaxInt64)
		bits   = cmtbits.BitArray{Bits: size, Elems: make([]uint64, mostly(b, (min(max(size, 0), 1600)+63)/64, 0, 1, 100_000))}
		id     = anyOf(b, b.ids...)
		some   = anyOf(b, b.ids[1:]...)
		stamp  = anyOf(b, time.Now(), time.Time{}, time.Date(9999, 12, 31, 23, 59, 59, 999_999_999, time.UTC))
	)
	for i := range bits.Elems {
		bits.Elems[i] = anyOf(b, 0, math.MaxUint64, b.Uint64())
	}
	e := p2p.Envelope{ChannelID: cmtconsensus.StateChannel}
	switch b.IntN(10) {
	case 0:
		step := mostly(b, 1+b.Uint32N(8), 0, 9, math.MaxUint32)
		e.Message = &cmtcons.NewRoundStep{Height: height, Round: round % 3, Step: step, SecondsSinceStartTime: b.Int64(), LastCommitRound: anyOf(b, 0, round)}
	case 1:
		header := cmtproto.PartSetHeader{Total: uint32(size), Hash: anyOf(b, some, b.last.BlockID).PartSetHeader.Hash}
		e.Message = &cmtcons.NewValidBlock{Height: height, Round: round, BlockPartSetHeader: header, BlockParts: &bits, IsCommit: b.IntN(2) == 0}
	case 2:
		e.Message = &cmtcons.HasVote{Height: height, Round: round, Type: kind, Index: index}
	case 3:
		claimed := mostly(b, b.ids[1], b.ids...)
		e.Message = &cmtcons.VoteSetMaj23{Height: height, Round: round, Type: kind, BlockID: claimed.ToProto()}
	case 4:
		e.ChannelID, e.Message = cmtconsensus.VoteSetBitsChannel, &cmtcons.VoteSetBits{Height: height, Round: round, Type: kind, BlockID: id.ToProto(), Votes: bits}
	case 5:
		e.ChannelID, e.Message = cmtconsensus.DataChannel, &cmtcons.ProposalPOL{Height: height, ProposalPolRound: round, ProposalPol: bits}
	case 6:
		some.PartSetHeader.Total = mostly(b, some.PartSetHeader.Total, 0, 33, math.MaxUint32)
		p := cmtproto.Proposal{Type: cmtproto.ProposalType, Height: height, Round: round, PolRound: anyOf(b, -1, -1, 0, round), BlockID: some.ToProto(), Timestamp: stamp}
		p.Signature, _ = b.key.Sign(types.ProposalSignBytes(b.state.ChainID, &p))
		e.ChannelID, e.Message = cmtconsensus.DataChannel, &cmtcons.Proposal{Proposal: p}
	case 7:
		part, _ := anyOf(b, b.parts...).ToProto()
		part.Index, part.Proof.Total = mostly(b, part.Index, 1, math.MaxUint32), mostly(b, part.Proof.Total, 0, 1, -1, math.MaxInt64)
		e.ChannelID, e.Message = cmtconsensus.DataChannel, &cmtcons.BlockPart{Height: height, Round: round, Part: *part}
	default:
		vote := b.voteAt(stamp, round, kind, id).Vote.ToProto()
		vote.Height, vote.ValidatorIndex = height, anyOf(b, vote.ValidatorIndex, vote.ValidatorIndex, index)
		vote.Signature, _ = b.key.Sign(types.VoteSignBytes(anyOf(b, b.state.ChainID, b.state.ChainID, "another chain"), vote))
		vote.Extension = mostly(b, nil, make([]byte, 10), make([]byte, 900_000))
		vote.ExtensionSignature = vote.Extension[:min(len(vote.Extension), 10)]
		e.ChannelID, e.Message = cmtconsensus.VoteChannel, &cmtcons.Vote{Vote: mostly(b, vote, nil)}
	}
	e.ChannelID = mostly(b, e.ChannelID, cmtconsensus.StateChannel, cmtconsensus.DataChannel, cmtconsensus.VoteChannel, cmtconsensus.VoteSetBitsChannel)
	return e
}
