package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// UploadTime is about how long a model of this size may take to reach the members, on a link of 8 Mbit/s.
func UploadTime(size int) time.Duration { return time.Duration(size>>20) * time.Second }

// An upload submits a model that members pull from each other. It sends the file to one member, and to another only if that asks for it.
type upload struct {
	signed  *wire.Signed
	model   []byte
	begun   atomic.Bool
	refused sync.Map // each member's refusal of the file, so that none is sent it twice in vain
}

// pace gives a member time to take and to admit a large model before another is asked.
func (u *upload) pace(usual *pace) *pace {
	if !u.isLarge() {
		return usual
	}
	return &pace{least: 15*time.Second + UploadTime(len(u.model))}
}

func (u *upload) isLarge() bool { return len(u.model) > wire.LargeModelBytes }

func (u *upload) submit(ctx context.Context, m *member) (*wire.StateProof, error) {
	// The first member is all but sure to lack the model, and asking would cost a round trip.
	if isFirst := !u.begun.Swap(true); !isFirst || u.isLarge() {
		saved, err := m.api.Submit(ctx, &wire.SubmitRequest{Submission: u.signed})
		if connect.CodeOf(err) != link.CodeUploadFirst {
			return saved, err
		}
	}
	if refusal, refused := u.refused.Load(m); refused {
		return nil, link.Send(refusal.(*wire.Refusal))
	}
	saved, err := u.submitWithModel(ctx, m)
	if refusal := link.Refusal(err); refusal.GetReason() == wire.Reason_REASON_BAD_MODEL {
		u.refused.Store(m, refusal)
	}
	return saved, err
}

func (u *upload) submitWithModel(ctx context.Context, m *member) (*wire.StateProof, error) {
	if !u.isLarge() {
		return m.api.Submit(ctx, &wire.SubmitRequest{Submission: u.signed, Model: u.model})
	}
	if err := u.send(ctx, m); err != nil {
		return nil, err
	}
	return m.api.Submit(ctx, &wire.SubmitRequest{Submission: u.signed})
}

func (u *upload) send(ctx context.Context, m *member) error {
	stream, err := m.api.Upload(ctx)
	if err != nil {
		return err
	}
	// A part fails once the member has answered, and closing the stream then gives that answer.
	err = stream.Send(&wire.SubmitRequest{Submission: u.signed})
	for part := range slices.Chunk(u.model, link.UploadPartBytes) {
		if err == nil {
			err = stream.Send(&wire.SubmitRequest{Model: part})
		}
	}
	_, err = stream.CloseAndReceive()
	return err
}
