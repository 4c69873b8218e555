package tallyprover

import (
	"bytes"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

func FuzzParseKey(f *testing.F) {
	for _, v := range readVectors(f) {
		f.Add([]byte(v.Key))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if key, err := tally.ParseKey(b); err == nil && !bytes.Equal(key.Bytes(), b) {
			t.Fatalf("%x encodes back as %x", b, key.Bytes())
		}
	})
}

// The next targets start from the first vector. Whatever they accept must be
// its honest bytes, or a proof is malleable or forged.

func FuzzCheckShares(f *testing.F) {
	v := readVectors(f)[0]
	sum, err := v.sum()
	must(f, err)
	honest := map[uint32][]byte{}
	for _, share := range v.Shares {
		honest[share.Member] = share.Bytes
		f.Add(share.Member, []byte(share.Bytes))
	}
	f.Fuzz(func(t *testing.T, member uint32, b []byte) {
		if _, errs := sum.CheckShares([]tally.SentShare{{Member: member, Bytes: b}}); errs[0] == nil && !bytes.Equal(b, honest[member]) {
			t.Fatalf("member %d's share %x passes", member, b)
		}
	})
}

func FuzzCheckReports(f *testing.F) {
	v := readVectors(f)[0]
	key, err := tally.ParseKey(v.Key)
	must(f, err)
	honest := v.Reports[0].sent()
	f.Add(honest.Bytes, honest.Decrypted)
	f.Fuzz(func(t *testing.T, b []byte, decrypted int) {
		_, errs := key.CheckReports([]tally.SentReport{{Statement: honest.Statement, Decrypted: decrypted, Bytes: b}})
		_, err := key.CheckEnrolment(honest.Statement, b)
		if (errs[0] == nil || err == nil) && !bytes.Equal(b, honest.Bytes) {
			t.Fatalf("report %x passes", b)
		}
	})
}
