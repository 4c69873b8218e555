package dkg

import (
	"bytes"
	"testing"
)

func FuzzParse(f *testing.F) {
	for _, v := range readVectors(f).Cases {
		for _, record := range v.Records {
			f.Add([]byte(record))
		}
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		if c, err := Parse(record); err == nil && !bytes.Equal(c.record, record) {
			t.Fatal("the record has a second encoding")
		}
	})
}

func FuzzAddDeal(f *testing.F) {
	fuzzMessages(f, entryDeal)
}

func FuzzAddReview(f *testing.F) {
	fuzzMessages(f, entryReview)
}

// fuzzMessages replaces the first message of a kind in a frozen record, which
// is the same in every fuzzing process.
func fuzzMessages(f *testing.F, kind byte) {
	record := readVectors(f).named(f, "a bad deal and a false complaint").Records[0]
	r := &reader{rest: record}
	if _, err := readConfig(r); err != nil {
		f.Fatal(err)
	}
	for r.rest[0] != kind {
		r.fixed(5)
		r.counted()
	}
	before := record[:len(record)-len(r.rest)]
	r.fixed(1)
	f.Add(r.uint32(), r.counted())
	f.Fuzz(func(t *testing.T, sender uint32, message []byte) {
		s := &stage{t: t}
		var err error
		s.Ceremony, err = Parse(before)
		s.must(err)
		m := &Message{Sender: sender, Review: message}
		if kind == entryDeal {
			m.Deal = append([]byte{}, message...)
		}
		if s.add(m) == nil {
			s.reload()
		}
	})
}

func FuzzParseDealKey(f *testing.F) {
	key := keyOf(0).Public()
	f.Add(key[:])
	f.Add(make([]byte, 32))
	f.Fuzz(func(t *testing.T, b []byte) {
		if key, err := ParseDealKey(b); err == nil && (!bytes.Equal(key[:], b) || key == DealKey{}) {
			t.Fatalf("%x parses to %x", b, key)
		}
	})
}
