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
	w.put(len(m.Features))
	for _, r := range m.Features {
		w.put(int(r.Min), int(r.Max))
	}
	w.put(len(m.Layers))
	for _, l := range m.Layers {
		w.put(int(l.Kind), len(l.Units))
		for _, u := range l.Units {
			putList(w, u.Inputs)
			putList(w, u.Weights)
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
	return *w
}

// Decode reads what [Model.Encode] wrote, and validates the model.
func Decode(b []byte) (*Model, error) {
	r := new(reader(b))
	m := &Model{
		Features: list(r, func() Range { return Range{r.int32(), r.int32()} }),
		Layers:   list(r, r.layer),
		Heads:    list(r, r.head),
	}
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

// reader reads zeros from the first fault on. Decode notices, because it encodes again.
type reader []byte

func (r *reader) int64() int64 {
	v, size := binary.Varint(*r)
	if size <= 0 {
		size = len(*r)
	}
	*r = (*r)[size:]
	return v
}

func (r *reader) int32() int32 { return int32(r.int64()) }
func (r *reader) int() int     { return int(r.int64()) }

func (r *reader) layer() Layer {
	return Layer{Kind(r.int()), list(r, r.unit), Table{list(r, r.int64), list(r, r.int64), list(r, r.int64)}, list(r, r.tree)}
}

func (r *reader) head() Head { return Head{r.int(), list(r, r.int64), r.int()} }
func (r *reader) unit() Unit { return Unit{list(r, r.int32), list(r, r.int64), r.int64(), r.int()} }
func (r *reader) tree() Tree { return Tree{list(r, r.node), r.int(), r.int(), list(r, r.int32)} }
func (r *reader) node() Node { return Node{r.int32(), r.int32()} }

// list grows only as bytes are read, whatever length they claim.
func list[T any](r *reader, item func() T) (items []T) {
	for n := r.int64(); n > 0 && len(*r) > 0; n-- {
		items = append(items, item())
	}
	return items
}
