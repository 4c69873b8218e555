package enrolment

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A standing is where the hospital stands on one panel, which it has enrolled in or has listed.
type standing struct {
	settings.Listing // with no path and no policy if the operator does not list the records

	open           bool
	neverOpens     bool // it was closed or withdrawn first, so its records are free
	key            *tally.Key
	keyEpoch       uint32
	leastThreshold int                 // of that key
	enrolment      *wire.Enrolment     // nil if the ledger has none
	consent        *wire.Consent       // likewise
	terms          *wire.ChallengeSpec // likewise
	duty           *wire.Duty          // likewise

	set     *recordset.Set // nil if the records cannot be read
	problem error          // why the hospital will not report, or nil

	toldToRetire bool // the settings say report = false
}

var (
	errNotListed     = errors.New("the settings do not list these records, which the hospital has enrolled")
	errRetired       = errors.New(`these records were retired, by report = false, by a fork of the ledger, by a recovery that may have lost a pending score, or because its members were restored from copies and this data folder is too new or too old to rule a fork out; only "tallyboard hospital rejoin" undoes that, which is not safe if any score was lost`)
	errFinalFirst    = errors.New("the final's records must be enrolled before these; put them right, or remove final_records from the settings")
	errStillReading  = errors.New("the records are still being read")
	errAwaitsCommand = errors.New(`these records are not enrolled; run "tallyboard hospital enrol"`)
	// errUnenrolled is the one problem that the hospital can put right by itself.
	errUnenrolled = errors.New("the ledger does not show these records enrolled yet")
)

// judge says what stands in the way of each set. Those that the ledger has come first, oldest first.
//
// The rule against subtraction and the privacy budget hold within one panel, or over the panels of challenges that name the same records.
// Records that are on any other two could be exposed by subtracting a sum on one from a sum on the other. Only the
// hospital can see that, so it must refuse. All that this takes is on the ledger or in the files, so it outlasts a lost disk.
func judge(standings []*standing) {
	for i, st := range standings {
		switch {
		case st.problem != nil:
		case st.set.Matches(st.enrolment):
			// A member might have held back an enrolment, and posted it when it had come to overlap.
			st.problem = cmp.Or(st.fitsWith(standings[:i]), st.seesCorrected(standings[:i]))
			// The challenge got a new key, since the members changed before it opened.
			if st.problem == nil && st.enrolment.KeyEpoch != st.keyEpoch {
				st.problem = errUnenrolled
			}
		case st.enrolment != nil && st.open:
			st.problem = fmt.Errorf("%s is not the set that was enrolled, and the challenge has opened; restore the enrolled records, and the id_column that they had", st.Path)
		default:
			st.problem = st.mayEnrol(standings)
			if st.problem == nil {
				st.problem = errUnenrolled
			}
		}
	}
}

// seesCorrected holds back a frozen set's first report while an earlier set that was enrolled more than once is not at hand.
// A correction may have moved patients from this set to that one, and been cut short before this one's turn.
func (st *standing) seesCorrected(earlier []*standing) error {
	if !st.open || st.duty.GetDelivered() != 0 || st.Limits.AllowLookAlikeRecords {
		return nil
	}
	for _, other := range earlier {
		if other.enrolment.GetRevision() > 0 && !other.neverOpens && !other.set.Matches(other.enrolment) && !ledger.MayShareRecords(st.Panel, st.set.Spec, other.Panel, other.terms) {
			return fmt.Errorf("cannot check that %s shares no record with the corrected ones in %s; list exactly the records that were enrolled there, "+
				"or if those are gone and really are other patients, set allow_look_alike_records = true", st.Path, other.Panel)
		}
	}
	return nil
}

// waitsForFinal reports whether this is a test set whose seat could shut the hospital out of the challenge's final.
func (st *standing) waitsForFinal(all []*standing) bool {
	return st.Panel == form.TestPanel(st.Challenge) && slices.ContainsFunc(all, func(other *standing) bool {
		if other.Panel != form.FinalPanel(st.Challenge) {
			return false
		}
		if other.enrolment == nil {
			return st.enrolment == nil
		}
		// Under a new key the final's records go first too, if the settings still list them.
		return other.Path != "" && other.enrolment.KeyEpoch < st.keyEpoch
	})
}

func (st *standing) mayEnrol(all []*standing) error {
	place := slices.Index(all, st)
	for i, other := range all {
		// A later set that is being corrected too is checked against this one in its turn. If it comes to be frozen
		// as it was, judge holds it against this one all the same.
		beingCorrected := i > place && other.set != nil && !other.open && !other.Retired
		if other != st && other.enrolment != nil && !other.neverOpens && !other.set.Matches(other.enrolment) && !beingCorrected {
			return fmt.Errorf("cannot check that %s shares no record with those enrolled in %s; list exactly the records that were enrolled there, "+
				"with report = false if the hospital must not report on them, as after a fork of the ledger", st.Path, other.Panel)
		}
	}
	return cmp.Or(st.fitsWith(all), st.keepsSubgroups(all), st.avoidsLikeIDs(all))
}

// avoidsLikeIDs holds a new set against its own rows under other ids, against ids in other spellings, and against those that version 1 passed over. Sets that are enrolled already stay as they were judged.
func (st *standing) avoidsLikeIDs(all []*standing) error {
	const overrule = "or if these really are other patients, set allow_look_alike_records = true"
	if st.Limits.AllowLookAlikeRecords {
		return nil
	}
	if n := st.set.RespeltIDs(); n > 0 {
		return fmt.Errorf("%s has %d ids that repeat another row's, apart from case, spaces or a decimal comma; keep one row for each patient, %s", st.Path, n, overrule)
	}
	if n := st.set.Doubles(); n > 0 {
		return fmt.Errorf("%s has %d records with the same features as another, which is more than chance explains; keep one row for each patient, %s", st.Path, n, overrule)
	}
	for _, other := range all {
		if other == st || other.set == nil || other.neverOpens || ledger.MayShareRecords(st.Panel, st.set.Spec, other.Panel, other.set.Spec) {
			continue
		}
		if n := st.set.SharedIDs(other.set); n > 0 && (other.Retired || other.set.Matches(other.enrolment)) {
			return fmt.Errorf("%s shares records with %s, which is enrolled in %s: %d ids are the same, apart from case, spaces or a decimal comma; use other records, %s",
				st.Path, other.Path, other.Panel, n, overrule)
		}
	}
	return nil
}

// checkProtection refuses a new set whose patients would have less protection than the operator has accepted.
func (st *standing) checkProtection() (err error) {
	if noise := st.set.Spec.Noise; noise != nil && st.IsScored() {
		err = st.Limits.AllowBudget(st.Challenge, noise.Budget, noise.Delta)
	}
	return errors.Join(err, st.checkIDs())
}

// checkIDs refuses a set in which nothing shows that each row is another patient.
func (st *standing) checkIDs() error {
	if rival := st.set.Records.RivalIDs; len(rival) > 0 && st.set.HasIDs() && st.Limits.IDColumn == "" && !st.Limits.OneRowPerPatient {
		return fmt.Errorf(`%s has the columns "id" and %q, and one may only number the rows or the visits; `+
			`say which has the patients' ids, as in id_column = %[2]q`, st.Path, rival[0])
	}
	if st.set.HasIDs() || st.Limits.OneRowPerPatient {
		return nil
	}
	return fmt.Errorf(`%s has no column "id", so nothing shows whether a patient is in it twice, and the privacy budget covers only one row; `+
		`name the column of patients' ids, as in id_column = "patient_id", or if every row is another patient, set one_row_per_patient = true`, st.Path)
}

// keepsSubgroups refuses to state the sizes of other subgroups of patients for whom some have been stated. Ranges that overlap
// could leave only one size. A challenge that never opened has freed its records, which need not be listed any more, so those go by their number.
func (st *standing) keepsSubgroups(all []*standing) error {
	if st.Limits.AllowOtherSubgroups || len(st.set.Subgroups) == 0 {
		return nil
	}
	isSame := func(a, b *wire.Grouping) bool { return proto.Equal(a, b) }
	for _, other := range all {
		if len(other.enrolment.GetSubgroups()) == 0 || other.enrolment.Records != uint64(st.set.Records.Len()) ||
			slices.EqualFunc(st.set.Spec.Groupings, other.terms.Groupings, isSame) {
			continue
		}
		if other.neverOpens || ledger.MayShareRecords(st.Panel, st.set.Spec, other.Panel, other.terms) {
			return fmt.Errorf("%s has other subgroups than %s, in which the hospital has stated rounded sizes for as many patients; the two statements together could show an exact size, "+
				"so ask the organiser for the same subgroups or none, or to accept that, set allow_other_subgroups = true", st.Challenge, other.Panel)
		}
	}
	return nil
}

// fitsWith refuses a set that shares records with an enrolled one, unless both challenges are for the same records.
// Then it must have exactly the same patients, on terms that keep one budget. The ledger checks those terms too.
func (st *standing) fitsWith(others []*standing) error {
	var sharers []*wire.ChallengeSpec
	for _, other := range others {
		// The ledger may have forgotten what was spent on those records, or even that they were enrolled.
		if other.Retired && other.set == nil && !other.neverOpens && !st.set.Matches(st.enrolment) {
			return fmt.Errorf("cannot check that %s shares no record with %s, which was retired; put right what keeps that from being read: %w", st.Path, other.Path, other.problem)
		}
		if other != st && other.Retired && other.set != nil && !st.set.Matches(st.enrolment) &&
			(st.set.Overlap(other.set) > 0 || (!st.Limits.AllowLookAlikeRecords && st.set.LooksLike(other.set))) {
			return fmt.Errorf("%s shares records with %s, which was retired by report = false or by a fork; use other records", st.Path, other.Path)
		}
		if other == st || st.neverOpens || other.neverOpens || !other.set.Matches(other.enrolment) {
			continue
		}
		shared := ledger.MayShareRecords(st.Panel, st.set.Spec, other.Panel, other.set.Spec)
		switch {
		case shared && !st.set.HasPatientsOf(other.set):
			return fmt.Errorf("%s must hold exactly the patients of %s, which is enrolled in %s (they have %d and %d records); the difference of two sums could show those that only one has, "+
				"so add or remove none, and give each the same id in both, or else the same values in the columns that both have",
				st.Path, other.Path, other.Panel, st.set.Records.Len(), other.set.Records.Len())
		case shared:
			sharers = append(sharers, other.set.Spec)
		case st.set.Overlap(other.set) > 0:
			return fmt.Errorf("%s shares records with %s, which is enrolled in %s; sums over the two could be subtracted to expose this hospital, so use other records, or give both an id column if they only look alike. "+
				"Only a challenge with same_records_as may use a test set again, or a final's set for its own final", st.Path, other.Path, other.Panel)
		case !st.Limits.AllowLookAlikeRecords && !other.Limits.AllowLookAlikeRecords && st.set.LooksLike(other.set):
			return fmt.Errorf("%s seems to hold patients of %s, which is enrolled in %s, under other ids: more records have the same features than chance explains. "+
				"They would spend both privacy budgets, and sums over the two could be subtracted, so use other records, or if these really are other patients, set allow_look_alike_records = true",
				st.Path, other.Path, other.Panel)
		}
	}
	if err := ledger.CheckSharedTerms(st.set.Spec, sharers); err != nil {
		return fmt.Errorf("%s cannot serve %s too: %w", st.Path, st.Challenge, err)
	}
	return nil
}
