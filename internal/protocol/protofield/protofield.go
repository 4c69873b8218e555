// Package protofield steps through an encoded protobuf message without allocating, for those
// that must judge hostile bytes before the library decodes them.
package protofield

import "google.golang.org/protobuf/encoding/protowire"

// Field is one occurrence of a field.
type Field struct {
	Number protowire.Number
	// Delimited is whether the field has a length: a message, a string, bytes or a packed list.
	Delimited bool
	Contents  []byte // if it is delimited
	Varint    uint64 // if it is one
}

// Cut returns the first field of data and what follows it. It fails on a malformed field, and on
// a group, which none of our schemas has and which the library would descend into.
func Cut(data []byte) (field Field, rest []byte, ok bool) {
	number, kind, tagSize := protowire.ConsumeTag(data)
	if tagSize < 0 || kind == protowire.StartGroupType {
		return Field{}, nil, false
	}
	data = data[tagSize:]
	size := protowire.ConsumeFieldValue(number, kind, data)
	if size < 0 {
		return Field{}, nil, false
	}
	field = Field{Number: number, Delimited: kind == protowire.BytesType}
	if field.Delimited {
		field.Contents, _ = protowire.ConsumeBytes(data)
	} else if kind == protowire.VarintType {
		field.Varint, _ = protowire.ConsumeVarint(data)
	}
	return field, data[size:], true
}

// First returns the first field with a number, or a zero one if there is none before the end or a malformed field.
func First(data []byte, number protowire.Number) Field {
	for {
		field, rest, ok := Cut(data)
		if !ok || field.Number == number {
			return field
		}
		data = rest
	}
}
