package model

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/protocol/protofield"
)

// longMessage is the size from which decode looks inside a message.
const longMessage = 4 << 10

var rawData = new(onnx.Tensor).ProtoReflect().Descriptor().Fields().ByName("raw_data")

var merging = proto.UnmarshalOptions{DiscardUnknown: true, Merge: true}

// decode is proto.Unmarshal for a message that has passed scan. Exporters write a forest's lists one number
// at a time, and the decoder would grow each by copying, to twice the memory. This makes long lists at their full length first.
// A long tensor's raw data is not copied: it stays part of b.
func decode(b []byte, m protoreflect.Message) error {
	if len(b) < longMessage {
		return merging.Unmarshal(b, m.Interface())
	}
	if a, ok := m.Interface().(*onnx.Attribute); ok && !reserve(a, b) {
		return merging.Unmarshal(b, a)
	}
	short := b // the fields since the last long message
	for len(b) > 0 {
		found, rest, _ := protofield.Cut(b)
		if field := m.Descriptor().Fields().ByNumber(found.Number); len(found.Contents) >= longMessage && field != nil && (field.Message() != nil || field == rawData) {
			if err := merging.Unmarshal(short[:len(short)-len(b)], m.Interface()); err != nil {
				return err
			}
			short, b = rest, rest
			if field == rawData {
				m.Set(field, protoreflect.ValueOfBytes(slices.Clip(found.Contents)))
				continue
			}
			inner := m.Mutable(field)
			if field.IsList() {
				inner = inner.List().AppendMutable()
			}
			if err := decode(found.Contents, inner.Message()); err != nil {
				return err
			}
		}
		b = rest
	}
	return merging.Unmarshal(short, m.Interface())
}

// reserve makes room in an attribute's lists for the items that its encoding holds. It reports whether that holds a tensor.
func reserve(a *onnx.Attribute, b []byte) bool {
	fields := a.ProtoReflect().Descriptor().Fields()
	var counts [16]int // by the field's number
	for len(b) > 0 {
		found, rest, _ := protofield.Cut(b)
		counts[min(int(found.Number), len(counts)-1)]++
		b = rest
	}
	count := func(name protoreflect.Name) int { return counts[fields.ByName(name).Number()] }
	a.Floats, a.Ints, a.Strings = slices.Grow(a.Floats, count("floats")), slices.Grow(a.Ints, count("ints")), slices.Grow(a.Strings, count("strings"))
	return count("t") > 0
}
