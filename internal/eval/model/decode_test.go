package model

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

func TestLongMessagesDecodeAsTheLibraryDecodesThem(t *testing.T) {
	field := func(number protowire.Number, parts ...[]byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(parts...))
	}
	var oneByOne []byte // as exporters write a list
	for i := range uint64(longMessage / 2) {
		oneByOne = protowire.AppendVarint(protowire.AppendTag(oneByOne, 8, protowire.VarintType), i)
	}
	name, short := field(1, []byte("name")), field(1, field(4, []byte("Relu")))
	long := field(1, field(5, name), field(5, name, oneByOne), field(4, []byte("Trees")))
	file := slices.Concat([]byte{8, 9}, field(7, short, long, short, field(5, field(9, make([]byte, longMessage))), long, field(99, oneByOne)))

	got, err := parse(file)
	want := new(onnx.Model)
	if err != nil || merging.Unmarshal(file, want) != nil || !proto.Equal(got, want) {
		t.Fatalf("the two differ, or %v", err)
	}
	if list := got.Graph.Node[1].Attribute[1].Ints; len(list) != longMessage/2 || cap(list) != len(list) {
		t.Errorf("a list of %d was grown to %d", len(list), cap(list))
	}
}

func TestOnlyTreesMayHaveLongLists(t *testing.T) {
	b := onnx.NewBuilder()
	b.Output(b.Op("Transpose", []string{b.Input("x", onnx.DataType_FLOAT, 2)}, onnx.Ints("perm", make([]int64, maxListed+1)...)), onnx.DataType_FLOAT, 2)
	_, err := Check(b.Model().Bytes(), Task{Shape: []int{2}, Heads: Classifier(2)})
	if err == nil || !strings.Contains(err.Error(), `"perm" is too long`) || len(err.Error()) > 200 {
		t.Errorf("got %.300v", err)
	}
}
