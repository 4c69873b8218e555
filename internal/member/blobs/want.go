package blobs

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// usualBlobBytes stands for the size of a report or a set of shares, which the ledger does not give.
const usualBlobBytes = 32 << 10

// fetchedAtOnce is enough tallies to fill a line of some Gbit/s, though each waits for three round trips and as many syncs. The line's window bounds their bytes.
const fetchedAtOnce = 128

// A want is something that the ledger names, and that this member should therefore hold.
// Exactly one field is set.
type want struct {
	tally uint64      // its model, its reports and its shares
	lie   uint64      // the evidence of it
	offer *wire.Offer // the model of a submission that is not saved yet
	blob  Ref
}

// satisfyAll fetches what each want lacks, several at a time, and reports each outcome to done.
// A want is final once the ledger can name no more blobs for it.
func (k *Keeper) satisfyAll(ctx context.Context, wants []want, atOnce int, done func(w want, final bool, err error)) {
	ctx = link.InBackground(ctx, usualBlobBytes)
	_ = wait.Each(wants, atOnce, func(_ int, w want) error { // done has every error
		if ctx.Err() != nil {
			return nil
		}
		final, err := k.satisfy(ctx, w)
		if err != nil && ctx.Err() == nil {
			k.Log.Debug("fetching missing blobs", "tally", w.tally, "error", err)
		}
		done(w, final, err)
		return nil
	})
}

func (k *Keeper) satisfy(ctx context.Context, w want) (final bool, err error) {
	switch {
	case w.tally != 0:
		return k.keepTally(ctx, w.tally)
	case w.lie != 0:
		return true, k.keepLie(ctx, w.lie)
	case w.offer != nil:
		return true, k.keepOffer(ctx, w.offer)
	default:
		return true, k.keep(ctx, w.blob)
	}
}

func (k *Keeper) keepTally(ctx context.Context, number uint64) (final bool, err error) {
	t, model, reports, err := k.blobsOf(number)
	if err != nil {
		return false, err
	}
	err = errors.Join(k.keepModel(ctx, t, model), k.keep(ctx, reports...))
	if t.Result != nil {
		_, sharesErr := k.shares(ctx, link.InBackground(k.life, usualBlobBytes), t)
		err = errors.Join(err, sharesErr)
	} else if t.Dropped == nil {
		err = errors.Join(err, k.keepVouched(ctx, t))
	}
	return t.Result != nil || t.Dropped != nil || t.ForFinal, err
}

// keepVouched fetches the reports that this member has vouched for, and that do not count yet. One that a quorum lacks is no loss,
// since this member may have been alone to hold it, and nothing rests on it.
func (k *Keeper) keepVouched(ctx context.Context, t *wire.Tally) error {
	var vouched []Ref
	err := k.Replica.Read(func(v *ledger.View) error {
		progress, err := v.Progress(t.Number)
		for _, c := range progress.GetCandidates() {
			if !c.Counted && slices.Contains(c.Vouchers, k.Replica.Self()) {
				vouched = append(vouched, Evidence(t.Id, c.Hash))
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := k.keep(ctx, vouched...); errors.Is(err, errUnanswered) || len(link.Deniers(err)) == 0 {
		return err
	}
	return nil
}

// keepModel is [Keeper.keep] for a tally's model, within the memory that all such fetches share.
func (k *Keeper) keepModel(ctx context.Context, t *wire.Tally, model []Ref) error {
	if len(k.lacking(model)) == 0 {
		return nil
	}
	if submission, err := form.SubmissionOf(t); err == nil && !submission.IsPulled() {
		size := cmp.Or(int64(submission.ModelBytes), wire.LargeModelBytes)
		if err := k.modelRoom.Acquire(ctx, size); err != nil {
			return err
		}
		defer k.modelRoom.Release(size)
		ctx = link.InBackground(ctx, max(int(submission.ModelBytes), usualBlobBytes))
	}
	return k.keep(ctx, model...)
}

// holdsTally reports whether this member holds every blob of a tally that counts.
func (k *Keeper) holdsTally(number uint64) bool {
	t, model, reports, err := k.blobsOf(number)
	if err == nil && t.Result != nil {
		_, err = k.HeldShares(t)
	}
	return err == nil && len(k.lacking(append(model, reports...))) == 0
}

// blobsOf returns a tally with its reports and its model. A round of training has no model, nor has a step.
func (k *Keeper) blobsOf(number uint64) (t *wire.Tally, model, reports []Ref, err error) {
	err = k.Replica.Read(func(v *ledger.View) (err error) {
		t, err = v.Tally(number)
		if err != nil {
			return err
		}
		reports, err = k.reportsOf(v, t)
		return err
	})
	if err != nil || t.Submission == nil {
		return t, nil, reports, err
	}
	submission, err := form.SubmissionOf(t)
	if err != nil {
		return nil, nil, nil, err
	}
	return t, []Ref{ModelIn(submission)}, reports, nil
}

// reportsOf returns the reports that a tally has sealed. Before it is published, it adds those that count already.
func (k *Keeper) reportsOf(v *ledger.View, t *wire.Tally) (reports []Ref, _ error) {
	if t.Dropped != nil {
		return nil, nil
	}
	reports = SealedReports(t)
	if t.Result != nil {
		return reports, nil
	}
	progress, err := v.Progress(t.Number)
	for _, c := range progress.GetCandidates() {
		ref := Evidence(t.Id, c.Hash)
		if c.Counted && !slices.Contains(reports, ref) {
			reports = append(reports, ref)
		}
	}
	return reports, err
}

// SealedReports refers to the reports that a tally has sealed, in the order of its cohort.
func SealedReports(t *wire.Tally) []Ref {
	return lists.Map(t.Seal.GetReports(), func(hash []byte) Ref { return Evidence(t.Id, hash) })
}

func (k *Keeper) keepLie(ctx context.Context, number uint64) error {
	evidence, err := k.evidenceOfLie(number)
	return errors.Join(err, k.keep(ctx, evidence...))
}

func (k *Keeper) evidenceOfLie(number uint64) ([]Ref, error) {
	var (
		lie *wire.Lie
		t   *wire.Tally
	)
	err := k.Replica.Read(func(v *ledger.View) (err error) {
		lie, err = v.Lie(number)
		if err != nil || len(lie.Evidence) == 0 {
			return err // the evidence of any other lie is on the ledger itself
		}
		t, err = v.Tally(lie.Tally)
		return err
	})
	if t == nil {
		return nil, err
	}
	return []Ref{Evidence(t.Id, lie.Evidence)}, nil
}

// keepOffer fetches a model that is not saved yet, if this member's vouch for it is on the ledger.
func (k *Keeper) keepOffer(ctx context.Context, offer *wire.Offer) error {
	submission, err := wire.Decode[wire.Submission](offer.Submission.GetPayload())
	if err != nil || !slices.Contains(offer.Vouchers, k.Replica.Self()) {
		return err
	}
	if submission.IsPulled() {
		if err := k.PutDay(submission); err != nil {
			return err
		}
		return k.keepPulled(ctx, ModelIn(submission), offer.Vouchers)
	}
	file, err := k.Find(ctx, Model(submission.Model), offer.Vouchers...)
	if err != nil {
		return err
	}
	return k.PutOffered(submission, file)
}
