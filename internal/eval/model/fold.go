package model

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// Exporters compute sizes in the graph, so admission follows arithmetic on small tensors. It does so only for numbers on which
// every processor and the runtime agree with it: none that overflows, and none that is denormal.

const maxFolded = math.MaxInt32

// asNumber returns one of v's known elements as a float64.
func (v value) asNumber(known int64) float64 {
	if reals.has(v.elem) {
		return number(known)
	}
	return float64(known)
}

func isModest(x float64) bool { return x == 0 || (math.Abs(x) >= 1e-9 && math.Abs(x) <= maxFolded) }

func (v value) isModest() bool {
	return v.known != nil && !slices.ContainsFunc(v.known, func(known int64) bool { return !isModest(v.asNumber(known)) })
}

// foldedNumbers is folded for modest numbers, which it converts to the type as a Cast would.
func foldedNumbers(elem onnx.DataType, s shape, at func(i int) float64) value {
	modest := true
	v := folded(elem, s, func(i int) int64 {
		x := at(i)
		modest = modest && isModest(x)
		switch {
		case reals.has(elem):
			return bitsOf(elem, x)
		case elem == boolean:
			return int64(truth(x != 0))
		}
		return int64(x)
	})
	if !modest {
		return value{elem: elem, shape: s}
	}
	return v
}

// as returns v cast to a type.
func (v value) as(elem onnx.DataType) value {
	switch {
	case v.elem == elem, integers.has(v.elem) && (elem == i64 || (elem == i32 && v.span.within(math.MinInt32, math.MaxInt32))):
		v.elem = elem
		return v
	case v.isModest():
		return foldedNumbers(elem, v.shape, func(i int) float64 { return v.asNumber(v.known[i]) })
	}
	return value{elem: elem, shape: v.shape}
}

func truth(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}

// folds has the functions of one element from each input that admission follows. A float64 holds each result of
// modest integers exactly if that is modest too, and gives the float32 that the same operation would.
var folds = map[string]func(x []float64) float64{
	"Abs":            func(x []float64) float64 { return math.Abs(x[0]) },
	"Ceil":           func(x []float64) float64 { return math.Ceil(x[0]) },
	"Floor":          func(x []float64) float64 { return math.Floor(x[0]) },
	"Neg":            func(x []float64) float64 { return -x[0] },
	"Not":            func(x []float64) float64 { return 1 - x[0] },
	"Sqrt":           func(x []float64) float64 { return math.Sqrt(x[0]) },
	"Add":            func(x []float64) float64 { return x[0] + x[1] },
	"Sub":            func(x []float64) float64 { return x[0] - x[1] },
	"Mul":            func(x []float64) float64 { return x[0] * x[1] },
	"Div":            func(x []float64) float64 { return x[0] / x[1] },
	"Max":            slices.Max[[]float64],
	"Min":            slices.Min[[]float64],
	"And":            func(x []float64) float64 { return x[0] * x[1] },
	"Or":             func(x []float64) float64 { return max(x[0], x[1]) },
	"Xor":            func(x []float64) float64 { return truth(x[0] != x[1]) },
	"Equal":          func(x []float64) float64 { return truth(x[0] == x[1]) },
	"Greater":        func(x []float64) float64 { return truth(x[0] > x[1]) },
	"GreaterOrEqual": func(x []float64) float64 { return truth(x[0] >= x[1]) },
	"Less":           func(x []float64) float64 { return truth(x[0] < x[1]) },
	"LessOrEqual":    func(x []float64) float64 { return truth(x[0] <= x[1]) },
	"Where":          func(x []float64) float64 { return x[2-int(x[0])] },
	"Mod":            func(x []float64) float64 { return math.Mod(math.Mod(x[0], x[1])+x[1], x[1]) },
}

// fold returns a node's result with its elements, if it can work them out.
func (n *node) fold(opType string, out value) value {
	apply := folds[opType]
	if apply == nil || len(n.in) > 3 || slices.ContainsFunc(n.in, func(in value) bool { return !in.isModest() }) || (opType == "Mod" && reals.has(out.elem)) {
		return out
	}
	operands := make([]float64, len(n.in))
	return foldedNumbers(out.elem, out.shape, func(i int) float64 {
		for j, in := range n.in {
			operands[j] = in.asNumber(in.knownAt(out.shape, i))
		}
		return apply(operands)
	})
}
