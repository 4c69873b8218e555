package quantize

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/ensemble"
	"github.com/tallyboard/tallyboard/internal/eval/model"
)

// An operator says what a node makes of a record's elements, and of constants if it may be given only those.
type operator struct {
	inputs   int // how many are read; any further ones only give shapes
	elements func(step) []element
	constant func(step) []float64
}

// inputsRead returns the inputs of a node whose numbers its rule needs.
func inputsRead(n model.Node) []string {
	inputs := n.Input[:min(operators[n.OpType].inputs, len(n.Input))]
	if n.OpType == "Pad" { // its sizes come before its filling
		return slices.Concat(inputs[:1], inputs[2:])
	}
	return inputs
}

const all = math.MaxInt

// operators are those that the rule follows. docs/reference/models.md repeats the list.
var operators = map[string]operator{
	"Constant":              {constant: storedConstant},
	"Identity":              moving(1, inOrder),
	"Flatten":               moving(1, inOrder),
	"Reshape":               moving(1, inOrder),
	"Squeeze":               moving(1, inOrder),
	"Unsqueeze":             moving(1, inOrder),
	"Transpose":             moving(1, transposed),
	"Slice":                 moving(5, sliced),
	"Gather":                picking(func(s step) int { return s.axis(0) }),
	"ArrayFeatureExtractor": picking(func(s step) int { return len(s.in[0].shape) - 1 }),
	"Concat":                {all, concat, nil},
	"ConstantOfShape":       {0, filled, filledConstant},
	"Expand":                {1, expanded, expandedConstant},
	"Tile":                  moving(1, tiled),
	"Pad":                   {3, padded, nil},
	"Cast":                  {1, cast, castConstant},

	"Add":                {2, pairwise(add), nil},
	"Sum":                {all, pairwise(add), nil},
	"Sub":                {2, pairwise(subtract), nil},
	"Mul":                {2, pairwise(multiply), nil},
	"Div":                {2, pairwise(divide), nil},
	"Pow":                {2, pairwise(power), nil},
	"Neg":                {1, negate, nil},
	"Scaler":             {1, scaler, nil},
	"Imputer":            {1, imputer, nil},
	"LabelEncoder":       {1, labelEncoder, nil},
	"BatchNormalization": {5, batchNorm, nil},
	"MatMul":             {2, gemm, nil},
	"Gemm":               {3, gemm, nil},
	"LinearRegressor":    {1, linearRegressor, nil},
	"LinearClassifier":   {1, linearClassifier, nil},

	"Conv":              {3, conv, nil},
	"AveragePool":       {1, pool(mean), nil},
	"MaxPool":           {1, pool(maximum), nil},
	"GlobalAveragePool": {1, reduce(mean), nil},
	"GlobalMaxPool":     {1, reduce(maximum), nil},
	"ReduceMax":         {2, reduce(maximum), nil},
	"ReduceMean":        {2, reduce(mean), nil},
	"ReduceProd":        {2, reduceProd, nil},
	"ReduceSum":         {2, reduce(total), nil},

	"Relu":      {1, relu, nil},
	"LeakyRelu": {1, leakyRelu, nil},
	"PRelu":     {2, pairwise(pRelu), nil},
	"Abs":       {1, absolute, nil},
	"Clip":      {3, clip, nil},
	"Sigmoid":   {1, logistic, nil},
	"Tanh":      {1, tanh, nil},
	"Gelu":      {1, gelu, nil},
	"Exp":       {1, exponentials, nil},
	"Log":       {1, applying(logarithm), nil},
	"Sqrt":      {1, applying(squareRoot), nil},
	"Erf":       {1, errorFunction, nil},

	"Greater":        {2, pairwise(compare(ensemble.Above)), nil},
	"GreaterOrEqual": {2, pairwise(compare(ensemble.AtLeast)), nil},
	"Less":           {2, pairwise(compare(ensemble.Below)), nil},
	"LessOrEqual":    {2, pairwise(compare(ensemble.AtMost)), nil},
	"Equal":          {2, pairwise(compare(ensemble.Equal)), nil},
	"IsNaN":          {1, isNaN, nil},
	"IsInf":          {1, isInf, nil},
	"Not":            {1, not, nil},
	"Or":             {2, pairwise(atLeast(1)), nil},
	"And":            {2, pairwise(atLeast(2)), nil},
	"Where":          {3, where, nil},
	"OneHotEncoder":  {1, oneHot, nil},

	ensemble.ClassifierOp: {1, treeClassifier, nil},
	ensemble.RegressorOp:  {1, treeRegressor, nil},

	"Softmax":    {1, softmax, nil},
	"LogSoftmax": {1, softmax, nil},
	"Normalizer": {1, normalizer, nil},
	"ArgMax":     {1, argMax, nil},
}
