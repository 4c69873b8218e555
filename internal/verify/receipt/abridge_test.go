package receipt

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// reportWith has the shares of some members, of one toss.
func reportWith(seat byte, members ...byte) []byte {
	c := &wire.Coin{Proof: wire.Hash([]byte("V")), InBlock: true, Path: slices.Concat(wire.Hash([]byte{seat}), wire.Hash([]byte("near the root")))}
	for _, m := range members {
		c.Proof = append(c.Proof, bytes.Repeat(wire.Hash([]byte{0, m}), 5)[:coin.ProofSize(1)-coin.ProofSize(0)]...)
	}
	return wire.Encode(&wire.Signed{Author: []byte{seat}, Payload: wire.Encode(&wire.Report{Proved: []byte("counts"), Coin: c}), Signature: []byte("signed")})
}

func someReports() [][]byte {
	return [][]byte{reportWith(1, 1, 2, 3), reportWith(2, 1, 3, 4), []byte("no report"), reportWith(3, 2, 3, 4)}
}

func TestAbridgedReportsAreRestoredExactly(t *testing.T) {
	var known knownPieces
	abridged := Abridge(someReports())
	for i, want := range someReports() {
		if got, err := known.restore(abridged[i]); err != nil || !bytes.Equal(got, want) {
			t.Errorf("report %d came back otherwise: %v", i, err)
		}
	}
	for _, piece := range known.inOrder {
		if n := bytes.Count(slices.Concat(abridged...), []byte(piece)); n != 1 {
			t.Errorf("a piece comes %d times", n)
		}
	}
	if len(known.inOrder) != 1+4+3+1 {
		t.Errorf("there are %d pieces", len(known.inOrder))
	}
}

func knowing(reports [][]byte) (known knownPieces) {
	for _, report := range reports {
		known.learn(report)
	}
	return known
}

func TestNoByteOfAnAbridgedReportCanBeChanged(t *testing.T) {
	reports := someReports()
	good := Abridge(reports)[3]
	for at := range good {
		changed := [][]byte{good[:at], slices.Insert(slices.Clone(good), at+1, 0), slices.Replace(slices.Clone(good), at, at+1, good[at]|0x80, 0)}
		for by := range byte(255) {
			changed = append(changed, slices.Replace(slices.Clone(good), at, at+1, good[at]+by+1))
		}
		for _, other := range changed {
			known := knowing(reports[:3])
			if got, _ := known.restore(other); bytes.Equal(got, reports[3]) {
				t.Fatalf("a change at byte %d gives the same report", at)
			}
		}
	}
}

func TestAbridgingIsBounded(t *testing.T) {
	known := knowing(someReports())
	bomb := slices.Concat([]byte{abridgedMark}, bytes.Repeat([]byte{0, 1}, wire.MaxReportBytes/100), []byte{0})
	if _, err := known.restore(bomb); err == nil {
		t.Error("a report grew past the limit")
	}
	var path []byte
	for n := range mostPieces {
		path = append(path, wire.Hash([]byte{1, byte(n), byte(n >> 8)})...)
	}
	known.learn(wire.Encode(&wire.Signed{Payload: wire.Encode(&wire.Report{Coin: &wire.Coin{Path: path}})}))
	if len(known.inOrder) != mostPieces {
		t.Errorf("%d pieces are kept", len(known.inOrder))
	}
}

func FuzzAbridge(f *testing.F) {
	f.Add(someReports()[1])
	f.Add(Abridge(someReports())[1])
	f.Fuzz(func(t *testing.T, report []byte) {
		known := knowing(someReports()[:1])
		got, err := known.restore(known.abridge(report))
		if !bytes.HasPrefix(report, []byte{abridgedMark}) && (err != nil || !bytes.Equal(got, report)) {
			t.Errorf("it came back otherwise: %v", err)
		}
	})
}
