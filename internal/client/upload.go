package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/compress"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// slowestBytesPerMs is the speed of an upload for which a submission's expiry still leaves time: 256 kbit/s.
	slowestBytesPerMs = 32
	// A model of up to inlineBytes goes with its submission. Even at that speed it arrives before another member would be asked.
	inlineBytes = 2 * link.ShortestPart
)

// UploadTime is about how long a model of this size may take to reach the members, on a link of 8 Mbit/s.
func UploadTime(size int) time.Duration { return time.Duration(size>>20) * time.Second }

// SlowestUpload is how long a model of this size takes on the narrowest link that is allowed for.
func SlowestUpload(size int) time.Duration {
	return time.Duration(size/slowestBytesPerMs) * time.Millisecond
}

// LastProgress returns when a member last confirmed a part of a model.
func (c *Client) LastProgress() time.Time { return time.UnixMilli(c.progressMs.Load()) }

// An upload submits a model in parts. It outlasts a signature, so what has been sent is not lost at midnight.
type upload struct {
	*Client
	team        *identity.Key
	model, hash []byte
	push        *link.Push
	pace        *pace
	first       *member // that holds the most from an earlier run, or nil
	begun       atomic.Bool
	endTurn     context.CancelFunc
	refused     sync.Map // each member's refusal of the file, so that none is sent it twice in vain
}

// newUpload returns nil for a model that goes with its submission. Any other may have to wait for its turn on the line.
func (c *Client) newUpload(ctx context.Context, team *identity.Key, model, hash []byte) *upload {
	if len(model) <= inlineBytes {
		return nil
	}
	u := &upload{Client: c, team: team, model: model, hash: hash, pace: &c.writes}
	u.push = &link.Push{Line: c.uplink, Size: len(model), Faulty: c.present().faulty(), Patience: writeDelay, PassOn: UploadTime(len(model))}
	u.awaitTurn(ctx)
	if u.isLarge() {
		const toAdmit = 15 * time.Second
		u.pace = &pace{least: writeDelay} // its time says nothing of other writes
		u.push.PassOn += toAdmit
		u.first = u.holderOfMost(ctx)
	}
	return u
}

// awaitTurn returns when the upload has a turn, or ctx ends. The turn lasts until a member holds the whole model, or ctx ends.
func (u *upload) awaitTurn(ctx context.Context) {
	ctx, u.endTurn = context.WithCancel(ctx)
	if len(u.model) <= wire.PulledModelBytes {
		return
	}
	turn := make(chan struct{})
	go u.uplink.InTurn(ctx, len(u.model), "", fair.Owner{string(u.team.Public())}, func() error {
		close(turn)
		<-ctx.Done()
		return nil
	})
	wait.On(ctx, turn)
}

func (u *upload) isLarge() bool { return len(u.model) > wire.LargeModelBytes }

func (u *upload) ticketFor(m *member) []byte {
	return u.team.Sign(u.trust.ID, &wire.UploadTicket{Member: m.card.Key, Model: u.hash, ModelBytes: uint32(len(u.model))}).Signature
}

// put returns how much of the model a member says that it holds, after a part.
func (u *upload) put(ctx context.Context, m *member, part *wire.ModelPart) (int, error) {
	held, err := m.api.PutPart(ctx, part)
	if int(held.GetBytes()) >= len(u.model) {
		u.endTurn()
	}
	return int(min(held.GetBytes(), uint32(len(u.model)))), err
}

// holderOfMost asks every member, and waits for none for long. A liar gains no more by it than by being the nearest.
func (u *upload) holderOfMost(ctx context.Context) (holder *member) {
	ctx, cancel := context.WithTimeout(ctx, writeDelay)
	defer cancel()
	var asking sync.WaitGroup
	members := u.present().members
	held := make([]int, len(members))
	for i, m := range members {
		asking.Go(func() { held[i], _ = u.put(ctx, m, &wire.ModelPart{Ticket: u.ticketFor(m)}) }) // one that fails holds nothing of use
	}
	asking.Wait()
	most := 0
	for i, m := range members {
		if held[i] > most {
			holder, most = m, held[i]
		}
	}
	return holder
}

func (u *upload) submit(ctx context.Context, m *member, signed *wire.Signed) (*wire.StateProof, error) {
	for {
		saved, err := u.offer(ctx, m, signed)
		if call, failed := errors.AsType[*connect.Error](err); failed && !connect.IsWireError(call) {
			u.push.NoteUnreached(m.link)
		}
		if refusal := link.Refusal(err); refusal != nil {
			u.push.Leave(m.link)
		}
		if err != link.ErrNotItsTurn || !u.push.Await(ctx, m.link) {
			return saved, err
		}
	}
}

// offer asks a member what it lacks of the model, and sends it that.
func (u *upload) offer(ctx context.Context, m *member, signed *wire.Signed) (saved *wire.StateProof, err error) {
	ticket, held, began := u.ticketFor(m), 0, time.Now()
	// The first member is all but sure to lack it all, and asking would cost round trips.
	if isFirst := !u.begun.Swap(true); !isFirst || u.isLarge() {
		if len(u.model) > wire.PulledModelBytes {
			saved, err = m.api.Submit(ctx, &wire.SubmitRequest{Submission: signed})
			if connect.CodeOf(err) != link.CodeUploadFirst {
				return saved, err
			}
		}
		if refusal, refused := u.refused.Load(m); refused {
			return nil, link.Send(refusal.(*wire.Refusal))
		}
		held, err = u.put(ctx, m, &wire.ModelPart{Ticket: ticket})
		if err != nil {
			return nil, err
		}
		if time.Since(began) > longestDelay/2 {
			u.push.NoteUnreached(m.link)
		}
	}
	saved, err = u.send(ctx, m, signed, ticket, held)
	if link.Refusal(err).GetReason() == wire.Reason_REASON_QUOTA && len(u.model) <= wire.PulledModelBytes {
		// With the model at hand, the member can say whether it would be refused tomorrow too.
		saved, err = m.api.Submit(ctx, &wire.SubmitRequest{Submission: signed, Model: u.model})
	}
	if refusal := link.Refusal(err); refusal.GetReason() == wire.Reason_REASON_BAD_MODEL {
		u.refused.Store(m, refusal)
	}
	return saved, err
}

func (u *upload) send(ctx context.Context, m *member, signed *wire.Signed, ticket []byte, held int) (saved *wire.StateProof, _ error) {
	var isOpen atomic.Bool
	err := u.push.To(ctx, m.link, held,
		func(ctx context.Context, from, to int) (int, error) {
			part := &wire.ModelPart{Ticket: ticket, Offset: uint32(from), Data: u.model[from:to]}
			if u.push.IsNarrow() {
				if shrunk := compress.ShrinkPart(part.Data); shrunk != nil {
					part.Data, part.Compressed = shrunk, true
				}
			}
			if !isOpen.Load() {
				part.Submission = signed
			}
			held, err := u.put(ctx, m, part)
			if err == nil {
				isOpen.Store(true)
				u.progressMs.Store(time.Now().UnixMilli())
			}
			return held, err
		},
		func(ctx context.Context) (err error) {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			go u.checkOn(ctx, m)
			saved, err = m.api.Submit(ctx, &wire.SubmitRequest{Submission: signed, Ticket: ticket})
			return err
		})
	return saved, err
}

// checkOn greets a member until ctx ends. A team's links are seldom pinged, so one that is paused would pass for one that is still passing the model on.
func (u *upload) checkOn(ctx context.Context, m *member) {
	for len(u.model) > wire.BulkyModelBytes && wait.For(ctx, writeDelay) {
		briefly, cancel := context.WithTimeout(ctx, 3*writeDelay)
		err := m.greet(briefly)
		cancel()
		if ctx.Err() == nil {
			u.push.NoteAlive(m.link, err == nil)
		}
	}
}
