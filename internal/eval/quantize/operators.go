package quantize

import (
	"errors"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// An operator says what a node makes of rows, and of constants if it may be given only those.
type operator struct {
	inputs   int // how many are read; any further ones only give shapes
	row      func(step) ([]element, error)
	constant func(step) ([]float64, error)
}

var operators = map[string]operator{
	"Constant":  {constant: storedConstant},
	"Identity":  {1, sameRow, sameConstant},
	"Flatten":   {1, sameRow, sameConstant},
	"Reshape":   {1, sameRow, sameConstant},
	"Squeeze":   {1, sameRow, sameConstant},
	"Unsqueeze": {1, sameRow, sameConstant},
	"Transpose": {1, sameRow, transpose},
	"Cast":      {1, castRow, castConstant},
	"Imputer":   {1, imputer, nil},

	"Concat":                {math.MaxInt, concat, nil},
	"Gather":                {2, gather, nil},
	"ArrayFeatureExtractor": {2, pick, nil},

	"Add":                {2, pairwise(add), nil},
	"Sub":                {2, pairwise(subtract), nil},
	"Mul":                {2, pairwise(multiply), nil},
	"Div":                {2, pairwise(divide), nil},
	"Neg":                {1, negate, nil},
	"Scaler":             {1, scaler, nil},
	"BatchNormalization": {5, batchNorm, nil},
	"MatMul":             {2, gemm, nil},
	"Gemm":               {3, gemm, nil},
	"LinearRegressor":    {1, linearScores, nil},
	"LinearClassifier":   {1, linearClassifier, nil},
	"Relu":               {1, relu, nil},
	"Clip":               {3, clip, nil},

	"TreeEnsembleClassifier": {1, treeClassifier, nil},
	"TreeEnsembleRegressor":  {1, treeRegressor, nil},

	"Sigmoid":    {1, logistic, nil},
	"Softmax":    {1, softmax, nil},
	"LogSoftmax": {1, softmax, nil},
	"Normalizer": {1, normalizer, nil},
	"ArgMax":     {1, argMax, nil},
	"Greater":    {2, pairwise(greater), nil},
}

func sameRow(s step) ([]element, error)      { return s.in[0].row, nil }
func sameConstant(s step) ([]float64, error) { return s.in[0].constant, nil }

func storedConstant(s step) ([]float64, error) {
	switch a := s.Attribute[0]; a.Type {
	case onnx.Attribute_TENSOR:
		return a.T.Numbers(), nil
	case onnx.Attribute_FLOAT:
		return []float64{float64(a.GetF())}, nil
	case onnx.Attribute_INT:
		return []float64{float64(a.GetI())}, nil
	default:
		return append(onnx.NewTensor(a.Floats).Numbers(), onnx.NewTensor(a.Ints).Numbers()...), nil
	}
}

func transpose(s step) ([]float64, error) {
	in := s.in[0]
	if len(in.shape) != 2 {
		return nil, errors.New("it transposes something other than a matrix")
	}
	if slices.Equal(s.attribute("perm").GetInts(), []int64{0, 1}) {
		return in.constant, nil
	}
	return transposed(in.constant, int(in.shape[0])), nil
}

func transposed(matrix []float64, rows int) []float64 {
	out, columns := make([]float64, len(matrix)), len(matrix)/rows
	for i, x := range matrix {
		out[i%columns*rows+i/columns] = x
	}
	return out
}

var errRounds = errors.New("it turns numbers into integers or truth values")

func (s step) castsTo(types ...onnx.DataType) bool {
	return slices.Contains(types, onnx.DataType(s.attribute("to").GetI()))
}

func castRow(s step) ([]element, error) {
	row := s.in[0].row
	isNumber := func(e element) bool { return e.kind != class }
	if s.castsTo(onnx.DataType_BOOL) || s.castsTo(onnx.DataType_INT32, onnx.DataType_INT64) && slices.ContainsFunc(row, isNumber) {
		return nil, errRounds
	}
	return row, nil
}

func castConstant(s step) ([]float64, error) {
	if !s.castsTo(onnx.DataType_FLOAT, onnx.DataType_DOUBLE) {
		return nil, errRounds
	}
	return s.in[0].constant, nil
}

// imputer has nothing to do, since a record has no missing values.
func imputer(s step) ([]element, error) {
	if !math.IsNaN(s.float("replaced_value_float", 0)) {
		return nil, errors.New("it replaces a value other than NaN")
	}
	return sameRow(s)
}

func concat(s step) (row []element, err error) {
	if err := s.onLastAxis(0); err != nil {
		return nil, err
	}
	for _, in := range s.in {
		row = append(row, in.row...)
	}
	return row, nil
}

func gather(s step) ([]element, error) {
	if s.in[0].row != nil && s.onLastAxis(0) != nil {
		return nil, errShape
	}
	return pick(s)
}

// pick takes columns by constant indices, or looks a label up in the list of classes.
func pick(s step) (row []element, err error) {
	from, indices := s.in[0], s.in[1]
	if from.row == nil {
		for i, label := range from.constant {
			if label != float64(i) || len(from.shape) != 1 {
				return nil, errors.New("it numbers its classes other than 0, 1 and so on")
			}
		}
		return indices.row, s.spend(len(from.constant))
	}
	for _, index := range indices.constant {
		row = append(row, from.row[(int(index)+len(from.row))%len(from.row)])
	}
	return row, nil
}
