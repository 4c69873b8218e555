package native

import (
	"errors"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/ensemble"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// An operator emits the instructions for a node.
type operator struct {
	inputs   int  // how many hold a record's elements; any further ones are weights or shapes
	computes bool // so they must be FLOAT
	emit     func(step) ([][]value, error)
}

// operators are the ordinary ones. docs/reference/models.md repeats the list.
var operators map[string]operator

func init() { // the table cannot be the variable's initialiser, since its functions lead back to it
	operators = map[string]operator{
		"Identity":              {1, false, unchanged},
		"Flatten":               {1, false, unchanged},
		"Reshape":               {1, false, unchanged},
		"Squeeze":               {1, false, unchanged},
		"Unsqueeze":             {1, false, unchanged},
		"Concat":                {math.MaxInt, false, concat},
		"Gather":                {1, false, gather},
		"ArrayFeatureExtractor": {1, false, gather},
		"Cast":                  {1, false, cast},

		"Add":     {2, true, pairwise(add)},
		"Sub":     {2, true, pairwise(subtract)},
		"Mul":     {2, true, scaling(multiply)},
		"Div":     {2, true, scaling(divide)},
		"Equal":   {2, false, pairwise(equal)},
		"Greater": {2, false, pairwise(greater)},
		"Where":   {3, false, pairwise(choose)},
		"Relu":    {1, true, each((*assembler).relu)},
		"Sigmoid": {1, true, each((*assembler).sigmoid)},
		"Tanh":    {1, true, each((*assembler).tanh)},
		"Gemm":    {1, true, gemm},
		"MatMul":  {1, true, gemm},
		"Softmax": {1, true, softmax},
		"ArgMax":  {1, true, argMax},

		"Scaler":              {1, true, scaler},
		"Imputer":             {1, true, imputer},
		"OneHotEncoder":       {1, false, oneHot},
		"Normalizer":          {1, true, normalizer},
		"LinearClassifier":    {1, true, linearClassifier},
		ensemble.ClassifierOp: {1, true, treeEnsemble},
		ensemble.RegressorOp:  {1, true, treeEnsemble},
	}
}

var (
	errForm  = errors.New("its shapes or attributes are not the usual ones")
	errFused = errors.New("the runtime may merge it with its neighbour, and round differently")
)

func only(elements []value) ([][]value, error) { return [][]value{elements}, nil }

func unchanged(s step) ([][]value, error) { return only(s.in[0]) }

func concat(s step) ([][]value, error) {
	if !s.isList(s.Output[0]) {
		return nil, errForm
	}
	return only(slices.Concat(s.in...))
}

// gather picks elements by constant indices, or looks a label up in a list of the classes 0, 1 and so on.
func gather(s step) ([][]value, error) {
	from, shape := s.in[0], s.model.TensorShape(s.Input[0])
	axis := len(shape) - 1
	if s.OpType == "Gather" {
		axis = (int(s.attribute("axis").GetI()) + len(shape)) % len(shape)
	}
	if shape[axis] != int64(len(from)) {
		return nil, errForm
	}
	if s.stored[s.Input[1]] == nil {
		for i, class := range from {
			if class != s.constant(float32(i)) {
				return nil, errForm
			}
		}
		if label := s.madeBy[s.Input[1]]; label == nil || label.OpType != "ArgMax" { // which gives no negative index
			return nil, errForm
		}
		return only(s.elements(s.Input[1]))
	}
	var places []int
	for _, index := range s.numbers(s.Input[1]) {
		places = append(places, (int(index)+len(from))%len(from))
	}
	return only(pick(from, places))
}

// cast has nothing to do between FLOAT and DOUBLE, since nothing computes in the second.
func cast(s step) ([][]value, error) {
	from, to := s.model.TensorType(s.Input[0]), s.model.TensorType(s.Output[0])
	switch {
	case to == from || to == onnx.DataType_FLOAT || to == onnx.DataType_DOUBLE || from == onnx.DataType_BOOL:
		return only(s.in[0])
	case to == onnx.DataType_INT64:
		return only(mapped(s.in[0], s.toInteger))
	}
	return nil, errForm
}

// at returns an element of a list that has either one for each place, or one for all.
func at[T any](list []T, place int) T { return list[place%len(list)] }

func pairwise(op laneOp) func(step) ([][]value, error) {
	return func(s step) ([][]value, error) {
		if !s.isList(s.Output[0]) {
			return nil, errForm
		}
		results := make([]value, s.count(s.Output[0]))
		for i := range results {
			var operands []value
			for _, in := range s.in {
				operands = append(operands, at(in, i))
			}
			results[i] = s.op(op, operands...)
		}
		return only(results)
	}
}

// scaling is pairwise for a product or a quotient. The runtime moves a single factor into a neighbouring MatMul,
// and has kernels of its own for x·sigmoid(x) and for (1/x)·y.
func scaling(op laneOp) func(step) ([][]value, error) {
	return func(s step) ([][]value, error) {
		if s.follows("Sigmoid", "Div") || (s.follows("MatMul") && min(len(s.in[0]), len(s.in[1])) == 1) {
			return nil, errFused
		}
		return pairwise(op)(s)
	}
}

func each(f func(*assembler, value) value) func(step) ([][]value, error) {
	return func(s step) ([][]value, error) {
		return only(mapped(s.in[0], func(x value) value { return f(s.assembler, x) }))
	}
}

func gemm(s step) ([][]value, error) {
	isOne := func(a *onnx.Attribute) bool { return a == nil || a.GetF() == 1 }
	if !s.isRow(s.Input[0]) || len(s.model.TensorShape(s.Input[1])) != 2 || s.attribute("transA").GetI() != 0 || !isOne(s.attribute("alpha")) || !isOne(s.attribute("beta")) {
		return nil, errForm
	}
	// The runtime makes a Gemm of a MatMul and an Add, and then adds the bias after the first sum and not the last.
	if s.OpType == "MatMul" && (len(s.in[0]) > packedInputs || s.isScaled()) {
		return nil, errFused
	}
	inputs, weights, given := len(s.in[0]), s.numbers(s.Input[1]), []float32{0}
	if len(s.Input) > 2 {
		given = s.numbers(s.Input[2])
	}
	if s.err != nil {
		return nil, nil
	}
	biases := make([]float32, s.count(s.Output[0]))
	for unit := range biases {
		biases[unit] = at(given, unit)
	}
	weight := func(input, unit int) float32 { return weights[input*len(biases)+unit] }
	if s.attribute("transB").GetI() != 0 {
		weight = func(input, unit int) float32 { return weights[unit*inputs+input] }
	}
	return only(s.dense(s.in[0], weight, biases))
}

// isScaled reports whether the node's first input is a product or a quotient with a single factor.
func (s step) isScaled() bool {
	return s.follows("Mul", "Div") && slices.ContainsFunc(s.madeBy[s.Input[0]].GetInput(), func(name string) bool { return s.count(name) == 1 })
}

func softmax(s step) ([][]value, error) {
	if !s.isRow(s.Input[0]) { // admission then allows one axis only
		return nil, errForm
	}
	return only(s.softmax(s.in[0]))
}

func argMax(s step) ([][]value, error) {
	if !s.isRow(s.Input[0]) || s.attribute("select_last_index").GetI() != 0 {
		return nil, errForm
	}
	return only([]value{s.argMax(s.in[0])})
}

func scaler(s step) ([][]value, error) {
	offsets, scales := s.attribute("offset").GetFloats(), s.attribute("scale").GetFloats()
	results := make([]value, len(s.in[0]))
	for i, x := range s.in[0] {
		results[i] = s.op(multiply, s.op(subtract, x, s.constant(at(offsets, i))), s.constant(at(scales, i)))
	}
	return only(results)
}

func imputer(s step) ([][]value, error) {
	missing, imputed := s.attribute("replaced_value_float").GetF(), s.attribute("imputed_value_floats").GetFloats()
	results := make([]value, len(s.in[0]))
	for i, x := range s.in[0] {
		if instead := s.constant(at(imputed, i)); math.IsNaN(float64(missing)) {
			results[i] = s.unlessNaN(x, x, instead)
		} else {
			results[i] = s.op(choose, s.op(equal, x, s.constant(missing)), instead, x)
		}
	}
	return only(results)
}

func oneHot(s step) ([][]value, error) {
	categories := s.attribute("cats_int64s").GetInts()
	if slices.Min(categories) < -maxExactInteger || slices.Max(categories) > maxExactInteger {
		return nil, errForm
	}
	var results []value
	for _, x := range mapped(s.in[0], s.toInteger) {
		for _, category := range categories {
			results = append(results, s.op(equal, x, s.constant(float32(category))))
		}
	}
	return only(results)
}

func normalizer(s step) ([][]value, error) {
	if string(s.attribute("norm").GetS()) != "L1" {
		return nil, errForm
	}
	total := s.fold(add, mapped(s.in[0], func(x value) value { return s.op(absolute, x) }))
	total = s.op(choose, s.op(equal, total, s.constant(0)), s.constant(1), total)
	return only(mapped(s.in[0], func(x value) value { return s.op(divide, x, total) }))
}

// linearClassifier gives every record what the runtime does in a batch of several. It rounds a lone record differently.
func linearClassifier(s step) ([][]value, error) {
	const (
		mostInputs = 128 // that the runtime always adds up in one go, since it does not pack these weights
		fewClasses = 4   // for which its softmax is the classical one
	)
	weights, biases, inputs := s.attribute("coefficients").GetFloats(), s.attribute("intercepts").GetFloats(), len(s.in[0])
	if len(biases) < 2 || inputs > mostInputs {
		return nil, errForm
	}
	scores := s.dense(s.in[0], func(input, unit int) float32 { return weights[unit*inputs+input] }, biases)
	label := s.argMax(scores)
	switch transform := string(s.attribute("post_transform").GetS()); {
	case transform == "LOGISTIC":
		scores = mapped(scores, s.sigmoid)
	case transform == "SOFTMAX" && len(scores) <= fewClasses:
		scores = s.classicalSoftmax(scores)
	case transform == "SOFTMAX":
		scores = s.softmax(scores)
	}
	return [][]value{{label}, scores}, nil
}

// treeEnsemble turns the sums of the trees into scores, and gives a classifier's label before them.
func treeEnsemble(s step) ([][]value, error) {
	e := s.Ensemble
	f, err := compileForest(e, s.compiler)
	if err != nil {
		return nil, err
	}
	s.uneven = s.uneven || !f.fitsCache()
	scores, base := s.emit(f.run, s.in[0], e.Width, f.cost()), e.Base
	if e.Single {
		return s.singleSum(scores[0]), nil
	}
	if e.Width == 1 && len(base) == 0 {
		base = []float32{0} // which the runtime adds, and so turns a mean of -0 into 0
	}
	for i := range scores {
		if e.Average {
			scores[i] = s.op(divide, scores[i], s.constant(float32(len(e.Trees))))
		}
		if len(base) > 0 {
			scores[i] = s.op(add, scores[i], s.constant(base[i]))
		}
	}
	label := s.argMax(scores)
	if e.Width == 2 { // only the second sum counts
		label = s.op(greater, scores[1], s.constant(0))
	}
	switch {
	case e.Width == 1: // the runtime ignores the transform
	case e.Transform == "LOGISTIC":
		scores = mapped(scores, s.classicalSigmoid)
	case e.Transform == "SOFTMAX":
		scores = s.classicalSoftmax(scores)
	}
	if e.Classifier {
		return [][]value{{label}, scores}, nil
	}
	return only(scores)
}

// singleSum reads the one sum of a classifier with two classes as a probability, or as a margin.
func (s step) singleSum(sum value) [][]value {
	e, limit := s.Ensemble, float32(0.5)
	if len(e.Base) > 0 {
		sum = s.op(add, sum, s.constant(e.Base[0]))
	}
	scores := []value{s.op(subtract, s.constant(1), sum), sum}
	if e.Negative {
		limit, scores[0] = 0, s.negative(sum)
	}
	if e.Transform == "LOGISTIC" {
		scores = mapped([]value{s.negative(sum), sum}, s.classicalSigmoid)
	}
	return [][]value{{s.op(greater, sum, s.constant(limit))}, scores}
}
