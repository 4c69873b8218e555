package dkgprover

import (
	"bytes"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
)

func FuzzParse(f *testing.F) {
	for _, v := range readVectors(f).Cases {
		for _, record := range v.Records {
			f.Add([]byte(record))
		}
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		if c, err := dkg.Parse(record); err == nil && !bytes.Equal(recordOf(c), record) {
			t.Fatal("the record has a second encoding")
		}
	})
}

// FuzzAddDeal replaces the last deal of a frozen ceremony, which is the same in every fuzzing process.
// If that is taken, every member must be able to open its share.
func FuzzAddDeal(f *testing.F) {
	v := readVectors(f).named(f, "three of four")
	last := len(v.Deals) - 1
	f.Add(v.Deals[last].Dealer, []byte(v.Deals[last].Deal))
	f.Fuzz(func(t *testing.T, sender uint32, message []byte) {
		s, err := replayDeals(t, v.Records[0], v.Deals[:last])
		s.must(err)
		if s.add(&Message{sender, message}) == nil {
			s.reload()
			s.shares()
		}
	})
}

func FuzzParseDealKey(f *testing.F) {
	key := keyOf(0).Public()
	f.Add(key[:])
	f.Add(make([]byte, 32))
	f.Fuzz(func(t *testing.T, b []byte) {
		if key, err := dkg.ParseDealKey(b); err == nil && (!bytes.Equal(key[:], b) || key == dkg.DealKey{}) {
			t.Fatalf("%x parses to %x", b, key)
		}
	})
}
