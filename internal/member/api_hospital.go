package member

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

type hospitalAPI struct{ *member }

func (api hospitalAPI) Duties(ctx context.Context, _ *wire.Empty, stream *connect.ServerStream[wire.Assignment]) error {
	name, err := api.callingHospital(ctx)
	if err != nil {
		return err
	}
	if err := api.replica.Reach(ctx, api.replica.Head().Height); err != nil {
		return err
	}
	for feed := (dutyFeed{hospital: name}); ctx.Err() == nil; {
		var (
			stateProof *wire.StateProof
			height     uint64
			keys       []string
		)
		err := api.replica.ReadCertified(func(v *ledger.View, reading *replica.Reading) error {
			due, err := feed.read(v, api.load.windowNow())
			if height, keys = v.At().Height, reading.Keys(); due {
				stateProof, err = reading.StateProofSince(feed.roster)
				feed.roster = v.At().Roster
			}
			return err
		})
		if stateProof != nil && err == nil {
			err = stream.Send(&wire.Assignment{StateProof: stateProof, Window: feed.window})
		}
		if err != nil {
			return err
		}
		waiting, cancel := context.WithDeadline(ctx, feed.next)
		api.replica.AwaitChange(waiting, height, keys)
		cancel()
	}
	return nil
}

func (api hospitalAPI) GetModel(ctx context.Context, request *wire.Number) (*wire.Blob, error) {
	name, err := api.callingHospital(ctx)
	if err != nil {
		return nil, err
	}
	var t *wire.Tally
	err = api.readTally(ctx, request.Tally, func(v *ledger.View, found *wire.Tally) error {
		if t = found; t.Job != nil {
			return wire.Refuse(wire.Reason_REASON_NOT_FOUND, "a round of training has no model file")
		}
		_, err := v.Enrolment(t.Panel, name)
		return err
	})
	if err != nil {
		return nil, err
	}
	file, err := api.savedModel(ctx, t)
	return &wire.Blob{Data: file}, err
}

func (api hospitalAPI) Deliver(ctx context.Context, request *wire.Blob) (*wire.Empty, error) {
	// Good reports are bounded by what a hospital owes. Anything else it could send without end.
	caller := link.Caller(ctx)
	if err := take(api.limits.badReports, caller, 0, "this hospital has sent too many bad reports"); err != nil {
		return nil, err
	}
	a, err := api.identify(ctx, request.Data)
	if err == nil {
		err = api.takeDelivery(caller, a)
	}
	if wire.ReasonOf(err) != wire.Reason_REASON_UNSPECIFIED {
		api.limits.badReports.Take(string(caller), 1)
	}
	return new(wire.Empty), err
}

// takeDelivery is takeReport, within the caller's rate of false reports on which a proof of inference is due.
func (m *member) takeDelivery(caller []byte, a *arrival) error {
	if a.form.Tally.Proof == nil {
		return m.takeReport(a)
	}
	if err := take(m.limits.badInferences, caller, 0, "this hospital has sent too many false proofs"); err != nil {
		return err
	}
	err := m.takeReport(a)
	if wire.ReasonOf(err) == wire.Reason_REASON_BAD_PROOF {
		m.limits.badInferences.Charge(string(caller))
	}
	return err
}
