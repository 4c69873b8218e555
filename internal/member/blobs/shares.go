package blobs

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// Shares returns a set of shares that decrypts a published tally, and leaves it on this member's disk.
func (k *Keeper) Shares(ctx context.Context, t *wire.Tally) (*wire.ShareSet, error) {
	set, err := k.HeldShares(t)
	if !errors.Is(err, ErrMissing) {
		return set, err
	}
	return wait.Shared(ctx, &k.fetching, "shares "+string(t.Id), func() (*wire.ShareSet, error) {
		if err := k.fetchShares(k.life, t); err != nil {
			k.noteMissing(want{tally: t.Number})
			return nil, err
		}
		return k.HeldShares(t)
	})
}

// HeldShares finds a set of shares in a published tally's pack, or returns [ErrMissing]. Only checked
// sets are ever put there, but one may be from before a resharing.
func (k *Keeper) HeldShares(t *wire.Tally) (*wire.ShareSet, error) {
	hashes, err := k.evidence.Index(Hash(t.Id))
	if err != nil {
		return nil, err
	}
	reports := map[Hash]bool{}
	for _, hash := range t.Seal.Reports {
		reports[Hash(hash)] = true
	}
	for _, hash := range slices.Backward(hashes) {
		if reports[hash] {
			continue
		}
		blob, err := k.Held(Evidence(t.Id, hash[:]))
		if err != nil {
			continue
		}
		if set, err := wire.Decode[wire.ShareSet](blob); err == nil && sharingOf(set) == t.Result.Sharing {
			return set, nil
		}
	}
	return nil, ErrMissing
}

func sharingOf(set *wire.ShareSet) uint32 {
	if len(set.Shares) == 0 {
		return 0
	}
	share, _ := wire.Decode[wire.Share](set.Shares[0].GetPayload())
	return share.GetSharing()
}

// fetchShares stores one of the sets that the ledger names. A liar may have named a false one,
// so each is checked. Its t members signed the sum, which spares checking every report again for it.
func (k *Keeper) fetchShares(ctx context.Context, t *wire.Tally) error {
	terms, err := replica.Get(k.Replica, func(v *ledger.View) (ledger.Terms, error) { return v.Terms(t) })
	if err != nil {
		return err
	}
	blob, err := link.Hedge(ctx, t.Result.ShareSets, time.Second, func(ctx context.Context, hash []byte) ([]byte, error) {
		blob, err := k.Find(ctx, Evidence(t.Id, hash))
		if err != nil {
			return nil, err
		}
		set, err := wire.Decode[wire.ShareSet](blob)
		if err != nil {
			return nil, err
		}
		sum, err := terms.Key.QuotedSum(ledger.SumContext(k.Replica.Trust.ID, t), set.Sum)
		if err == nil {
			_, err = receipt.CheckShares(k.Replica.Trust.ID, k.Replica.Roster(), t, sum, set)
		}
		return blob, err
	})
	if err != nil {
		return fmt.Errorf("no member gave the shares of tally %d: %v", t.Number, err)
	}
	return k.PutEvidence(t.Id, blob)
}
