package consensus

import "testing"

func TestAProposalThatMayBeLateGetsAVoteOnlyIfItHadOne(t *testing.T) {
	late := false
	a := &app{signer: new(Signer), inTime: func(entries [][]byte) [][]byte {
		if late {
			return entries[1:]
		}
		return entries
	}}
	entries := [][]byte{[]byte("choice"), []byte("vouch")}
	if !a.isTimely(5, []byte("first"), entries) {
		t.Error("a timely proposal is refused")
	}
	late = true
	if a.isTimely(5, []byte("second"), entries) {
		t.Error("a proposal that may be late is accepted")
	}
	if !a.isTimely(5, []byte("first"), entries) {
		t.Error("a proposal on which others may have locked is refused")
	}
}
