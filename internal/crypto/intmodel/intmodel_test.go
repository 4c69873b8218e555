package intmodel

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"
)

var ranges = []Range{{-10, 10}, {0, 100}}

func logistic() *Model {
	return &Model{Features: ranges, Output: []Unit{{[]int64{3, -1}, 5}}, Cuts: []int64{-4, 0, 4}}
}

func network() *Model {
	return &Model{
		Features: ranges, Hidden: []Unit{{[]int64{1, 0}, 0}, {[]int64{0, 1}, -8}}, Shift: 2,
		Output: []Unit{{[]int64{0, 0}, 1}, {[]int64{1, 0}, 0}, {[]int64{0, 1}, 0}},
	}
}

func trees() *Model {
	leaf := func(v int64) Node { return Node{Values: []int64{v}} }
	return &Model{Features: ranges, Output: []Unit{{Bias: -1}}, Cuts: []int64{0}, Trees: []Tree{
		{{Feature: 0, Threshold: 2}, {Feature: 1, Threshold: 50}, leaf(-3), leaf(2), leaf(1)},
		{leaf(0)},
	}}
}

func TestOutcomesAtTheEdges(t *testing.T) {
	for _, c := range []struct {
		name           string
		model          *Model
		features       []int32
		outcome, class int
	}{
		{"on the lowest cut", logistic(), []int32{0, 9}, 0, 0},
		{"a logit of zero", logistic(), []int32{0, 5}, 1, 0},
		{"a logit of one", logistic(), []int32{0, 4}, 2, 1},
		{"above every cut", logistic(), []int32{0, 0}, 3, 1},
		{"negative sums give zero", network(), []int32{-10, 0}, 0, 0},
		{"rounding down makes a tie", network(), []int32{7, 15}, 0, 0},
		{"a tie goes to the first", network(), []int32{8, 19}, 1, 1},
		{"a clear winner", network(), []int32{8, 20}, 2, 2},
		{"on both thresholds", trees(), []int32{2, 50}, 0, 0},
		{"past the second", trees(), []int32{2, 51}, 1, 1},
		{"past the first", trees(), []int32{3, 51}, 0, 0},
	} {
		if err := c.model.Validate(); err != nil {
			t.Fatal(err)
		}
		if got := c.model.Evaluator().Outcome(c.features); got != c.outcome || c.model.Class(got) != c.class {
			t.Errorf("%s: outcome %d of class %d", c.name, got, c.model.Class(got))
		}
	}
}

func TestBounds(t *testing.T) {
	got, _ := network().Bounds()
	if want := (Bounds{[]Interval{{-10, 10}, {-8, 92}}, []Interval{{1, 1}, {0, 2}, {0, 23}}}); !reflect.DeepEqual(got, want) {
		t.Errorf("a network's bounds are %v", got)
	}
	if got, _ = trees().Bounds(); got.Scores[0] != (Interval{-4, 1}) {
		t.Errorf("the trees' bounds are %v", got)
	}
}

func TestBadModelsAreRefused(t *testing.T) {
	deep := append(slices.Repeat(Tree{{}}, MaxDepth+1), slices.Repeat(Tree{{Values: []int64{0}}}, MaxDepth+2)...)
	for name, c := range map[string]struct {
		model *Model
		spoil func(*Model)
	}{
		"no features":         {logistic(), func(m *Model) { m.Features = nil }},
		"an empty range":      {logistic(), func(m *Model) { m.Features = []Range{{1, 0}, {0, 0}} }},
		"no scores":           {logistic(), func(m *Model) { m.Output = nil }},
		"a missing weight":    {logistic(), func(m *Model) { m.Output[0].Weights = []int64{1} }},
		"a sum that is large": {logistic(), func(m *Model) { m.Output[0].Weights[1] = MaxValue / 50 }},
		"a sum that wraps":    {logistic(), func(m *Model) { m.Output[0].Weights[1] = 1 << 60 }},
		"an even cut count":   {logistic(), func(m *Model) { m.Cuts = m.Cuts[:2] }},
		"cuts out of order":   {logistic(), func(m *Model) { m.Cuts[0] = 1 }},
		"a large cut":         {logistic(), func(m *Model) { m.Cuts[0] = math.MinInt64 }},
		"a needless shift":    {logistic(), func(m *Model) { m.Shift = 1 }},
		"a negative shift":    {network(), func(m *Model) { m.Shift = -1 }},
		"cuts on classes":     {network(), func(m *Model) { m.Cuts = []int64{0} }},
		"a large hidden sum":  {network(), func(m *Model) { m.Hidden[0].Bias = MaxValue }},
		"trees and a layer":   {trees(), func(m *Model) { m.Hidden = []Unit{{}} }},
		"a short tree":        {trees(), func(m *Model) { m.Trees[0] = m.Trees[0][:4] }},
		"a long tree":         {trees(), func(m *Model) { m.Trees[1] = append(m.Trees[1], m.Trees[1]...) }},
		"a deep tree":         {trees(), func(m *Model) { m.Trees[0] = deep }},
		"no such feature":     {trees(), func(m *Model) { m.Trees[0][0].Feature = 2 }},
		"a wide leaf":         {trees(), func(m *Model) { m.Trees[1][0].Values = []int64{0, 0} }},
		"large leaves":        {trees(), func(m *Model) { m.Trees[1][0].Values[0] = MaxValue }},
	} {
		c.spoil(c.model)
		if _, err := Decode(c.model.Encode()); err == nil || c.model.Validate() == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range []*Model{logistic(), network(), trees()} {
		b := m.Encode()
		if got, err := Decode(b); err != nil || !reflect.DeepEqual(got, m) {
			f.Fatalf("a model came back as %v, %v", got, err)
		}
		f.Add(b)
		f.Add(b[:len(b)-1])
		f.Add(append(b, 0))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := Decode(b)
		if err != nil {
			return
		}
		if !bytes.Equal(m.Encode(), b) {
			t.Fatal("a model has two encodings")
		}
		features := make([]int32, len(m.Features))
		for i, r := range m.Features {
			features[i] = r.Max
		}
		if outcome := m.Evaluator().Outcome(features); outcome >= m.Outcomes() {
			t.Fatalf("outcome %d of %d", outcome, m.Outcomes())
		}
	})
}
