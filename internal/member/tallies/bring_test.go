package tallies_test

import (
	"bytes"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The worker's loops are not running, so it posts no entry and has no timer.
func TestAProposerBringsEachWaitingCommitmentOnce(t *testing.T) {
	t.Parallel()
	r := stoppedRig(t, withASample())
	askers := []string{"h0", "h0", "h1", "h2"}
	errs := make(chan error, len(askers))
	for _, hospital := range askers {
		caller, signed := r.Key(hospital).Public(), r.commitment(hospital, sampledTally, 0)
		go func() {
			_, err := r.AnswerCommitment(t.Context(), caller, signed)
			errs <- err
		}()
	}
	var own []byte
	r.Await("an entry with one commitment from each hospital", func() bool {
		own = bytes.Join(r.BringCommitments(), nil)
		entry, _, _ := identity.Parse[wire.Entry](r.Trust.ID, own)
		return len(entry.GetVouch().GetCommitments()) == 3
	})
	r.Consortium.Accept(own)
	r.CatchUp()
	if r.BringCommitments() != nil {
		t.Error("it would bring what the ledger has")
	}
	for range askers {
		lt.Must(0, <-errs)
	}
}
