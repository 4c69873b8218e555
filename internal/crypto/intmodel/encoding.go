package intmodel

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// ErrEncoding reports bytes that are not the one encoding of a model.
var ErrEncoding = errors.New("not the canonical encoding of an integer model")

// Encode returns the model's one encoding: its fields in order, each number as
// the shortest zigzag varint, and each list after its length.
func (m *Model) Encode() []byte {
	w := new(writer)
	w.model(m, func(u *Unit) {
		putList(w, u.Inputs)
		putList(w, u.Weights)
	})
	return *w
}

// model leaves each unit's inputs and weights to putTerms.
func (w *writer) model(m *Model, putTerms func(*Unit)) {
	w.put(len(m.Features))
	for _, r := range m.Features {
		w.put(int(r.Min), int(r.Max))
	}
	w.put(len(m.Layers))
	for _, l := range m.Layers {
		w.put(int(l.Kind), len(l.Units))
		for j := range l.Units {
			u := &l.Units[j]
			putTerms(u)
			*w = binary.AppendVarint(*w, u.Bias)
			w.put(u.Shift)
		}
		putList(w, l.Table.Cuts)
		putList(w, l.Table.Slopes)
		putList(w, l.Table.Intercepts)
		w.put(len(l.Trees))
		for _, tree := range l.Trees {
			w.put(len(tree.Nodes))
			for _, node := range tree.Nodes {
				w.put(int(node.Input), int(node.Threshold))
			}
			w.put(tree.First, tree.Width)
			putList(w, tree.Leaves)
		}
	}
	w.put(len(m.Heads))
	for _, h := range m.Heads {
		w.put(h.Scores)
		putList(w, h.Cuts)
		w.put(h.Negative)
	}
}

// Decode reads what [Model.Encode] wrote, and validates the model.
func Decode(b []byte) (*Model, error) {
	r := &reader{rest: b, room: 2 * MaxSize, termRoom: 2 * MaxSize}
	m := r.model(func() ([]int32, []int64) { return terms(r, r.int32), terms(r, r.int64) })
	if !bytes.Equal(m.Encode(), b) {
		return nil, ErrEncoding
	}
	if err := m.Validate(); err != nil {
		return nil, err
	}
	return m, nil
}

type writer []byte

func (w *writer) put(values ...int) {
	for _, v := range values {
		*w = binary.AppendVarint(*w, int64(v))
	}
}

func putList[T int32 | int64](w *writer, values []T) {
	b := binary.AppendVarint(*w, int64(len(values)))
	for _, v := range values {
		b = binary.AppendVarint(b, int64(v))
	}
	*w = b
}

// reader reads zeros from the first fault on. Its callers notice, because they encode again.
type reader struct {
	rest []byte
	// These are for what is still to be read: the units' inputs and weights, and all else in the units of [Model.Size].
	termRoom, room int
}

// take uses up some room. If there is not enough, that is a fault.
func (r *reader) take(room *int, size int) bool {
	*room -= size
	if *room < 0 {
		r.rest = nil
	}
	return *room >= 0
}

func (r *reader) int64() int64 {
	v, size := binary.Varint(r.rest)
	if size <= 0 {
		size = len(r.rest)
	}
	r.rest = r.rest[size:]
	return v
}

func (r *reader) int32() int32    { return int32(r.int64()) }
func (r *reader) int() int        { return int(r.int64()) }
func (r *reader) int64s() []int64 { return list(r, 1, r.int64) }

// model leaves each unit's inputs and weights to terms.
func (r *reader) model(terms func() ([]int32, []int64)) *Model {
	unit := func() Unit {
		inputs, weights := terms()
		return Unit{inputs, weights, r.int64(), r.int()}
	}
	layer := func() Layer {
		return Layer{Kind(r.int()), list(r, unitSize, unit), Table{r.int64s(), r.int64s(), r.int64s()}, list(r, treeSize, r.tree)}
	}
	return &Model{list(r, 1, func() Range { return Range{r.int32(), r.int32()} }), list(r, layerSize, layer), list(r, unitSize, r.head)}
}

func (r *reader) head() Head { return Head{r.int(), r.int64s(), r.int()} }
func (r *reader) node() Node { return Node{r.int32(), r.int32()} }
func (r *reader) tree() Tree {
	return Tree{list(r, nodeSize, r.node), r.int(), r.int(), list(r, 1, r.int32)}
}

// list reads items that each count so much in a model's size. Each takes a byte or more, whatever length the list claims.
func list[T any](r *reader, size int, item func() T) []T { return listIn(r, &r.room, size, item) }

func terms[T any](r *reader, item func() T) []T { return listIn(r, &r.termRoom, 1, item) }

func listIn[T any](r *reader, room *int, size int, item func() T) []T {
	claimed := r.int64()
	n := min(claimed, int64(len(r.rest)))
	if n <= 0 || !r.take(room, int(n)*size) {
		return nil
	}
	items := make([]T, n)
	for i := range items {
		items[i] = item()
	}
	return items
}
