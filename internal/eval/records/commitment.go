package records

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// commitmentLabel separates this hash from every other, and versions its layout.
const commitmentLabel = "tallyboard/records/v1"

// Commitment returns a SHA-256 hash that binds the schema and every record, in
// order, with its labels, id and stratum. It does not depend on the file's format, its
// order of columns, or the columns that were ignored. The salt must be secret
// and random, or the hash lets others confirm a guess at the records.
func (s *Set) Commitment(salt [32]byte) [32]byte {
	buf := appendString(nil, commitmentLabel)
	buf = append(buf, salt[:]...)
	buf = appendStrings(buf, s.Schema.Features)
	for _, t := range s.Schema.Targets {
		buf = appendTarget(buf, t)
	}
	buf = appendCount(buf, s.Len())
	buf = appendCount(buf, len(s.Labels))
	buf = appendCount(buf, len(s.IDs))
	hash := sha256.New()
	hash.Write(buf)
	for i := range s.Len() {
		buf = s.appendValues(buf[:0], i)
		for t := 0; s.Labels != nil && t < len(s.Schema.Targets); t++ {
			buf = appendCount(buf, s.Labels[i*len(s.Schema.Targets)+t])
		}
		if s.IDs != nil {
			buf = appendString(buf, s.IDs[i])
		}
		hash.Write(buf)
	}
	for _, stratum := range s.Strata {
		hash.Write(appendCount(buf[:0], stratum))
	}
	for place, t := range s.Schema.Targets {
		if t.ErrorScale == nil { // then only the labels are counted
			continue
		}
		for _, truth := range s.TruthsOf(place) {
			hash.Write(appendFeature(buf[:0], truth))
		}
	}
	return [32]byte(hash.Sum(nil))
}

// appendTarget adds what gives a target's truths their meaning.
func appendTarget(buf []byte, t *wire.Target) []byte {
	buf = appendStrings(appendString(buf, t.Label), t.Classes)
	if len(t.Classes) > 0 {
		return buf
	}
	buf = appendCount(appendString(buf, t.Event), len(t.Grid))
	for _, value := range t.Grid {
		buf = appendFeature(buf, value)
	}
	return buf
}

func appendCount(buf []byte, n int) []byte {
	return binary.BigEndian.AppendUint64(buf, uint64(n))
}

func appendFeature(buf []byte, v float32) []byte {
	return binary.BigEndian.AppendUint32(buf, math.Float32bits(canonical(v)))
}

func appendString(buf []byte, s string) []byte {
	return append(appendCount(buf, len(s)), s...)
}

func appendStrings(buf []byte, list []string) []byte {
	buf = appendCount(buf, len(list))
	for _, s := range list {
		buf = appendString(buf, s)
	}
	return buf
}

// appendValues appends a record's features, or for one that is stored, the digest that stands for them.
func (s *Set) appendValues(buf []byte, record int) []byte {
	if s.Stored != nil {
		return append(buf, s.Stored.enrolled[record][:]...)
	}
	for _, v := range s.Row(record) {
		buf = appendFeature(buf, v)
	}
	return buf
}
