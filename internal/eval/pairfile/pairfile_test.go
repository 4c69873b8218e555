package pairfile

import (
	"bytes"
	"testing"
)

func FuzzAFileSplitsIntoWhatJoinsToIt(f *testing.F) {
	whole := Join([]byte("first"), []byte("second"))
	for end := range len(whole) + 1 {
		f.Add(whole[:end])
	}
	f.Add(append([]byte(magic), bytes.Repeat([]byte{0xff}, 9)...))
	f.Fuzz(func(t *testing.T, file []byte) {
		parts := Split(file)
		again := parts[0]
		if len(parts) == 2 {
			again = Join(parts[0], parts[1])
		}
		if !bytes.Equal(again, file) || !bytes.Equal(Split(Join(file, whole))[1], whole) {
			t.Errorf("%q splits into %q", file, parts)
		}
	})
}
