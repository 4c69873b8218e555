package enrolment

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This file reads and posts the [memo]. When one is posted must never depend on who has withdrawn, since anyone can see that.

const (
	// An idle node posts one this often, which bounds what a loss of the machine can hide.
	memoEvery = 10 * time.Minute
	// One goes with each report, up to this rate.
	memosPerSecond, memosAtOnce = 0.2, 5
)

// heedMemo must precede any use of a survey. It retires what the memo says was retired.
func (r *registrar) heedMemo(record *wire.Hospital) (err error) {
	r.memo, err = openMemo(r.site, record)
	for i, duty := range record.Duties {
		if r.memo.isRetired(i) {
			err = errors.Join(err, r.memory.Retire(ledger.ChallengeOf(duty.Panel)))
		}
	}
	return err
}

// A draft is what the settings give to the next memo.
type draft struct {
	withdrawn []string
	replaces  string
	leaves    map[string]bool // by challenge: report = false, or true
}

// telling returns the draft with the settings' lines on reporting in place of earlier ones.
func (d draft) telling(listed []settings.Listing) draft {
	leaves := map[string]bool{}
	maps.Copy(leaves, d.leaves)
	for _, l := range listed {
		if l.Retired || l.Revived {
			leaves[l.Challenge] = l.Retired
		}
	}
	d.leaves = leaves
	return d
}

// nextMemo never forgets a patient of the last one's.
func (r *registrar) nextMemo(last memo, record *wire.Hospital, d draft) memo {
	next := last
	if last.checkList(r.site, d.withdrawn, d.replaces) == nil {
		next = last.with(marksOf(r.site, d.withdrawn))
	}
	next.Retired = [32]byte{}
	for i, duty := range record.Duties[:min(len(record.Duties), 8*len(next.Retired))] {
		if leaves, told := d.leaves[ledger.ChallengeOf(duty.Panel)]; leaves || (!told && last.isRetired(i)) {
			next.Retired[i/8] |= 1 << (i % 8)
		}
	}
	return next
}

// postMemo posts one if it is due, or if a challenge has been left or joined again, which is no secret. The ledger takes it
// only if there has been no other since this reading. Any goroutine may call it.
func (r *registrar) postMemo(ctx context.Context, d draft, isDue bool) error {
	for isDue || len(d.leaves) > 0 {
		self, record, err := r.site.ReadSelf(ctx)
		if err != nil || !self.Since(3) {
			return err
		}
		last, err := openMemo(r.site, record)
		next := r.nextMemo(last, record, d)
		if err != nil || (!isDue && next.Retired == last.Retired) {
			return err
		}
		posting, cancel := r.site.Limit(ctx, 1)
		working := &wire.Working{SeenHeight: self.At().Height, Memo: next.seal(r.site)}
		err = r.site.Client.Post(posting, &wire.Entry{Generation: self.At().Generation, Step: &wire.Entry_Working{Working: working}})
		cancel()
		if err != nil && wire.ReasonOf(err) != wire.Reason_REASON_REPLAYED {
			return err
		}
		// An acceptance is only one member's word.
		_, record, err = r.site.ReadSelf(ctx)
		if err != nil || slices.Equal(record.Memo, working.Memo) {
			return err
		}
		wait.For(ctx, soonestRetry)
	}
	return nil
}

// NoteReport must go with each report that is sent.
func (k *Keeper) NoteReport() { wait.Nudge(k.memoDue) }

// KeepMemo keeps the ledger's memo up to date until ctx ends. Each is a sign of life, so a hospital from whose seats nobody can withdraw posts one only to leave or rejoin.
func (k *Keeper) KeepMemo(ctx context.Context) {
	for rate, after := fair.NewRates(memosPerSecond, memosAtOnce), memoEvery; ; {
		select {
		case <-k.memoDue:
		case <-time.After(after):
		case <-ctx.Done():
			return
		}
		for pause := rate.Take("", 1); pause > 0 && wait.For(ctx, pause); {
			pause = rate.Take("", 1)
		}
		k.ConfirmConsent()
		k.mu.Lock()
		d := k.draft
		k.mu.Unlock()
		seats, _ := k.Seats.Get()
		after = memoEvery
		if err := k.registrar.postMemo(ctx, d, seats.allowWithdrawals()); err != nil {
			k.log.Debug("could not post the memo", "reason", err)
			after = 0
		}
	}
}
