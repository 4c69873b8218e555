package recordset

import (
	"bytes"
	"slices"
	"testing"
)

func FuzzParseResults(f *testing.F) {
	for _, r := range []*Results{{}, {Counts: []uint64{1, 1 << 63}, Outcomes: []uint16{2, 3, 4}, Integers: []uint32{5}}} {
		whole := slices.Concat(r.Parts()...)
		if _, rest, err := ParseResults(whole); err != nil || len(rest) > 0 {
			f.Fatalf("%x is left: %v", rest, err)
		}
		f.Add(whole[:len(whole)-1])
		f.Add(append(whole, "a proof"...))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if r, rest, err := ParseResults(slices.Clone(b)); err == nil && !bytes.Equal(slices.Concat(append(r.Parts(), rest)...), b) {
			t.Errorf("it reads %v, and then %x", r, rest)
		}
	})
}
