package recordset

import (
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// Bins has every record's bin under one finalist of a centred round, and then under the next. They are as secret as the records.
type Bins []byte

// Set fills in those of a finalist, given its results.
func (b Bins) Set(finalist int, r *Results) {
	for record, bin := range r.Outcomes {
		b[finalist*len(r.Outcomes)+record] = byte(bin)
	}
}

// ByRecord returns them with one record after another.
func (b Bins) ByRecord(finalists int) []int32 {
	records, bins := len(b)/finalists, make([]int32, len(b))
	for finalist := range finalists {
		for record, bin := range b[finalist*records:][:records] {
			bins[record*finalists+finalist] = int32(bin)
		}
	}
	return bins
}

// CountStep returns the results of a step. It is for an audit, whose time nobody outside sees.
func (s *Set) CountStep(f *form.Form, bins Bins) (*Results, error) {
	losses, err := f.Losses()
	if err != nil {
		return nil, err
	}
	defer s.Read()()
	round := form.RoundOf(f.Spec, f.Tally)
	outcomes := make([]uint16, len(s.kinds)*round.Tables())
	round.Outcomes(losses, bins.ByRecord(round.Finalists), outcomes)
	return &Results{Counts: round.Sum(losses, s.kinds, outcomes, lists.UpTo[int](len(s.kinds))), Outcomes: outcomes}, nil
}

func (s *Set) withoutInStep(f *form.Form, r *Results, withdrawn []int) ([]uint64, error) {
	losses, err := f.Losses()
	if err != nil {
		return nil, err
	}
	defer s.Read()()
	round := form.RoundOf(f.Spec, f.Tally)
	round.Sum(losses, s.kinds, r.Outcomes, lists.UpTo[int](max(s.MostWithdrawn()-len(withdrawn), 0))) // so that the time does not show how many they are
	return round.Counts(r.Counts, round.Sum(losses, s.kinds, r.Outcomes, withdrawn), f.Enrolment.Records, uint64(f.Spec.Noise.GetWithdrawals())), nil
}
