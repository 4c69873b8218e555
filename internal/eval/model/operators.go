package model

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// An operator is an entry of the allowlist.
type operator struct {
	// rule checks a node and returns its result. It must refuse whatever could
	// fail at run time, since one record's failure would fail its whole batch.
	rule   func(*node) (value, error)
	inputs arity
	types  types // of the first input
	rate   rate  // over its largest tensor
	since  int64 // the first opset that has it, if that is after minOpset

	takesShape bool // its last input is a shape, and so may hold the size of the batch
	classifier bool // it gives a label, and then the scores that rule returns
}

type arity struct{ least, most int }

var (
	one      = arity{1, 1}
	two      = arity{2, 2}
	variadic = arity{1, maxOperands}
)

// operators is the allowlist, by domain and name. docs/reference/models.md repeats it.
//
// The types are those that the runtime has sound kernels for. In DOUBLE it fails
// to load a Clip after a Relu, and its LogSoftmax of a NaN depends on the batch.
var operators = map[string]map[string]operator{
	"": {
		"Abs":         {rule: unary(), inputs: one, types: numbers, rate: simple},
		"Ceil":        {rule: unary(), inputs: one, types: reals, rate: simple},
		"Elu":         {rule: unary("alpha"), inputs: one, types: singles, rate: exponential},
		"Erf":         {rule: unary(), inputs: one, types: singles, rate: smooth},
		"Exp":         {rule: unary(), inputs: one, types: reals, rate: smooth},
		"Floor":       {rule: unary(), inputs: one, types: reals, rate: simple},
		"HardSigmoid": {rule: unary("alpha", "beta"), inputs: one, types: singles, rate: simple},
		"HardSwish":   {rule: unary(), inputs: one, types: singles, rate: smooth, since: 14},
		"LeakyRelu":   {rule: unary("alpha"), inputs: one, types: singles, rate: simple},
		"Log":         {rule: unary(), inputs: one, types: reals, rate: exponential},
		"Neg":         {rule: unary(), inputs: one, types: numbers, rate: simple},
		"Not":         {rule: unary(), inputs: one, types: booleans, rate: simple},
		"Reciprocal":  {rule: unary(), inputs: one, types: reals, rate: simple},
		"Relu":        {rule: unary(), inputs: one, types: reals, rate: simple},
		"Round":       {rule: unary(), inputs: one, types: reals, rate: simple, since: 11},
		"Selu":        {rule: unary("alpha", "gamma"), inputs: one, types: singles, rate: exponential},
		"Sigmoid":     {rule: unary(), inputs: one, types: reals, rate: smooth},
		"Sign":        {rule: unary(), inputs: one, types: numbers, rate: smooth},
		"Softplus":    {rule: unary(), inputs: one, types: singles, rate: slow},
		"Sqrt":        {rule: unary(), inputs: one, types: reals, rate: smooth},
		"Tanh":        {rule: unary(), inputs: one, types: reals, rate: smooth},
		"Gelu":        {rule: gelu, inputs: one, types: singles, rate: smooth, since: 20},
		"IsNaN":       {rule: isNaN, inputs: one, types: reals, rate: simple},
		"IsInf":       {rule: isInf, inputs: one, types: reals, rate: branching, since: 10},
		"Clip":        {rule: clip, inputs: arity{1, 3}, types: singles, rate: simple},
		"Cast":        {rule: cast, inputs: one, types: anyType, rate: simple},

		"Add":            {rule: foldable(addIntegers), inputs: two, types: numbers, rate: pairing},
		"Sub":            {rule: foldable(subtractIntegers), inputs: two, types: numbers, rate: pairing},
		"Mul":            {rule: foldable(multiplyIntegers), inputs: two, types: numbers, rate: pairing},
		"Div":            {rule: divide, inputs: two, types: numbers, rate: pairing},
		"Pow":            {rule: elementwise, inputs: two, types: reals, rate: slow},
		"PRelu":          {rule: pRelu, inputs: two, types: singles, rate: scattering},
		"Max":            {rule: elementwise, inputs: variadic, types: reals, rate: pairing},
		"Mean":           {rule: elementwise, inputs: variadic, types: singles, rate: pairing},
		"Min":            {rule: elementwise, inputs: variadic, types: reals, rate: pairing},
		"Sum":            {rule: elementwise, inputs: variadic, types: reals, rate: pairing},
		"And":            {rule: elementwise, inputs: two, types: booleans, rate: pairing},
		"Or":             {rule: elementwise, inputs: two, types: booleans, rate: pairing},
		"Equal":          {rule: equal, inputs: two, types: anyType, rate: pairing},
		"Greater":        {rule: compare, inputs: two, types: numbers, rate: pairing},
		"GreaterOrEqual": {rule: compare, inputs: two, types: numbers, rate: pairing, since: 12},
		"Less":           {rule: compare, inputs: two, types: numbers, rate: pairing},
		"LessOrEqual":    {rule: compare, inputs: two, types: numbers, rate: pairing, since: 12},
		"Where":          {rule: where, inputs: arity{3, 3}, types: booleans, rate: scattering},

		"ArgMax":          {rule: argMax, inputs: one, types: numbers, rate: scanning},
		"LogSoftmax":      {rule: softmax, inputs: one, types: singles, rate: normalising},
		"Softmax":         {rule: softmax, inputs: one, types: reals, rate: normalising},
		"ReduceL1":        {rule: norm, inputs: arity{1, 2}, types: reals, rate: scanning},
		"ReduceL2":        {rule: norm, inputs: arity{1, 2}, types: reals, rate: scanning},
		"ReduceLogSumExp": {rule: reduce(18), inputs: arity{1, 2}, types: reals, rate: slow},
		"ReduceMax":       {rule: reduce(18), inputs: arity{1, 2}, types: reals, rate: scanning},
		"ReduceMean":      {rule: addUp(18), inputs: arity{1, 2}, types: reals, rate: scanning},
		"ReduceMin":       {rule: reduce(18), inputs: arity{1, 2}, types: reals, rate: scanning},
		"ReduceSum":       {rule: addUp(13), inputs: arity{1, 2}, types: numbers, rate: scanning},
		"ReduceSumSquare": {rule: norm, inputs: arity{1, 2}, types: reals, rate: scanning},

		"Gemm":               {rule: gemm, inputs: arity{2, 3}, types: reals, rate: copying},
		"MatMul":             {rule: matMul, inputs: two, types: reals, rate: copying},
		"Conv":               {rule: conv, inputs: arity{2, 3}, types: singles, rate: copying},
		"AveragePool":        {rule: averagePool, inputs: one, types: singles, rate: copying},
		"MaxPool":            {rule: maxPool, inputs: one, types: singles, rate: copying},
		"GlobalAveragePool":  {rule: globalPool, inputs: one, types: singles, rate: pairing},
		"GlobalMaxPool":      {rule: globalPool, inputs: one, types: singles, rate: pairing},
		"BatchNormalization": {rule: batchNorm, inputs: arity{5, 5}, types: reals, rate: pairing},
		"LayerNormalization": {rule: layerNorm, inputs: arity{2, 3}, types: singles, rate: normalising, since: 17},

		"Constant":        {rule: constantNode},
		"ConstantOfShape": {rule: constantOfShape, inputs: one, types: integers, rate: copying, takesShape: true},
		"Shape":           {rule: shapeOf, inputs: one, types: anyType},
		"Identity":        {rule: identity, inputs: one, types: anyType, rate: copying},
		"Flatten":         {rule: flatten, inputs: one, types: anyType, rate: copying},
		"Reshape":         {rule: reshape, inputs: two, types: anyType, rate: copying, takesShape: true},
		"Squeeze":         {rule: squeeze, inputs: arity{1, 2}, types: anyType, rate: copying},
		"Unsqueeze":       {rule: unsqueeze, inputs: arity{1, 2}, types: anyType, rate: copying},
		"Transpose":       {rule: transpose, inputs: one, types: anyType, rate: scattering},
		"Concat":          {rule: concat, inputs: variadic, types: anyType, rate: pairing},
		"Gather":          {rule: gather, inputs: two, types: anyType, rate: scattering},
		"Expand":          {rule: expand, inputs: two, types: anyType, rate: repeating, takesShape: true},
		"Tile":            {rule: tile, inputs: two, types: anyType, rate: repeating},
		"Pad":             {rule: pad, inputs: arity{2, 4}, types: reals, rate: padding, since: 11},
		"Slice":           {rule: slice, inputs: arity{1, 5}, types: anyType, rate: scanning},
	},
	onnx.DomainML: {
		"ArrayFeatureExtractor":  {rule: extractFeatures, inputs: two, types: numbers, rate: scanning},
		"Imputer":                {rule: imputer, inputs: one, types: singles, rate: branching},
		"LabelEncoder":           {rule: labelEncoder, inputs: one, types: singles, rate: hashing, since: 2},
		"Normalizer":             {rule: normalizer, inputs: one, types: numbers, rate: scanning},
		"OneHotEncoder":          {rule: oneHot, inputs: one, types: types{f32, f64, i64}, rate: simple},
		"Scaler":                 {rule: scaler, inputs: one, types: numbers, rate: branching},
		"LinearClassifier":       {rule: linearClassifier, inputs: one, types: numbers, rate: simple, classifier: true},
		"LinearRegressor":        {rule: linearRegressor, inputs: one, types: singles, rate: simple},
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
	case name == "Erfc":
		return errors.New("it is TensorFlow's, and no ONNX runtime has it; use keras.activations.gelu with approximate=True, or export from the PyTorch backend")
	case strings.HasPrefix(name, "Random") || name == "Bernoulli" || name == "Multinomial" || name == "Dropout":
		return errors.New("random operators are not allowed; export the model in evaluation mode")
	}
	return errors.New("the operator is not allowed; docs/reference/models.md lists those that are")
}
