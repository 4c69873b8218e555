package model

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// Each method here reads one attribute and keeps a copy with nothing else in it
// for the runnable file. An empty list counts as no attribute.

// take removes an attribute from those unread. It returns nil if there is none.
func (n *node) take(name string, want onnx.Attribute_Type) *onnx.Attribute {
	i := slices.IndexFunc(n.unread, func(a *onnx.Attribute) bool { return a.Name == name })
	if i < 0 {
		return nil
	}
	a := n.unread[i]
	n.unread = slices.Delete(n.unread, i, i+1)
	if a.Type != want {
		n.failf("its attribute %q has type %v and must have type %v", name, a.Type, want)
		return nil
	}
	return a
}

func (n *node) keep(a *onnx.Attribute) {
	n.understood = append(n.understood, a)
	size := int64(4*len(a.Floats) + 8*len(a.Ints) + 32*len(a.Strings))
	n.storedBytes, n.listedBytes = n.storedBytes+size, n.listedBytes+size
}

// require refuses a node that lacks an attribute. Call it before reading that.
func (n *node) require(name string) {
	if !slices.ContainsFunc(n.unread, func(a *onnx.Attribute) bool { return a.Name == name }) {
		n.failf("its attribute %q is missing", name)
	}
}

func (n *node) int(name string, otherwise int64) int64 {
	a := n.take(name, onnx.Attribute_INT)
	if a == nil {
		return otherwise
	}
	n.keep(onnx.Int(name, a.GetI()))
	return a.GetI()
}

// flag reads an attribute that is 0 or 1, and that came with the given opset.
func (n *node) flag(name string, since int64, otherwise int64) bool {
	if n.opset < since {
		return otherwise == 1
	}
	i := n.int(name, otherwise)
	if i != 0 && i != 1 {
		n.failf("its attribute %q must be 0 or 1", name)
	}
	return i == 1
}

// allowFloats accepts attributes whose values make no difference to admission.
func (n *node) allowFloats(names ...string) {
	for _, name := range names {
		n.float(name, 0)
	}
}

func (n *node) float(name string, usual float32) float32 {
	a := n.take(name, onnx.Attribute_FLOAT)
	if a == nil {
		return usual
	}
	n.keep(onnx.Float(name, a.GetF()))
	return a.GetF()
}

// choice reads a string that must be one of the choices; the first is the default.
func (n *node) choice(name string, choices ...string) string {
	a := n.take(name, onnx.Attribute_STRING)
	if a == nil {
		return choices[0]
	}
	if !slices.Contains(choices, string(a.S)) {
		n.failf("its attribute %q is %.60q; use one of %q", name, a.S, choices)
		return choices[0]
	}
	n.keep(onnx.String(name, string(a.S)))
	return string(a.S)
}

func (n *node) ints(name string) []int64 {
	list := n.take(name, onnx.Attribute_INTS).GetInts()
	if len(list) == 0 {
		return nil
	}
	n.keep(onnx.Ints(name, list...))
	return list
}

func (n *node) floats(name string) []float32 {
	list := n.take(name, onnx.Attribute_FLOATS).GetFloats()
	if len(list) > 0 {
		n.keep(onnx.Floats(name, list...))
	}
	return list
}

func (n *node) strings(name string) [][]byte {
	list := n.take(name, onnx.Attribute_STRINGS).GetStrings()
	if len(list) > 0 {
		n.keep(&onnx.Attribute{Name: name, Type: onnx.Attribute_STRINGS, Strings: list})
	}
	return list
}

func (n *node) tensor(name string) (v value, ok bool) {
	a := n.take(name, onnx.Attribute_TENSOR)
	if a == nil {
		return value{}, false
	}
	if a.T == nil {
		n.failf("its attribute %q holds no tensor", name)
		return value{}, false
	}
	v, err := constant(a.T)
	if err != nil {
		n.failf("its attribute %q: %w", name, err)
		return value{}, false
	}
	if a.T.Name != "" {
		a.T.Name = ""
	}
	n.keep(onnx.TensorValue(name, a.T))
	return v, true
}
