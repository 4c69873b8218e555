package counts

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/rowproof/rowprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// label returns the tables of one target with so many classes and bins.
func label(classes, bins int) []target.Table {
	return target.Tables([]*wire.Target{target.Numbered(classes, bins)})
}

func only(bins *binning.Bins) []*binning.Bins { return []*binning.Bins{bins} }

// holds evaluates a statement in the clear.
func holds(s *tally.Statement, counts, classCounts []uint64) bool {
	for _, c := range s.Constraints {
		var sum int64
		for _, term := range c.Terms {
			from := counts
			if term.Anchor {
				from = classCounts
			}
			sum += term.Coefficient * int64(from[term.Index])
		}
		if sum != c.Total {
			return false
		}
	}
	return true
}

// eachVector visits every vector whose entries run from 0 to their bounds.
func eachVector(bounds []uint64, visit func([]uint64)) {
	v := make([]uint64, len(bounds))
	for i := 0; i < len(v); {
		visit(v)
		for i = 0; i < len(v) && v[i] == bounds[i]; i++ {
			v[i] = 0
		}
		if i < len(v) {
			v[i]++
		}
	}
}

// A statement must hold for exactly the counts that some model could give, on
// records with the enrolled class counts in some order.
func TestExactlyThePossibleReportsHold(t *testing.T) {
	for _, c := range []struct {
		layout      Layout
		classCounts []uint64
	}{
		{Layout{Tables: label(2, 0)}, []uint64{3, 2}},
		{Layout{Tables: label(2, 0), Lanes: 3}, []uint64{1, 3}},
		{Layout{Tables: label(2, 0), Lanes: 5}, []uint64{2, 1}},
		{Layout{Tables: label(2, 0), PerRecord: true}, []uint64{2, 2}},
		{Layout{Tables: label(2, 2), Lanes: 2, Binning: only(binningtest.Equal(2))}, []uint64{1, 2}},
		{Layout{Tables: label(2, 4), Lanes: 1, Binning: only(binningtest.Equal(4))}, []uint64{1, 1}},
		{Layout{Tables: label(2, 4), Lanes: 1, Binning: only(binningtest.Checked(0, binning.Between(0.1, 0.2, 0.5)))}, []uint64{1, 1}},
		{Layout{Tables: label(2, 4), Lanes: 1, Binning: only(binningtest.Checked(0.1, binning.Between(0.1, 0.2, 0.5)))}, []uint64{1, 1}},
		{Layout{Tables: label(3, 0), Lanes: 2}, []uint64{1, 0, 1}},
	} {
		l := c.layout
		var records uint64
		for _, n := range c.classCounts {
			records += n
		}

		possible := map[string]bool{}
		outputs := l.Tables[0].Columns
		eachVector(slices.Repeat([]uint64{uint64(l.rows()*outputs - 1)}, int(records)), func(outcomes []uint64) {
			var labels, predicted []int
			var risks []float32
			for _, outcome := range outcomes {
				label, output := int(outcome)/outputs, int(outcome)%outputs
				class, risk := l.Prediction(0, output)
				labels, predicted, risks = append(labels, label), append(predicted, class), append(risks, risk)
			}
			if slices.Equal(must(l.EnrolmentCounts(labels)), c.classCounts) {
				possible[fmt.Sprint(must(l.Count(labels, predicted, risks)))] = true
			}
		})

		s := must(l.Statement(nil, records, make([]tally.Anchor, l.rows())))
		held := 0
		eachVector(s.Bounds, func(counts []uint64) {
			if holds(s, counts, c.classCounts) {
				held++
				if !possible[fmt.Sprint(counts)] {
					t.Fatalf("%+v: the impossible %v holds", l, counts)
				}
			}
		})
		if held != len(possible) || held == 0 {
			t.Errorf("%+v: %d of %d possible reports hold", l, held, len(possible))
		}
	}
}

func TestThroughRealProofs(t *testing.T) {
	key := tallytest.New(4, 3).Key
	labels, predicted := []int{0, 0, 1, 1, 1}, []int{0, 1, 1, 0, 1}
	risks := []float32{0.1, 0.6, 0.7, 0.3, 0.9}
	classCounts, seed := must(Layout{Tables: label(2, 0)}.EnrolmentCounts(labels)), [32]byte{1}

	enrolment := must(Layout{Tables: label(2, 0)}.EnrolmentStatement([]byte("enrolment"), 5))
	if _, err := tallyprover.Enrol(key, enrolment, []uint64{2, 2}, seed); !errors.Is(err, rowprover.ErrWitness) {
		t.Errorf("enrolling too few records: %v", err)
	}
	anchors := must(key.CheckEnrolment(enrolment, must(tallyprover.Enrol(key, enrolment, classCounts, seed))))
	openings := tallyprover.Openings(key, enrolment, classCounts, seed)

	for _, l := range []Layout{{Tables: label(2, 0)}, {Tables: label(2, 0), PerRecord: true}, {Tables: label(2, 0), Lanes: 2}, {Tables: label(2, 4), Lanes: 8, Binning: only(binningtest.Equal(4))}} {
		s := must(l.Statement([]byte("report"), 5, anchors))
		counts := must(l.Count(labels, predicted, risks))

		// A hospital that relabels a record can prove only a weaker statement.
		relabelled := must(l.Count([]int{0, 1, 1, 1, 1}, predicted, risks))
		weaker := *s
		weaker.Constraints = s.Constraints[l.rows():]
		_, errs := key.CheckReports([]tally.SentReport{
			{Statement: s, Decrypted: l.Decrypted(), Bytes: must(tallyprover.Report(key, s, counts, openings))},
			{Statement: s, Decrypted: l.Decrypted(), Bytes: must(tallyprover.Report(key, &weaker, relabelled, openings))},
		})
		if errs[0] != nil || errs[1] == nil {
			t.Errorf("%+v: the honest report got %v, and the false one %v", l, errs[0], errs[1])
		}
		if _, err := tallyprover.Report(key, s, relabelled, openings); !errors.Is(err, rowprover.ErrWitness) {
			t.Errorf("%+v: proving relabelled records: %v", l, err)
		}
	}
}

// Whatever Admits lets in must be a statement that the proof can take.
func TestLimitsFitTheProof(t *testing.T) {
	for records, l := range map[uint64]Layout{
		tally.MaxBound:           must(Fit(target.MaxClasses, tally.MaxCiphertexts, false)),
		1:                        must(Fit(2, tally.MaxCiphertexts, false)),
		tally.MaxCiphertexts - 4: {Tables: label(2, 0), PerRecord: true},
		tally.MaxBound - 1:       {Tables: label(2, target.MaxBins), Groupings: []int{MaxStrata}, LeastInSubgroup: 1},
	} {
		l.Binning = only(binningtest.Equal(int(l.Tables[0].Bins)))
		anchors := slices.Repeat([]tally.Anchor{{Bound: records}}, l.rowCounts()+l.Subgroups())
		if _, err := must(l.Statement([]byte("report"), records, anchors)).ReportSize(); err != nil {
			t.Errorf("%+v: %v", l, err)
		}
	}
}
