package tallies

import (
	"context"
	"crypto/ed25519"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// maxUploadDays lets a hospital ask for tomorrow, with a clock that has passed midnight first.
const maxUploadDays = 2

// EndorseCommitments checks a hospital's feature commitments, syncs them to disk, and only then signs for them.
// The costly check runs through inTurn.
func (w *Worker) EndorseCommitments(ctx context.Context, caller []byte, spec *wire.ChallengeSpec, request *wire.UploadRequest, inTurn func(context.Context, func() error) error) (*wire.Endorsement, error) {
	e := &wire.Enrolment{Key: caller, Commitment: request.Commitment, Records: request.Records, Columns: wire.Hash(request.Columns)}
	if spec.Inference == wire.Inference_INFERENCE_OFF || len(e.Commitment) != wire.HashSize {
		return nil, wire.Refuse(wire.Reason_REASON_MALFORMED, "columns are for a committed test set, in a challenge that proves inference")
	}
	if request.LastDay > ledger.Day(time.Now().UnixMilli())+maxUploadDays {
		return nil, wire.Refuse(wire.Reason_REASON_MALFORMED, "columns wait for their enrolment for %d days at most; check this machine's clock", maxUploadDays)
	}
	if err := ledger.CheckSetSize(ledger.TestPanel(spec.Name), spec, e.Records); err != nil {
		return nil, err
	}
	if w.inference.columns.Find(spec, e) == nil {
		if err := link.Throttle(w.limits.uploads, e.Key, 1, "this hospital has uploaded too many columns"); err != nil {
			return nil, err
		}
		if err := inTurn(ctx, func() error { _, err := w.inference.columns.CheckOne(spec, e, request.Columns); return err }); err != nil {
			if ctx.Err() != nil {
				return nil, err
			}
			return nil, wire.Refuse(wire.Reason_REASON_BAD_PROOF, "the columns: %v", err)
		}
	}
	if err := w.limits.newPacks.Do(ctx, string(e.Key), func() error { return w.Blobs.PutUploaded(request.Columns, request.LastDay) }); err != nil {
		return nil, err
	}
	return &wire.Endorsement{Member: w.Replica.Self(), Signature: ed25519.Sign(w.key.Signer(), ledger.HolderDigest(w.trust.ID, spec.Name, e, request.LastDay))}, nil
}

// columnsOf returns an enrolment's columns, which this member has checked itself since it started (rule 4).
func (w *Worker) columnsOf(ctx context.Context, form *ledger.Form) (*proving.Columns, error) {
	if columns := w.inference.columns.Find(form.Spec, form.Enrolment); columns != nil {
		return columns, nil
	}
	return wait.Shared(ctx, &w.making, "columns "+string(form.Enrolment.Columns), func() (*proving.Columns, error) {
		blob, err := w.Blobs.Get(w.life, blobs.Commitments(form.Enrolment.Columns))
		if err != nil {
			return nil, err
		}
		return w.inference.columns.CheckOne(form.Spec, form.Enrolment, blob)
	})
}
