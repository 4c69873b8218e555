package trial

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestMasksAloneGiveAReasonAndNoEmptyLines(t *testing.T) {
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{{Mask: new(wire.Mask)}}}
	if _, err := here.Predict(t.Context(), spec, nil, nil); err == nil || !strings.Contains(err.Error(), "only masks") {
		t.Errorf("got %v", err)
	}
}
