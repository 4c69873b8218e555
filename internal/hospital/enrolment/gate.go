package enrolment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// This file is the gate: it holds enrolled records against the settings of the moment. All work needs a seat, and only it gives one.

var errUnsurveyed = errors.New("the records have yet to be held against the new settings")

// A gate has what the last survey found, and the ledger and the settings as they were last read.
type gate struct {
	found    Seats
	holdings []holding
	memo     memo
	// anyMayWithdraw is true if patients can, from some set that the ledger has, whether or not it is ready.
	anyMayWithdraw bool

	since ledgerNews

	listed []settings.Listing
	draft
	mistake string // why the latest settings cannot be used, or ""

	refusals map[string]string // by panel, so that none is logged twice
}

// ledgerNews is all on the ledger that can rule out a seat after its survey, but for a recovery.
type ledgerNews struct {
	memo    memo    // a machine that resumes from a snapshot finds a later one than its own
	retired dutySet // those of its retirements that hold, since they were not rejoined after it
	trouble string  // why that could not be heeded, or ""
	roster  uint32
}

// heedLedger reports whether there is any such news. The keeper's lock must be held.
func (k *Keeper) heedLedger() bool {
	before := k.since
	k.since = ledgerNews{roster: k.registrar.site.Verifier.Trust().Epoch()}
	if d, _ := k.duties.Get(); d != nil {
		var err error
		k.since.memo, err = k.registrar.heedMemo(d.Record)
		if err != nil {
			k.since.trouble = err.Error()
		}
		for i, duty := range d.Record.GetDuties() {
			if k.since.memo.isRetired(i) && k.registrar.memory.IsRetired(form.ChallengeOf(duty.Panel)) {
				k.since.retired.add(i)
			}
		}
	}
	if k.since.retired != before.retired {
		wait.Nudge(k.surveyDue) // which says so
		wait.Nudge(k.memoDue)   // in case the folder has retired more
	}
	return k.since != before
}

// checkSince refuses a seat that the ledger has come to rule out.
func (k *Keeper) checkSince(l settings.Listing, seat Seat) error {
	switch {
	case k.since.trouble != "":
		return errors.New(k.since.trouble)
	case l.Limits.Refused.OutgrownKey && seat.roster < k.since.roster:
		return fmt.Errorf("the challenge's key has yet to be held against roster %d", k.since.roster)
	}
	return k.since.memo.checkList(k.registrar.site, k.withdrawn, k.replaces)
}

// setSeats gives out the seats that pass the gate. The keeper's lock must be held.
func (k *Keeper) setSeats() {
	all := slices.Clone(k.holdings)
	for i, h := range all {
		if now := slices.IndexFunc(k.listed, func(l settings.Listing) bool { return l.Panel == h.Panel }); now >= 0 {
			all[i].Listing = k.listed[now]
		}
	}
	allowed, refusals := Seats{}, map[string]string{}
	for _, l := range k.listed {
		if k.found[l.Panel] == nil || l.Retired || k.registrar.memory.IsRetired(l.Challenge) {
			continue
		}
		if k.mistake != "" { // which has been logged
			refusals[l.Panel] = k.mistake
			continue
		}
		seat := *k.found[l.Panel]
		err := k.admit(l, seat)
		// The members see each survey, so none follows from who has withdrawn. It could not mend that either.
		needsSurvey := err != nil
		if err == nil {
			seat.Policy = l.Policy
			seat.Withdrawn, err = holding{Listing: l, terms: seat.Form.Spec, set: seat.Set}.leaveOut(k.withdrawn, all)
			needsSurvey = errors.Is(err, recordset.ErrDamaged)
		}
		if err == nil {
			allowed[l.Panel] = &seat
			if k.refusals[l.Panel] != "" {
				k.log.Info(Ready, "panel", l.Panel, "revision", seat.Form.Enrolment.GetRevision())
			}
			continue
		}
		refusals[l.Panel] = err.Error()
		if k.refusals[l.Panel] != err.Error() {
			k.log.Warn("not reporting", "panel", l.Panel, "reason", err)
			if needsSurvey {
				wait.Nudge(k.surveyDue)
			}
		}
	}
	k.refusals = refusals
	k.Seats.Set(allowed)
}

func (k *Keeper) refuses(panel string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.refusals[panel] != ""
}

func (k *Keeper) refusesAny() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.refusals) > 0
}

// admit says why a seat is ruled out, whoever has withdrawn since the last memo. It asks no member and reads no file.
func (k *Keeper) admit(l settings.Listing, seat Seat) error {
	if err := cmp.Or(l.Allow(seat.Form.Spec), k.memo.checkList(k.registrar.site, k.withdrawn, k.replaces), k.checkSince(l, seat)); err != nil {
		return err
	}
	// A report cannot be taken back, so it waits for the checks that only a survey can make. A first one also waits until that has looked for teams that are not on the list.
	if l.Limits.TakesBack(seat.surveyedUnder) || (l.NeedsApproval && !seat.vetted && !k.hasReported(l.Challenge)) {
		return errUnsurveyed
	}
	if seat.Set.IsDamaged() {
		return recordset.ErrDamaged
	}
	return nil
}

// checkEnrolled makes those checks, of records that the ledger has. A new set's are stricter where an earlier version
// did not ask for an allowance, or the consortium has grown since: an enrolled one then stops only if that is written as false.
func (r *registrar) checkEnrolled(ctx context.Context, st *standing, all []*standing) (err error) {
	refused, earlier := st.Limits.Refused, all[:slices.Index(all, st)]
	if refused.OutgrownKey {
		err = st.checkKey(r.site.Faulty())
	}
	if refused.OneRowPerPatient {
		err = cmp.Or(err, st.checkIDs())
	}
	if refused.OtherSubgroups {
		err = cmp.Or(err, st.keepsSubgroups(earlier))
	}
	if refused.LookAlikeRecords {
		err = cmp.Or(err, st.avoidsLikeIDs(earlier))
	}
	if err == nil && refused.RecognisableRecords {
		err = r.withSample(ctx, st.set).checkAlike()
	}
	if err == nil && r.onCommand { // a node's gate does this
		_, err = st.holding().leaveOut(r.withdrawn, holdingsOf(all))
	}
	return err
}
