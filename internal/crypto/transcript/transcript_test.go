package transcript

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

// The expected bytes are built by hand from docs/reference/protocol/primitives.md.
func TestFollowsTheDocument(t *testing.T) {
	const zeros = "\x00\x00\x00\x00\x00\x00\x00"
	seed := sha256.Sum256([]byte("" +
		"\x00\x0d" + zeros + "tallyboard/v1" + "\x04" + zeros + "test" +
		"\x01\x01" + zeros + "n" + "\x10" + zeros + "\x05" + zeros + "\x06" + zeros +
		"\x01\x01" + zeros + "p" + "\x20" + zeros + string(make([]byte, 32)) +
		"\x02\x01" + zeros + "c" + "\x08" + zeros + "\x80" + zeros))
	var want []byte
	for _, counter := range []string{"\x00", "\x01", "\x02", "\x03"} {
		block := sha256.Sum256(append(seed[:], counter+zeros...))
		want = append(want, block[:]...)
	}
	second := [64]byte(want[64:])
	start := func() *Transcript {
		tr := New("test")
		tr.AppendUint64("n", 5, 6)
		tr.AppendPoint("p", &group.Point{})
		return tr
	}
	if !bytes.Equal(start().Bytes("c", 128), want) {
		t.Error("wrong bytes")
	}
	if start().Challenges("c", 2)[1].Equal(group.ScalarFromUniform(&second)) == 0 {
		t.Error("wrong scalar")
	}
	if start().Challenge("c").Equal(&start().Challenges("c", 1)[0]) == 0 {
		t.Error("one challenge is not a list of one")
	}
	if !bytes.Equal(start().Challenges128("c", 8)[4].Bytes(), append(second[:16], make([]byte, 16)...)) {
		t.Error("wrong 128-bit scalar")
	}
}

func TestAttackMovingAFieldBoundary(t *testing.T) {
	seen := map[string]bool{}
	careless := map[[sha256.Size]byte]bool{}
	for _, fields := range [][]string{ // a protocol, then labels and data
		{"p", "hospital", "12", "tally", "3"},
		{"p", "hospital", "12tally3"},
		{"p", "hospital1", "2", "tally", "3"},
		{"p", "hospital", "12", "tally", "3", "", ""},
		{"ph", "ospital", "12", "tally", "3"},
	} {
		tr, joined := New(fields[0]), fields[0]
		for i := 1; i < len(fields); i += 2 {
			tr.Append(fields[i], []byte(fields[i+1]))
			joined += fields[i] + fields[i+1]
		}
		careless[sha256.Sum256([]byte(joined))] = true
		challenge := string(tr.Challenge("c").Bytes())
		if seen[challenge] {
			t.Errorf("%q shares a challenge with another statement", fields)
		}
		seen[challenge] = true
	}
	if len(careless) != 1 {
		t.Error("the attack should work against concatenation")
	}
}

func TestDrawsDiffer(t *testing.T) {
	drawn, appended := New("test"), New("test")
	first := drawn.Bytes("c", 32)
	appended.AppendUint64("c", 32) // the same frame as that draw, but for its kind
	second := drawn.Bytes("c", 32)
	if bytes.Equal(first, second) || bytes.Equal(second, appended.Bytes("c", 32)) {
		t.Error("a draw leaves no trace of its own")
	}
}
