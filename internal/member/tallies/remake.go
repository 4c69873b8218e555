package tallies

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// RemakeShare makes this member's share of a published tally again, for when no member holds a set of them.
// It shows nothing new: the sum is that of the sealed reports, each checked here, and its plaintext is public.
// Any noise is added with the coin that a quorum vouched for, so it is the same draw.
func (w *Worker) RemakeShare(ctx context.Context, number uint64) (*wire.RemadeShare, error) {
	t, err := replica.Get(w.Replica, func(v *ledger.View) (*wire.Tally, error) { return v.Tally(number) })
	if err != nil {
		return nil, err
	}
	if t.Result == nil {
		return nil, wire.Refuse(wire.Reason_REASON_NOT_OPEN, "tally %d is not published", number)
	}
	return wait.Shared(ctx, &w.making, "share "+string(t.Id), func() (*wire.RemadeShare, error) {
		sum, err := w.sumAgain(w.life, t)
		if err != nil {
			return nil, err
		}
		sum, err = sum.WithNoise(t.Result.Coin)
		if err != nil {
			return nil, err
		}
		proved, err := w.keyholder.share(sum)
		if err != nil {
			return nil, err
		}
		remade := &wire.RemadeShare{Share: form.SignShare(w.trust.ID, w.key, t, sum, proved), Sum: sum.Bytes()}
		if t.NoiseWidth != 0 {
			remade.CoinShare, err = w.coinShare(sum.Key(), form.NoiseToss(w.trust.ID, sum.Key(), t))
		}
		return remade, err
	})
}
