package model

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

const (
	maxRank     = 8
	maxElements = 1 << 30 // in one tensor

	// saturated is where products stop growing. It is over every limit, and
	// several for each node of a graph can be added without overflow.
	saturated = 1 << 48
)

// A shape lists the sizes of a tensor's axes. Once checked, each is positive, except in an empty list.
type shape []int64

func (s shape) elements() int64 { return product(s...) }

// shapeFor returns the shape in which a model gets one record's array.
func shapeFor(sides []int) shape {
	s := shape{1}
	for _, side := range sides {
		s = append(s, int64(side))
	}
	return s
}

// rows returns how many runs there are along the last axis.
func (s shape) rows() int64 { return s[:max(len(s)-1, 0)].elements() }

// isRow reports whether s is that of one record's scores, with or without a first axis for the record.
func (s shape) isRow() bool { return s.elements() > 0 && (len(s) < 2 || (len(s) == 2 && s[0] == 1)) }

// strides returns the distance between neighbours along each axis.
func (s shape) strides() (strides []int64) {
	for axis := range s {
		strides = append(strides, s[axis+1:].elements())
	}
	return strides
}

// offset returns how far these strides lead to the element at a place.
func (s shape) offset(place int, strides []int64) (offset int64) {
	left := int64(place)
	for axis, size := range slices.Backward(s) {
		offset, left = offset+left%size*strides[axis], left/size
	}
	return offset
}

func (s shape) check() error {
	if len(s) > maxRank {
		return fmt.Errorf("a tensor has %d axes and the limit is %d", len(s), maxRank)
	}
	if slices.ContainsFunc(s, func(size int64) bool { return size < 1 }) && !slices.Equal(s, shape{0}) {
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
	sizes := lists.Map(s, func(size int64) string { return strconv.FormatInt(size, 10) })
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
