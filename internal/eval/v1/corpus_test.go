package v1

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This file draws the models whose results are pinned. Any change to what it draws would disown the pins.

const ml = onnx.DomainML + "."

// A draw is a model that is being drawn, with its challenge's terms.
type draw struct {
	*onnx.Builder
	*rand.Rand
	spec *wire.ChallengeSpec
	bins *wire.Bins
	gain float32 // the usual size of a weight
}

// A row is a value with so many numbers for each record.
type row struct {
	name  string
	width int
}

// drawModel returns a file of some family, with terms that it fits.
func drawModel(seed uint64, body func(draw, row) row) (*wire.ChallengeSpec, []byte, *wire.Bins) {
	d := draw{Builder: onnx.NewBuilder(), Rand: rand.New(rand.NewPCG(seed, 1)), spec: new(wire.ChallengeSpec), bins: binning.Waived()}
	d.Model().OpsetImport[0].Version = 20
	d.Model().IrVersion = 9
	d.gain = oneOf[float32](d, 1, 1, 1, 0.5, 0.5, 2, 1.0/64, 8)
	width, gaps := oneOf(d, 4, 4, 4, 16, 36), d.IntN(4) == 0
	for range width {
		s := oneOf(d, [3]int32{1, -80, 80}, [3]int32{2, 0, 400}, [3]int32{0, 0, 4}, [3]int32{3, -2000, 2000}, [3]int32{1, -30, 30})
		if d.IntN(8*width) == 0 {
			s = oneOf(d, [3]int32{0, 1900, 2030}, [3]int32{3, -8000000, 8000000}, [3]int32{0, 0, 255})
		}
		d.spec.Scales = append(d.spec.Scales, &wire.Scale{Decimals: s[0], Low: s[1], High: s[2], Missing: gaps && d.IntN(2) == 0})
	}
	d.spec.Features = make([]string, width)
	d.outputs(body(d, d.prepared(row{d.Input("x", onnx.DataType_FLOAT, width), width}, gaps)))
	return d.spec, d.Model().Bytes(), d.bins
}

func oneOf[T any](d draw, choices ...T) T { return choices[d.IntN(len(choices))] }

// numbers are often round, so that ties are common.
func (d draw) numbers(count int, size float32) []float32 {
	numbers, areRound := make([]float32, count), d.IntN(4) == 0
	for i := range numbers {
		numbers[i] = size * (float32(d.IntN(1<<20)-d.IntN(1<<20)) / (1 << 19))
		if areRound {
			numbers[i] = size * oneOf[float32](d, 0, 1, -1, 0.5, 2, 0.1, -0.3)
		}
	}
	return numbers
}

func (d draw) positive(count int) []float32 {
	numbers := make([]float32, count)
	for i := range numbers {
		numbers[i] = float32(8+d.IntN(40)) / 16
	}
	return numbers
}

func (d draw) op(op string, inputs ...string) string { return d.Op(op, inputs) }
func (d draw) list(values ...float32) string         { return d.Constant(onnx.NewTensor(values, len(values))) }
func (d draw) scalar(x float32) string               { return d.Constant(onnx.NewTensor([]float32{x})) }
func (d draw) ints(values ...int64) string           { return d.Constant(onnx.NewTensor(values, len(values))) }

func (d draw) cast(x string, to onnx.DataType) string {
	return d.Op("Cast", []string{x}, onnx.Int("to", int64(to)))
}

func (d draw) join(rows ...row) (joined row) {
	var names []string
	for _, r := range rows {
		names, joined.width = append(names, r.name), joined.width+r.width
	}
	joined.name = d.Op("Concat", names, onnx.Int("axis", 1))
	return joined
}

func (d draw) column(x row) row {
	at := int64(d.IntN(x.width))
	switch d.IntN(3) {
	case 0:
		return row{d.op(ml+"ArrayFeatureExtractor", x.name, d.ints(at)), 1}
	case 1:
		return row{d.op("Slice", x.name, d.ints(at), d.ints(at+1), d.ints(1)), 1}
	}
	return row{d.Op("Gather", []string{x.name, d.ints(at)}, onnx.Int("axis", 1)), 1}
}

// prepared fills gaps, and scales or codes the features, as a pipeline's first steps do.
func (d draw) prepared(x row, gaps bool) row {
	const nan = 0x7fc00000
	switch d.IntN(6) {
	case 0:
		x.name = d.Op(ml+"Scaler", []string{x.name}, onnx.Floats("offset", d.numbers(x.width, 1)...), onnx.Floats("scale", d.positive(x.width)...))
	case 1:
		x.name = d.op("Div", d.op("Sub", x.name, d.list(d.numbers(x.width, 2)...)), d.list(d.positive(x.width)...))
	case 2:
		d.spec.Scales[0] = &wire.Scale{High: 4, Missing: gaps}
		x = d.join(x, row{d.Op(ml+"LabelEncoder", []string{d.op(ml+"ArrayFeatureExtractor", x.name, d.ints(0))},
			onnx.Floats("keys_floats", 0, 1, 2, 3), onnx.Floats("values_floats", d.numbers(4, 1)...), onnx.Float("default_float", 0.5)), 1})
	}
	switch {
	case !gaps || d.IntN(8) == 0:
	case d.IntN(2) == 0:
		x.name = d.op("Where", d.op("IsNaN", x.name), d.list(d.numbers(x.width, 1)...), x.name)
	default:
		x.name = d.Op(ml+"Imputer", []string{x.name}, onnx.Floats("imputed_value_floats", d.numbers(x.width, 1)...), onnx.Float("replaced_value_float", math.Float32frombits(nan)))
	}
	if d.IntN(6) == 0 {
		hot := d.Op(ml+"OneHotEncoder", []string{d.cast(d.column(x).name, onnx.DataType_INT64)}, onnx.Ints("cats_int64s", 0, 1, 3))
		x = d.join(x, row{d.op("Reshape", hot, d.ints(-1, 3)), 3})
	}
	return x
}

func (d draw) dense(x row, width int) row {
	weights, biases := d.numbers(x.width*width, d.gain/float32(math.Sqrt(float64(x.width)))), d.numbers(width, d.gain/4)
	switch d.IntN(6) {
	case 0:
		return row{d.op("MatMul", x.name, d.Constant(onnx.NewTensor(weights, x.width, width))), width}
	case 1:
		inputs := []string{x.name, d.Constant(onnx.NewTensor(weights, width, x.width)), d.list(biases...)}
		return row{d.Op("Gemm", inputs, onnx.Int("transB", 1), onnx.Float("alpha", oneOf[float32](d, 1, 0.7)), onnx.Float("beta", oneOf[float32](d, 1, 3))), width}
	case 2:
		const double = onnx.DataType_DOUBLE
		sum := d.op("Gemm", d.cast(x.name, double), d.cast(d.Constant(onnx.NewTensor(weights, x.width, width)), double), d.cast(d.list(biases...), double))
		if d.IntN(4) == 0 {
			sum = d.op("Neg", sum)
		}
		return row{d.cast(sum, onnx.DataType_FLOAT), width}
	case 3:
		return row{d.Op(ml+"LinearRegressor", []string{x.name}, onnx.Int("targets", int64(width)), onnx.Floats("coefficients", weights...), onnx.Floats("intercepts", biases...)), width}
	}
	matrix := d.op("Transpose", d.Constant(onnx.NewTensor(weights, width, x.width)))
	return row{d.op("Add", d.op("MatMul", x.name, matrix), d.list(biases...)), width}
}

func (d draw) normalised(x string, channels int) string {
	return d.op("BatchNormalization", x, d.list(d.positive(channels)...), d.list(d.numbers(channels, 0.25)...), d.list(d.numbers(channels, 0.25)...), d.list(d.positive(channels)...))
}

func (d draw) activated(x string) string {
	switch d.IntN(10) {
	case 0:
		return d.Op("Gelu", []string{x}, onnx.String("approximate", oneOf(d, "none", "tanh")))
	case 1:
		erf := d.op("Erf", d.op("Div", x, d.scalar(math.Sqrt2)))
		half := d.Op("Constant", nil, onnx.Float("value_float", 0.5))
		if d.IntN(2) == 0 {
			return d.op("Mul", x, d.op("Mul", d.op("Add", erf, d.scalar(1)), half))
		}
		return d.op("Mul", d.op("Mul", x, d.op("Add", erf, d.scalar(1))), half)
	case 2:
		ends := oneOf(d, [2]float32{0, 6}, [2]float32{-1, 1}, [2]float32{0.5, 2}, [2]float32{1, 1.00001}, [2]float32{-1e-5, 1e-5})
		return d.op("Clip", x, d.scalar(ends[0]), d.scalar(ends[1]))
	case 3:
		return d.op("Clip", oneOf(d, []string{x, d.scalar(-0.5)}, []string{x, "", d.scalar(1.5)})...)
	}
	return d.op(oneOf(d, "Relu", "Relu", "Relu", "LeakyRelu", "Tanh", "Sigmoid"), x)
}

func (d draw) trees(x row, leaf func() []float32) []onnx.Tree {
	trees := make([]onnx.Tree, oneOf(d, 1, 1, 3, 10))
	for i := range trees {
		var grow func(depth int) int
		grow = func(depth int) int {
			at := len(trees[i])
			trees[i] = append(trees[i], onnx.TreeNode{Weights: leaf()})
			if depth == 0 || (depth < 4 && d.IntN(3) > 0) {
				left, right := grow(depth+1), grow(depth+1)
				trees[i][at] = onnx.TreeNode{Feature: d.IntN(x.width), Threshold: d.numbers(1, 1)[0], Left: left, Right: right}
			}
			return at
		}
		grow(0)
	}
	return trees
}

// regressor makes a forest of regression from one that classifies, with other tests and ways for a missing value.
func (d draw) regressor(x row, width int) row {
	_, scores := d.Forest(x.name, d.trees(x, func() []float32 { return d.numbers(width, d.gain) }), width, "NONE")
	nodes := d.Model().Graph.Node
	n, tracks := nodes[len(nodes)-1], onnx.Ints("nodes_missing_value_tracks_true")
	n.OpType, n.Output = "TreeEnsembleRegressor", n.Output[1:]
	n.Attribute = slices.DeleteFunc(n.Attribute, func(a *onnx.Attribute) bool { return a.Name == "classlabels_int64s" })
	modes := oneOf(d, []string{"LEQ"}, []string{"LT"}, []string{"LEQ", "LT", "GT", "GTE"}, []string{"LEQ", "EQ", "NEQ"})
	for _, a := range n.Attribute {
		if a.Name[:5] == "class" {
			a.Name = "target" + a.Name[5:]
		}
		for i, mode := range a.Strings {
			tracks.Ints = append(tracks.Ints, int64(d.IntN(2)))
			if string(mode) != "LEAF" {
				a.Strings[i] = []byte("BRANCH_" + oneOf(d, modes...))
			}
		}
	}
	n.Attribute = append(n.Attribute, tracks, onnx.Int("n_targets", int64(width)), onnx.Floats("base_values", d.numbers(width, oneOf[float32](d, 0, 0.5))...))
	if d.IntN(4) == 0 {
		n.Attribute = append(n.Attribute, onnx.String("aggregate_function", "AVERAGE"))
	}
	return row{scores, width}
}

// families make a model's body, between the features and the outputs.
var families = map[string]func(draw, row) row{
	"plain": func(_ draw, x row) row { return x },
	"shallow": func(d draw, x row) row {
		for range 1 + d.IntN(3) {
			x = d.dense(x, oneOf(d, 2, 5, 12))
			x.name = d.activated(x.name)
		}
		return x
	},
	"deep": func(d draw, x row) row {
		width, isNormalised, skips := oneOf(d, 6, 16, 24), d.IntN(2) == 0, d.IntN(4) == 0
		for layer := range 6 + d.IntN(14) {
			next := d.dense(x, width)
			if isNormalised {
				next.name = d.normalised(next.name, width)
			}
			next.name = d.op("Relu", next.name)
			if skips && layer > 0 {
				next.name = d.op("Add", next.name, x.name)
			}
			x = next
		}
		return x
	},
	"convolved": func(d draw, x row) row {
		side, channels := int64(math.Sqrt(float64(x.width))), 1
		image := d.op("Reshape", d.op("Slice", x.name, d.ints(0), d.ints(side*side), d.ints(1)), d.ints(-1, 1, side, side))
		for range 1 + d.IntN(2) {
			filters := 1 + d.IntN(3)
			inputs := []string{image, d.Constant(onnx.NewTensor(d.numbers(filters*channels*9, d.gain/3), filters, channels, 3, 3)), d.list(d.numbers(filters, 0.25)...)}
			image = d.Op("Conv", inputs[:2+d.IntN(2)], oneOf(d, onnx.Ints("pads", 1, 1, 1, 1), onnx.String("auto_pad", "SAME_UPPER"), onnx.String("auto_pad", "SAME_LOWER")))
			channels = filters
			if d.IntN(3) == 0 {
				image = d.normalised(image, channels)
			}
			image = oneOf(d, d.op("Relu", image), d.activated(image))
			if d.IntN(4) == 0 {
				image = d.op("Mul", image, d.scalar(1))
			}
			if side%2 == 0 && d.IntN(3) > 0 {
				image, side = d.Op(oneOf(d, "MaxPool", "MaxPool", "AveragePool"), []string{image}, onnx.Ints("kernel_shape", 2, 2), onnx.Ints("strides", 2, 2)), side/2
			}
		}
		switch d.IntN(3) {
		case 0:
			image, side = d.op(oneOf(d, "GlobalAveragePool", "GlobalMaxPool"), image), 1
		case 1:
			image, side = d.op(oneOf(d, "ReduceMean", "ReduceSum"), image, d.ints(2, 3)), 1
		}
		return row{d.op("Flatten", image), channels * int(side*side)}
	},
	"forests": func(d draw, x row) row {
		switch d.IntN(5) {
		case 0:
			x = d.dense(x, 3)
		case 1:
			x = d.join(d.regressor(x, 1), d.column(x))
		case 2:
			x = d.regressor(x, 1)
			if d.IntN(2) == 0 { // the same sum, less exactly
				x.name = d.op("Sub", d.op("Add", x.name, d.scalar(4096)), d.scalar(4096))
			}
		}
		y := d.regressor(x, oneOf(d, 1, 1, 3))
		for range d.IntN(3) {
			y.name = d.op("Sum", y.name, d.regressor(x, y.width).name)
		}
		return y
	},
	// These test computed values, and have large terms that cancel, which the limits of drift are there to catch.
	"chains": func(d draw, x row) row {
		values := []string{d.dense(x, 2).name}
		if d.IntN(2) == 0 {
			values[0] = d.join(d.column(x), d.column(x)).name
		}
		pair := func() string { return d.list(d.numbers(2, 1)...) }
		for range 1 + d.IntN(5) {
			last, other, next := values[len(values)-1], oneOf(d, values...), ""
			switch d.IntN(9) {
			case 0:
				next = d.dense(row{last, 2}, 2).name
			case 1:
				next = d.op(oneOf(d, "Add", "Sub", "Mul"), last, pair())
			case 2:
				next = d.op(oneOf(d, "Add", "Sub"), last, other)
			case 3:
				next = d.activated(last)
			case 4:
				large := d.scalar(float32(int(64+d.IntN(64)) << d.IntN(14)))
				next = d.op("Sub", d.op("Add", last, large), large)
			case 5:
				next = d.op("Mul", last, d.scalar(float32(math.Ldexp(1, oneOf(d, d.IntN(40)-20, d.IntN(40)-20, d.IntN(260)-135)))))
			case 6:
				next = d.cast(d.op(oneOf(d, "Greater", "Less"), d.op("Sigmoid", last), d.scalar(oneOf[float32](d, 0.5, 0.1, 0.99))), onnx.DataType_FLOAT)
			default:
				test := d.op(oneOf(d, "Greater", "Greater", "Less", "Less", "GreaterOrEqual", "LessOrEqual", "Equal"), last, oneOf(d, pair(), pair(), pair(), d.dense(x, 2).name))
				next = d.op("Where", test, pair(), pair())
			}
			values = append(values, next)
		}
		return row{values[len(values)-1], 2}
	},
	// Version 1 refused what later versions learnt to follow.
	"later": func(d draw, x row) row {
		switch d.IntN(3) {
		case 0:
			return row{d.op(oneOf(d, "Abs", "Sqrt", "Log"), x.name), x.width}
		case 1:
			return row{d.op(oneOf(d, "PRelu", "Pow"), x.name, d.scalar(2)), x.width}
		}
		return row{d.op("Mul", d.dense(x, 2).name, d.dense(x, 2).name), 2}
	},
}

// outputs ends the model in one of the ways that exporters do, and sets the targets to match.
func (d draw) outputs(x row) {
	const float = onnx.DataType_FLOAT
	switch d.IntN(10) {
	case 0:
		t := oneOf(d, &wire.Target{Grid: []float32{-2, 0, 0.5, 1, 2, 4, oneOf[float32](d, 9, 300)}, Bins: 24}, &wire.Target{Event: "relapsed", Grid: []float32{30, 90}, Bins: 24})
		d.spec.Targets = slices.Repeat([]*wire.Target{t}, 1+d.IntN(2))
		d.Output(d.op(oneOf(d, "Identity", "Exp", "Sigmoid"), d.dense(x, len(d.spec.Targets)).name), float, len(d.spec.Targets))
		return
	case 1:
		d.spec.Targets = slices.Repeat([]*wire.Target{target.Numbered(2, 8)}, 2+d.IntN(3))
		d.Output(d.op("Sigmoid", d.dense(x, len(d.spec.Targets)).name), float, len(d.spec.Targets))
		return
	}
	classes := oneOf(d, 2, 2, 2, 3, 5)
	t := target.Numbered(classes, oneOf(d, 0, 8, 8))
	d.spec.Targets = []*wire.Target{t}
	if classes == 2 && t.Bins > 0 {
		t.Threshold, d.bins = oneOf[float32](d, 0, 0, 0.1, 0.3), binning.Between(0, 1e-30, 0.1, 0.3, 0.5, 0.9, 0.9999999)
	}
	label, scores, width := d.classified(x, classes)
	if label != "" {
		d.Output(label, onnx.DataType_INT64)
	}
	if label == "" || t.Bins > 0 || d.IntN(2) == 0 {
		d.Output(scores, float, width)
	}
}

// classified returns a model's label, if it has one, and its scores with their number.
func (d draw) classified(x row, classes int) (label, scores string, width int) {
	order := make([]int64, classes)
	for i := range order {
		order[i] = int64(i)
	}
	switch d.IntN(6) {
	case 0:
		weights, biases := d.numbers(classes*x.width, d.gain/2), d.numbers(classes, d.gain/4)
		for i := 0; classes == 2 && i < x.width; i++ {
			weights[i], biases[0] = -weights[x.width+i], -biases[1]
		}
		transform := oneOf(d, "NONE", "SOFTMAX", "LOGISTIC")
		out := d.Ops(ml+"LinearClassifier", []string{x.name}, 2, onnx.Floats("coefficients", weights...), onnx.Floats("intercepts", biases...),
			onnx.Ints("classlabels_ints", order...), onnx.String("post_transform", transform))
		if transform != "NONE" {
			return out[0], d.Op(ml+"Normalizer", out[1:], onnx.String("norm", "L1")), classes
		}
		return out[0], out[1], classes
	case 1:
		transform := oneOf(d, "NONE", "SOFTMAX", "LOGISTIC")
		trees := d.trees(x, func() []float32 { return d.numbers(classes, d.gain) })
		for _, tree := range trees {
			for i := range tree {
				leaf := tree[i].Weights
				if vote := d.IntN(classes); leaf != nil && transform == "NONE" {
					clear(leaf)
					leaf[vote] = 1 / float32(len(trees))
				}
				if leaf != nil && classes == 2 {
					tree[i].Weights = leaf[1:]
				}
			}
		}
		label, scores = d.Forest(x.name, trees, classes, transform)
		return label, scores, classes
	case 2:
		if classes > 2 {
			break
		}
		risk := d.op("Sigmoid", d.dense(x, 1).name)
		switch d.IntN(5) {
		case 0, 1:
			return "", risk, 1
		case 2:
			risk = d.column(x).name
		}
		scores = d.join(row{d.op("Sub", d.scalar(1), risk), 1}, row{risk, 1}).name
		return d.op("Squeeze", d.cast(d.op("Greater", risk, d.scalar(0.5)), onnx.DataType_INT64), d.ints(1)), scores, 2
	}
	scores = d.op(oneOf(d, "Softmax", "Softmax", "LogSoftmax", "Identity"), d.dense(x, classes).name)
	if d.IntN(3) > 0 {
		return "", scores, classes
	}
	among := scores
	if d.IntN(2) == 0 { // a tie then goes to the last class
		slices.Reverse(order)
		among = d.Op("Gather", []string{scores, d.ints(order...)}, onnx.Int("axis", 1))
	}
	place := d.Op("ArgMax", []string{among}, onnx.Int("axis", 1), onnx.Int("keepdims", 0))
	return d.op("Gather", d.ints(order...), place), scores, classes
}
