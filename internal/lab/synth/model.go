package synth

import (
	"fmt"
	"math/rand/v2"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// A classifier is a trained network or forest.
type classifier interface {
	// nudge changes one weight, by enough to change the class of a few records.
	nudge(rng *rand.Rand)
	export() *onnx.Model
}

// flaws each turn a sound network into a file that must be refused. The weights stay in it, so no two are alike.
var flaws = []func(network) []byte{notONNX, truncated, wrongInput, forbiddenOperator, externalData, wrongOutput}

func notONNX(net network) []byte {
	return fmt.Appendf(nil, "# weights, saved as text\n%v\n", net[0].weights)
}

func truncated(net network) []byte {
	file := net.export().Bytes()
	return file[:len(file)*3/4]
}

// wrongInput gives a valid model for records with one more feature.
func wrongInput(net network) []byte {
	net[0].inputs++
	net[0].weights = append(net[0].weights, make([]float32, len(net[0].biases))...)
	return net.export().Bytes()
}

// wrongOutput gives a valid model for a challenge with one more class.
func wrongOutput(net network) []byte {
	last := &net[len(net)-1]
	last.weights = append(last.weights, make([]float32, last.inputs)...)
	last.biases = append(last.biases, 0)
	return net.export().Bytes()
}

// forbiddenOperator gives a model that a runtime would run, but whose answers are random.
func forbiddenOperator(net network) []byte {
	b := onnx.NewBuilder()
	x := b.Input(inputName, onnx.DataType_FLOAT, net[0].inputs)
	net.build(b, b.Op("Add", []string{x, b.Op("RandomNormalLike", []string{x})}))
	return b.Model().Bytes()
}

// externalData gives a model that would read its first biases from a file of the hospital's.
func externalData(net network) []byte {
	const key, value, external = 1, 2, 1 // field numbers of an entry, and a data location
	entry := protowire.AppendString(protowire.AppendTag(nil, key, protowire.BytesType), "location")
	entry = protowire.AppendString(protowire.AppendTag(entry, value, protowire.BytesType), "records.csv")

	m := net.export()
	biases := m.Graph.Initializer[1]
	biases.FloatData, biases.RawData = nil, nil
	biases.ExternalData, biases.DataLocation = [][]byte{entry}, external
	return m.Bytes()
}

const inputName = "features"

// padded adds a description of so many MiB. It is random, so that no two pieces of the file are alike.
func padded(file []byte, mib int, rng *rand.Rand) []byte {
	if mib == 0 {
		return file
	}
	text := make([]byte, mib<<20)
	for i := range text {
		text[i] = byte('a' + rng.IntN(26))
	}
	return protowire.AppendBytes(protowire.AppendTag(file, docString, protowire.BytesType), text)
}

const docString = 6 // a field of an ONNX model

// isPadded reports whether a file has such a description.
func isPadded(file []byte) bool {
	const least = 1 << 20
	for len(file) > least {
		field, _, size := protowire.ConsumeField(file)
		if size < 0 || (field == docString && size > least) {
			return size > 0
		}
		file = file[size:]
	}
	return false
}
