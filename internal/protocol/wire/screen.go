package wire

import (
	"errors"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyboard/tallyboard/internal/protocol/protofield"
)

var errCostly = errors.New("the message is malformed, or would take too much memory to read")

// maxParts bounds the messages and the lists' byte strings in one message. Each costs tens of bytes of memory, even if it is empty.
const maxParts = 1 << 20

// Unmarshal parses bytes from anyone into m, in time and memory that follow their length.
// It drops unknown fields. Use Decode for whatever is hashed or signed.
//
// The library alone is not enough. It copies a packed list each time that the list's field comes
// again, so 150 KB can cost gigabytes, and it makes a whole struct for each two-byte empty message.
func Unmarshal(data []byte, m proto.Message) error {
	budget := min(4096+len(data)/16, maxParts)
	if !screen(data, m.ProtoReflect().Descriptor(), &budget) {
		return errCostly
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, m)
}

// screen reports whether data repeats only the fields of lists that cannot be packed, and holds
// no more messages, and byte strings in lists, than the budget. No message of ours can hold itself, so the depth is bounded.
func screen(data []byte, message protoreflect.MessageDescriptor, budget *int) bool {
	*budget--
	if *budget < 0 {
		return false
	}
	var seen uint64 // a bit for each known field, by its index
	for len(data) > 0 {
		found, rest, ok := protofield.Cut(data)
		if !ok {
			return false
		}
		data = rest
		field := message.Fields().ByNumber(found.Number)
		if field == nil {
			continue
		}
		bit := uint64(1) << field.Index()
		if seen&bit != 0 && (!field.IsList() || field.IsPacked()) {
			return false
		}
		seen |= bit
		if field.IsList() && field.Kind() == protoreflect.BytesKind {
			*budget--
		}
		if field.Message() != nil && found.Delimited && !screen(found.Contents, field.Message(), budget) {
			return false
		}
	}
	return *budget >= 0
}
