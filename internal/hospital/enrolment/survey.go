package enrolment

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// stand returns where the ledger says that the hospital stands, on each panel that it has enrolled in or lists. It reads no records.
func (r *registrar) stand(ctx context.Context, listed []settings.Listing) ([]*standing, *ledger.View, error) {
	r.roster = r.site.Verifier.Trust().Epoch()
	self, record, err := r.site.ReadSelf(ctx)
	if err != nil {
		return nil, nil, err
	}
	kept, _ := openMemo(r.site, record) // heedMemo refuses one that cannot be read
	if err := r.memory.Check(ctx, self, record, listed, kept.Followed); err != nil {
		return nil, nil, err
	}
	r.memo, err = r.heedMemo(record)
	if err != nil {
		return nil, nil, err
	}
	var standings []*standing
	for _, duty := range record.Duties {
		st := &standing{Listing: settings.Listing{Challenge: form.ChallengeOf(duty.Panel), Panel: duty.Panel}, duty: duty, problem: errNotListed}
		st.enrolment, err = self.Enrolment(duty.Panel, r.site.Name)
		if err != nil {
			return nil, nil, err
		}
		st.consent, err = self.Consent(duty.Panel, r.site.Name)
		if err != nil {
			return nil, nil, err
		}
		challenge, err := self.Challenge(st.Challenge)
		if err != nil {
			return nil, nil, err
		}
		st.open, st.neverOpens, st.terms = challenge.Open, ledger.NeverOpens(challenge), challenge.Spec
		standings = append(standings, st)
	}
	for _, l := range listed {
		i := slices.IndexFunc(standings, func(st *standing) bool { return st.Panel == l.Panel })
		if i < 0 {
			i, standings = len(standings), append(standings, new(standing))
		}
		standings[i].toldToRetire, l.Retired = l.Retired, l.Retired || r.memory.IsRetired(l.Challenge)
		standings[i].Listing = l
	}
	return standings, self, nil
}

// survey reads the ledger and the files, and judges them. It changes nothing on the ledger.
// In a hurry, it leaves large images unread, and the ledger's tallies.
func (r *registrar) survey(ctx context.Context, listed []settings.Listing, hurry bool) ([]*standing, error) {
	standings, self, err := r.stand(ctx, listed)
	if err != nil {
		return nil, err
	}
	var readings []*reading
	for _, st := range standings {
		if st.Path == "" {
			continue
		}
		view := self
		if st.enrolment == nil {
			view, err = r.readUnjoined(ctx, st.Challenge)
			if err != nil {
				return nil, err
			}
		}
		readings = append(readings, r.plan(st, view, hurry))
	}
	r.read(ctx, readings)
	r.files = map[string]recordsFile{}
	for _, done := range readings {
		r.files[done.st.Panel], done.st.problem = done.file, r.fill(done)
	}
	r.compareAhead(standings)
	judge(standings)
	for _, st := range standings {
		if st.problem == errUnenrolled && !st.set.Matches(st.enrolment) {
			st.problem = cmp.Or(r.checkNew(st, standings), errUnenrolled)
		} else if (st.problem == nil || st.problem == errUnenrolled) && !st.neverOpens {
			st.problem = cmp.Or(r.checkEnrolled(ctx, st, standings), st.problem)
		}
		if r.onCommand && (st.problem == nil || st.problem == errUnenrolled) {
			st.problem = cmp.Or(st.checkPolicy(), r.memo.checkList(r.site, r.withdrawn, r.replaces), st.problem)
		}
		if st.IsScored() && (st.problem == nil || (st.problem == errUnenrolled && st.enrolment == nil)) {
			st.problem = cmp.Or(r.checkApproval(ctx, st, standings, hurry), st.problem)
		}
		if r.onCommand && (st.problem == nil || st.problem == errUnenrolled) && (!st.set.Matches(st.enrolment) || st.widensPolicy()) {
			st.problem = cmp.Or(r.checkAccepted(ctx, st), st.problem)
		}
	}
	return standings, nil
}

// readUnjoined reads a challenge once for each settling, which surveys again after each enrolment.
func (r *registrar) readUnjoined(ctx context.Context, challenge string) (_ *ledger.View, err error) {
	if r.unjoined[challenge] == nil {
		r.unjoined[challenge], err = r.site.Read(ctx, &wire.Query{About: &wire.Query_Challenge{Challenge: challenge}})
	}
	return r.unjoined[challenge], err
}

// A recordsFile is the outcome of reading a set.
type recordsFile struct {
	stamp, idColumn string
	set             *recordset.Set
	fault           error // a bad record among large ones, which take too long to read again in vain
}

// isStale reports whether a set must be read again. The enrolled records, once read, are kept whatever becomes of their files.
func (f recordsFile) isStale(st *standing) bool {
	if f.set.IsDamaged() || f.idColumn != st.Limits.IDColumn {
		return true
	}
	if f.set.Matches(st.enrolment) {
		return false
	}
	return (f.set == nil && f.fault == nil) || f.stamp != stampOf(st.Path)
}

// checkNew makes the checks that hold only for records that the ledger does not have yet.
func (r *registrar) checkNew(st *standing, all []*standing) error {
	if !r.onCommand {
		return errAwaitsCommand
	}
	return cmp.Or(r.checkServed(st, all), st.checkProtection(), st.checkKey(r.site.Faulty()), r.checkNobodyWithdrew(st, all))
}

// termsOf returns the terms by which a set is read and any commitment to it, and completes its standing from the ledger.
// Those of a retired set come from the data folder, since the ledger may have forgotten its challenge.
func (r *registrar) termsOf(st *standing, view *ledger.View) (_ *wire.ChallengeSpec, commitment []byte, _ error) {
	if st.Retired {
		if served, spec, err := r.memory.ServedOn(st.Panel); spec != nil || err != nil {
			st.open = true
			return spec, served, err
		}
	}
	challenge, err := view.Challenge(st.Challenge)
	if err != nil {
		return nil, nil, err
	}
	if st.Panel == form.FinalPanel(st.Challenge) && !form.HasFinal(challenge.Spec) {
		return nil, nil, fmt.Errorf("%s has no final; remove final_records from the settings", st.Challenge)
	}
	if st.Panel == form.FinalPanel(st.Challenge) && challenge.Spec.NoBoard {
		return nil, nil, fmt.Errorf("%s has no leaderboard, so its final is on the records themselves; put all the patients there, and remove final_records from the settings", st.Challenge)
	}
	st.open, st.keyEpoch = challenge.Open, challenge.KeyEpoch
	st.leastThreshold, err = view.LeastThreshold(challenge.KeyEpoch)
	if err != nil {
		return nil, nil, err
	}
	st.key, err = view.Key(challenge.KeyEpoch)
	return challenge.Spec, st.enrolment.GetCommitment(), err
}

// stampOf returns text that changes when any file of a set does. A corrected file can have the old one's size, and
// copying can keep its time of modification, so this also takes the time at which its inode changed.
func stampOf(path string) string {
	stamp := sha256.New()
	for _, file := range records.Files(path) {
		if info, err := os.Stat(file); err != nil {
			fmt.Fprintln(stamp, err)
		} else {
			fmt.Fprintln(stamp, file, info.Size(), info.ModTime().UnixNano(), info.Sys().(*syscall.Stat_t).Ctim)
		}
	}
	return string(stamp.Sum(nil))
}

// checkServed refuses a new set unless all those that were ever served are listed, to be checked against it.
func (r *registrar) checkServed(st *standing, all []*standing) error {
	served, err := r.memory.Served()
	for _, panel := range slices.Sorted(maps.Keys(served)) {
		isListed := func(other *standing) bool {
			return other.Panel == panel && other.set != nil && bytes.Equal(other.set.Commitment, served[panel])
		}
		if !slices.ContainsFunc(all, isListed) {
			return fmt.Errorf("cannot check that %s shares no record with those that served %s before the ledger forked; list exactly those, with report = false, "+
				"or if they are gone for good and none is used again, delete %s", st.Path, panel, r.memory.ServedPath(panel))
		}
	}
	return err
}
