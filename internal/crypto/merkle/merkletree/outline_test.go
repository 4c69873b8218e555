package merkletree

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
)

func TestAFilledOutlineIsTheProof(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, root := filled(t, rapid.IntRange(0, 30).Draw(t, "size"))
		some := rapid.SliceOf(rapid.Map(rapid.IntRange(0, 40), key))
		keys, left := some.Draw(t, "keys"), some.Draw(t, "withheld")
		encoded, _ := New(store).Outline(keys, func(key string) bool {
			return slices.ContainsFunc(left, func(other []byte) bool { return key == string(other) })
		})
		o, err := merkle.VerifyOutline(root, encoded)
		if err != nil {
			t.Fatal(err)
		}
		var values [][]byte
		for _, key := range o.Keys {
			if _, err := o.Get(key); err == nil {
				t.Errorf("%s passes for absent", key)
			}
			value, _ := New(store).Get(key)
			values = append(values, value)
		}
		if !bytes.Equal(o.Fill(values), prove(t, store, keys...)) {
			t.Error("it is another proof")
		}
		if _, err := merkle.Verify(root, encoded); err == nil && len(values) > 0 {
			t.Error("an outline passed for a proof")
		}
	})
}

func TestAnyChangedByteOfAnOutlineFails(t *testing.T) {
	store, _ := filled(t, 6)
	root := apply(t, store, []merkle.Write{{Key: key(1), Value: []byte("one")}, {Key: key(2), Value: []byte("two")}})
	encoded, _ := New(store).Outline([][]byte{key(1), key(2)}, func(string) bool { return true })
	for i := range encoded {
		for change := 1; change < 256; change++ {
			changed := bytes.Clone(encoded)
			changed[i] ^= byte(change)
			if _, err := merkle.VerifyOutline(root, changed); err == nil {
				t.Fatalf("accepted with byte %d xor %#x", i, change)
			}
		}
		if _, err := merkle.VerifyOutline(root, encoded[:i]); err == nil {
			t.Fatalf("accepted when cut to %d bytes", i)
		}
	}
}
