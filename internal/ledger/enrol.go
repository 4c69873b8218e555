package ledger

import (
	"bytes"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// MaxRecords bounds one hospital's set. [form.MostRecordsInAll] sees to it that any sum over a panel can be decrypted.
	MaxRecords = MaxProvedRecords
)

// CheckSetSize refuses a set of so many records on one of a challenge's panels.
func CheckSetSize(panel string, spec *wire.ChallengeSpec, records uint64) error {
	if panel == form.TrainingPanel(spec.Name) && form.HasLargeRecords(spec) {
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "joint training takes records of at most %d values, with no named inputs; remove the training set from the settings", form.MaxFeatures)
	}
	most, admits := uint64(MaxRecords), form.Layout(spec).Admits(records)
	if panel == form.TrainingPanel(spec.Name) {
		most, admits = training.MaxRecords, nil
		if target.OnlyClasses(spec.Targets) == nil {
			admits = training.ErrTargets
		}
	} else if HasFeatureCommitments(panel, spec) {
		most = MostProvedRecords(spec)
	}
	if records < 1 || records > most {
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "an enrolment commits to a set of 1 to %d records", most)
	}
	if admits != nil {
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "%v", admits)
	}
	return nil
}

func recordsOn(panel *wire.Panel) uint64 { return recordsOf(panel, allSeats(panel)) }

// enrol ties a hospital to its records and their class counts (the rule on test sets).
func (s *step) enrol(hospital *wire.Hospital, enrol *wire.Enrol) error {
	panel, err := s.Panel(enrol.Panel)
	if err != nil {
		return state.Rethrow(err)
	}
	challenge, name := state.Challenges.Must(s.View, panel.Challenge), hospital.Card.Name
	e := &wire.Enrolment{Seat: uint32(len(panel.Seats)), Key: hospital.Card.Key, Commitment: enrol.Commitment, Records: enrol.Records, Subgroups: enrol.Subgroups, KeyEpoch: challenge.KeyEpoch}
	if len(enrol.FeatureCommitments) > 0 {
		e.FeatureCommitments = wire.Hash(enrol.FeatureCommitments)
	}
	earlier := state.Enrolments.Get(s.View, state.PairID(enrol.Panel, name))
	if earlier != nil {
		e.Seat, e.Revision = earlier.Seat, earlier.Revision+1
	}
	// A challenge gets a new key if the members change before it opens. The same records may follow it there at any time.
	follows := earlier != nil && earlier.KeyEpoch != e.KeyEpoch && sameRecords(earlier, e)
	switch {
	case enrol.Revision != e.Revision:
		return wire.Refuse(wire.Reason_REASON_REPLAYED, "the next enrolment of %s in %s must be revision %d", name, enrol.Panel, e.Revision)
	case earlier != nil && challenge.Open && !follows:
		return wire.Refuse(wire.Reason_REASON_CONFLICT, "%s has opened, so the records of %s are frozen; restore the ones that it enrolled", panel.Challenge, name)
	case e.Seat >= form.MaxSeats:
		return wire.Refuse(wire.Reason_REASON_CONFLICT, "%s is full, with %d hospitals", enrol.Panel, form.MaxSeats)
	case len(e.Commitment) != wire.HashSize:
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "an enrolment commits to its records with a hash")
	}
	if earlier == nil && s.isFinal(enrol.Panel) {
		if err := s.checkNewFinalSeat(hospital, challenge); err != nil {
			return err
		}
	}
	if earlier == nil && enrol.Panel == form.TestPanel(panel.Challenge) && s.mayHaveFetchedFinalists(hospital, panel.Challenge) && !s.testNeedsHospitals(enrol.Panel) {
		return wire.Refuse(wire.Reason_REASON_CLOSED, "%s has closed, and %s may have seen its finalists, so it takes this test set only if a score is held for want of hospitals; the final is not affected", panel.Challenge, name)
	}
	if follows && s.isFinal(enrol.Panel) && s.mayHaveFetchedModels(name, challenge) {
		return wire.Refuse(wire.Reason_REASON_CLOSED, "%s may have seen the models of %s, so it is too late to enrol for the final under the new key; remove final_records from the settings", name, panel.Challenge)
	}
	if err := CheckSetSize(enrol.Panel, challenge.Spec, e.Records); err != nil {
		return err
	}
	if err := s.checkSameSize(enrol.Panel, challenge.Spec, hospital, e.Records); err != nil {
		return err
	}
	if enrol.Panel == form.TrainingPanel(panel.Challenge) && recordsOn(panel)-earlier.GetRecords()+e.Records > training.MaxPanelRecords {
		return wire.Refuse(wire.Reason_REASON_CONFLICT, "%s has room for %d records in all; enrol fewer", enrol.Panel, training.MaxPanelRecords)
	}
	if most := form.MostRecordsInAll(challenge.Spec, max(len(panel.Seats), int(e.Seat)+1)); enrol.Panel != form.TrainingPanel(panel.Challenge) && recordsOn(panel)-earlier.GetRecords()+e.Records > most {
		return wire.Refuse(wire.Reason_REASON_CONFLICT, "%s has room for %d records in all, so that their sums can be decrypted; enrol fewer", enrol.Panel, most)
	}
	if err := checkFeatureCommitments(enrol, challenge.Spec); err != nil {
		return err
	}
	featureBytes := panel.FeatureBytes + uint64(len(enrol.FeatureCommitments)) - uint64(len(state.Features.Get(s.View, state.PairID(enrol.Panel, name)).GetPoints()))
	if featureBytes > MaxPanelFeatureBytes {
		return wire.Refuse(wire.Reason_REASON_CONFLICT, "%s is full: with this set's commitments, its receipts would be too large; enrol fewer records", enrol.Panel)
	}
	if form.AnchorBytes(enrol.Panel, challenge.Spec, max(len(panel.Seats), int(e.Seat)+1))+int(featureBytes) > form.MaxPanelBytes {
		return wire.Refuse(wire.Reason_REASON_CONFLICT, "%s is full: with this set's counts, its receipts would be too large; more hospitals take a challenge with fewer subgroups", enrol.Panel)
	}
	e.Anchors, err = s.checkClassCounts(enrol, challenge, e)
	if err != nil {
		return err
	}

	panel.FeatureBytes = featureBytes
	state.Enrolments.Put(s.View, state.PairID(enrol.Panel, name), e)
	state.Features.Put(s.View, state.PairID(enrol.Panel, name), &wire.FeatureCommitments{Points: enrol.FeatureCommitments})
	if earlier != nil {
		panel.Seats[e.Seat].Records, panel.Seats[e.Seat].Subgroups = e.Records, e.Subgroups
		return nil
	}
	panel.Seats = append(panel.Seats, &wire.Seat{Hospital: name, Records: e.Records, Subgroups: e.Subgroups})
	hospital.Duties = append(hospital.Duties, &wire.Duty{Panel: enrol.Panel, Seat: e.Seat})
	if s.isFinal(enrol.Panel) {
		s.noteFirstSeats(enrol.Panel)
		for _, t := range s.unsealed(s.finalOn(enrol.Panel)) {
			s.ask(t)
		}
	} else if challenge.Open {
		s.formCell(enrol.Panel)
	}
	return nil
}

// MayFetchModel refuses a tally's model to a hospital that has no seat on its panel, or one that is still under an earlier key.
// Nothing shows that the class counts under the new key are the old ones, so it could fit those to the models that it had seen.
// A finalist may still be scored on the test sets, so a seat there must have moved too.
// What is saved only for the final stays with the members until then, so hospitals can enrol for that up to the close.
func (v *View) MayFetchModel(t *wire.Tally, hospital string) (err error) {
	defer state.Catch(&err)
	if t.ForFinal {
		return state.NotScored(t)
	}
	e, err := v.Enrolment(t.Panel, hospital)
	if err != nil {
		return err
	}
	test := state.Enrolments.Get(v, state.PairID(form.TestPanel(form.ChallengeOf(t.Panel)), hospital))
	if e.KeyEpoch != v.KeyEpochOf(t) || (test != nil && test.KeyEpoch != e.KeyEpoch) {
		return state.UnderEarlierKey(hospital)
	}
	return nil
}

// mayHaveFetchedModels reports whether a challenge with a final has a submission that members would give to a hospital.
func (v *View) mayHaveFetchedModels(hospital string, challenge *wire.Challenge) bool {
	name := challenge.Spec.Name
	e := state.Enrolments.Get(v, state.PairID(form.TestPanel(name), hospital))
	return e != nil && e.KeyEpoch == challenge.KeyEpoch && len(state.Finals.Get(v, name).GetTeams()) > 0
}

// mayHaveFetchedFinalists reports whether members would give a hospital the models of a challenge's final.
// Each is also a submission, which may still be pending on the test sets or be scored again.
func (v *View) mayHaveFetchedFinalists(hospital *wire.Hospital, challenge string) bool {
	return DutyOn(hospital, form.FinalPanel(challenge)) != nil && len(state.Finals.Get(v, challenge).GetTallies()) > 0
}

// testNeedsHospitals reports whether a test panel has a submission that cannot be sealed with the hospitals that it has.
func (s *step) testNeedsHospitals(panel string) bool {
	return s.widestCohort(panel) == nil || slices.ContainsFunc(s.agenda.Collecting, func(number uint64) bool {
		t := state.Tallies.Must(s.View, state.NumberID(number))
		return t.Panel == panel && t.Rescores == 0 && state.Progresses.Get(s.View, state.NumberID(number)).GetHeld()
	})
}

func sameRecords(a, b *wire.Enrolment) bool {
	return a.Records == b.Records && slices.Equal(a.Subgroups, b.Subgroups) && bytes.Equal(a.Commitment, b.Commitment) && bytes.Equal(a.FeatureCommitments, b.FeatureCommitments)
}

// checkClassCounts returns the anchors of an enrolment. It is the one proof that the rules check
// themselves: it is small, and comes once for each hospital and panel.
func (s *step) checkClassCounts(enrol *wire.Enrol, challenge *wire.Challenge, e *wire.Enrolment) ([]byte, error) {
	if want := form.EnrolmentLayout(enrol.Panel, challenge.Spec).Subgroups(); len(e.Subgroups) != want {
		return nil, wire.Refuse(wire.Reason_REASON_MALFORMED, "an enrolment in %s states the rounded sizes of %d subgroups", enrol.Panel, want)
	}
	key, err := s.Key(challenge.KeyEpoch)
	if err != nil {
		return nil, state.Rethrow(err)
	}
	statement, err := form.EnrolmentStatement(s.At().Consortium, enrol.Panel, challenge.Spec, e)
	if err != nil {
		return nil, wire.Refuse(wire.Reason_REASON_MALFORMED, "%v", err)
	}
	anchors, err := key.CheckEnrolment(statement, enrol.ClassCounts)
	if err != nil {
		return nil, wire.Refuse(wire.Reason_REASON_BAD_PROOF, "the enrolled class counts: %v", err)
	}
	var encoded []byte
	for _, anchor := range anchors {
		encoded = append(encoded, anchor.Ciphertext[:]...)
	}
	return encoded, nil
}
