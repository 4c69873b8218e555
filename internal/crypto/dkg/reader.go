package dkg

import (
	"encoding/binary"
	"errors"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

var errTruncated = errors.New("wrong length: the bytes are cut short")

// A reader takes fields off the front of untrusted bytes. After the first error
// it returns zero values, so a caller need only look at err once.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) fail(err error) {
	if r.err == nil {
		r.rest, r.err = nil, err
	}
}

// fixed returns n bytes, where n is not the sender's choice.
func (r *reader) fixed(n int) []byte {
	if len(r.rest) < n {
		r.fail(errTruncated)
		return make([]byte, n)
	}
	b := r.rest[:n]
	r.rest = r.rest[n:]
	return b
}

func (r *reader) uint32() uint32 { return binary.LittleEndian.Uint32(r.fixed(4)) }
func (r *reader) uint64() uint64 { return binary.LittleEndian.Uint64(r.fixed(8)) }

// counted returns what appendCounted wrote.
func (r *reader) counted() []byte {
	n := r.uint32()
	if uint64(n) > uint64(len(r.rest)) {
		r.fail(errTruncated)
		return nil
	}
	return r.fixed(int(n))
}

func appendCounted(b, field []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(b, uint32(len(field))), field...)
}

func (r *reader) point() (p group.Point) {
	if err := p.Decode(r.fixed(group.PointSize)); err != nil {
		r.fail(err)
	}
	return p
}

func (r *reader) scalar() group.Scalar {
	s, err := group.DecodeScalar(r.fixed(group.ScalarSize))
	if err != nil {
		r.fail(err)
		return group.Scalar{}
	}
	return *s
}
