package compress

import (
	"bytes"
	"crypto/rand"
	"testing"
)

func TestOnlyWhatShrinksIsCompressedAndNoBombExpands(t *testing.T) {
	forest := bytes.Repeat([]byte("BRANCH_LEQ"), 10_000)
	if file, err := Expand(Shrink(forest)); err != nil || !bytes.Equal(file, forest) {
		t.Errorf("a forest came back as %d bytes: %v", len(file), err)
	}
	weights := make([]byte, len(forest))
	rand.Read(weights)
	if Shrink(weights) != nil || Shrink(forest[:leastBytes-1]) != nil {
		t.Error("a file was compressed for no gain")
	}
	half := encoder.EncodeAll(make([]byte, mostBytes/2+1), nil)
	for name, bad := range map[string][]byte{"one frame": encoder.EncodeAll(make([]byte, mostBytes+1), nil), "two frames": append(half, half...), "noise": weights} {
		if _, err := Expand(bad); err == nil {
			t.Errorf("%s was expanded", name)
		}
	}
}
