package schedule

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

// The second panel's lease runs out meanwhile, since the first run may take many minutes.
func TestALargeRunDoesNotWaitForAnotherPanels(t *testing.T) {
	if bugtest.StillOpen(t, "F272") {
		return
	}
	s := New(2)
	s.QueueForTier(Large, Turn{Panel: "heavy"}, nil, 0)
	if !s.QueueForTier(Large, Turn{Panel: "light"}, nil, 0).(*Permit).IsAdmitted() {
		t.Error("it waits until the other has ended")
	}
}
