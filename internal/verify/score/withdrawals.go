package score

import (
	"fmt"
	"math"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Withdrawals bounds the records that a score may lack because their patients have withdrawn. How many it does lack is each hospital's secret.
type Withdrawals struct {
	PerHospital uint64 `json:"per_hospital"`
	InAll       uint64 `json:"in_all"`
	// OneCouldMove is how far one hospital could move each figure by choosing which records to leave out.
	// What all could do together is part of the score's CouldMove, if inference is proved.
	OneCouldMove map[string]float64 `json:"one_hospital_could_move,omitempty"`

	allCouldMove map[string]float64 // of the one figure for which the proof's words state that
}

// addWithdrawals completes a score that has its proof.
func (s *Score) addWithdrawals(spec *wire.ChallengeSpec) {
	each := uint64(spec.Noise.GetWithdrawals())
	if each == 0 {
		return
	}
	w := &Withdrawals{PerHospital: each, InAll: min(each*uint64(len(s.Hospitals)), s.Records)}
	s.Withdrawals, w.OneCouldMove = w, s.leewayOfMissing(each)[0]
	if s.Final && spec.SealedFinal && s.merit.Figure != nil { // a hospital may name other patients for each finalist
		_, bounds := s.scored.LeewayOfMissing(each)
		s.merit.Bend = math.Inf(1)
		if bound, isBounded := bounds[s.rankBy]; isBounded {
			s.merit.Bend = bound
		}
	}
	if s.InferenceProved {
		s.addLeewayOfMissing(w.InAll, s.Proof.Extent == Exact)
		for i := range s.Subgroups {
			s.Subgroups[i].addLeewayOfMissing(w.InAll, s.Proof.Extent == Exact)
		}
	}
	s.Proof.Words += fmt.Sprintf(" Each hospital may then leave out up to %d records, for patients who have withdrawn, which is %s in all (%s). Only their total shows, with noise.",
		each, Grouped(w.InAll), percent(float64(w.InAll)/float64(s.Records)))
	name, title := s.headline(spec)
	one, found := w.OneCouldMove[name]
	if all, foundToo := s.leewayOfMissing(w.InAll)[0][name]; found && foundToo {
		w.allCouldMove = map[string]float64{name: all}
		s.Proof.Words += fmt.Sprintf(" By choosing those, one hospital could move %s by %.4f, and all together by %.4f.", title, roundedUp(one), roundedUp(all))
	}
}

// leewayOfMissing returns how far so many missing records could move each figure, in the order of [Result.statedBounds].
func (r *Result) leewayOfMissing(records uint64) []map[string]float64 {
	if r.Comparison != nil {
		return r.given(r.Comparison.Leeway(records))
	}
	return r.given(r.scored.LeewayOfMissing(records))
}

// addLeewayOfMissing adds to what misreported records could do, of which an exact proof leaves none.
func (r *Result) addLeewayOfMissing(records uint64, isExact bool) {
	missing := r.leewayOfMissing(records)
	for i, stated := range r.statedBounds() {
		for name := range missing[i] {
			misreported, isBounded := (*stated)[name]
			missing[i][name] += misreported
			if !isBounded && !isExact {
				delete(missing[i], name)
			}
		}
		*stated = missing[i]
	}
}
