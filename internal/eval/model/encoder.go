package model

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// EncoderInputs returns what a frozen encoder is given: an image, or a note as the tokenizers of transformers name its parts.
func EncoderInputs(e *wire.Encoder) (inputs []bundle.Input) {
	if shape := bundle.Ints(e.Shape); shape != nil {
		return []bundle.Input{{Name: "image", Least: shape, Most: shape}}
	}
	for _, name := range []string{"input_ids", "attention_mask", "token_type_ids"} {
		inputs = append(inputs, bundle.Input{Name: name, Least: []int{1}, Most: []int{int(e.MaxTokens)}, Integers: true})
	}
	return inputs
}

// AdmitEncoder admits the file that a challenge has pinned. The model predicts a number for each of the embedding's
// values, from the file's first output, after any pooling.
func AdmitEncoder(file []byte, e *wire.Encoder, maxBytes int) (*Model, error) {
	if digest := wire.Hash(file); !bytes.Equal(digest, e.Sha256) {
		return nil, fmt.Errorf("its sha256 is %x, and the challenge pins %s, which has %x", digest, e.Name, e.Sha256)
	}
	source, err := parse(file)
	if err != nil {
		return nil, err
	}
	if len(source.Graph.Output) == 0 {
		return nil, errors.New("it has no output")
	}
	poolVectors(source, e.Pooling)
	task := Task{Inputs: EncoderInputs(e), Heads: make([]Head, e.Width), MaxBytes: maxBytes, MaxCost: math.MaxUint64, isUnpadded: true}
	m, g, err := checkParsed(source, len(file), task)
	if err == nil {
		m.runnable = g.model().Bytes()
	} else if vectors, ok := g.values[source.Graph.Output[0].Name]; ok && (!vectors.shape.isRow() || vectors.shape.elements() != int64(e.Width)) {
		err = fmt.Errorf("after its pooling, its first output has the shape %v, and the challenge says [1, %d]", vectors.shape, e.Width)
	}
	return m, err
}

// poolVectors leaves a graph only its first output, with one vector in place of those along the second axis.
func poolVectors(source *onnx.Model, pooling wire.Encoder_Pooling) {
	g := source.Graph
	g.Output = g.Output[:1]
	add := func(op string, more []string, attributes ...*onnx.Attribute) {
		name := g.Output[0].Name + " " + op
		g.Node = append(g.Node, &onnx.Node{OpType: op, Input: append([]string{g.Output[0].Name}, more...), Output: []string{name}, Attribute: attributes})
		g.Output[0] = &onnx.Value{Name: name}
	}
	switch pooling {
	case wire.Encoder_POOLING_MEAN: // by operators that every opset writes alike
		add("Transpose", nil, onnx.Ints("perm", 0, 2, 1))
		add("GlobalAveragePool", nil)
		add("Flatten", nil)
	case wire.Encoder_POOLING_FIRST:
		first := onnx.NewTensor([]int64{0})
		first.Name = g.Output[0].Name + " first"
		g.Initializer = append(g.Initializer, first)
		add("Gather", []string{first.Name}, onnx.Int("axis", 1))
	}
}
