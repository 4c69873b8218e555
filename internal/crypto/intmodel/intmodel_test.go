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
	return &Model{Features: ranges, Layers: []Layer{{Units: []Unit{{[]int32{0, 1}, []int64{3, -1}, 5, 0}}}}, Heads: []Head{{1, []int64{-4, 0, 4}, 2}}}
}

func copyOf(input int32, bias int64, shift int) Unit {
	return Unit{[]int32{input}, []int64{1}, bias, shift}
}

func network() *Model {
	return &Model{Features: ranges, Heads: []Head{{Scores: 3}}, Layers: []Layer{
		{Kind: ReLU, Units: []Unit{copyOf(0, 0, 2), copyOf(1, -8, 2)}},
		{Units: []Unit{{Bias: 1}, copyOf(2, 0, 0), copyOf(3, 0, 0)}},
	}}
}

func trees() *Model {
	return &Model{Features: ranges, Heads: []Head{{1, []int64{0}, 1}}, Layers: []Layer{
		{Kind: Forest, Units: []Unit{{Bias: -1}}, Trees: []Tree{
			{Nodes: []Node{{0, 2}, {1, 50}, Leaf, Leaf, Leaf}, Width: 1, Leaves: []int32{-3, 2, 1}},
			{Nodes: []Node{Leaf}, Width: 1, Leaves: []int32{0}},
		}},
		{Units: []Unit{copyOf(2, 0, 0)}},
	}}
}

// curve scores |⌊x₀/2⌋|, held to at most 3, and 1 if x₁ is above 7.
func curve() *Model {
	return &Model{Features: ranges, Heads: []Head{{Scores: 2}}, Layers: []Layer{
		{Kind: Lookup, Units: []Unit{copyOf(0, 0, 1)}, Table: Table{[]int64{-3, 0, 3}, []int64{0, -1, 1, 0}, []int64{3, 0, 0, 3}}},
		{Kind: Step, Units: []Unit{copyOf(1, -7, 0)}},
		{Units: []Unit{copyOf(2, 0, 0), copyOf(3, 0, 0)}},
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
		{"on a step", curve(), []int32{1, 7}, 0, 0},
		{"past a step", curve(), []int32{1, 8}, 1, 1},
		{"a negative sum rounds down", curve(), []int32{-1, 8}, 0, 0},
	} {
		if err := c.model.Validate(); err != nil {
			t.Fatal(err)
		}
		if got := c.model.Evaluator().Outcome(c.features); got != c.outcome || c.model.Heads[0].Class(got) != c.class {
			t.Errorf("%s: outcome %d of class %d", c.name, got, c.model.Heads[0].Class(got))
		}
	}
}

func TestBounds(t *testing.T) {
	for _, c := range []struct {
		model        *Model
		sums, values []Interval
	}{
		{network(), []Interval{{-10, 10}, {-8, 92}, {1, 1}, {0, 2}, {0, 23}}, []Interval{{0, 2}, {0, 23}, {1, 1}, {0, 2}, {0, 23}}},
		{trees(), []Interval{{-4, 1}, {-4, 1}}, []Interval{{-4, 1}, {-4, 1}}},
		{curve(), []Interval{{-10, 10}, {-7, 93}, {0, 3}, {0, 1}}, []Interval{{0, 3}, {0, 1}, {0, 3}, {0, 1}}},
	} {
		if got, _ := c.model.Bounds(); !slices.Equal(got.Sums[2:], c.sums) || !slices.Equal(got.Values[2:], c.values) {
			t.Errorf("got %v and %v, want %v and %v", got.Sums[2:], got.Values[2:], c.sums, c.values)
		}
	}
}

func squared() *Model {
	of := func(input int32) []Unit { return []Unit{{Inputs: []int32{input}, Weights: []int64{1}}} }
	return &Model{Features: []Range{{0, 128}, {0, 1}}, Layers: []Layer{{Units: of(0)}, {Kind: Product, Units: of(2)}, {Units: of(3)}}, Heads: []Head{{Scores: 1, Cuts: []int64{0}}}}
}

func TestBadModelsAreRefused(t *testing.T) {
	deep := Tree{Nodes: append(make([]Node, MaxDepth+1), slices.Repeat([]Node{Leaf}, MaxDepth+2)...), Width: 1, Leaves: make([]int32, MaxDepth+2)}
	unit := func(m *Model) *Unit { return &m.Layers[0].Units[0] }
	tree := func(m *Model) *Tree { return &m.Layers[0].Trees[0] }
	for name, c := range map[string]struct {
		model *Model
		spoil func(*Model)
	}{
		"no features":              {logistic(), func(m *Model) { m.Features = nil }},
		"an empty range":           {logistic(), func(m *Model) { m.Features = []Range{{1, 0}, {0, 0}} }},
		"no layers":                {logistic(), func(m *Model) { m.Layers = nil }},
		"no scores":                {logistic(), func(m *Model) { m.Layers[0].Units = nil }},
		"a missing weight":         {logistic(), func(m *Model) { unit(m).Weights = []int64{1} }},
		"an input twice":           {logistic(), func(m *Model) { unit(m).Inputs[1] = 0 }},
		"a sum that is large":      {logistic(), func(m *Model) { unit(m).Weights[1] = MaxValue / 50 }},
		"a sum that wraps":         {logistic(), func(m *Model) { unit(m).Weights[1] = 1 << 62 }},
		"a large partial sum":      {logistic(), func(m *Model) { unit(m).Weights[1], unit(m).Bias = MaxValue/150, -MaxValue/2 }},
		"no bin for class 1":       {logistic(), func(m *Model) { m.Heads[0].Negative = 4 }},
		"cuts out of order":        {logistic(), func(m *Model) { m.Heads[0].Cuts[0] = 1 }},
		"a large cut":              {logistic(), func(m *Model) { m.Heads[0].Cuts[0] = math.MinInt64 }},
		"no heads":                 {logistic(), func(m *Model) { m.Heads = nil }},
		"a head too many":          {logistic(), func(m *Model) { m.Heads = append(m.Heads, m.Heads[0]) }},
		"a score with no head":     {network(), func(m *Model) { m.Heads[0].Scores = 2 }},
		"a needless shift":         {logistic(), func(m *Model) { unit(m).Shift = 1 }},
		"a negative shift":         {network(), func(m *Model) { unit(m).Shift = -1 }},
		"cuts on classes":          {network(), func(m *Model) { m.Heads[0].Cuts = []int64{0} }},
		"a large hidden sum":       {network(), func(m *Model) { unit(m).Bias = MaxValue }},
		"an input from its layer":  {network(), func(m *Model) { m.Layers[0].Units[1].Inputs[0] = 2 }},
		"an unknown kind":          {network(), func(m *Model) { m.Layers[0].Kind = Product + 1 }},
		"a product with a weight":  {squared(), func(m *Model) { m.Layers[1].Units[0].Weights[0] = 2 }},
		"a product of nothing":     {squared(), func(m *Model) { m.Layers[1].Units[0] = Unit{} }},
		"a product of three":       {squared(), func(m *Model) { m.Layers[1].Units[0] = Unit{Inputs: []int32{0, 1, 2}, Weights: []int64{1, 1, 1}} }},
		"a product of a ReLU":      {squared(), func(m *Model) { m.Layers[0].Kind = ReLU }},
		"a large product":          {squared(), func(m *Model) { unit(m).Weights[0] = 1 << 20 }},
		"a product that wraps":     {squared(), func(m *Model) { unit(m).Weights[0] = 1 << 25 }},
		"a table on a ReLU":        {network(), func(m *Model) { m.Layers[0].Table = curve().Layers[0].Table }},
		"a table out of order":     {curve(), func(m *Model) { m.Layers[0].Table.Cuts[0] = 1 }},
		"a steep table":            {curve(), func(m *Model) { m.Layers[0].Table.Slopes[0] = MaxValue / 4 }},
		"a shifted step":           {curve(), func(m *Model) { m.Layers[1].Units[0].Shift = 1 }},
		"trees and weights":        {trees(), func(m *Model) { *unit(m) = copyOf(0, 0, 0) }},
		"a short tree":             {trees(), func(m *Model) { tree(m).Nodes = tree(m).Nodes[:4] }},
		"a long tree":              {trees(), func(m *Model) { tree(m).Nodes = append(tree(m).Nodes, Leaf) }},
		"a deep tree":              {trees(), func(m *Model) { *tree(m) = deep }},
		"no such feature":          {trees(), func(m *Model) { tree(m).Nodes[0].Input = 2 }},
		"a tree that tests a ReLU": {trees(), func(m *Model) { tree(m).Nodes[0].Input, m.Layers = 2, append(network().Layers[:1], m.Layers...) }},
		"a large threshold":        {trees(), func(m *Model) { tree(m).Nodes[0].Threshold = math.MinInt32 }},
		"a wide leaf":              {trees(), func(m *Model) { tree(m).Width, tree(m).Leaves = 2, make([]int32, 6) }},
		"large leaves":             {trees(), func(m *Model) { tree(m).Leaves[0] = MaxTreeValue + 2 }},
	} {
		c.spoil(c.model)
		if _, err := Decode(c.model.Encode()); err == nil || c.model.Validate() == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range []*Model{logistic(), network(), trees(), curve()} {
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
		if outcome := m.Evaluator().Outcome(features); outcome >= m.Heads[0].Outcomes() {
			t.Fatalf("outcome %d of %d", outcome, m.Heads[0].Outcomes())
		}
	})
}
