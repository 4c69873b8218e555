package tallies

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/proving/admission"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAPanicInAdmissionRefusesTheModel(t *testing.T) {
	flawed := func(*wire.ChallengeSpec, []byte, *wire.Bins) (*admission.Verdict, error) { panic("a flaw") }
	file := []byte("a model")
	if _, err := admitFile(flawed, nil, &wire.Submission{Model: wire.Hash(file)}, file); wire.ReasonOf(err) != wire.Reason_REASON_BAD_MODEL {
		t.Errorf("got %v", err)
	}
}
