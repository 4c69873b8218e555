package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// UploadTime is about how long a model of this size may take to reach the members, on a link of 8 Mbit/s.
func UploadTime(size int) time.Duration { return time.Duration(size>>20) * time.Second }

// An upload submits a large model. It sends the file only to a member that asks for it, which is usually one.
type upload struct {
	signed  *wire.Signed
	model   []byte
	refused sync.Map // each member's refusal of the file, so that none is sent it twice in vain
}

// pace gives a member time to take the whole file before another is asked.
func (u *upload) pace() *pace { return &pace{least: 15*time.Second + UploadTime(len(u.model))} }

func (u *upload) submit(ctx context.Context, m *member) (*wire.StateProof, error) {
	request := &wire.SubmitRequest{Submission: u.signed}
	saved, err := m.api.Submit(ctx, request)
	if connect.CodeOf(err) != link.CodeUploadFirst {
		return saved, err
	}
	if refusal, refused := u.refused.Load(m); refused {
		return nil, link.Send(refusal.(*wire.Refusal))
	}
	if err := u.send(ctx, m); err != nil {
		if refusal := link.Refusal(err); refusal.GetReason() == wire.Reason_REASON_BAD_MODEL {
			u.refused.Store(m, refusal)
		}
		return nil, err
	}
	return m.api.Submit(ctx, request)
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
