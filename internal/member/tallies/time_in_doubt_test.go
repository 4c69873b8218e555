package tallies_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAnOfferThatMayBeLateGetsNoVouch(t *testing.T) {
	t.Parallel()
	for _, deadline := range []string{"close", "expiry"} {
		c := lt.New(4)
		spec, lateMs := c.Spec("sepsis"), c.At.TimeMs+time.Hour.Milliseconds()
		if deadline == "close" {
			spec.ClosesMs = lateMs
		}
		c.Launch(spec, slices.Repeat([]uint64{10}, hospitals), "ada")
		c.Launch(c.Spec("flu"), slices.Repeat([]uint64{10}, hospitals), "ada")
		r := stoppedRig(t, c)
		request := r.Request("ada", "sepsis", membertest.Model(1))
		if deadline == "expiry" {
			request = r.withExpiry(request, lateMs-1)
		}

		r.Member.Replica.Latest = func() time.Time { return time.UnixMilli(lateMs - 1) }
		lt.Must(0, r.Worker.Accept(t.Context(), lt.Must(r.Admit(request, false))))

		r.Member.Replica.Latest = func() time.Time { return time.UnixMilli(lateMs) }
		if _, err := r.Admit(request, false); !errors.Is(err, replica.ErrTimeInDoubt) {
			t.Errorf("an offer whose %s may have come gives %v", deadline, err)
		}
		// This one has no deadline, and its vouch follows the other's.
		timely := r.withExpiry(r.Request("ada", "flu", membertest.Model(2)), 0)
		lt.Must(0, r.Worker.Accept(t.Context(), lt.Must(r.Admit(timely, false))))
		r.start()
		r.Await("a vouch", func() bool { return len(lt.Must(r.View().Agenda()).Offers) > 0 })
		if offers := lt.Must(r.View().Agenda()).Offers; len(offers) != 1 || !proto.Equal(offers[0].Submission, timely.Submission) {
			t.Errorf("an offer is vouched for, though its %s may have come since it was checked", deadline)
		}
	}
}

func (r rig) withExpiry(request *wire.SubmitRequest, expiresMs int64) *wire.SubmitRequest {
	submission := lt.Must(wire.Decode[wire.Submission](request.Submission.Payload))
	submission.ExpiresMs = expiresMs
	return &wire.SubmitRequest{Submission: r.Key("ada").Sign(r.Trust.ID, submission), Model: request.Model}
}
