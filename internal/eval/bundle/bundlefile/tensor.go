package bundlefile

import (
	"errors"
	"io"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
)

// A stored tensor is a byte for its encoding, 4 bytes for each side, and then its values.
// The encoding is the first of these that holds every value, so equal tensors have equal bytes whatever file they came from.
const (
	asUint8 = iota
	asInt16
	asUint16
	asFloat32
)

var valueBytes = [...]int{asUint8: 1, asInt16: 2, asUint16: 2, asFloat32: 4}

// chunkBytes is how much of a file is read or written at once. It stays in a core's cache while it is converted.
const chunkBytes = 256 << 10

// canonicalNaN stands for every NaN.
const canonicalNaN = 0x7fc00000

func encodingOf(values []float32) byte {
	var least, most int32
	for _, v := range values {
		whole := int32(v)
		if float32(whole) != v {
			return asFloat32
		}
		least, most = min(least, whole), max(most, whole)
	}
	switch {
	case least >= 0 && most <= math.MaxUint8:
		return asUint8
	case least >= math.MinInt16 && most <= math.MaxInt16:
		return asInt16
	case least >= 0 && most <= math.MaxUint16:
		return asUint16
	}
	return asFloat32
}

// AppendTensor adds one input's array to a patient's bytes. Add them in the order of the inputs.
func AppendTensor(patient []byte, shape []int, values []float32) []byte {
	encoding := encodingOf(values)
	patient = append(patient, encoding)
	for _, side := range shape {
		patient = order.AppendUint32(patient, uint32(side))
	}
	patient = slices.Grow(patient, len(values)*valueBytes[encoding])
	switch encoding {
	case asUint8:
		for _, v := range values {
			patient = append(patient, byte(v))
		}
	case asInt16, asUint16:
		for _, v := range values {
			patient = order.AppendUint16(patient, uint16(int32(v)))
		}
	default:
		for _, v := range values {
			bits := math.Float32bits(v)
			if v != v {
				bits = canonicalNaN
			} else if v == 0 { // as -0 is
				bits = 0
			}
			patient = order.AppendUint32(patient, bits)
		}
	}
	return patient
}

// A Reader takes patients from a file. It is safe for concurrent use.
type Reader struct {
	File   io.ReaderAt
	Inputs []bundle.Input
}

// Read fills in one patient, who is counted from 0. An error is the machine's trouble.
func (r Reader) Read(patient int, into *Patient) error {
	from, err := Section(r.File, patient)
	if err != nil {
		return err
	}
	into.prepare(r.Inputs)
	for i, in := range r.Inputs {
		if err := into.Tensors[i].read(from, in, into.chunk); err != nil {
			return errors.Join(ErrDamaged, err)
		}
	}
	return nil
}

func (p *Patient) prepare(inputs []bundle.Input) {
	if len(p.Tensors) != len(inputs) {
		*p = Patient{make([]Tensor, len(inputs)), make([]byte, chunkBytes)}
	}
}

// Blank writes zeros at the greatest sides, so that no patient who is read into p later takes more memory.
func (p *Patient) Blank(inputs []bundle.Input) {
	p.prepare(inputs)
	for i, in := range inputs {
		t, count := &p.Tensors[i], bundle.Values(in.Most)
		t.Shape = append(t.Shape[:0], in.Most...)
		if in.Integers {
			t.Ints = slices.Grow(t.Ints[:0], count)[:count]
		} else {
			t.Floats = slices.Grow(t.Floats[:0], count)[:count]
		}
		clear(t.Ints)
		clear(t.Floats)
	}
}

func (t *Tensor) read(from io.Reader, in bundle.Input, chunk []byte) (err error) {
	header := chunk[:1+4*len(in.Most)]
	if _, err := io.ReadFull(from, header); err != nil {
		return err
	}
	encoding := header[0]
	t.Shape = t.Shape[:0]
	for side := range slices.Chunk(header[1:], 4) {
		t.Shape = append(t.Shape, int(order.Uint32(side)))
	}
	switch {
	case encoding > asFloat32 || !in.Fits(t.Shape):
		return errors.New("a tensor does not fit its input")
	case in.Integers:
		t.Ints, err = readValues(from, encoding, t.Ints, bundle.Values(t.Shape), chunk)
	default:
		t.Floats, err = readValues(from, encoding, t.Floats, bundle.Values(t.Shape), chunk)
	}
	return err
}

func readValues[T float32 | int64](from io.Reader, encoding byte, values []T, count int, chunk []byte) ([]T, error) {
	values, size := slices.Grow(values[:0], count)[:count], valueBytes[encoding]
	for some := range slices.Chunk(values, len(chunk)/size) {
		stored := chunk[:len(some)*size]
		if _, err := io.ReadFull(from, stored); err != nil {
			return nil, err
		}
		switch encoding {
		case asUint8:
			for i := range some {
				some[i] = T(stored[i])
			}
		case asInt16:
			for i := range some {
				some[i] = T(int16(order.Uint16(stored[2*i:])))
			}
		case asUint16:
			for i := range some {
				some[i] = T(order.Uint16(stored[2*i:]))
			}
		default:
			for i := range some {
				some[i] = T(math.Float32frombits(order.Uint32(stored[4*i:])))
			}
		}
	}
	return values, nil
}

// A Tensor is one patient's array for one input, with its last side varying fastest.
type Tensor struct {
	Shape  []int
	Floats []float32
	Ints   []int64 // in their place, for an input of integers
}

// A Patient has a tensor for each input. The zero value is ready for [Reader.Read], which uses its memory again.
type Patient struct {
	Tensors []Tensor
	chunk   []byte
}
