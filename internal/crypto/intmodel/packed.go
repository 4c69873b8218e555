package intmodel

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// MaxSize bounds [Model.Size]. A model of that size takes about 600 MB once it is compiled.
const MaxSize = 1 << 23

// What each part of a model counts in its size, where a weight counts 1. They follow the memory of its circuit.
const (
	layerSize, unitSize, treeSize = 32, 16, 16
	nodeSize, pieceSize           = 5, 5
)

// ErrTooLarge means that a model has a greater [Model.Size] than was allowed.
var ErrTooLarge = errors.New("it is too large; use fewer or smaller layers or trees")

// Size is in proportion to the most time and memory that it takes to validate and compile a model, and to make
// its evaluator. The model need not be valid.
func (m *Model) Size() int {
	size, scores := len(m.Features), []Unit(nil)
	if len(m.Layers) > 0 {
		scores = m.Scores()
	}
	for _, h := range m.Heads {
		size += unitSize + pieceSize*len(h.Cuts)
		if own := min(h.Scores, len(scores)); own > 0 { // each is set against the first
			size, scores = size+(own-1)*(own+len(scores[0].Inputs)), scores[own:]
		}
	}
	for i := range m.Layers {
		l := &m.Layers[i]
		size += layerSize + len(l.Table.Cuts) + len(l.Table.Slopes) + len(l.Table.Intercepts)
		for _, u := range l.Units {
			size += unitSize + max(len(u.Inputs), len(u.Weights)) + pieceSize*len(l.Table.Slopes)
		}
		for _, t := range l.Trees {
			size += treeSize + len(t.Nodes)*(nodeSize+t.row(len(l.Units))/32) + len(t.Leaves)
		}
	}
	return size
}

// Pack returns the form in which a model travels: its size, and then [Model.Encode], but with each unit's inputs
// given as the first and the gaps that follow. A list of gaps or weights that an earlier unit had is given by
// its number. A convolution's units share those, and would otherwise take hundreds of times its kernels' bytes.
func (m *Model) Pack() []byte {
	w, numbers := new(writer), map[string]int{}
	share := func(putNew func()) {
		start := len(*w)
		w.put(0)
		putNew()
		next := len(numbers) + 1
		if number, known := numbers[string((*w)[start:])]; known {
			*w = (*w)[:start]
			w.put(number)
		} else {
			numbers[string((*w)[start:])] = next
		}
	}
	var gaps []int64
	w.put(m.Size())
	w.model(m, func(u *Unit) {
		first := 0
		gaps = gaps[:0]
		for i, input := range u.Inputs {
			first, gaps = int(u.Inputs[0]), append(gaps, int64(input-u.Inputs[max(i-1, 0)]))
		}
		w.put(first)
		share(func() { putList(w, gaps) })
		share(func() { putList(w, u.Weights) })
	})
	return *w
}

// StatedSize returns the size that a packed model says that it has. [Unpack] holds it to that.
func StatedSize(packed []byte) int {
	size, _ := binary.Varint(packed)
	return int(min(max(size, 0), MaxSize+1))
}

// Unpack reads what [Model.Pack] wrote, and validates the model. It is for bytes from anyone: its time
// and memory are in proportion to their number and to the size that they state, which must be at most maxSize.
func Unpack(b []byte, maxSize int) (*Model, error) {
	if StatedSize(b) > maxSize {
		return nil, ErrTooLarge
	}
	r := &reader{rest: b, room: 3 * StatedSize(b)} // a weight may bring a gap and an input
	r.int()                                        // the size
	var lists [][]int64
	shared := func() []int64 {
		if number := r.int(); 1 <= number && number <= len(lists) {
			return lists[number-1]
		}
		lists = append(lists, list(r, 1, r.int64))
		return lists[len(lists)-1]
	}
	m := r.model(func() (inputs []int32, weights []int64) {
		at, gaps, weights := r.int32(), shared(), shared()
		if len(gaps) > 0 && r.take(len(gaps)) {
			inputs = make([]int32, len(gaps))
		}
		for i := range inputs {
			at += int32(gaps[i])
			inputs[i] = at
		}
		return inputs, weights
	})
	// The size goes first, since packing reads a list once for each unit that shares it.
	if m.Size() != StatedSize(b) || !bytes.Equal(m.Pack(), b) {
		return nil, ErrEncoding
	}
	if err := m.Validate(); err != nil {
		return nil, err
	}
	return m, nil
}
