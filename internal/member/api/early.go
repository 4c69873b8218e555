package api

import (
	"context"
	"errors"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// These calls only save a team time. After any failure it asks for the receipt of the published score.

var (
	errTooWide      = errors.New("this panel is too wide for an early receipt; ask once the score is published")
	errOtherSharing = errors.New("the key has been reshared since this member decrypted the tally")
)

func withEarlyPatience(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, ledgerPatience, link.Busy("the tally has not come so far yet", time.Second))
}

func (api publicAPI) GetExpected(ctx context.Context, request *wire.EarlyRequest) (*wire.Expected, error) {
	if err := api.Replica.Reach(ctx, request.MinHeight); err != nil {
		return nil, err
	}
	var cohort []uint32
	stateProof, _, err := api.proveEarly(ctx, request, func(v *ledger.View, t *wire.Tally) (_ *receipt.Records, err error) {
		cohort = t.Seal.GetCohort()
		if cohort == nil {
			cohort, err = v.Asked(t)
		}
		if err != nil {
			return nil, err
		}
		return receipt.ReadExpected(v.View, request.Tally, &wire.Seal{Cohort: cohort, Reports: make([][]byte, len(cohort))})
	})
	return &wire.Expected{StateProof: stateProof, Cohort: cohort}, err
}

func (api publicAPI) GetVouched(ctx context.Context, request *wire.EarlyRequest) (*wire.Vouched, error) {
	ctx, cancel := withEarlyPatience(ctx)
	defer cancel()
	if err := api.Replica.Reach(ctx, request.MinHeight); err != nil {
		return nil, err
	}
	id, more, err := api.Tallies.AwaitVouched(ctx, request.Tally, request.Held)
	if err != nil {
		return nil, err
	}
	refs := blobs.SealedReports(&wire.Tally{Id: id, Seal: more})
	checked, err := api.checkBlobs(ctx, refs[:min(len(refs), wire.PiecesInAPage)], diskOnly, maxPageBytes, request.WithoutInference)
	if err != nil {
		return nil, err
	}
	d := &Download{keeper: api.Blobs}
	d.addFields(&wire.Vouched{Seal: &wire.Seal{Cohort: more.Cohort[:len(checked)], Reports: more.Reports[:len(checked)]}})
	d.addBlobs(wire.FieldOf(new(wire.Vouched), "reports"), checked)
	return deliver[wire.Vouched](ctx, d)
}

func (api publicAPI) GetEarlyReceipt(ctx context.Context, request *wire.EarlyRequest) (*wire.Receipt, error) {
	ctx, cancel := withEarlyPatience(ctx)
	defer cancel()
	if err := api.Replica.Reach(ctx, request.MinHeight); err != nil {
		return nil, err
	}
	decryption, err := api.Tallies.AwaitPlaintext(ctx, request.Tally)
	if err != nil {
		return nil, err
	}
	if err := api.awaitCertified(ctx, request.Tally, decryption == nil); err != nil {
		return nil, err
	}
	r := &wire.Receipt{Tally: request.Tally}
	stateProof, t, err := api.proveEarly(ctx, request, func(v *ledger.View, t *wire.Tally) (*receipt.Records, error) {
		if t.Result != nil || decryption == nil {
			return receipt.Read(v.View, t.Number)
		}
		r.Plaintext = &wire.Plaintext{Counts: decryption.Counts, Coin: decryption.Coin}
		return receipt.ReadSealed(v.View, t.Number, r.Plaintext)
	})
	r.StateProof = stateProof
	switch {
	case err != nil:
	case r.Plaintext == nil:
		r.Shares, err = api.sharesOf(ctx, t)
	case t.Result.Sharing != decryption.Sharing:
		err = errOtherSharing
	default:
		r.Shares, err = api.ownShares(ctx, t, decryption)
	}
	return r, err
}

// awaitCertified returns once the certified state has a tally's seal, or with toEnd its publication or dropping, which this member has applied.
func (api publicAPI) awaitCertified(ctx context.Context, number uint64, toEnd bool) error {
	var height uint64
	err := api.Replica.ReadCached(func(v *ledger.View) error {
		t, err := v.Tally(number)
		height = t.GetSeal().GetAt().GetHeight()
		if toEnd {
			height = max(t.GetResult().GetAt().GetHeight(), t.GetDropped().GetHeight())
		}
		return err
	})
	if err != nil {
		return err
	}
	return api.Replica.Reach(ctx, height)
}

// proveEarly proves in outline what read takes from the certified state, and returns the tally as read gives it.
func (api publicAPI) proveEarly(ctx context.Context, request *wire.EarlyRequest, read func(*ledger.View, *wire.Tally) (*receipt.Records, error)) (_ *wire.StateProof, t *wire.Tally, _ error) {
	defer steps.Time("early_proof")()
	stateProof, err := api.proveBy(ctx, api.Replica.Outline, func(v *ledger.View) (err error) {
		t, err = v.Tally(request.Tally)
		if err != nil {
			return err
		}
		_, size, err := receipt.PanelBytes(v.View, t)
		if err != nil {
			return err
		}
		if size > wideProofBytes {
			return errTooWide
		}
		records, err := read(v, t)
		if err != nil {
			return err
		}
		t = records.Tally
		return readFeatures(v, records, request.WithoutInference)
	})
	if err != nil {
		return nil, nil, err
	}
	return stateProof, t, accountOf(ctx).grow(len(stateProof.Proof)) // the request may now wait for its shares
}

// ownShares reads the set of shares from which this member decrypted a tally, in the caller's turn.
func (s *Server) ownShares(ctx context.Context, t *wire.Tally, decryption *wire.Decryption) (set *wire.ShareSet, err error) {
	err = s.diskFor(blobs.Evidence(t.Id, decryption.ShareSet)).Do(ctx, accountOf(ctx).ownerOrNil(), func() error {
		blob, err := s.Tallies.SharesOf(t.Id, decryption)
		if err == nil {
			set, err = wire.Decode[wire.ShareSet](blob)
		}
		return err
	})
	return set, err
}
