package intmodel

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// ErrEncoding reports bytes that are not the one encoding of a model.
var ErrEncoding = errors.New("not the canonical encoding of an integer model")

// Encode returns the model's one encoding: its fields in order, each number as 8
// little-endian bytes of two's complement, and each list after its length. A ClassCut of 0 is left out.
func (m *Model) Encode() []byte {
	var w writer
	w.put(int64(len(m.Features)))
	for _, r := range m.Features {
		w.put(int64(r.Min), int64(r.Max))
	}
	w.units(m.Hidden)
	w.put(int64(m.Shift))
	w.units(m.Output)
	w.put(int64(len(m.Trees)))
	for _, tree := range m.Trees {
		w.put(int64(len(tree)))
		for _, node := range tree {
			w.put(int64(node.Feature), int64(node.Threshold))
			w.list(node.Values)
		}
	}
	w.list(m.Cuts)
	if m.ClassCut != 0 {
		w.put(int64(m.ClassCut))
	}
	return w
}

// Decode reads what [Model.Encode] wrote, and validates the model.
func Decode(b []byte) (*Model, error) {
	r, m := reader(b), new(Model)
	m.Features = list(&r, func() Range { return Range{int32(r.next()), int32(r.next())} })
	m.Hidden, m.Shift, m.Output = list(&r, r.unit), int(r.next()), list(&r, r.unit)
	m.Trees = list(&r, func() Tree { return list(&r, r.node) })
	m.Cuts = list(&r, r.next)
	if len(r) > 0 {
		m.ClassCut = int(r.next())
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

func (w *writer) put(values ...int64) {
	for _, v := range values {
		*w = binary.LittleEndian.AppendUint64(*w, uint64(v))
	}
}

func (w *writer) list(values []int64) {
	w.put(int64(len(values)))
	w.put(values...)
}

func (w *writer) units(units []Unit) {
	w.put(int64(len(units)))
	for _, u := range units {
		w.list(u.Weights)
		w.put(u.Bias)
	}
}

// reader reads zeros past its end. Decode notices, because it encodes again.
type reader []byte

func (r *reader) next() int64 {
	var b [8]byte
	*r = (*r)[copy(b[:], *r):]
	return int64(binary.LittleEndian.Uint64(b[:]))
}

func (r *reader) unit() Unit { return Unit{list(r, r.next), r.next()} }

func (r *reader) node() Node { return Node{int(r.next()), int32(r.next()), list(r, r.next)} }

// list grows only as bytes are read, whatever length they claim.
func list[T any](r *reader, item func() T) (items []T) {
	for n := r.next(); n > 0 && len(*r) > 0; n-- {
		items = append(items, item())
	}
	return items
}
