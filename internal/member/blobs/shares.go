package blobs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

const (
	// A peer has sharesHedge to give its set before the next is asked too, and all of them have sharesTimeout.
	sharesHedge   = 300 * time.Millisecond
	sharesTimeout = 10 * time.Second
	// remakeTimeout allows for a member that must fetch and check every report of a wide cohort.
	remakeTimeout = time.Minute
)

// Shares returns a set of shares that decrypts a published tally, and leaves it on this member's disk.
func (k *Keeper) Shares(ctx context.Context, t *wire.Tally) (*wire.ShareSet, error) {
	return k.shares(ctx, k.life, t)
}

// shares waits until ctx ends. A fetch that it starts runs in fetching, since other callers may come to share it.
func (k *Keeper) shares(ctx, fetching context.Context, t *wire.Tally) (*wire.ShareSet, error) {
	set, err := k.HeldShares(t)
	if !errors.Is(err, ErrMissing) {
		return set, err
	}
	return wait.Shared(ctx, &k.fetching, "shares "+string(t.Id), func() (*wire.ShareSet, error) {
		if err := k.fetchShares(fetching, t); err != nil {
			k.noteMissing(want{tally: t.Number})
			return nil, err
		}
		return k.HeldShares(t)
	})
}

// HeldShares finds a set of shares in a published tally's pack, or returns [ErrMissing]. Only checked
// sets are ever put there, but one may be from before a resharing.
func (k *Keeper) HeldShares(t *wire.Tally) (*wire.ShareSet, error) {
	hashes, err := k.evidenceOf(Hash(t.Id))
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

// fetchShares stores a good set of shares: one that a peer holds, or else one that t members make again.
func (k *Keeper) fetchShares(ctx context.Context, t *wire.Tally) error {
	// The ledger names the sets of the first quorum to decrypt, but a member may hold any other.
	sources := k.Peers.Sources(&wire.Roster{Members: identity.PastAndPresent(k.Replica.Roster())}) // one that has just left is still a peer
	set, err := link.Fetch(ctx, k.Peers.Line(), sources, sharesHedge, sharesTimeout, func(ctx context.Context, source mesh.Source) (*wire.ShareSet, error) {
		set, err := source.GetShares(ctx, &wire.Number{Tally: t.Number})
		if err != nil {
			return nil, link.FailedAt(source.ID, err)
		}
		if named := t.Result.ShareSets; len(named) == 1 && bytes.Equal(named[0], wire.Hash(wire.Encode(set))) {
			return set, nil // the whole quorum has checked this very set
		}
		if err := k.checkShares(t, set); err != nil {
			return nil, link.FailedAt(source.ID, fmt.Errorf("%w: %v", link.ErrOtherBytes, err))
		}
		return set, nil
	})
	ungiven := k.judgeFetch(err)
	if ungiven != nil {
		set, err = k.remakeShares(ctx, t)
	}
	if doubt := doubtIn(ungiven); err != nil && doubt != nil {
		return fmt.Errorf("no member gave the shares of tally %d: %w", t.Number, doubt)
	}
	if err != nil {
		return fmt.Errorf("no member gave the shares of tally %d, and too few could make theirs again: %v", t.Number, err)
	}
	return k.PutEvidence(t.Id, wire.Encode(set))
}

// remakeShares asks every member, this one included, for a new share, and makes a set of the first t good ones.
func (k *Keeper) remakeShares(ctx context.Context, t *wire.Tally) (*wire.ShareSet, error) {
	// A member shares only a sum of reports that it has checked, so nobody can if a report is lost too.
	if err := k.keep(ctx, SealedReports(t)...); err != nil {
		return nil, err
	}
	terms, err := replica.Get(k.Replica, func(v *ledger.View) (form.Terms, error) { return v.Terms(t) })
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, remakeTimeout)
	defer cancel()
	type remade struct {
		member uint32
		*wire.RemadeShare
	}
	ask := map[uint32]func(context.Context, *wire.Number) (*wire.RemadeShare, error){k.Replica.Self(): k.RemakeShare}
	for _, source := range k.Peers.Sources(k.Replica.Roster()) {
		ask[source.ID] = source.RemakeShare
	}
	sumOf := func(r remade) string { return string(r.Sum) }
	good, err := link.Gather(ctx, slices.Collect(maps.Keys(ask)), terms.Key.Threshold(), sumOf, func(ctx context.Context, member uint32) (remade, error) {
		answer, err := ask[member](ctx, &wire.Number{Tally: t.Number})
		if err != nil {
			return remade{}, err
		}
		return remade{member, answer}, k.checkRemadeShare(t, member, answer)
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(good, func(a, b remade) int { return cmp.Compare(a.member, b.member) })
	set := &wire.ShareSet{Sum: good[0].Sum}
	var coinShares []tally.SentShare
	for _, r := range good {
		set.Shares = append(set.Shares, r.Share)
		coinShares = append(coinShares, tally.SentShare{Member: r.member, Bytes: r.CoinShare})
	}
	if t.NoiseWidth != 0 {
		toss := form.NoiseToss(k.Replica.Trust.ID, terms.Key, t)
		checked, _ := toss.CheckShares(coinShares) // each has passed alone
		_, set.CoinProof, err = toss.Combine(checked)
		if err != nil {
			return nil, err
		}
	}
	k.Log.Info("no member held the shares of a tally, so they were made again", "tally", t.Number)
	return set, k.checkShares(t, set)
}

// checkShares checks a set against the sum that comes with it. Its t signers include an honest member,
// who signed the hash of that sum, so the reports need not be checked and summed again.
func (k *Keeper) checkShares(t *wire.Tally, set *wire.ShareSet) error {
	sum, err := k.quotedSum(t, set.Sum)
	if err != nil {
		return err
	}
	_, err = receipt.CheckShares(k.Replica.Trust.ID, k.Replica.Roster(), t, sum, set)
	return err
}

func (k *Keeper) checkRemadeShare(t *wire.Tally, member uint32, remade *wire.RemadeShare) error {
	sum, err := k.quotedSum(t, remade.Sum)
	if err != nil {
		return err
	}
	share, err := form.VerifyShare(k.Replica.Trust.ID, k.Replica.Roster(), t, sum, remade.Share)
	if err != nil || share.Member != member {
		return cmp.Or(err, errors.New("a member sent another's share"))
	}
	_, errs := sum.CheckShares([]tally.SentShare{share})
	if errs[0] == nil && t.NoiseWidth != 0 {
		_, errs = form.NoiseToss(k.Replica.Trust.ID, sum.Key(), t).CheckShares([]tally.SentShare{{Member: member, Bytes: remade.CoinShare}})
	}
	return errs[0]
}

func (k *Keeper) quotedSum(t *wire.Tally, ciphertexts []byte) (*tally.Sum, error) {
	terms, err := replica.Get(k.Replica, func(v *ledger.View) (form.Terms, error) { return v.Terms(t) })
	if err != nil {
		return nil, err
	}
	return terms.Key.QuotedSum(form.SumContext(k.Replica.Trust.ID, t), ciphertexts, t.Result.Coin)
}
