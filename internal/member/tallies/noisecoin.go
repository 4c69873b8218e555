package tallies

import (
	"maps"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/coin/coinprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A noiseCoin is this member's part in tossing the coin that decides how a sealed tally's noise is added.
// Nothing of it is stored: a tally has one coin, so a restart or a new roster arrives at the same one.
type noiseCoin struct {
	toss *coin.Toss
	own  *wire.GossipMessage // nil if this member has no key share
	good map[uint32]*coin.Share

	value, proof []byte // once t good shares have come
}

// startToss sends this member's share of the coin. The tally is sealed, so every hospital's noise is fixed.
func (o *decrypter) startToss(key *tally.Key) *noiseCoin {
	c := &noiseCoin{toss: form.NoiseToss(o.trust.ID, key, o.t), good: map[uint32]*coin.Share{}}
	share, err := o.coinShare(key, c.toss)
	if err != nil {
		return c // sendShare says why, and the others' shares are enough
	}
	c.own = &wire.GossipMessage{Is: &wire.GossipMessage_NoiseCoin{NoiseCoin: &wire.NoiseCoinShare{Tally: o.t.Number, Share: share}}}
	o.Peers.Broadcast(c.own)
	o.d.putCoinShare(o.Replica.Self(), share)
	return c
}

func (w *Worker) coinShare(sharing *tally.Key, toss *coin.Toss) ([]byte, error) {
	keyShare, err := w.keyholder.keyShare(uint32(sharing.Epoch()))
	if err != nil {
		return nil, err
	}
	return coinprover.Share(toss, keyShare)
}

// landCoin checks the coin shares that have come, once they could be enough, and reports whether the coin is known.
// A share that fails is passed over. It may be of an earlier sharing, and its sender repeats it until the tally is published.
func (o *decrypter) landCoin() (known bool, _ error) {
	c, threshold := o.coin, o.sharing.Threshold()
	if c.value != nil {
		return true, nil
	}
	var sent []tally.SentShare
	o.d.mu.Lock()
	maps.DeleteFunc(o.d.coinShares, func(member uint32, _ []byte) bool { return c.good[member] != nil })
	if len(c.good)+len(o.d.coinShares) >= threshold {
		for member, share := range o.d.coinShares {
			sent = append(sent, tally.SentShare{Member: member, Bytes: share})
		}
		clear(o.d.coinShares)
	}
	o.d.mu.Unlock()
	if len(sent) == 0 {
		return false, nil
	}

	defer steps.Time("noise_coin")()
	shares, _ := c.toss.CheckShares(sent)
	for _, share := range shares {
		if share != nil {
			c.good[share.Member()] = share
		}
	}
	if len(c.good) < threshold {
		return false, nil
	}
	value, proof, err := c.toss.Combine(slices.Collect(maps.Values(c.good)))
	if err != nil {
		return false, err
	}
	c.value, c.proof, c.good = value[:], proof, nil
	return true, nil
}

// TakeCoinShare keeps a peer's share of a noise coin for the decrypter. It may come before this member has seen the seal.
func (w *Worker) TakeCoinShare(from *wire.Member, share *wire.NoiseCoinShare) {
	if d := w.unpublished(share.GetTally()); d != nil && len(share.GetShare()) == coin.ShareSize {
		d.putCoinShare(from.Id, share.Share)
	}
}

func (d *tallyState) putCoinShare(member uint32, share []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.coinShares[member] = share
	wait.Nudge(d.changed)
}
