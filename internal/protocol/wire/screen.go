package wire

import (
	"errors"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyboard/tallyboard/internal/protocol/protofield"
)

var errCostly = errors.New("the message is malformed, or would take too much memory to read")

// maxParts bounds the messages and the lists' strings in one message. Each costs tens of bytes of memory, even if it is empty.
const maxParts = 1 << 20

// fewParts is for the answers that a node asks several members for at once, and holds once they are parsed, where no pool counts them.
// With maxParts, each could take 150 MiB. This still allows 65,000 challenges, or 900 handovers among 100 members.
const fewParts = 1 << 16

func partsOf(m proto.Message) int {
	switch m.(type) {
	case *LastVotes, *BootstrapState, *Decisions, *ShareSet, *RemadeShare:
		return fewParts
	}
	return maxParts
}

// maxDepth is far more than any of our messages needs. [Bins] can hold itself, and each level takes stack that no pool counts.
const maxDepth = 32

// maxSubmissionBytes is that of a ledger entry, which a submission must fit. Each byte of its cuts takes eight once parsed.
const maxSubmissionBytes = 256 << 10

func isTooLong(data []byte, message protoreflect.MessageDescriptor) bool {
	return len(data) > maxSubmissionBytes && (message.Name() == "Submission" || message.Name() == "Bins")
}

// What a message, and a byte string in a list, take from a budget of bytes. An empty block, which is
// the shortest string that honest lists are full of, has 11 bytes in its list.
const messageCost, stringCost = 16, 8

// A budget is what is left for the rest of a message.
type budget struct{ bytes, parts int }

func (b *budget) take(cost int) bool {
	b.bytes, b.parts = b.bytes-cost, b.parts-1
	return b.bytes >= 0 && b.parts >= 0
}

// Unmarshal parses bytes from anyone into m, in time and memory that follow their length.
// It drops unknown fields. Use Decode for whatever is hashed or signed.
//
// The library alone is not enough. It copies a packed list each time that the list's field comes
// again, so 150 KB can cost gigabytes, and it makes a whole struct for each two-byte empty message.
func Unmarshal(data []byte, m proto.Message) error {
	if !screen(data, m.ProtoReflect().Descriptor(), &budget{bytes: 64<<10 + len(data), parts: partsOf(m)}, maxDepth) {
		return errCostly
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, m)
}

// screen reports whether data repeats only the fields of lists that cannot be packed, and holds
// no more messages, and strings in lists, than the budget, in no more than so many levels.
func screen(data []byte, message protoreflect.MessageDescriptor, left *budget, levels int) bool {
	if levels == 0 || isTooLong(data, message) || !left.take(messageCost) {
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
		if field.IsList() && field.Kind() == protoreflect.BytesKind && !left.take(stringCost) {
			return false
		}
		// Honest names can be shorter than stringCost, so only their number is bounded.
		if field.IsList() && field.Kind() == protoreflect.StringKind && !left.take(0) {
			return false
		}
		if field.Message() != nil && found.Delimited && !screen(found.Contents, field.Message(), left, levels-1) {
			return false
		}
	}
	return true
}
