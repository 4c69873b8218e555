package counts

import (
	"fmt"
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestFit(t *testing.T) {
	for _, c := range []struct {
		classes, ciphertexts int
		want                 Layout
	}{
		{10, 200, Layout{Tables: label(10, 0), Lanes: 100}},
		{3, 9, Layout{Tables: label(3, 0)}},
		{2, 200, Layout{Tables: label(2, 64), Lanes: 68}},
		{2, 7, Layout{Tables: label(2, 0), Lanes: 3}},
		{2, 8, Layout{Tables: label(2, 2)}},
		{2, 50, Layout{Tables: label(2, 22), Lanes: 2}},
	} {
		if got, err := Fit(c.classes, c.ciphertexts, false); fmt.Sprint(got) != fmt.Sprint(c.want) || err != nil {
			t.Errorf("Fit(%d, %d) = %+v, %v", c.classes, c.ciphertexts, got, err)
		}
	}
	for _, c := range [][2]int{{10, 99}, {1, 200}, {2, -1}, {2, tally.MaxCiphertexts + 1}, {math.MaxInt, 200}} {
		if got, err := Fit(c[0], c[1], false); err == nil {
			t.Errorf("Fit(%d, %d) = %+v", c[0], c[1], got)
		}
	}
}

func TestRefusedInputs(t *testing.T) {
	for _, l := range []Layout{
		{}, {Tables: target.Tables([]*wire.Target{stay}), Lanes: 1}, {Tables: target.Tables([]*wire.Target{relapse}), PerRecord: true},
		{Tables: target.Tables([]*wire.Target{{Grid: make([]float32, target.MaxGrid), Bins: 2}}), Groupings: []int{6}, LeastInSubgroup: 1},
		{Tables: label(2, 0), Lanes: -1}, {Tables: label(2, 0), Lanes: math.MaxInt}, {Tables: label(2, 0), Lanes: 1, PerRecord: true},
		{Tables: label(2, 0), Groupings: []int{2}}, {Tables: label(2, 0), Groupings: []int{1}, LeastInSubgroup: 1},
		{Tables: label(2, 0), Groupings: []int{9, 8}, LeastInSubgroup: 1}, {Tables: label(60, 0), Groupings: []int{2}, LeastInSubgroup: 1},
	} {
		if _, err := l.Statement(nil, 10, make([]tally.Anchor, l.rowCounts()+l.Subgroups())); err == nil || l.Validate() == nil {
			t.Errorf("accepted %+v", l)
		}
	}

	binary, perRecord := Layout{Tables: label(2, 2), Binning: only(binningtest.Equal(2))}, Layout{Tables: label(2, 0), PerRecord: true}
	anchors, one := make([]tally.Anchor, 2), []float32{0}
	_, short := binary.Split(make([]uint64, 4))
	for name, err := range map[string]error{
		"a statement without the submission's bins": errOf(Layout{Tables: label(2, 2)}.Statement(nil, 5, anchors)),
		"no records":               errOf(binary.Statement(nil, 0, anchors)),
		"too many records":         errOf(binary.Statement(nil, tally.MaxBound+1, anchors)),
		"too many lanes":           errOf(perRecord.Statement(nil, tally.MaxCiphertexts-3, anchors)),
		"a missing anchor":         errOf(binary.Statement(nil, 5, anchors[:1])),
		"an empty enrolment":       errOf(binary.EnrolmentStatement(nil, 0)),
		"an unknown class":         errOf(binary.EnrolmentCounts([]int{2})),
		"a negative label":         errOf(binary.Count([]int{-1}, []int{0}, one)),
		"an unknown prediction":    errOf(binary.Count([]int{0}, []int{2}, one)),
		"a missing prediction":     errOf(binary.Count([]int{0}, nil, one)),
		"a missing risk":           errOf(binary.Count([]int{0}, []int{0}, nil)),
		"too few decrypted counts": short,
	} {
		if err == nil {
			t.Errorf("accepted %s", name)
		}
	}
}

func errOf[T any](_ T, err error) error { return err }

func ExampleLayout_Count() {
	l := Layout{Tables: label(2, 4), Lanes: 2, Binning: only(binningtest.Equal(4))}
	counts, _ := l.Count(
		[]int{0, 0, 1, 1, 1},
		[]int{0, 1, 1, 1, 1},
		[]float32{0.1, 0.6, 0.7, 0.8, 0.9})
	parts, _ := l.Split(counts[:l.Decrypted()])
	fmt.Println("matrix", parts[0][0].Matrix, "histogram", parts[0][0].Histogram, "lanes", counts[l.Decrypted():])
	// Output: matrix [[1 1] [0 3]] histogram [[1 0 1 0] [0 0 1 2]] lanes [3 1]
}
