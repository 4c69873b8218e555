package model

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tallyboard/tallyboard/internal/onnx"
)

// An operator is an entry of the allowlist.
type operator struct {
	// rule checks a node and returns its result. It must refuse whatever could
	// fail at run time, since one record's failure would fail its whole batch.
	rule   func(*node) (value, error)
	inputs arity
	types  types       // of the first input
	rate   picoseconds // for each element
	since  int64       // the first opset that has it, if that is after minOpset

	takesShape bool // its last input is a shape, and so may hold the size of the batch
	classifier bool // it gives a label, and then the scores that rule returns
}

type arity struct{ least, most int }

var (
	one      = arity{1, 1}
	two      = arity{2, 2}
	variadic = arity{1, maxOperands}
)

// operators is the allowlist, by domain and name. docs/models.md repeats it.
var operators = map[string]map[string]operator{
	"": {
		"Abs":         {rule: unary(), inputs: one, types: numbers, rate: arithmetic},
		"Ceil":        {rule: unary(), inputs: one, types: reals, rate: comparing},
		"Elu":         {rule: unary("alpha"), inputs: one, types: singles, rate: transcendental},
		"Erf":         {rule: unary(), inputs: one, types: singles, rate: vectorised},
		"Exp":         {rule: unary(), inputs: one, types: reals, rate: vectorised},
		"Floor":       {rule: unary(), inputs: one, types: reals, rate: comparing},
		"HardSigmoid": {rule: unary("alpha", "beta"), inputs: one, types: singles, rate: arithmetic},
		"HardSwish":   {rule: unary(), inputs: one, types: singles, rate: comparing, since: 14},
		"LeakyRelu":   {rule: unary("alpha"), inputs: one, types: singles, rate: comparing},
		"Log":         {rule: unary(), inputs: one, types: reals, rate: vectorised},
		"Neg":         {rule: unary(), inputs: one, types: numbers, rate: arithmetic},
		"Not":         {rule: unary(), inputs: one, types: booleans, rate: comparing},
		"Reciprocal":  {rule: unary(), inputs: one, types: reals, rate: arithmetic},
		"Relu":        {rule: unary(), inputs: one, types: reals, rate: arithmetic},
		"Round":       {rule: unary(), inputs: one, types: reals, rate: transcendental, since: 11},
		"Selu":        {rule: unary("alpha", "gamma"), inputs: one, types: singles, rate: transcendental},
		"Sigmoid":     {rule: unary(), inputs: one, types: reals, rate: vectorised},
		"Sign":        {rule: unary(), inputs: one, types: numbers, rate: comparing},
		"Softplus":    {rule: unary(), inputs: one, types: singles, rate: transcendental},
		"Sqrt":        {rule: unary(), inputs: one, types: reals, rate: vectorised},
		"Tanh":        {rule: unary(), inputs: one, types: reals, rate: vectorised},
		"Gelu":        {rule: gelu, inputs: one, types: singles, rate: vectorised, since: 20},
		"IsNaN":       {rule: isNaN, inputs: one, types: reals, rate: comparing},
		"Clip":        {rule: clip, inputs: arity{1, 3}, types: reals, rate: arithmetic},
		"Cast":        {rule: cast, inputs: one, types: anyType, rate: arithmetic},

		"Add":            {rule: foldable(addIntegers), inputs: two, types: numbers, rate: arithmetic},
		"Sub":            {rule: foldable(subtractIntegers), inputs: two, types: numbers, rate: arithmetic},
		"Mul":            {rule: foldable(multiplyIntegers), inputs: two, types: numbers, rate: arithmetic},
		"Div":            {rule: divide, inputs: two, types: numbers, rate: arithmetic},
		"Pow":            {rule: elementwise, inputs: two, types: reals, rate: transcendental},
		"PRelu":          {rule: pRelu, inputs: two, types: singles, rate: comparing},
		"Max":            {rule: elementwise, inputs: variadic, types: reals, rate: comparing},
		"Mean":           {rule: elementwise, inputs: variadic, types: singles, rate: arithmetic},
		"Min":            {rule: elementwise, inputs: variadic, types: reals, rate: comparing},
		"Sum":            {rule: elementwise, inputs: variadic, types: reals, rate: arithmetic},
		"And":            {rule: elementwise, inputs: two, types: booleans, rate: comparing},
		"Or":             {rule: elementwise, inputs: two, types: booleans, rate: comparing},
		"Equal":          {rule: equal, inputs: two, types: anyType, rate: comparing},
		"Greater":        {rule: compare, inputs: two, types: numbers, rate: comparing},
		"GreaterOrEqual": {rule: compare, inputs: two, types: numbers, rate: comparing, since: 12},
		"Less":           {rule: compare, inputs: two, types: numbers, rate: comparing},
		"LessOrEqual":    {rule: compare, inputs: two, types: numbers, rate: comparing, since: 12},
		"Where":          {rule: where, inputs: arity{3, 3}, types: booleans, rate: comparing},

		"ArgMax":          {rule: argMax, inputs: one, types: numbers, rate: comparing},
		"LogSoftmax":      {rule: softmax, inputs: one, types: reals, rate: 2 * vectorised},
		"Softmax":         {rule: softmax, inputs: one, types: reals, rate: 2 * vectorised},
		"ReduceL1":        {rule: reduce(18), inputs: arity{1, 2}, types: reals, rate: comparing},
		"ReduceL2":        {rule: reduce(18), inputs: arity{1, 2}, types: reals, rate: comparing},
		"ReduceLogSumExp": {rule: reduce(18), inputs: arity{1, 2}, types: reals, rate: transcendental},
		"ReduceMax":       {rule: reduce(18), inputs: arity{1, 2}, types: reals, rate: comparing},
		"ReduceMean":      {rule: reduce(18), inputs: arity{1, 2}, types: reals, rate: comparing},
		"ReduceMin":       {rule: reduce(18), inputs: arity{1, 2}, types: reals, rate: comparing},
		"ReduceSum":       {rule: reduce(13), inputs: arity{1, 2}, types: numbers, rate: comparing},
		"ReduceSumSquare": {rule: reduce(18), inputs: arity{1, 2}, types: reals, rate: comparing},

		"Gemm":               {rule: gemm, inputs: arity{2, 3}, types: reals, rate: copying},
		"MatMul":             {rule: matMul, inputs: two, types: reals, rate: copying},
		"Conv":               {rule: conv, inputs: arity{2, 3}, types: singles, rate: copying},
		"AveragePool":        {rule: averagePool, inputs: one, types: singles, rate: copying},
		"MaxPool":            {rule: maxPool, inputs: one, types: singles, rate: copying},
		"GlobalAveragePool":  {rule: globalPool, inputs: one, types: singles, rate: arithmetic},
		"GlobalMaxPool":      {rule: globalPool, inputs: one, types: singles, rate: arithmetic},
		"BatchNormalization": {rule: batchNorm, inputs: arity{5, 5}, types: reals, rate: arithmetic},
		"LayerNormalization": {rule: layerNorm, inputs: arity{2, 3}, types: singles, rate: 2 * vectorised, since: 17},

		"Constant":        {rule: constantNode},
		"ConstantOfShape": {rule: constantOfShape, inputs: one, types: integers, rate: copying, takesShape: true},
		"Shape":           {rule: shapeOf, inputs: one, types: anyType},
		"Identity":        {rule: identity, inputs: one, types: anyType, rate: copying},
		"Flatten":         {rule: flatten, inputs: one, types: anyType, rate: copying},
		"Reshape":         {rule: reshape, inputs: two, types: anyType, rate: copying, takesShape: true},
		"Squeeze":         {rule: squeeze, inputs: arity{1, 2}, types: anyType, rate: copying},
		"Unsqueeze":       {rule: unsqueeze, inputs: arity{1, 2}, types: anyType, rate: copying},
		"Transpose":       {rule: transpose, inputs: one, types: anyType, rate: comparing},
		"Concat":          {rule: concat, inputs: variadic, types: anyType, rate: copying},
		"Gather":          {rule: gather, inputs: two, types: anyType, rate: comparing},
		"Slice":           {rule: slice, inputs: arity{1, 5}, types: anyType, rate: arithmetic},
	},
	onnx.DomainML: {
		"ArrayFeatureExtractor":  {rule: extractFeatures, inputs: two, types: numbers, rate: comparing},
		"Imputer":                {rule: imputer, inputs: one, types: singles, rate: 2 * comparing},
		"Normalizer":             {rule: normalizer, inputs: one, types: numbers, rate: 2 * comparing},
		"OneHotEncoder":          {rule: oneHot, inputs: one, types: types{f32, f64, i64}, rate: comparing},
		"Scaler":                 {rule: scaler, inputs: one, types: numbers, rate: 2 * comparing},
		"LinearClassifier":       {rule: linearClassifier, inputs: one, types: numbers, rate: arithmetic, classifier: true},
		"LinearRegressor":        {rule: linearRegressor, inputs: one, types: singles, rate: arithmetic},
		"TreeEnsembleClassifier": {rule: treeClassifier, inputs: one, types: numbers, rate: copying, classifier: true},
		"TreeEnsembleRegressor":  {rule: treeRegressor, inputs: one, types: singles, rate: copying},
		"ZipMap":                 {rule: zipMap, inputs: one, types: reals},
	},
}

// lookUp finds an operator. An opset of zero means that the model imports none
// for the domain.
func lookUp(domain, name string, opset int64) (operator, error) {
	op, ok := operators[domain][name]
	switch {
	case operators[domain] == nil:
		return op, fmt.Errorf("operators of the domain %.60q are not allowed; export with standard operators only", domain)
	case !ok:
		return op, forbidden(name)
	case opset == 0:
		return op, errors.New("the model imports no opset for its domain; export the model again")
	case opset < op.since:
		return op, fmt.Errorf("it needs opset %d or later; export with a newer opset", op.since)
	}
	return op, nil
}

func forbidden(name string) error {
	switch {
	case name == "If" || name == "Loop" || name == "Scan" || name == "SequenceMap":
		return errors.New("control flow is not allowed; unroll loops, and use Where for choices")
	case name == "NonZero" || name == "Unique" || name == "Compress" || name == "NonMaxSuppression":
		return errors.New("the operator is not allowed: no shape may depend on data; use a mask instead")
	case strings.HasPrefix(name, "Random") || name == "Bernoulli" || name == "Multinomial" || name == "Dropout":
		return errors.New("random operators are not allowed; export the model in evaluation mode")
	}
	return errors.New("the operator is not allowed; docs/models.md lists those that are")
}
