package consensus

import (
	"testing"

	"github.com/cometbft/cometbft/p2p"
	cmtwire "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/proto/tendermint/libs/bits"
	"github.com/cometbft/cometbft/types"
)

func TestAPeerReachesOnlyConsensusAndOnlyWithSmallMessages(t *testing.T) {
	for name, r := range startAlone(t).links.Reactors() {
		for _, channel := range r.GetChannels() {
			if name != "CONSENSUS" || channel.RecvMessageCapacity > int(types.BlockPartSizeBytes)+maxMessageBytes {
				t.Errorf("%s takes messages of %d bytes", name, channel.RecvMessageCapacity)
			}
		}
	}
}

type countingReactor struct {
	p2p.Reactor
	received int
}

func (c *countingReactor) Receive(p2p.Envelope) { c.received++ }

func TestAListOfVotesOfTheWrongLengthIsDropped(t *testing.T) {
	for length, want := range map[int64]int{1: 0, 4: 1, 5: 0} {
		inner := new(countingReactor)
		r := newReactor(inner, 0, func() bool { return true })
		r.voters = func(int64) int { return 4 }
		r.Receive(p2p.Envelope{Src: idlePeer{}, Message: &cmtwire.ProposalPOL{ProposalPol: bits.BitArray{Bits: length, Elems: []uint64{0}}}})
		if inner.received != want {
			t.Errorf("of a list of %d, consensus got %d", length, inner.received)
		}
	}
}
