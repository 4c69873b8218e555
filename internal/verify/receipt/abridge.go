package receipt

import (
	"bytes"
	"errors"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/protocol/protofield"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Hospitals that commit in one block get one toss, so their reports repeat its shares and the upper parts of their paths.
// An abridged report names those pieces by number. It is restored byte for byte before anything else looks at it,
// so the seal's hash covers this step too.

// abridgedMark begins an abridged report, and no protobuf message.
const abridgedMark = 0

// mostPieces bounds a reader's memory at about 12 MB.
const mostPieces = 1 << 16

// These lead from a wire.Signed to the two fields of its report's wire.Coin that have pieces, and from a wire.Attachment to the first of those.
const payloadField, coinField, coinProofField, coinPathField, attachedProofField = 2, 70, 2, 2901, 1

// piecesOf yields those of a report, which may be any bytes, each with its offset there.
func piecesOf(report []byte) iter.Seq2[int, []byte] {
	c := protofield.First(protofield.First(report, payloadField).Contents, coinField).Contents
	proof, path := protofield.First(c, coinProofField).Contents, protofield.First(c, coinPathField).Contents
	if attachment := protofield.First(report, wire.AttachmentField).Contents; attachment != nil {
		proof = protofield.First(attachment, attachedProofField).Contents
	}
	return func(yield func(int, []byte) bool) {
		within := func(field []byte, pieces [][]byte) bool {
			at := cap(report) - cap(field) // a field's contents keep the rest of their message as capacity
			for _, piece := range pieces {
				if !yield(at, piece) {
					return false
				}
				at += len(piece)
			}
			return true
		}
		if within(proof, coin.Pieces(proof)) {
			within(path, slices.Collect(slices.Chunk(path, wire.HashSize)))
		}
	}
}

// knownPieces numbers those of a receipt's reports so far, in the order in which they first came. Its zero value is empty.
type knownPieces struct {
	inOrder []string
	numbers map[string]int
}

func (k *knownPieces) learn(report []byte) {
	if k.numbers == nil {
		k.numbers = map[string]int{}
	}
	for _, piece := range piecesOf(report) {
		if _, isKnown := k.numbers[string(piece)]; !isKnown && len(k.inOrder) < mostPieces {
			kept := string(piece)
			k.numbers[kept], k.inOrder = len(k.inOrder), append(k.inOrder, kept)
		}
	}
}

// Abridge returns a cohort's reports as a receipt may hold them. It does not change those that it is given.
func Abridge(reports [][]byte) [][]byte {
	var known knownPieces
	abridged := make([][]byte, len(reports))
	for i, report := range reports {
		abridged[i] = known.abridge(report)
		known.learn(report)
	}
	return abridged
}

func (k *knownPieces) abridge(report []byte) []byte {
	abridged, done := []byte{abridgedMark}, 0
	for at, piece := range piecesOf(report) {
		if number, isKnown := k.numbers[string(piece)]; isKnown && at >= done {
			abridged = slices.Grow(abridged, len(report)-done)
			abridged = protowire.AppendVarint(protowire.AppendBytes(abridged, report[done:at]), uint64(number))
			done = at + len(piece)
		}
	}
	if done == 0 {
		return report
	}
	return protowire.AppendBytes(abridged, report[done:])
}

var errAbridged = errors.New("an abridged report is malformed, or names a piece that no earlier one has")

// restore returns the next report of a receipt whole, whether or not it was abridged.
func (k *knownPieces) restore(held []byte) (report []byte, err error) {
	report = held
	if rest, isAbridged := bytes.CutPrefix(held, []byte{abridgedMark}); isAbridged {
		report, err = k.expand(rest)
	}
	k.learn(report)
	return report, err
}

func (k *knownPieces) expand(rest []byte) ([]byte, error) {
	next := func(below int) (_ int, ok bool) {
		n, size := protowire.ConsumeVarint(rest)
		rest = rest[max(size, 0):]
		return int(n), size == protowire.SizeVarint(n) && n < uint64(below)
	}
	report := make([]byte, 0, len(rest)+2048) // which has room for a usual coin
	for {
		length, ok := next(len(rest))
		if !ok || length > len(rest) || len(report)+length > wire.MaxReportBytes {
			return nil, errAbridged
		}
		report, rest = append(report, rest[:length]...), rest[length:]
		if len(rest) == 0 {
			return report, nil
		}
		number, ok := next(len(k.inOrder))
		if !ok {
			return nil, errAbridged
		}
		report = append(report, k.inOrder[number]...)
	}
}
