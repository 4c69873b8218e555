package tallies_test

import (
	"context"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/tallies"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A refusal from f+1 members is final, so one that is stopping must give none.
func TestAMemberThatIsStoppingRefusesNoGoodModel(t *testing.T) {
	r := newRig(t)
	life, stop := context.WithCancel(t.Context())
	stopping := lt.Must(tallies.New(life, r.Worker.Config))
	stop()
	for i := range 20 {
		if _, err := stopping.Admit(r.Request("ada", "sepsis", membertest.Model(float32(i+1))), false); wire.ReasonOf(err) != wire.Reason_REASON_UNSPECIFIED {
			t.Fatalf("a good model is refused as %v: %v", wire.ReasonOf(err), err)
		}
	}
}
