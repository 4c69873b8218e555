package model

import (
	"errors"
	"fmt"
	"slices"
)

// features returns the width of a node's input, which must be a table of records.
func (n *node) features() int64 {
	s := n.in[0].shape
	if len(s) != 2 || s[0] != 1 {
		n.failf("its input has shape %v and must be one row", s)
		return 1
	}
	return s[1]
}

// classes returns the number of class labels, which must count up from zero, so
// that a label is also the column of its score.
func (n *node) classes(attribute string) int64 {
	labels := n.ints(attribute)
	inOrder := len(labels) >= 2
	for i, label := range labels {
		inOrder = inOrder && label == int64(i)
	}
	if !inOrder {
		n.failf("its classes must be the integers 0, 1 and so on; train on labels numbered as the challenge numbers them")
		return 2
	}
	return int64(len(labels))
}

// scores returns rows of scores, after an optional transform. PROBIT is left
// out because with two classes the runtime does not write the second score.
func (n *node) scores(width int64) value {
	if n.choice("post_transform", "NONE", "LOGISTIC", "SOFTMAX") != "NONE" {
		n.work += product(width, scattering.narrow)
	}
	return value{elem: f32, shape: shape{1, width}}
}

// perFeature requires a list to hold one number, or one for each feature.
func (n *node) perFeature(name string) int {
	count := len(n.floats(name))
	if features := n.features(); count != 1 && int64(count) != features {
		n.failf("its attribute %q has %d numbers for %d features", name, count, features)
	}
	return count
}

func scaler(n *node) (value, error) {
	if n.perFeature("offset") != n.perFeature("scale") {
		return value{}, errors.New("it must have as many offsets as scales")
	}
	return value{elem: f32, shape: n.in[0].shape}, nil
}

func imputer(n *node) (value, error) {
	n.perFeature("imputed_value_floats")
	n.require("replaced_value_float")
	return unary("replaced_value_float")(n)
}

// maxKeys bounds the table of a LabelEncoder or a OneHotEncoder. Keys that were chosen to collide make a lookup as slow as
// a scan of it, and filling it as slow as a scan for each key.
const maxKeys = 1024

// labelEncoder admits a table from numbers to numbers. Its default stands for a missing value, since not every runtime finds a key of NaN.
func labelEncoder(n *node) (value, error) {
	keys := n.floats("keys_floats")
	if len(keys) == 0 || len(keys) > maxKeys || len(n.floats("values_floats")) != len(keys) {
		return value{}, fmt.Errorf("it must have 1 to %d keys_floats, and as many values_floats", maxKeys)
	}
	isOdd := func(key float32) bool { return key != float32(int32(min(max(key, -1<<24), 1<<24))) }
	if slices.ContainsFunc(keys, isOdd) || len(slices.Compact(slices.Sorted(slices.Values(keys)))) != len(keys) {
		return value{}, errors.New("its keys must be different whole numbers; let its default stand for a missing value")
	}
	n.allowFloats("default_float")
	n.work = rate{narrow: picoseconds(len(keys)) * nanosecond}.over(n.in[0])
	return value{elem: f32, shape: n.in[0].shape}, nil
}

func normalizer(n *node) (value, error) {
	n.require("norm")
	if n.choice("norm", "MAX", "L1", "L2") == "L2" { // it takes a root for each element
		n.work = branching.over(n.in[0])
	}
	return value{elem: f32, shape: shape{1, n.features()}}, nil
}

func oneHot(n *node) (value, error) {
	categories := n.ints("cats_int64s")
	if len(categories) == 0 || n.int("zeros", 1) != 1 {
		return value{}, errors.New(`it must have integer categories and ignore unknown ones (in scikit-learn, handle_unknown="ignore")`)
	}
	if len(categories) > maxKeys {
		return value{}, fmt.Errorf("it has %d categories and the limit is %d; group the rare ones", len(categories), maxKeys)
	}
	if len(slices.Compact(slices.Sorted(slices.Values(categories)))) != len(categories) {
		return value{}, errors.New("it lists a category twice")
	}
	n.work = hashing.over(n.in[0]) + product(n.in[0].shape.elements(), int64(len(categories)), perKey)
	return value{elem: f32, shape: slices.Concat(n.in[0].shape, shape{int64(len(categories))})}, nil
}

// extractFeatures picks from the last axis by a flattened list of indices.
func extractFeatures(n *node) (value, error) {
	in, indices := n.in[0], n.in[1]
	last := len(in.shape) - 1
	if last < 0 || indices.elem != i64 {
		return value{}, errors.New("it must pick from a tensor with at least one axis, by INT64 indices")
	}
	if err := n.keepIndices(span{0, in.shape[last] - 1}); err != nil {
		return value{}, err
	}
	count := indices.shape.elements()
	n.alongRecords = last == 0
	if last == 0 {
		return in.part(shape{1, count}), nil
	}
	return in.part(in.shape.with(last, count)), nil
}

func linearClassifier(n *node) (value, error) {
	classes := n.classes("classlabels_ints")
	n.int("multi_class", 0)
	rows := int64(len(n.floats("intercepts")))
	if rows != classes && (rows != 1 || classes != 2) {
		return value{}, fmt.Errorf("it has %d intercepts for %d classes", rows, classes)
	}
	return n.scores(classes), checkCoefficients(n, rows)
}

func linearRegressor(n *node) (value, error) {
	targets := n.int("targets", 1)
	if count := int64(len(n.floats("intercepts"))); targets < 1 || count != 0 && count != targets {
		return value{}, fmt.Errorf("it has %d intercepts for %d targets", count, targets)
	}
	n.choice("post_transform", "NONE")
	return n.scores(targets), checkCoefficients(n, targets)
}

func checkCoefficients(n *node, rows int64) error {
	features := n.features()
	if count := int64(len(n.floats("coefficients"))); count != product(rows, features) {
		return fmt.Errorf("it has %d coefficients for %d rows of %d features", count, rows, features)
	}
	n.work += multiplyWork(f32, 1, features, rows)
	return nil
}

func zipMap(n *node) (value, error) {
	if classes, width := n.classes("classlabels_int64s"), n.features(); classes != width {
		return value{}, fmt.Errorf("it has %d classes for %d scores", classes, width)
	}
	return n.in[0], nil
}
