package wire

import (
	"bytes"
	"testing"
)

// Each empty name takes two bytes to send, and 16 or more to hold.
func TestAListOfNamesIsBoundedLikeAnyOther(t *testing.T) {
	name := Encode(&Restore{Challenges: []string{""}})
	if err := Unmarshal(bytes.Repeat(name, maxParts/2), new(Restore)); err != nil {
		t.Error(err)
	}
	if err := Unmarshal(bytes.Repeat(name, maxParts+1), new(Restore)); err == nil {
		t.Error("over a million names were read")
	}
}
