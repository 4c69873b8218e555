package tallies_test

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A hospital sends its reports again when the members change, or when it has had no answer.
func TestOneFalseProofThatIsSentAgainKeepsNoGoodReportOut(t *testing.T) {
	r := newProvingRig(t)
	bad, good := r.proved(0, false), r.proved(0, true)
	if wire.ReasonOf(r.deliver(0, bad)) != wire.Reason_REASON_BAD_PROOF {
		t.Fatal("the false proof was not refused")
	}
	copies := 0
	for copies < 30 && wire.ReasonOf(r.deliver(0, bad)) == wire.Reason_REASON_BAD_PROOF {
		copies++
	}
	if err := r.deliver(0, good); err != nil {
		t.Errorf("after one false proof and %d copies, a good report gives: %v", copies, err)
	}
}
