package model

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/protocol/protofield"
)

// A parsed file may take maxExpansion times its size, and parseAllowance more, up to maxParsedBytes.
// That has room for a forest as large as any challenge allows, and keeps a member's admission of one within half a gigabyte.
const (
	maxExpansion   = 8 // a one-byte varint becomes an int64
	parseAllowance = 4 << 20
	maxParsedBytes = 384 << 20
)

// What the decoder allocates for one item, apart from its contents.
const (
	messageBytes = 256
	stringBytes  = 64 // with the garbage from growing a list of them
	numberBytes  = 8
)

var (
	errNotONNX   = errors.New("the file is not an ONNX model; export the model as ONNX and submit that file")
	errTooFine   = errors.New("the model is too large: it is made of too many small parts; use fewer nodes and tensors")
	errFieldSeen = errors.New("the file sets one field twice, as no ONNX exporter does; load it and save it again with the onnx package")
)

// parse decodes a file, and drops the fields that package onnx does not know.
func parse(file []byte) (*onnx.Model, error) {
	m := new(onnx.Model)
	budget := min(maxExpansion*len(file)+parseAllowance, maxParsedBytes)
	if err := scan(file, m.ProtoReflect().Descriptor(), &budget); err != nil {
		return nil, err
	}
	// The decoder's own message is left out: its wording varies from build to build.
	err := decode(file, m.ProtoReflect())
	if err != nil || m.Graph == nil || m.IrVersion == 0 {
		return nil, errNotONNX
	}
	return m, nil
}

// AdmissionBytes estimates the most memory that [Check] takes beside the file: for what is parsed, and for its trees.
func AdmissionBytes(file []byte) int {
	most := min(maxExpansion*len(file)+parseAllowance, maxParsedBytes)
	left := most
	if scan(file, new(onnx.Model).ProtoReflect().Descriptor(), &left) != nil {
		return 0 // it is refused before anything is parsed
	}
	return (most-left)*3/2 + min(len(file), most-left)
}

// scan walks an encoded message without allocating, and refuses it if decoding
// it would be costly. Two bytes can stand for a whole empty message, and the
// decoder copies a list for each packed piece of it, which is quadratic.
// The recursion ends because no message in package onnx contains itself.
func scan(b []byte, message protoreflect.MessageDescriptor, budget *int) error {
	var (
		seen   uint64 // a bit for each field that may not come again
		number protowire.Number
		field  protoreflect.FieldDescriptor
	)
	for len(b) > 0 {
		found, rest, ok := protofield.Cut(b)
		if !ok {
			return errNotONNX
		}
		b = rest
		if found.Number != number { // a list is mostly one field, many times over
			number, field = found.Number, message.Fields().ByNumber(found.Number)
		}
		if field == nil {
			continue
		}
		if !found.Delimited {
			*budget -= numberBytes
			if field.Kind() == protoreflect.FloatKind {
				*budget += numberBytes / 2
			}
			continue
		}
		if !field.IsList() || field.IsPacked() {
			if seen&(1<<field.Index()) != 0 {
				return errFieldSeen
			}
			seen |= 1 << field.Index()
		}
		if err := scanContents(found.Contents, field, budget); err != nil {
			return err
		}
	}
	if *budget < 0 {
		return errTooFine
	}
	return nil
}

// scanContents charges for a length-prefixed field.
func scanContents(contents []byte, field protoreflect.FieldDescriptor, budget *int) error {
	switch field.Kind() {
	case protoreflect.MessageKind:
		*budget -= messageBytes
		return scan(contents, field.Message(), budget)
	case protoreflect.StringKind, protoreflect.BytesKind:
		*budget -= stringBytes
		if field != rawData || len(contents) < longMessage {
			*budget -= len(contents)
		}
	case protoreflect.FloatKind, protoreflect.DoubleKind:
		*budget -= len(contents)
	default:
		for _, b := range contents {
			*budget -= numberBytes * int(^b>>7) // each varint has one byte below 128
		}
	}
	return nil
}
