package consensus

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAPackHoldsWhatFits(t *testing.T) {
	var large [][]byte
	for range 20 {
		entry := make([]byte, form.MaxEntryBytes)
		rand.Read(entry)
		large = append(large, entry)
	}
	small := slices.Repeat([][]byte{{1}}, 2*maxBlockEntries)
	for want, entries := range map[int][][]byte{0: nil, newPacker(12).maxEntryBytes / form.MaxEntryBytes: large, maxBlockEntries: small} {
		packed := newPacker(12).pack(entries)
		got, err := newPacker(12).unpack(packed)
		if err != nil || !slices.EqualFunc(got, entries[:want], bytes.Equal) || len(slices.Concat(packed...)) > maxBlockBytes*7/8 {
			t.Errorf("got %d entries, want %d: %v", len(got), want, err)
		}
	}
}

func TestUnpackRefuses(t *testing.T) {
	raw := func(entries ...[]byte) []byte {
		return newPacker(12).encoder.EncodeAll(wire.Encode(&wire.Block{Entries: entries}), nil)
	}
	for flaw, transactions := range map[string][][]byte{
		"junk":             {[]byte("junk")},
		"two packs":        {raw([]byte{1}), raw([]byte{2})},
		"a bomb":           {raw(make([]byte, 64<<20))},
		"too many entries": {raw(slices.Repeat([][]byte{{1}}, maxBlockEntries+1)...)},
	} {
		if _, err := newPacker(12).unpack(transactions); err == nil {
			t.Errorf("%s passed", flaw)
		}
	}
}
