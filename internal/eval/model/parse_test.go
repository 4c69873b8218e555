package model

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

func field(number protowire.Number, contents []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), contents)
}

func TestRefusesHostileEncodings(t *testing.T) {
	const graph, node, initializer, int64Data, attribute, strings = 7, 1, 5, 7, 5, 9
	good := draw(table, linear).Bytes()
	for _, c := range []struct {
		name string
		file []byte
		want error
	}{
		{"empty", nil, errNotONNX},
		{"text", []byte("age,sex,label\n"), errNotONNX},
		{"pickle", []byte("\x80\x04\x95sklearn"), errNotONNX},
		{"cut short", good[:len(good)/2], errNotONNX},
		{"name that is not UTF-8", slices.Concat([]byte{8, 8}, field(graph, field(2, []byte{0xff}))), errNotONNX},
		{"nested groups", bytes.Repeat([]byte{0x7b}, 1<<16), errNotONNX},
		{"two graphs", slices.Concat(good, good), errFieldSeen},
		{"list in many pieces", field(graph, field(initializer, bytes.Repeat(field(int64Data, []byte{1}), 1000))), errFieldSeen},
		{"many empty tensors", field(graph, bytes.Repeat(field(initializer, nil), 1<<16)), errTooFine},
		{"many empty strings", field(graph, field(node, field(attribute, bytes.Repeat(field(strings, nil), 1<<17)))), errTooFine},
	} {
		if _, err := Admit(c.file, table); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, err, c.want)
		}
	}
}

// scan relies on both properties.
func TestMessagesAreSmallAndNotRecursive(t *testing.T) {
	var visit func(m protoreflect.MessageDescriptor, path []protoreflect.FullName)
	visit = func(m protoreflect.MessageDescriptor, path []protoreflect.FullName) {
		if slices.Contains(path, m.FullName()) || m.Fields().Len() > 64 {
			t.Fatalf("%s, in %v, contains itself or has over 64 fields", m.FullName(), path)
		}
		for i := range m.Fields().Len() {
			if inner := m.Fields().Get(i).Message(); inner != nil {
				visit(inner, append(path, m.FullName()))
			}
		}
	}
	visit(new(onnx.Model).ProtoReflect().Descriptor(), nil)
}
