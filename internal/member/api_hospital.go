package member

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/link"
	"github.com/tallyboard/tallyboard/internal/replica"
	"github.com/tallyboard/tallyboard/internal/wire"
)

const (
	dutiesPace      = 500 * time.Millisecond
	dutiesKeepAlive = 5 * time.Second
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
	for feed := (dutyFeed{hospital: name}); ; {
		certified := api.replica.Certified()
		var witness *wire.Witness
		err := api.replica.ReadCertified(func(v *ledger.View, reading *replica.Reading) error {
			due, err := feed.read(v, api.load.horizonNow())
			if due {
				witness, err = reading.WitnessSince(feed.roster)
				feed.roster = v.At().Roster
			}
			return err
		})
		if witness != nil && err == nil {
			err = stream.Send(&wire.Assignment{Witness: witness, Horizon: feed.horizon})
		}
		if err != nil {
			return err
		}
		select {
		case <-certified:
		case <-time.After(time.Until(feed.next)):
		case <-ctx.Done():
			return nil
		}
	}
}

// dutyFeed is what one stream has told a hospital.
type dutyFeed struct {
	hospital string
	roster   uint32 // the stream has carried the handovers up to this epoch
	record   *wire.Hospital
	owed     map[uint64]bool
	horizon  uint64
	sent     time.Time
	next     time.Time // when to look again, even if no block comes
}

// read reads the hospital's record and its new tallies, and reports whether they are due to be sent.
func (f *dutyFeed) read(v *ledger.View, horizon uint64) (due bool, err error) {
	record, err := v.Hospital(f.hospital)
	if err != nil {
		return false, err
	}
	if record.Revoked {
		return false, ledger.Revoked(&wire.Party{Name: f.hospital})
	}
	owed, heldBack := map[uint64]bool{}, false
	for _, duty := range record.Duties {
		for _, number := range duty.Owed {
			heldBack = heldBack || number > f.horizon
			if owed[number] = true; f.owed[number] {
				continue
			}
			if _, _, err := v.Work(number); err != nil {
				return false, err
			}
			due = true
		}
	}
	if f.next = f.sent.Add(dutiesKeepAlive); heldBack && horizon > f.horizon || !proto.Equal(record, f.record) {
		f.next = f.sent.Add(dutiesPace)
	}
	if !due && time.Now().Before(f.next) {
		return false, nil
	}
	f.record, f.owed, f.horizon = record, owed, horizon
	f.sent, f.next = time.Now(), time.Now().Add(dutiesKeepAlive)
	return true, nil
}

func (api hospitalAPI) GetModel(ctx context.Context, request *wire.Number) (*wire.Body, error) {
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
	return &wire.Body{Data: file}, err
}

func (api hospitalAPI) Deliver(ctx context.Context, request *wire.Body) (*wire.Empty, error) {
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
