package wire

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyboard/tallyboard/internal/protocol/protofield"
)

// Since version 4, a hospital signs its proof of inference and its coin's proof, an [Attachment], by their hash. The report's blob is then
//
//	the Attachment, as field 13 | the fields of a Signed | how many bytes those take, as field 15 of 32 bits
//
// and is named by its plain SHA-256, like any other. Only a reader with the model can check those. For the others,
// field 14 takes their place, with the state of SHA-256 after them. They go on from there, and must arrive at the hash in the seal.
// To do so with another ending takes a collision of SHA-256's compression function, and the length at the end
// lets an ending be read in one way only.
const AttachmentField, stateField, signedBytesField = 13, 14, 15

// A state is SHA-256's eight words, the bytes that it has taken since its last whole block, and how many it has taken in all, in eight bytes.
// Package sha256 puts stateMagic before that, and pads those bytes to a block.
const stateMagic, stateBytes = "sha\x03", sha256.Size + 8

// JoinReport returns the blob of a report that is signed with the hash of an encoded [Attachment].
func JoinReport(attachment []byte, s *Signed) []byte {
	signed := Encode(s)
	return slices.Concat(headOf(AttachmentField, attachment), attachment, signed, tailOf(signed))
}

func headOf(field protowire.Number, contents []byte) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.BytesType), uint64(len(contents)))
}

func tailOf(signed []byte) []byte {
	return protowire.AppendFixed32(protowire.AppendTag(nil, signedBytesField, protowire.Fixed32Type), uint32(len(signed)))
}

// splitReport undoes [JoinReport], given the number of the first field. For any other bytes it returns nil, and all of those.
func splitReport(first protowire.Number, blob []byte) (contents, signed []byte) {
	field, rest, _ := protofield.Cut(blob)
	signed = rest[:max(len(rest)-len(tailOf(nil)), 0)]
	if len(field.Contents) == 0 || !bytes.HasPrefix(blob, headOf(first, field.Contents)) || !bytes.HasSuffix(rest, tailOf(signed)) {
		return nil, blob
	}
	return field.Contents, signed
}

// OpenReport parses a report of any version in place, with its proof of inference. The caller must check the signature.
func OpenReport(blob []byte) (*Signed, *Report, error) {
	attachment, signed := splitReport(AttachmentField, blob)
	s, report, err := openSigned(signed, attachment != nil)
	if err != nil || attachment == nil {
		return s, report, err
	}
	a, err := DecodeInPlace[Attachment](attachment)
	if err != nil || !bytes.Equal(Hash(attachment), report.Attachment) || (report.Coin == nil && len(a.CoinProof) > 0) {
		return nil, nil, errAttachment
	}
	report.Inference = a.Inference
	if report.Coin != nil {
		report.Coin.Proof = a.CoinProof
	}
	return s, report, nil
}

// OpenReportInReceipt is [OpenReport] for one whose proof of inference may have been left out.
func OpenReportInReceipt(held []byte) (*Signed, *Report, error) {
	if state, signed := splitReport(stateField, held); state != nil {
		return openSigned(signed, true)
	}
	return OpenReport(held)
}

// Anyone can change what comes before a signed report, so its hospital is not to blame for that.
var errAttachment = Refuse(Reason_REASON_MALFORMED, "this report does not come with the proof of inference that it names")

func openSigned(signed []byte, isAttached bool) (*Signed, *Report, error) {
	s, err := DecodeInPlace[Signed](signed)
	if err != nil {
		return nil, nil, err
	}
	report, err := DecodeInPlace[Report](s.Payload)
	if err == nil && (isAttached != (len(report.Attachment) > 0) || (isAttached && len(report.Inference)+len(report.Coin.GetProof()) > 0)) {
		return nil, nil, errAttachment
	}
	return s, report, err
}

// WithoutInference leaves out a report's proof of inference: what remains is start, and then blob[from:].
// A report that has none, or that is from before version 4, stays whole.
func WithoutInference(blob []byte) (start []byte, from int) {
	attachment, signed := splitReport(AttachmentField, blob)
	if attachment == nil {
		return nil, 0
	}
	from = len(blob) - len(signed) - len(tailOf(signed))
	h := sha256.New()
	h.Write(blob[:from])
	padded, _ := h.(encoding.BinaryMarshaler).MarshalBinary() // which cannot fail
	state := binary.BigEndian.AppendUint64(padded[len(stateMagic):][:sha256.Size+from%sha256.BlockSize], uint64(from))
	return append(headOf(stateField, state), state...), from
}

// LacksInference reports whether a report's proof of inference has been left out.
func LacksInference(held []byte) bool {
	state, _ := splitReport(stateField, held)
	return state != nil
}

// HashOfReport returns the [Hash] of a whole report, given that or what remains without its proof of inference. It returns nil for a malformed state.
func HashOfReport(held []byte) []byte {
	state, signed := splitReport(stateField, held)
	if state == nil {
		return Hash(held)
	}
	if len(state) < stateBytes {
		return nil
	}
	words, taken := state[:len(state)-8], state[len(state)-8:]
	// SHA-256 counts bits in 64, so without a bound several counts would pass for one.
	if n := binary.BigEndian.Uint64(taken); n > MaxReportBytes || int(n%sha256.BlockSize) != len(state)-stateBytes {
		return nil
	}
	h, padding := sha256.New(), make([]byte, sha256.BlockSize+stateBytes-len(state))
	if h.(encoding.BinaryUnmarshaler).UnmarshalBinary(slices.Concat([]byte(stateMagic), words, padding, taken)) != nil {
		return nil
	}
	h.Write(signed)
	h.Write(tailOf(signed))
	return h.Sum(nil)
}
