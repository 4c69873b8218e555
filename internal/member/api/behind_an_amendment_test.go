package api

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A client believes bad_model from f+1 members, and one that is behind would make that many with the liars.
func TestAMemberThatIsBehindAnAmendmentRefusesNoModelByTheOldLimits(t *testing.T) {
	const size = wire.LargeModelBytes + 1
	for name, send := range map[string]func(context.Context, rig, *wire.SubmitRequest) error{
		"submit": func(ctx context.Context, r rig, request *wire.SubmitRequest) error {
			_, err := r.public().Submit(ctx, request)
			return err
		},
		"upload": func(ctx context.Context, r rig, request *wire.SubmitRequest) error {
			stream, err := r.public().Upload(ctx)
			if err == nil {
				_ = stream.Send(request) // the answer says why
				_, err = stream.CloseAndReceive()
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			submission := &wire.Submission{Challenge: "sepsis", Model: wire.Hash(nil), ModelBytes: size, Bins: new(wire.Bins), Day: ledger.Day(r.At.TimeMs)}
			request := &wire.SubmitRequest{Submission: r.Key("ada").Sign(r.Trust.ID, submission)}
			r.Await("its refusal by the limit in force", func() bool {
				return link.Refusal(send(t.Context(), r, request)).GetReason() == wire.Reason_REASON_BAD_MODEL
			})

			r.Pass(&wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: &wire.Amendment{Challenge: "sepsis", Revision: 1, MaxModelBytes: size}}})
			r.FallBehind()
			before, _ := r.Sent()
			var err error
			done := make(chan struct{})
			go func() {
				defer close(done)
				err = send(t.Context(), r, request)
			}()
			hasPolled := func() bool {
				sent, _ := r.Sent()
				return slices.ContainsFunc(sent[len(before):], func(m *wire.GossipMessage) bool { return m.GetPing() != nil })
			}
			for !wait.Closed(done) && !hasPolled() {
				time.Sleep(time.Millisecond)
			}
			r.CatchUp()
			<-done
			if link.Refusal(err).GetReason() == wire.Reason_REASON_BAD_MODEL {
				t.Errorf("it refuses a model that the amended terms allow: %v", err)
			}
		})
	}
}
