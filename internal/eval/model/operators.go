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
	// fail on some records only, since those would take less time than the others.
	rule   func(*node) (value, error)
	inputs arity
	types  types // of the first input
	rate   rate  // over its largest tensor
	since  int64 // the first opset that has it, if that is after minOpset

	stacking   stacking
	takesEmpty bool // an input may be an empty list
	picks      bool // it reads only part of its first input, so the rate is over its result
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
// The types are those that the runtime has sound kernels for. In DOUBLE its LogSoftmax of a NaN depends on the other rows.
var operators = map[string]map[string]operator{
	"": {
		"Abs":         {rule: unary(), inputs: one, types: numbers, rate: simple, stacking: byElement},
		"Ceil":        {rule: unary(), inputs: one, types: reals, rate: simple, stacking: byElement},
		"Celu":        {rule: unary("alpha"), inputs: one, types: singles, rate: exponential, since: 12},
		"Cos":         {rule: unary(), inputs: one, types: singles, rate: circular},
		"Elu":         {rule: unary("alpha"), inputs: one, types: singles, rate: exponential, stacking: byElement},
		"Erf":         {rule: unary(), inputs: one, types: singles, rate: smooth, stacking: byElement},
		"Exp":         {rule: unary(), inputs: one, types: reals, rate: smooth, stacking: byElement},
		"Floor":       {rule: unary(), inputs: one, types: reals, rate: simple, stacking: byElement},
		"HardSigmoid": {rule: unary("alpha", "beta"), inputs: one, types: singles, rate: simple, stacking: byElement},
		"HardSwish":   {rule: unary(), inputs: one, types: singles, rate: smooth, since: 14, stacking: byElement},
		"LeakyRelu":   {rule: unary("alpha"), inputs: one, types: singles, rate: simple, stacking: byElement},
		"Log":         {rule: unary(), inputs: one, types: reals, rate: exponential, stacking: byElement},
		"Mish":        {rule: unary(), inputs: one, types: singles, rate: slow, since: 18},
		"Neg":         {rule: unary(), inputs: one, types: numbers, rate: simple, stacking: byElement},
		"Not":         {rule: unary(), inputs: one, types: booleans, rate: simple, stacking: byElement},
		"Reciprocal":  {rule: unary(), inputs: one, types: reals, rate: simple, stacking: byElement},
		"Relu":        {rule: unary(), inputs: one, types: reals, rate: simple, stacking: byElement},
		"Round":       {rule: unary(), inputs: one, types: reals, rate: simple, since: 11, stacking: byElement},
		"Selu":        {rule: unary("alpha", "gamma"), inputs: one, types: singles, rate: exponential, stacking: byElement},
		"Sigmoid":     {rule: unary(), inputs: one, types: reals, rate: smooth, stacking: byElement},
		"Sign":        {rule: unary(), inputs: one, types: numbers, rate: scattering, stacking: byElement},
		"Sin":         {rule: unary(), inputs: one, types: singles, rate: circular},
		"Softplus":    {rule: unary(), inputs: one, types: singles, rate: slow, stacking: byElement},
		"Softsign":    {rule: unary(), inputs: one, types: singles, rate: smooth},
		"Sqrt":        {rule: unary(), inputs: one, types: reals, rate: smooth, stacking: byElement},
		"Tanh":        {rule: unary(), inputs: one, types: reals, rate: smooth, stacking: byElement},
		"Gelu":        {rule: gelu, inputs: one, types: singles, rate: smooth, since: 20, stacking: byElement},
		"IsNaN":       {rule: isNaN, inputs: one, types: reals, rate: simple, stacking: byElement},
		"IsInf":       {rule: isInf, inputs: one, types: reals, rate: branching, since: 10, stacking: byElement},
		"Clip":        {rule: clip, inputs: arity{1, 3}, types: numbers, rate: simple, stacking: byElement},
		"Cast":        {rule: cast, inputs: one, types: anyType, rate: simple, takesEmpty: true, stacking: byElement},
		"CastLike":    {rule: castLike, inputs: two, types: anyType, rate: simple, since: 15},
		"Dropout":     {rule: dropout, inputs: arity{1, 3}, types: singles, rate: copying},

		"Add":            {rule: elementwise, inputs: two, types: numbers, rate: pairing, stacking: byElement},
		"Sub":            {rule: elementwise, inputs: two, types: numbers, rate: pairing, stacking: byElement},
		"Mul":            {rule: elementwise, inputs: two, types: numbers, rate: pairing, stacking: byElement},
		"Div":            {rule: divide, inputs: two, types: numbers, rate: pairing, stacking: byElement},
		"Mod":            {rule: modulo, inputs: two, types: numbers, rate: hashing, since: 10},
		"Pow":            {rule: power, inputs: two, types: reals, rate: slow, stacking: byElement},
		"PRelu":          {rule: pRelu, inputs: two, types: singles, rate: scattering, stacking: byElement},
		"Max":            {rule: extreme, inputs: variadic, types: numbers, rate: choosing, stacking: byElement},
		"Mean":           {rule: elementwise, inputs: variadic, types: singles, rate: pairing, stacking: byElement},
		"Min":            {rule: extreme, inputs: variadic, types: numbers, rate: choosing, stacking: byElement},
		"Sum":            {rule: elementwise, inputs: variadic, types: reals, rate: pairing, stacking: byElement},
		"And":            {rule: elementwise, inputs: two, types: booleans, rate: pairing, stacking: byElement},
		"Or":             {rule: elementwise, inputs: two, types: booleans, rate: pairing, stacking: byElement},
		"Xor":            {rule: elementwise, inputs: two, types: booleans, rate: pairing},
		"Equal":          {rule: equal, inputs: two, types: anyType, rate: pairing, stacking: byElement},
		"Greater":        {rule: compare, inputs: two, types: numbers, rate: pairing, stacking: byElement},
		"GreaterOrEqual": {rule: compare, inputs: two, types: numbers, rate: pairing, since: 12, stacking: byElement},
		"Less":           {rule: compare, inputs: two, types: numbers, rate: pairing, stacking: byElement},
		"LessOrEqual":    {rule: compare, inputs: two, types: numbers, rate: pairing, since: 12, stacking: byElement},
		"Where":          {rule: where, inputs: arity{3, 3}, types: booleans, rate: scattering, stacking: byElement},

		"ArgMax":          {rule: argMax, inputs: one, types: numbers, rate: scanning, stacking: byRow},
		"ArgMin":          {rule: argMax, inputs: one, types: numbers, rate: scanning, stacking: byRow},
		"CumSum":          {rule: cumSum, inputs: two, types: numbers, rate: repeating, since: 11},
		"LogSoftmax":      {rule: softmax, inputs: one, types: singles, rate: logarithmic, stacking: byRow},
		"Softmax":         {rule: softmax, inputs: one, types: reals, rate: normalising, stacking: byRow},
		"ReduceL1":        {rule: norm, inputs: arity{1, 2}, types: reals, rate: summing, stacking: byRow},
		"ReduceL2":        {rule: norm, inputs: arity{1, 2}, types: reals, rate: summing, stacking: byRow},
		"ReduceLogSumExp": {rule: reduce(18), inputs: arity{1, 2}, types: reals, rate: slow, stacking: byRow},
		"ReduceMax":       {rule: reduce(18), inputs: arity{1, 2}, types: numbers, rate: scanning, stacking: byRow},
		"ReduceMean":      {rule: addUp(18), inputs: arity{1, 2}, types: reals, rate: summing, stacking: byRow},
		"ReduceMin":       {rule: reduce(18), inputs: arity{1, 2}, types: numbers, rate: scanning, stacking: byRow},
		"ReduceProd":      {rule: multiplyOut, inputs: arity{1, 2}, types: types{f32, i32, i64}, rate: summing, stacking: byRow},
		"ReduceSum":       {rule: addUp(13), inputs: arity{1, 2}, types: numbers, rate: summing, stacking: byRow},
		"ReduceSumSquare": {rule: norm, inputs: arity{1, 2}, types: reals, rate: summing, stacking: byRow},

		"Gemm":                  {rule: gemm, inputs: arity{2, 3}, types: reals, rate: copying, stacking: byRow},
		"MatMul":                {rule: matMul, inputs: two, types: reals, rate: copying, stacking: byRow},
		"Einsum":                {rule: einsum, inputs: two, types: singles, rate: moving, since: 12},
		"Conv":                  {rule: conv, inputs: arity{2, 3}, types: singles, rate: copying, stacking: byRow},
		"ConvTranspose":         {rule: convTranspose, inputs: arity{2, 3}, types: singles, rate: simple},
		"AveragePool":           {rule: averagePool, inputs: one, types: singles, rate: copying, stacking: byRow},
		"MaxPool":               {rule: maxPool, inputs: one, types: singles, rate: copying, stacking: byRow},
		"GlobalAveragePool":     {rule: globalPool, inputs: one, types: singles, rate: pairing, stacking: byRow},
		"GlobalMaxPool":         {rule: globalPool, inputs: one, types: singles, rate: pairing, stacking: byRow},
		"BatchNormalization":    {rule: batchNorm, inputs: arity{5, 5}, types: reals, rate: pairing, stacking: byRow},
		"LayerNormalization":    {rule: layerNorm, inputs: arity{2, 3}, types: singles, rate: normalising, since: 17, stacking: byRow},
		"LpNormalization":       {rule: lpNorm, inputs: one, types: reals, rate: scattering, stacking: byRow},
		"InstanceNormalization": {rule: instanceNorm, inputs: arity{3, 3}, types: singles, rate: normalising},
		"RNN":                   {rule: recurrent(1, 1), inputs: arity{3, 6}, types: singles, rate: exponential},
		"GRU":                   {rule: recurrent(3, 2), inputs: arity{3, 6}, types: singles, rate: simple},
		"LSTM":                  {rule: recurrent(4, 3), inputs: arity{3, 7}, types: singles, rate: simple},

		"Constant":        {rule: constantNode},
		"ConstantOfShape": {rule: constantOfShape, inputs: one, types: integers, rate: copying, takesEmpty: true},
		"Shape":           {rule: shapeOf, inputs: one, types: anyType, picks: true},
		"Size":            {rule: sizeOf, inputs: one, types: anyType, picks: true},
		"Range":           {rule: count, inputs: arity{3, 3}, types: numbers, rate: summing, since: 11},
		"Identity":        {rule: identity, inputs: one, types: anyType, rate: copying, takesEmpty: true, stacking: byElement},
		"Flatten":         {rule: flatten, inputs: one, types: anyType, rate: copying, stacking: byRow},
		"Reshape":         {rule: reshape, inputs: two, types: anyType, rate: copying, takesEmpty: true, stacking: byRow},
		"Squeeze":         {rule: squeeze, inputs: arity{1, 2}, types: anyType, rate: copying, stacking: byRow},
		"Unsqueeze":       {rule: unsqueeze, inputs: arity{1, 2}, types: anyType, rate: copying, stacking: byRow},
		"Transpose":       {rule: transpose, inputs: one, types: anyType, rate: moving, stacking: byRow},
		"Concat":          {rule: concat, inputs: variadic, types: anyType, rate: pairing, takesEmpty: true, stacking: sideBySide},
		"Gather":          {rule: gather, inputs: two, types: anyType, rate: scattering, picks: true, stacking: byRow},
		"Expand":          {rule: expand, inputs: two, types: anyType, rate: repeating, takesEmpty: true},
		"Tile":            {rule: tile, inputs: two, types: anyType, rate: repeating},
		"Pad":             {rule: pad, inputs: arity{2, 4}, types: numbers, rate: padding, since: 11},
		"Slice":           {rule: slice, inputs: arity{1, 5}, types: anyType, rate: summing, picks: true, stacking: byRow},
		"Split":           {rule: split, inputs: arity{1, 2}, types: anyType, rate: simple},
		"Resize":          {rule: resize, inputs: arity{1, 4}, types: singles, rate: simple, since: 11, takesEmpty: true},
		"DepthToSpace":    {rule: moveBlocks(false), inputs: one, types: singles, rate: scattering},
		"SpaceToDepth":    {rule: moveBlocks(true), inputs: one, types: singles, rate: scattering},
		"Trilu":           {rule: triangle, inputs: arity{1, 2}, types: types{f32, f64, i64, boolean}, rate: padding, since: 14},
		"GatherElements":  {rule: gatherElements, inputs: two, types: anyType, rate: scattering, since: 11, picks: true},
		"GatherND":        {rule: gatherBlocks, inputs: two, types: anyType, rate: scattering, since: 11, picks: true},
		"ScatterElements": {rule: scatterElements, inputs: arity{3, 3}, types: numbers, rate: simple, since: 11},
		"ScatterND":       {rule: scatterBlocks, inputs: arity{3, 3}, types: numbers, rate: simple, since: 11},
		"OneHot":          {rule: oneHotTensor, inputs: arity{3, 3}, types: types{i64}, rate: scattering},
	},
	onnx.DomainML: {
		"ArrayFeatureExtractor":  {rule: extractFeatures, inputs: two, types: numbers, rate: summing, picks: true, stacking: byRow},
		"Imputer":                {rule: imputer, inputs: one, types: singles, rate: branching, stacking: byRow},
		"LabelEncoder":           {rule: labelEncoder, inputs: one, types: singles, rate: hashing, since: 2, stacking: byRow},
		"Normalizer":             {rule: normalizer, inputs: one, types: numbers, rate: scanning, stacking: byRow},
		"OneHotEncoder":          {rule: oneHot, inputs: one, types: types{f32, f64, i64}, rate: simple, stacking: byRow},
		"Scaler":                 {rule: scaler, inputs: one, types: numbers, rate: branching, stacking: byRow},
		"LinearClassifier":       {rule: linearClassifier, inputs: one, types: numbers, rate: simple, classifier: true, stacking: byRow},
		"LinearRegressor":        {rule: linearRegressor, inputs: one, types: singles, rate: simple, stacking: byRow},
		"TreeEnsembleClassifier": {rule: treeClassifier, inputs: one, types: numbers, rate: copying, classifier: true, stacking: byRow},
		"TreeEnsembleRegressor":  {rule: treeRegressor, inputs: one, types: singles, rate: copying, stacking: byRow},
		"ZipMap":                 {rule: zipMap, inputs: one, types: reals, stacking: byRow},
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
		return errors.New("control flow is not allowed; unroll loops, and use Where for choices. Export a Keras GRU or SimpleRNN from the PyTorch backend")
	case name == "NonZero" || name == "Unique" || name == "Compress" || name == "NonMaxSuppression":
		return errors.New("the operator is not allowed: no shape may depend on data; use a mask instead")
	case name == "StatefulPartitionedCall":
		return errors.New("it is TensorFlow's, and no ONNX runtime has it; export from Keras's PyTorch backend, with an input_signature for one record")
	case name == "TopK":
		return errors.New("the operator is not allowed, since NaN has no place in its order; use ReduceMax or a softmax")
	case strings.HasPrefix(name, "Random") || name == "Bernoulli" || name == "Multinomial":
		return errors.New("random operators are not allowed; export the model in evaluation mode")
	}
	return errors.New("the operator is not allowed; docs/reference/models.md lists those that are")
}
