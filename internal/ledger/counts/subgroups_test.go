package counts

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/rowproof/rowprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
)

var grouped = Layout{Tables: label(2, 4), Lanes: 3, Groupings: []int{2, 3}, LeastInSubgroup: 5, Binning: only(binningtest.Equal(4))}

func randomRecords(n int) (kinds, predicted []int, risks []float32) {
	r := rand.New(rand.NewPCG(1, 2))
	for range n {
		risk := r.Float32()
		kinds, predicted, risks = append(kinds, r.IntN(grouped.Kinds(0))), append(predicted, int(2*risk)), append(risks, risk)
	}
	return kinds, predicted, risks
}

func TestASubgroupCountsLikeItsRecordsAlone(t *testing.T) {
	kinds, predicted, risks := randomRecords(200)
	parts := must(grouped.Split(must(grouped.Count(kinds, predicted, risks))[:grouped.Decrypted()]))
	plain := Layout{Tables: label(2, 4), Binning: grouped.Binning}
	for part, strata := range [][]int{{0, 1, 2, 3, 4, 5}, {0, 1, 2}, {3, 4, 5}, {0, 3}, {1, 4}, {2, 5}} {
		var (
			labels, classes []int
			theirRisks      []float32
		)
		for i, kind := range kinds {
			if slices.Contains(strata, kind/2) {
				labels, classes, theirRisks = append(labels, kind%2), append(classes, predicted[i]), append(theirRisks, risks[i])
			}
		}
		if want := must(plain.Split(must(plain.Count(labels, classes, theirRisks))))[0]; fmt.Sprint(parts[part]) != fmt.Sprint(want) {
			t.Errorf("part %d is %v, not %v", part, parts[part], want)
		}
	}
}

func TestFalseSubgroupCountsDoNotHold(t *testing.T) {
	kinds, predicted, risks := randomRecords(200)
	enrolled := must(grouped.EnrolmentCounts(kinds))
	s := must(grouped.Statement(nil, 200, make([]tally.Anchor, len(enrolled))))
	counts := must(grouped.Count(kinds, predicted, risks))
	if !holds(s, counts, enrolled) {
		t.Fatal("the true counts do not hold")
	}

	moved := slices.Clone(kinds)
	moved[0] = (moved[0] + 6) % 12
	if holds(s, must(grouped.Count(moved, predicted, risks)), enrolled) {
		t.Error("a record changed its subgroup after enrolment")
	}
	// Each part is then possible by itself, and the whole is not.
	predicted[0], risks[0] = 1-predicted[0], 1-risks[0]
	other := must(grouped.Count(kinds, predicted, risks))
	for _, part := range grouped.partsOf(kinds[0] / 2) {
		mixed := slices.Clone(counts)
		copy(mixed[part*grouped.part():][:grouped.part()], other[part*grouped.part():])
		if holds(s, mixed, enrolled) {
			t.Errorf("part %d told another story than the rest", part)
		}
	}
	// Two subgroups trade bins across the cut-off, so every sum over subgroups stays.
	traded := slices.Clone(counts)
	for part, step := range map[int]int{1: 1, 2: -1} {
		traded[part*grouped.part()+grouped.sections()[0].bin(0, 0)] -= uint64(step)
		traded[part*grouped.part()+grouped.sections()[0].bin(0, 3)] += uint64(step)
	}
	if holds(s, traded, enrolled) {
		t.Error("a subgroup's histogram disagreed with its matrix")
	}
}

func TestAThinSubgroupCannotEnrol(t *testing.T) {
	key, seed := tallytest.New(4, 3).Key, [32]byte{1}
	kinds, predicted, risks := randomRecords(60)
	enrolment, enrolled := must(grouped.EnrolmentStatement([]byte("enrolment"), 60)), must(grouped.EnrolmentCounts(kinds))
	anchors := must(key.CheckEnrolment(enrolment, must(tallyprover.Enrol(key, enrolment, enrolled, seed))))
	s := must(grouped.Statement([]byte("report"), 60, anchors))
	report := must(tallyprover.Report(key, s, must(grouped.Count(kinds, predicted, risks)), tallyprover.Openings(key, enrolment, enrolled, seed)))
	if _, errs := key.CheckReports([]tally.SentReport{{Statement: s, Decrypted: grouped.Decrypted(), Bytes: report}}); errs[0] != nil {
		t.Fatal(errs[0])
	}

	// Leave four records in the second subgroup.
	for i := range kinds {
		kinds[i] %= 6
		if i < 4 {
			kinds[i] += 6
		}
	}
	if thin, ok := errors.AsType[*ThinError](errOf(grouped.EnrolmentCounts(kinds))); !ok || thin.Subgroup != 1 {
		t.Errorf("got %v", thin)
	}
	lax := grouped
	lax.LeastInSubgroup = 4
	counts := must(lax.EnrolmentCounts(kinds))
	if _, err := tallyprover.Enrol(key, enrolment, counts, seed); !errors.Is(err, rowprover.ErrWitness) {
		t.Errorf("proving it: %v", err)
	}
	if _, err := key.CheckEnrolment(enrolment, must(tallyprover.Enrol(key, must(lax.EnrolmentStatement([]byte("enrolment"), 60)), counts, seed))); err == nil {
		t.Error("a proof of four passed for five")
	}
	// Nor can it claim records that are in no class count.
	counts = must(lax.EnrolmentCounts(kinds))
	for subgroup := range grouped.Subgroups() {
		counts[(1+subgroup)*2]++
	}
	if holds(enrolment, counts, nil) {
		t.Error("subgroups held more records than the whole")
	}
}
