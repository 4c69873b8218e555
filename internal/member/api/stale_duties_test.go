package api

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// The rig's peers speak only at each block, so between blocks this member is cut off.
func TestAMemberThatIsCutOffSendsItsHospitalsOn(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for the member to miss its peers")
	}
	r := newRig(t)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	l := r.dial(r.Key(lt.HospitalName(0)))
	stream := lt.Must(wireconnect.NewHospitalServiceClient(l, l.URL).Duties(ctx, new(wire.Empty)))
	states := 0
	for stream.Receive() {
		states++
	}
	if states == 0 || ctx.Err() != nil || connect.CodeOf(stream.Err()) != connect.CodeUnavailable {
		t.Errorf("after %d states, the stream ended with: %v", states, stream.Err())
	}
}
