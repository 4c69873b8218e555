// Package onnx holds the part of the ONNX file format that Tallyboard uses, and
// a builder for writing models. It checks nothing: package model decides what
// may run.
//
// A logistic regression over three features:
//
//	b := onnx.NewBuilder()
//	x := b.Input("x", onnx.DataType_FLOAT, 3)
//	w := b.Constant(onnx.NewTensor([]float32{0.5, -1, 2}, 3, 1))
//	risk := b.Op("Sigmoid", []string{b.Op("MatMul", []string{x, w})})
//	b.Output(risk, onnx.DataType_FLOAT, 1)
//	file := b.Model().Bytes()
package onnx

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"
)

// DomainML is the domain of the classical machine-learning operators. The
// domain of all others is the empty string.
const DomainML = "ai.onnx.ml"

// A Builder assembles a model one node at a time. Values are known by their
// names, which the builder makes up, except for the input's.
type Builder struct {
	model *Model
	names int
}

// NewBuilder starts an empty model with opset 17 and machine-learning opset 3.
func NewBuilder() *Builder {
	return &Builder{model: &Model{
		IrVersion:    8,
		ProducerName: "tallyboard",
		OpsetImport:  []*Opset{{Version: 17}, {Domain: DomainML, Version: 3}},
		Graph:        &Graph{Name: "model"},
	}}
}

// Input declares an input that takes any number of records of the given shape.
func (b *Builder) Input(name string, elem DataType, record ...int) string {
	b.model.Graph.Input = append(b.model.Graph.Input, Batched(name, elem, record...))
	return name
}

// Output declares a value as an output, with the given shape for each record.
func (b *Builder) Output(value string, elem DataType, record ...int) {
	b.model.Graph.Output = append(b.model.Graph.Output, Batched(value, elem, record...))
}

// Constant adds t as an initialiser, and names it if it has no name.
func (b *Builder) Constant(t *Tensor) string {
	if t.Name == "" {
		t.Name = b.name("constant")
	}
	b.model.Graph.Initializer = append(b.model.Graph.Initializer, t)
	return t.Name
}

// Op adds a node with one output. An operator outside the default domain is
// written with its domain, as in "ai.onnx.ml.Scaler".
func (b *Builder) Op(op string, inputs []string, attributes ...*Attribute) string {
	return b.Ops(op, inputs, 1, attributes...)[0]
}

// Ops is Op for a node with several outputs.
func (b *Builder) Ops(op string, inputs []string, outputs int, attributes ...*Attribute) []string {
	node := &Node{OpType: op, Input: inputs, Attribute: attributes}
	if dot := strings.LastIndexByte(op, '.'); dot >= 0 {
		node.Domain, node.OpType = op[:dot], op[dot+1:]
	}
	for range outputs {
		node.Output = append(node.Output, b.name(node.OpType))
	}
	b.model.Graph.Node = append(b.model.Graph.Node, node)
	return node.Output
}

// Model returns the model built so far. It is not a copy.
func (b *Builder) Model() *Model { return b.model }

func (b *Builder) name(prefix string) string {
	b.names++
	return fmt.Sprintf("%s_%d", prefix, b.names)
}

// Bytes returns the model as an ONNX file. It panics if a name is not UTF-8,
// which cannot be so in a model that was parsed.
func (m *Model) Bytes() []byte {
	file, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	if err != nil {
		panic(fmt.Sprintf("onnx: encoding a model: %v", err))
	}
	return file
}

// Batched declares a tensor whose first dimension is the number of records.
func Batched(name string, elem DataType, record ...int) *Value {
	shape := &Shape{Dim: []*Dimension{{Value: &Dimension_DimParam{DimParam: "N"}}}}
	for _, size := range record {
		shape.Dim = append(shape.Dim, &Dimension{Value: &Dimension_DimValue{DimValue: int64(size)}})
	}
	return &Value{Name: name, Type: &ValueType{TensorType: &TensorType{ElemType: elem, Shape: shape}}}
}
