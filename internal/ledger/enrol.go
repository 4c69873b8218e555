package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	maxSeats = 4096
	// MaxRecords bounds one hospital's set. [MostRecordsInAll] sees to it that any sum over a panel can be decrypted.
	MaxRecords = MaxProvedRecords
)

// EnrolmentStatement returns what the class counts of an enrolment must prove.
func EnrolmentStatement(consortium []byte, panel string, spec *wire.ChallengeSpec, e *wire.Enrolment) (*tally.Statement, error) {
	context := wire.Digest("enrolment", consortium, []byte(panel), e.Key, e.Commitment, binary.BigEndian.AppendUint64(nil, e.Records))
	layout := EnrolmentLayout(panel, spec)
	layout.Stated = e.Subgroups
	return layout.EnrolmentStatement(context, e.Records)
}

// CheckSetSize refuses a set of so many records on one of a challenge's panels.
func CheckSetSize(panel string, spec *wire.ChallengeSpec, records uint64) error {
	if panel == TrainingPanel(spec.Name) && HasLargeRecords(spec) {
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "joint training takes records of at most %d values, with no named inputs; remove the training set from the settings", MaxFeatures)
	}
	most, admits := uint64(MaxRecords), Layout(spec).Admits(records)
	if panel == TrainingPanel(spec.Name) {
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

// AnchorBytes returns what the enrolled counts of so many hospitals on a panel add to each receipt.
func AnchorBytes(panel string, spec *wire.ChallengeSpec, hospitals int) int {
	return hospitals * EnrolmentLayout(panel, spec).Anchors() * len(tally.Anchor{}.Ciphertext)
}

func recordsOn(panel *wire.Panel) (total uint64) {
	for _, seat := range panel.Seats {
		total += seat.Records
	}
	return total
}

// enrol ties a hospital to its records and their class counts (the rule on test sets).
func (s *step) enrol(hospital *wire.Hospital, enrol *wire.Enrol) error {
	panel, err := s.Panel(enrol.Panel)
	if err != nil {
		return rethrow(err)
	}
	challenge, name := challenges.must(s.View, panel.Challenge), hospital.Card.Name
	e := &wire.Enrolment{Seat: uint32(len(panel.Seats)), Key: hospital.Card.Key, Commitment: enrol.Commitment, Records: enrol.Records, Subgroups: enrol.Subgroups, KeyEpoch: challenge.KeyEpoch}
	if len(enrol.FeatureCommitments) > 0 {
		e.FeatureCommitments = wire.Hash(enrol.FeatureCommitments)
	}
	earlier := enrolments.get(s.View, pairID(enrol.Panel, name))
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
	case e.Seat >= maxSeats:
		return wire.Refuse(wire.Reason_REASON_CONFLICT, "%s is full, with %d hospitals", enrol.Panel, maxSeats)
	case len(e.Commitment) != wire.HashSize:
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "an enrolment commits to its records with a hash")
	}
	if earlier == nil && isFinal(enrol.Panel) {
		if err := s.checkNewFinalSeat(hospital, challenge); err != nil {
			return err
		}
	}
	if earlier == nil && enrol.Panel == TestPanel(panel.Challenge) && s.mayHaveFetchedFinalists(hospital, panel.Challenge) && !s.testNeedsHospitals(enrol.Panel) {
		return wire.Refuse(wire.Reason_REASON_CLOSED, "%s has closed, and %s may have seen its finalists, so it takes this test set only if a score is held for want of hospitals; the final is not affected", panel.Challenge, name)
	}
	if follows && isFinal(enrol.Panel) && s.mayHaveFetchedModels(name, challenge) {
		return wire.Refuse(wire.Reason_REASON_CLOSED, "%s may have seen the models of %s, so it is too late to enrol for the final under the new key; remove final_records from the settings", name, panel.Challenge)
	}
	if err := CheckSetSize(enrol.Panel, challenge.Spec, e.Records); err != nil {
		return err
	}
	if err := s.checkSameSize(enrol.Panel, challenge.Spec, hospital, e.Records); err != nil {
		return err
	}
	if enrol.Panel == TrainingPanel(panel.Challenge) && recordsOn(panel)-earlier.GetRecords()+e.Records > training.MaxPanelRecords {
		return wire.Refuse(wire.Reason_REASON_CONFLICT, "%s has room for %d records in all; enrol fewer", enrol.Panel, training.MaxPanelRecords)
	}
	if most := MostRecordsInAll(challenge.Spec, max(len(panel.Seats), int(e.Seat)+1)); enrol.Panel != TrainingPanel(panel.Challenge) && recordsOn(panel)-earlier.GetRecords()+e.Records > most {
		return wire.Refuse(wire.Reason_REASON_CONFLICT, "%s has room for %d records in all, so that their sums can be decrypted; enrol fewer", enrol.Panel, most)
	}
	if err := checkFeatureCommitments(enrol, challenge.Spec); err != nil {
		return err
	}
	featureBytes := panel.FeatureBytes + uint64(len(enrol.FeatureCommitments)) - uint64(len(features.get(s.View, pairID(enrol.Panel, name)).GetPoints()))
	if featureBytes > MaxPanelFeatureBytes {
		return wire.Refuse(wire.Reason_REASON_CONFLICT, "%s is full: with this set's commitments, its receipts would be too large; enrol fewer records", enrol.Panel)
	}
	if AnchorBytes(enrol.Panel, challenge.Spec, max(len(panel.Seats), int(e.Seat)+1))+int(featureBytes) > MaxPanelBytes {
		return wire.Refuse(wire.Reason_REASON_CONFLICT, "%s is full: with this set's counts, its receipts would be too large; more hospitals take a challenge with fewer subgroups", enrol.Panel)
	}
	e.Anchors, err = s.checkClassCounts(enrol, challenge, e)
	if err != nil {
		return err
	}

	panel.FeatureBytes = featureBytes
	enrolments.put(s.View, pairID(enrol.Panel, name), e)
	features.put(s.View, pairID(enrol.Panel, name), &wire.FeatureCommitments{Points: enrol.FeatureCommitments})
	if earlier != nil {
		panel.Seats[e.Seat].Records, panel.Seats[e.Seat].Subgroups = e.Records, e.Subgroups
		return nil
	}
	panel.Seats = append(panel.Seats, &wire.Seat{Hospital: name, Records: e.Records, Subgroups: e.Subgroups})
	hospital.Duties = append(hospital.Duties, &wire.Duty{Panel: enrol.Panel, Seat: e.Seat})
	if isFinal(enrol.Panel) {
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
func (v *View) MayFetchModel(t *wire.Tally, hospital string) (err error) {
	defer catch(&err)
	e, err := v.Enrolment(t.Panel, hospital)
	if err != nil {
		return err
	}
	test := enrolments.get(v, pairID(TestPanel(ChallengeOf(t.Panel)), hospital))
	if e.KeyEpoch != v.keyEpochOf(t) || (test != nil && test.KeyEpoch != e.KeyEpoch) {
		return errEarlierKey(hospital)
	}
	return nil
}

func errEarlierKey(hospital string) error {
	return wire.Refuse(wire.Reason_REASON_NOT_OPEN, "%s enrolled under an earlier key, and must enrol again", hospital)
}

// mayHaveFetchedModels reports whether a challenge with a final has a submission that members would give to a hospital.
func (v *View) mayHaveFetchedModels(hospital string, challenge *wire.Challenge) bool {
	name := challenge.Spec.Name
	e := enrolments.get(v, pairID(TestPanel(name), hospital))
	return e != nil && e.KeyEpoch == challenge.KeyEpoch && len(finals.get(v, name).GetTeams()) > 0
}

// mayHaveFetchedFinalists reports whether members would give a hospital the models of a challenge's final.
// Each is also a submission, which may still be pending on the test sets or be scored again.
func (v *View) mayHaveFetchedFinalists(hospital *wire.Hospital, challenge string) bool {
	return DutyOn(hospital, FinalPanel(challenge)) != nil && len(finals.get(v, challenge).GetTallies()) > 0
}

// testNeedsHospitals reports whether a test panel has a submission that cannot be sealed with the hospitals that it has.
func (s *step) testNeedsHospitals(panel string) bool {
	return s.widestCohort(panel) == nil || slices.ContainsFunc(s.agenda.Collecting, func(number uint64) bool {
		t := tallies.must(s.View, numberID(number))
		return t.Panel == panel && t.Rescores == 0 && progresses.get(s.View, numberID(number)).GetHeld()
	})
}

func sameRecords(a, b *wire.Enrolment) bool {
	return a.Records == b.Records && slices.Equal(a.Subgroups, b.Subgroups) && bytes.Equal(a.Commitment, b.Commitment) && bytes.Equal(a.FeatureCommitments, b.FeatureCommitments)
}

// checkClassCounts returns the anchors of an enrolment. It is the one proof that the rules check
// themselves: it is small, and comes once for each hospital and panel.
func (s *step) checkClassCounts(enrol *wire.Enrol, challenge *wire.Challenge, e *wire.Enrolment) ([]byte, error) {
	if want := EnrolmentLayout(enrol.Panel, challenge.Spec).Subgroups(); len(e.Subgroups) != want {
		return nil, wire.Refuse(wire.Reason_REASON_MALFORMED, "an enrolment in %s states the rounded sizes of %d subgroups", enrol.Panel, want)
	}
	key, err := s.Key(challenge.KeyEpoch)
	if err != nil {
		return nil, rethrow(err)
	}
	statement, err := EnrolmentStatement(s.at.Consortium, enrol.Panel, challenge.Spec, e)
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

func anchorsOf(e *wire.Enrolment) []tally.Anchor {
	const size = len(tally.Anchor{}.Ciphertext)
	anchors := make([]tally.Anchor, len(e.Anchors)/size)
	for i := range anchors {
		anchors[i] = tally.Anchor{Ciphertext: [size]byte(e.Anchors[i*size:]), Bound: e.Records}
	}
	return anchors
}
