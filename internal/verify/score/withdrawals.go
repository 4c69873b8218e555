package score

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Withdrawals bounds the records that a score may lack because their patients have withdrawn. How many it does lack is each hospital's secret.
type Withdrawals struct {
	PerHospital uint64 `json:"per_hospital"`
	InAll       uint64 `json:"in_all"`
	// OneCouldMove is how far one hospital could move each figure by choosing which records to leave out.
	// What all could do together is part of the score's CouldMove, if inference is proved.
	OneCouldMove map[string]float64 `json:"one_hospital_could_move,omitempty"`
}

// addWithdrawals completes a score that has its proof.
func (s *Score) addWithdrawals(spec *wire.ChallengeSpec) {
	each := uint64(spec.Noise.GetWithdrawals())
	if each == 0 {
		return
	}
	w := &Withdrawals{PerHospital: each, InAll: min(each*uint64(len(s.Hospitals)), s.Records)}
	_, byOne := s.scored.LeewayOfMissing(each)
	_, byAll := s.scored.LeewayOfMissing(w.InAll)
	s.Withdrawals, w.OneCouldMove = w, ofThoseGiven(byOne, &s.Metrics)
	if s.InferenceProved {
		s.addLeewayOfMissing(w.InAll, s.Proof.Extent == Exact)
		for i := range s.Subgroups {
			s.Subgroups[i].addLeewayOfMissing(w.InAll, s.Proof.Extent == Exact)
		}
	}
	s.Proof.Words += fmt.Sprintf(" Each hospital may then leave out up to %d records, for patients who have withdrawn, which is %s in all (%s). Only their total shows, with noise.",
		each, grouped(w.InAll), percent(float64(w.InAll)/float64(s.Records)))
	one, found := w.OneCouldMove[spec.RankBy]
	if all, foundToo := byAll[spec.RankBy]; found && foundToo {
		s.Proof.Words += fmt.Sprintf(" By choosing those, one hospital could move %s by %.4f, and all together by %.4f.", metrics.Find(spec.RankBy).TitleIn(target.Tables(spec.Targets)), one, all)
	}
}

// addLeewayOfMissing adds to what misreported records could do, of which an exact proof leaves none.
func (r *Result) addLeewayOfMissing(records uint64, isExact bool) {
	together := func(misreported, missing map[string]float64, figures *metrics.Metrics) map[string]float64 {
		both := ofThoseGiven(missing, figures)
		for name := range both {
			bound, isBounded := misreported[name]
			both[name] += bound
			if !isBounded && !isExact {
				delete(both, name)
			}
		}
		return both
	}
	each, overall := r.scored.LeewayOfMissing(records)
	for i := range r.Tables {
		r.Tables[i].CouldMove = together(r.Tables[i].CouldMove, each[i], &r.Tables[i].Metrics)
	}
	r.CouldMove = together(r.CouldMove, overall, &r.Metrics)
}
