package client

import (
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// noRestoreWithin is less than it takes to stop a quorum, restore it from backups, and pass the height
	// that was lost. So two checkpoints that are closer in time than this are in one history.
	noRestoreWithin = 10 * time.Second
	// witnessTimeout is how long a call that needs only one member waits for f+1: see [Client.witness].
	witnessTimeout = 2 * time.Second
)

// A mark is the newest checkpoint that a client has seen.
type mark struct {
	link.Seen
	timeMs int64 // the ledger's, or 0 if it is not known
	madeMs int64 // this machine's, when it was seen
}

// CatchUp learns from f+1 members how far the ledger has come, and that they hold what the client has seen.
// One of them is honest, and answers only when it is current. So no answer after that is older than this call,
// though a liar can prove any state of the past. Every call that reads the present state begins with this.
func (c *Client) CatchUp(ctx context.Context) error {
	for {
		// No lie has the number 0, so the answer is hardly more than a checkpoint.
		began, request, newest := time.Now(), c.request(&wire.Query{About: &wire.Query_Lie{}}), new(wire.Checkpoint)
		_, err := askSeveral(ctx, c, &c.reads, identity.Faulty(len(c.members))+1,
			func(ctx context.Context, m *member) (*wire.StateProof, error) { return m.api.Read(ctx, request) },
			func(w *wire.StateProof) (*ledger.View, error) {
				view, err := c.check(w, request.Query, request.MinHeight)
				if err == nil && view.At().Height > newest.Height {
					newest = view.At()
				}
				return view, err
			})
		if err != nil {
			return err
		}
		// After a handover, those who answered may have been a retired liar and f of the present ones.
		if c.Trust().Epoch() == request.Roster {
			c.advance(markOf(newest))
			c.caughtUp.Store(&began)
			c.ledgerMs.Store(newest.TimeMs)
			return nil
		}
	}
}

func markOf(at *wire.Checkpoint) mark {
	return mark{link.Seen{Height: at.Height, History: at.History}, at.TimeMs, time.Now().UnixMilli()}
}

func (c *Client) advance(next mark) {
	for known := c.seen.Load(); known.Height < next.Height; known = c.seen.Load() {
		c.seen.CompareAndSwap(known, &next)
	}
}

// note moves what the client has seen on to a proved checkpoint, and reports whether it could.
//
// It cannot if a restore would fit between the two. One liar could otherwise pass on a checkpoint
// of a forked history, and the honest members would then have no cause to refuse this client.
func (c *Client) note(next mark) bool {
	known, caughtUp := c.seen.Load(), c.caughtUp.Load()
	// The wall clock counts too, since the other stands still while a machine sleeps.
	lately := caughtUp != nil && max(time.Since(*caughtUp), time.Since(caughtUp.Round(0))) < noRestoreWithin
	// A ledger's time that is ahead of the clocks stands still, and then says nothing of how much has passed.
	near := known.timeMs != 0 && next.timeMs != 0 && next.timeMs-min(known.timeMs, known.madeMs) < noRestoreWithin.Milliseconds()
	if known.Height == 0 || lately || near {
		c.advance(next)
	}
	return c.Height() >= next.Height
}

// Follow makes a checkpoint that the caller has verified one that the client has seen.
// If need be, it first has f+1 members confirm that the ledger has not forked.
func (c *Client) Follow(ctx context.Context, at *wire.Checkpoint) error {
	return c.follow(ctx, markOf(at))
}

func (c *Client) follow(ctx context.Context, next mark) error {
	if c.note(next) {
		return nil
	}
	if err := c.CatchUp(ctx); err != nil {
		return err
	}
	c.advance(next)
	return nil
}

// witness is follow for a checkpoint that proves a published score, so that the client notices if the score
// is ever lost. Such a score stays true, and one member must be enough to get it, so only a fork is an error.
func (c *Client) witness(ctx context.Context, next mark) error {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	if err := c.follow(ctx, next); wire.ReasonOf(err) == wire.Reason_REASON_FORK {
		return err
	}
	return nil
}
