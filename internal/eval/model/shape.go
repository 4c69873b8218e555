package model

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const (
	maxRank     = 6
	maxElements = 1 << 26 // in one tensor, for one record

	// saturated is where products stop growing. It is over every limit, and
	// several for each node of a graph can be added without overflow.
	saturated = 1 << 48
)

// batch stands in a shape for the number of records.
const batch = -1

var errMixes = errors.New("it mixes records: a prediction must depend on its own record alone, so keep the batch axis out of this operation")

// A shape lists the sizes of a tensor's axes. Once checked, each is positive,
// except that one may be batch.
type shape []int64

// batched reports whether the tensor has an axis that runs over the records.
func (s shape) batched() bool { return slices.Contains(s, batch) }

// elements counts the elements for one record, or in all if s is not batched.
func (s shape) elements() int64 {
	count := int64(1)
	for _, size := range s {
		if size != batch {
			count = product(count, size)
		}
	}
	return count
}

// strides returns the distance between neighbours along each axis, in one record.
func (s shape) strides() (strides []int64) {
	for axis := range s {
		strides = append(strides, s[axis+1:].elements())
	}
	return strides
}

func (s shape) check() error {
	if len(s) > maxRank {
		return fmt.Errorf("a tensor has %d axes and the limit is %d", len(s), maxRank)
	}
	if first := slices.Index(s, batch); first >= 0 && s[first+1:].batched() {
		return errMixes
	}
	if slices.ContainsFunc(s, func(size int64) bool { return size < 1 && size != batch }) {
		return fmt.Errorf("a tensor of shape %v is empty; remove it from the model", s)
	}
	if s.elements() > maxElements {
		return fmt.Errorf("a tensor of shape %v is too large: the limit is %d elements", s, maxElements)
	}
	return nil
}

// with returns a copy of s with one size changed.
func (s shape) with(axis int, size int64) shape {
	s = slices.Clone(s)
	s[axis] = size
	return s
}

func (s shape) String() string {
	sizes := make([]string, len(s))
	for i, size := range s {
		sizes[i] = strconv.FormatInt(size, 10)
		if size == batch {
			sizes[i] = "N"
		}
	}
	return "[" + strings.Join(sizes, ", ") + "]"
}

// broadcast returns the shape to which a and b stretch, aligned at their ends.
func broadcast(a, b shape) (shape, error) {
	if len(a) < len(b) {
		a, b = b, a
	}
	out := slices.Clone(a)
	for i, size := range b {
		switch axis := len(a) - len(b) + i; {
		case size == 1 || size == out[axis]:
		case out[axis] == 1:
			out[axis] = size
		case size == batch || out[axis] == batch:
			return nil, errMixes
		default:
			return nil, fmt.Errorf("the shapes %v and %v do not broadcast", a, b)
		}
	}
	return out, nil
}

// product multiplies factors that are not negative, and stops at saturated.
func product(factors ...int64) int64 {
	p := int64(1)
	for _, f := range factors {
		if f != 0 && p > saturated/f {
			return saturated
		}
		p *= f
	}
	return p
}

func ceilDiv(a, b int64) int64 { return (a + b - 1) / b }
