package wire

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestDecodeAllowsOneEncoding(t *testing.T) {
	good := Encode(&ReportRef{Tally: 1, Seat: 2})
	if _, err := Decode[ReportRef](good); err != nil {
		t.Fatal(err)
	}
	for flaw, data := range map[string][]byte{
		"fields out of order": {0x10, 2, 0x08, 1},
		"a field twice":       {0x08, 9, 0x08, 1, 0x10, 2},
		"a padded number":     {0x08, 0x81, 0, 0x10, 2},
		"a default value":     {0x08, 0},
		"an unknown field":    append(good[:len(good):len(good)], 0x78, 1),
		"cut short":           good[:3],
	} {
		if _, err := Decode[ReportRef](data); ReasonOf(err) != Reason_REASON_MALFORMED {
			t.Errorf("%s: got %v", flaw, err)
		}
	}
}

func TestUnmarshalRefusesWhatWouldCostTooMuch(t *testing.T) {
	for flaw, c := range map[string]struct {
		data []byte
		into proto.Message
	}{
		"a packed list in many pieces": {bytes.Repeat([]byte{0x12, 1, 7}, 50_000), new(Decryption)},
		"the same, by merging":         {bytes.Repeat([]byte{0x22, 3, 0x22, 1, 7}, 50_000), new(Entry)},
		"a flood of empty rows":        {bytes.Repeat([]byte{0x12, 0}, 50_000), new(BoardPage)},
		"too many, however long":       {bytes.Repeat(append([]byte{0x12, 16}, make([]byte, 16)...), maxParts+1), new(BoardPage)},
		"a flood of empty messages":    {bytes.Repeat([]byte{0x0a, 0}, 50_000), new(GossipMessages)},
	} {
		if err := Unmarshal(c.data, c.into); err != errCostly {
			t.Errorf("%s: got %v", flaw, err)
		}
	}
}

func TestDigestSeparatesParts(t *testing.T) {
	if bytes.Equal(Digest("x", []byte("ab"), []byte("c")), Digest("x", []byte("a"), []byte("bc"))) {
		t.Error("moving a byte between parts left the digest unchanged")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode(&Entry{Nonce: 1, Step: &Entry_Open{Open: &Open{Challenge: "a"}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if entry, err := Decode[Entry](data); err == nil && !bytes.Equal(Encode(entry), data) {
			t.Fatal("accepted a second encoding")
		}
	})
}

// Every change of one byte, and every cut, must get from DecodeInPlace what it gets from Decode.
func TestDecodeInPlaceAgreesWithDecode(t *testing.T) {
	good := Encode(&Report{Tally: 3, TallyId: []byte("id"), Proved: []byte("proved"), Inference: []byte{0x12, 0}, Coin: new(Coin)})
	agree := func(data []byte) {
		want, wantErr := Decode[Report](data)
		got, err := DecodeInPlace[Report](data)
		if !proto.Equal(got, want) || (err == nil) != (wantErr == nil) {
			t.Fatalf("%x gives %v, %v, want %v, %v", data, got, err, want, wantErr)
		}
	}
	for i := range good {
		agree(good[:i])
		agree(append(bytes.Clone(good), good[i:]...))
		for value := range 256 {
			changed := bytes.Clone(good)
			changed[i] = byte(value)
			agree(changed)
		}
	}
	report, _ := DecodeInPlace[Report](good)
	if &report.Proved[0] != &good[bytes.Index(good, []byte("proved"))] {
		t.Error("it made a copy")
	}
}
