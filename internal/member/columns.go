package member

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// lookForColumnsEvery is how often a member looks for enrolments that went by without it.
	lookForColumnsEvery = 10 * time.Second
	// maxUploadDays lets a hospital ask for tomorrow, with a clock that has passed midnight first.
	maxUploadDays = 2
)

// Upload syncs good columns to disk, and only then endorses them (rule 3).
func (api hospitalAPI) Upload(ctx context.Context, request *wire.UploadRequest) (*wire.Endorsement, error) {
	var challenge *wire.Challenge
	err := api.firmly(ctx, func() (err error) {
		challenge, err = read(api.replica, func(v *ledger.View) (*wire.Challenge, error) { return v.Challenge(request.Challenge) })
		return err
	})
	if err != nil {
		return nil, err
	}
	spec := challenge.Spec
	e := &wire.Enrolment{Key: link.Caller(ctx), Commitment: request.Commitment, Records: request.Records, Columns: wire.Hash(request.Columns)}
	if spec.Inference == wire.Inference_INFERENCE_OFF || len(e.Commitment) != wire.HashSize {
		return nil, wire.Refuse(wire.Reason_REASON_MALFORMED, "columns are for a committed test set, in a challenge that proves inference")
	}
	if request.LastDay > ledger.Day(time.Now().UnixMilli())+maxUploadDays {
		return nil, wire.Refuse(wire.Reason_REASON_MALFORMED, "columns wait for their enrolment for %d days at most; check this machine's clock", maxUploadDays)
	}
	if err := ledger.CheckSetSize(ledger.TestPanel(spec.Name), spec, e.Records); err != nil {
		return nil, err
	}
	if api.inference.columns.Find(spec, e) == nil {
		if err := take(api.limits.uploads, e.Key, 1, "this hospital has uploaded too many columns"); err != nil {
			return nil, err
		}
		if err := api.inTurn(ctx, func() error { _, err := api.inference.columns.CheckOne(spec, e, request.Columns); return err }); err != nil {
			if ctx.Err() != nil {
				return nil, err
			}
			return nil, wire.Refuse(wire.Reason_REASON_BAD_PROOF, "the columns: %v", err)
		}
	}
	if err := api.limits.newPacks.Do(ctx, string(e.Key), func() error { return api.keepUploaded(request.Columns, request.LastDay) }); err != nil {
		return nil, err
	}
	return &wire.Endorsement{Member: api.replica.Self(), Signature: ed25519.Sign(api.key.Signer(), ledger.HolderDigest(api.trust.ID, spec.Name, e, request.LastDay))}, nil
}

// columnsBlob returns an enrolment's columns, and leaves them on this member's disk. Like a model, they have a pack of their own.
func (m *member) columnsBlob(ctx context.Context, e *wire.Enrolment) ([]byte, error) {
	pack := e.Columns
	blob, err := m.evidence.Get(blobs.Hash(pack), blobs.Hash(e.Columns))
	if !errors.Is(err, blobs.ErrMissing) {
		return blob, err
	}
	if blob, err = m.mesh.FetchEvidence(ctx, pack, e.Columns, nil); err != nil {
		return nil, err
	}
	return blob, m.put(m.evidence, pack, blob)
}

// columnsOf returns an enrolment's columns, which this member has checked itself since it started (rule 4).
func (m *member) columnsOf(ctx context.Context, form *ledger.Form) (*proving.Columns, error) {
	if columns := m.inference.columns.Find(form.Spec, form.Enrolment); columns != nil {
		return columns, nil
	}
	return once(ctx, m, "columns "+string(form.Enrolment.Columns), func() (*proving.Columns, error) {
		blob, err := m.columnsBlob(m.life, form.Enrolment)
		if err != nil {
			return nil, err
		}
		return m.inference.columns.CheckOne(form.Spec, form.Enrolment, blob)
	})
}

// once shares one run of work among all who ask for it meanwhile. It goes on if they leave.
func once[T any](ctx context.Context, m *member, name string, work func() (T, error)) (none T, _ error) {
	select {
	case done := <-m.repairing.DoChan(name, func() (any, error) { return work() }):
		return done.Val.(T), done.Err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// sweepColumns fetches the columns of new seats whose enrolment went by without this member.
func (m *member) sweepColumns(ctx context.Context) {
	for held := map[string]bool{}; sleep(ctx, lookForColumnsEvery); {
		if err := m.completeColumns(ctx, held); err != nil && ctx.Err() == nil {
			m.log.Debug("fetching hospitals' columns", "error", err)
		}
	}
}

// completeColumns leaves the columns of every seat on this member's disk. It passes over the
// hashes that are held, and adds to them.
func (m *member) completeColumns(ctx context.Context, held map[string]bool) error {
	enrolments, failure := read(m.replica, (*ledger.View).EnrolmentsWithColumns)
	for _, e := range enrolments {
		if !held[string(e.Columns)] {
			_, err := m.columnsBlob(ctx, e)
			held[string(e.Columns)], failure = err == nil, cmp.Or(failure, err)
		}
	}
	return failure
}

// columnsFor returns the columns that go in a receipt.
func (m *member) columnsFor(ctx context.Context, forms []*ledger.Form) (all [][]byte, _ error) {
	for _, form := range forms {
		if form.Tally.Proof == nil {
			break
		}
		blob, err := once(ctx, m, "blob "+string(form.Enrolment.Columns), func() ([]byte, error) { return m.columnsBlob(m.life, form.Enrolment) })
		if err != nil {
			return nil, fmt.Errorf("the columns of seat %d: %w", form.Enrolment.Seat, err)
		}
		all = append(all, blob)
	}
	return all, nil
}
