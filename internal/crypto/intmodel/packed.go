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
	// Beyond manyWeights, so many weights of the hidden layers count 1.
	weightsTogether = 4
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
	further := max(m.hiddenWeights()-manyWeights, 0)
	return size - further + further/weightsTogether
}

// Pack returns the form in which a model travels: its size, and then [Model.Encode], but with each unit's inputs
// given as the first and the gaps that follow. A list of gaps or weights that an earlier unit had is given by
// its number. A convolution's units share those, and would otherwise take hundreds of times its kernels' bytes.
func (m *Model) Pack() []byte {
	w, numbers := new(writer), map[string]int{}
	share := func(putNew func()) (number int) {
		start := len(*w)
		w.put(0)
		putNew()
		next := len(numbers) + 1
		if number, known := numbers[string((*w)[start:])]; known {
			*w = (*w)[:start]
			w.put(number)
			return number
		}
		numbers[string((*w)[start:])] = next
		return next
	}
	// A list in the same memory as an earlier one is not read again.
	ofGaps, ofWeights := map[memory[int32]]int{}, map[memory[int64]]int{}
	var gaps []int64
	w.put(m.Size())
	w.model(m, func(u *Unit) {
		first := 0
		if len(u.Inputs) > 0 {
			first = int(u.Inputs[0])
		}
		w.put(first)
		if number, known := ofGaps[memoryOf(u.Inputs)]; known {
			w.put(number)
		} else {
			gaps = gaps[:0]
			for i, input := range u.Inputs {
				gaps = append(gaps, int64(input-u.Inputs[max(i-1, 0)]))
			}
			ofGaps[memoryOf(u.Inputs)] = share(func() { putList(w, gaps) })
		}
		if number, known := ofWeights[memoryOf(u.Weights)]; known {
			w.put(number)
		} else {
			ofWeights[memoryOf(u.Weights)] = share(func() { putList(w, u.Weights) })
		}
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
	size := StatedSize(b)
	weights := size + (weightsTogether-1)*max(size-manyWeights+1, 0)
	r := &reader{rest: b, room: size, termRoom: 3 * weights} // a weight may bring a gap and an input
	r.int()                                                  // the size
	var lists [][]int64
	shared := func() []int64 {
		if number := r.int(); 1 <= number && number <= len(lists) {
			return lists[number-1]
		}
		lists = append(lists, terms(r, r.int64))
		return lists[len(lists)-1]
	}
	// Neighbours with the same inputs share them.
	var inputs []int32
	var lastGaps memory[int64]
	m := r.model(func() ([]int32, []int64) {
		at, gaps, weights := r.int32(), shared(), shared()
		if len(inputs) > 0 && memoryOf(gaps) == lastGaps && inputs[0] == at+int32(gaps[0]) {
			return inputs, weights
		}
		inputs, lastGaps = nil, memoryOf(gaps)
		if len(gaps) > 0 && r.take(&r.termRoom, len(gaps)) {
			inputs = make([]int32, len(gaps))
		}
		for i := range inputs {
			at += int32(gaps[i])
			inputs[i] = at
		}
		return inputs, weights
	})
	// The size goes first, since validating reads a list once for each unit that shares it.
	if m.Size() != StatedSize(b) || !bytes.Equal(m.Pack(), b) {
		return nil, ErrEncoding
	}
	if err := m.Validate(); err != nil {
		return nil, err
	}
	return m, nil
}
