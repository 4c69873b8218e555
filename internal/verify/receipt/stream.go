package receipt

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A part is a field of wire.Receipt, and the most bytes that it may have.
type part struct {
	number   protowire.Number
	maxBytes uint64
}

// These are in the order in which they are encoded, which is the order in which they are needed.
var (
	tallyPart      = part{number: 1}
	shortPart      = part{number: 2}
	stateProofPart = part{3, form.MaxPanelBytes + 32<<20}
	plaintextPart  = part{4, form.MaxEntryBytes}
	reportPart     = part{5, wire.MaxReportBytes}
	sharesPart     = part{6, 64 << 20}
)

// A stream reads a receipt one field at a time, and takes exactly the bytes that wire.Decode would.
type stream struct {
	from   *bufio.Reader
	buffer bytes.Buffer
	pieces knownPieces // of the reports so far
	err    error       // the first flaw in the encoding, after which there are no more fields
}

var errEncoding = errors.New("these bytes are not a receipt, or are cut short, or come from a newer version")

// next returns a receipt that holds only the next field, or nil if that is not this part.
func (s *stream) next(p part) *wire.Receipt {
	if s.err != nil {
		return nil
	}
	const longestHeader = 11 // a tag and a varint
	header, _ := s.from.Peek(longestHeader)
	number, kind, tagSize := protowire.ConsumeTag(header)
	if tagSize < 0 || number != p.number {
		return nil
	}
	length, lengthSize := protowire.ConsumeVarint(header[tagSize:])
	if kind != protowire.BytesType {
		length = 0
	}
	s.err = errEncoding
	if lengthSize < 0 || length > p.maxBytes {
		return nil
	}
	// The buffer grows with what comes, and not with what is promised.
	s.buffer.Reset()
	if _, err := io.CopyN(&s.buffer, s.from, int64(tagSize+lengthSize)+int64(length)); err != nil {
		if err != io.EOF {
			s.err = err
		}
		return nil
	}
	field, err := wire.Decode[wire.Receipt](s.buffer.Bytes())
	if err == nil {
		s.err = nil
	}
	return field
}

// end returns an error unless all was well formed and nothing is left.
func (s *stream) end() error {
	if s.err != nil {
		return s.err
	}
	_, s.err = s.from.Peek(1)
	if s.err == io.EOF {
		s.err = nil
	} else if s.err == nil {
		s.err = errEncoding
	}
	return s.err
}
