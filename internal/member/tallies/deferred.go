package tallies

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	proofs "github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Members take turns to be a tally's f+1 checkers of inference. Any other that is behind checks only the row proofs before the seal,
// and defers the rest until it has caught up: see the ledger's checkers.go. Teams have their scores meanwhile, and the board waits.

// mostDeferred bounds the tallies whose publication waits for this member to catch up.
const mostDeferred = 1024

type deferred struct {
	tallies atomic.Int64
	turns   *semaphore.Weighted // one for each core, in the order of decryption
}

// backupRank returns how many step in for a tally's checkers before this member. It is negative for one of those.
func (w *Worker) backupRank(number uint64) int {
	const stride = identity.MaxMembers + 1 // a prime, so every member takes every place
	members := w.Replica.Roster().Members
	self := slices.IndexFunc(members, func(m *wire.Member) bool { return m.Id == w.Replica.Self() })
	return (self+int(number)*stride)%len(members) - identity.Faulty(len(members)) - 1
}

// defers reports whether a report's proof of inference is left for later.
func (w *Worker) defers(a *arrival) bool {
	t := a.form.Tally
	return t.Step == nil && !w.inference.models.needsLargeRoom(t) && w.backupRank(t.Number) >= 0 &&
		w.load.isBehind() && w.deferred.tallies.Load() < mostDeferred
}

// wantCheckers steps in where a quorum has vouched for reports that too few have checked in full. The caller holds the lock.
func (r *reviewer) wantCheckers(d *tallyState, progress *wire.Progress, wanted map[string]retriedFetch) {
	members, lacking := len(r.Replica.Roster().Members), 1
	var late []blobs.Hash
	for _, c := range progress.Candidates {
		held := d.reports[blobs.Hash(c.Hash)]
		if !c.Counted && len(c.Vouchers) >= identity.Quorum(members) && held != nil && wait.Closed(held.done) && held.isDeferred {
			late, lacking = append(late, blobs.Hash(c.Hash)), max(lacking, identity.Faulty(members)+1-ledger.Checkers(c))
		}
	}
	if len(late) == 0 {
		return
	}
	run := func(ctx context.Context) error {
		good, err := r.checkDeferred(ctx, d, late)
		for _, ref := range good {
			r.vouches.add(&wire.Vouch{Reports: []*wire.ReportRef{ref}})
		}
		return err
	}
	_, slack := r.load.slack() // which grows with the queue, as the checkers' own delay does
	rank := r.backupRank(d.number)/lacking + int(5*slack/rivalsApart)
	wanted[fmt.Sprint("checkers", d.number)] = retriedFetch{sponsor: honestSponsor, rank: rank, run: run}
}

// checkBeforeBoard returns once this member has checked every sealed proof of inference, unless a quorum had done so.
func (o *decrypter) checkBeforeBoard() error {
	progress, err := replica.Get(o.Replica, func(v *ledger.View) (*wire.Progress, error) { return v.Progress(o.t.Number) })
	if err != nil || !progress.HasFewCheckers {
		return err
	}
	var unchecked []blobs.Hash
	o.d.mu.Lock()
	for _, hash := range o.t.Seal.Reports {
		if held := o.d.reports[blobs.Hash(hash)]; held == nil || !wait.Closed(held.done) || held.isDeferred {
			unchecked = append(unchecked, blobs.Hash(hash))
		}
	}
	o.d.mu.Unlock()
	if len(unchecked) == 0 {
		return nil
	}
	o.deferred.tallies.Add(1)
	defer o.deferred.tallies.Add(-1)
	if err := o.deferred.turns.Acquire(o.d.needed, 1); err != nil {
		return err
	}
	defer o.deferred.turns.Release(1)
	for o.load.isBehind() && o.deferred.tallies.Load() < mostDeferred {
		if !wait.For(o.d.needed, reviewEvery) {
			return o.d.needed.Err()
		}
	}
	_, err = o.checkDeferred(o.d.needed, o.d, unchecked)
	if _, isFalse := errors.AsType[falseProof](err); isFalse {
		o.Log.Error("more than f members have sealed a false proof of inference, so this score stays off the board", "tally", o.t.Number)
		wait.For(o.d.needed, time.Hour)
	}
	return err
}

// checkDeferred checks the proofs of inference of some stored reports, and names those that it has found to be good.
func (w *Worker) checkDeferred(ctx context.Context, d *tallyState, hashes []blobs.Hash) (good []*wire.ReportRef, flaw error) {
	defer steps.Time("check_deferred")()
	for batch := range slices.Chunk(hashes, 2*maxBatch) {
		arrivals, verdicts, err := w.checkInferenceAlone(ctx, d, batch)
		if err != nil {
			return good, err
		}
		for i, a := range arrivals {
			if errors.Is(verdicts[i], proofs.ErrStatement) {
				return good, verdicts[i]
			}
			if verdicts[i] != nil {
				flaw = falseProof{w.accuseHospital(d, a, verdicts[i])}
				continue
			}
			d.mu.Lock()
			if held := d.reports[a.hash]; held != nil {
				held.isDeferred = false
			}
			d.mu.Unlock()
			good = append(good, a.ref()...)
		}
	}
	return good, flaw
}

func (w *Worker) checkInferenceAlone(ctx context.Context, d *tallyState, hashes []blobs.Hash) (arrivals []*arrival, verdicts []error, _ error) {
	var sent []proving.Sent
	for _, hash := range hashes {
		blob, err := w.Blobs.Find(ctx, blobs.Evidence(d.id, hash[:]))
		if err != nil {
			return nil, nil, err
		}
		a, err := w.identify(ctx, blob)
		if err != nil {
			return nil, nil, err
		}
		model, release, err := w.modelFor(ctx, a)
		if err != nil {
			return nil, nil, err
		}
		defer release()
		features, err := w.features(a)
		if err != nil {
			return nil, nil, err
		}
		arrivals, sent = append(arrivals, a), append(sent, proving.Sent{Form: a.form, Model: model, Features: features, Report: a.report})
	}
	return arrivals, proving.CheckInference(sent), nil
}
