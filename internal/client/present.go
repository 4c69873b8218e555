package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// noRestoreWithin is less than it takes to stop a quorum, roll its disks back, and pass the height
	// that was lost. So two checkpoints of a generation that are closer in time than this are in one history.
	noRestoreWithin = 10 * time.Second
	// witnessTimeout is how long a call that needs only one member waits for f+1: see [Client.witness].
	witnessTimeout = 2 * time.Second
)

// unknownGeneration is that of a checkpoint from an earlier run. It is no generation's id.
const unknownGeneration = "?"

// A mark is the newest checkpoint that a client has seen.
type mark struct {
	link.Seen
	generation string // its id, or unknownGeneration
	timeMs     int64  // the ledger's, or 0 if it is not known
	madeMs     int64  // this machine's, when it was seen
}

// CatchUp learns how far the ledger has come, and that it holds what the client has seen.
// So no answer after that is older than this call, though a liar can prove any state of the past.
func (c *Client) CatchUp(ctx context.Context) error {
	_, confirmed, err := lookUpConfirmed(ctx, c, aboutNothing(), func(v *ledger.View) (*ledger.View, error) { return v, nil })
	if err != nil || confirmed {
		return err
	}
	return c.askAround(ctx)
}

// aboutNothing gets hardly more than a checkpoint, since no lie has the number 0.
func aboutNothing() *wire.Query { return &wire.Query{About: &wire.Query_Lie{}} }

// A reading is one call's demand that its answer be confirmed: see "Confirmed reads" in docs/reference/protocol/checkpoints.md.
type reading struct {
	reader *wire.Reader
	began  time.Time
	roster uint32 // the newest that was known then
}

func (c *Client) beginReading() reading {
	r := reading{reader: &wire.Reader{Nonce: make([]byte, wire.HashSize)}, began: time.Now(), roster: c.Trust().Epoch()}
	rand.Read(r.reader.Nonce)
	if seen := c.Seen(); seen.Height > 0 {
		r.reader.Seen = &wire.Seen{Height: seen.Height, History: seen.History}
	}
	return r
}

// confirm reports whether a state proof that has passed [Client.check] is of the present. If so, the client has caught up.
func (c *Client) confirm(r reading, w *wire.StateProof) (bool, error) {
	confirmed, err := c.checkpoints.Confirmed(w, r.reader)
	if !confirmed || w.Certificate.Checkpoint.Roster < r.roster {
		return false, err
	}
	c.caughtUpTo(w.Certificate, r.began)
	return true, nil
}

func (c *Client) caughtUpTo(newest *wire.Certificate, began time.Time) {
	c.generation.Store(checkpoint.Generation(newest.Recoveries))
	c.advance(markOf(newest.Checkpoint))
	c.caughtUp.Store(&began)
	c.ledgerMs.Store(newest.Checkpoint.TimeMs)
}

// lookUpConfirmed is lookUp in one call. It finds nothing if the answer is not confirmed.
func lookUpConfirmed[T any](ctx context.Context, c *Client, query *wire.Query, pick func(*ledger.View) (T, error)) (found T, confirmed bool, err error) {
	r := c.beginReading()
	request := c.request(query)
	request.Reader = r.reader
	var absent error // one confirmed answer is enough to show that
	found, err = ask(ctx, c, &c.reads,
		func(ctx context.Context, m *member) (*wire.StateProof, error) { return m.api.Read(ctx, request) },
		func(w *wire.StateProof) (none T, _ error) {
			view, err := c.check(w, query, request.MinHeight)
			if err != nil {
				return none, err
			}
			confirmed, err = c.confirm(r, w)
			if !confirmed {
				return none, err
			}
			found, err := pick(view)
			if wire.ReasonOf(err) == wire.Reason_REASON_NOT_FOUND {
				absent = err
				return none, nil
			}
			return found, err
		})
	return found, confirmed, cmp.Or(err, absent)
}

// askAround is [Client.CatchUp] without a confirmation. It asks f+1 members, of whom one is honest, and answers only when it is current.
func (c *Client) askAround(ctx context.Context) error {
	for {
		if err := c.askAmong(ctx, c.present()); !errors.Is(err, errHandedOver) {
			return err
		}
	}
}

func (c *Client) askAmong(ctx context.Context, r *roster) error {
	faulty := r.faulty()
	for enough := faulty + 1; ; {
		began, request := time.Now(), c.request(aboutNothing())
		var agreed []*wire.Certificate // more than f answers of one generation
		answers := map[string][]*wire.Certificate{}
		_, err := askSeveral(ctx, c, &c.reads, enough, nil,
			func(ctx context.Context, m *member) (*wire.StateProof, error) { return m.api.Read(ctx, request) },
			func(w *wire.StateProof) (*ledger.View, error) {
				view, err := c.check(w, request.Query, request.MinHeight)
				if err != nil {
					return nil, err
				}
				generation := string(view.At().Generation)
				answers[generation] = append(answers[generation], w.Certificate)
				if len(answers[generation]) > faulty {
					agreed = answers[generation]
				}
				return view, nil
			})
		if err != nil {
			return err
		}
		// After a handover, those who answered may have been a retired liar and f of the present ones.
		if c.present() != r {
			return errHandedOver
		}
		// A liar can also prove a history that a recovery gave up. Among 2f+1 answers, the honest ones are enough.
		if agreed == nil {
			enough = min(enough+1, 2*faulty+1)
			continue
		}
		newest := slices.MaxFunc(agreed, func(a, b *wire.Certificate) int { return cmp.Compare(a.Checkpoint.Height, b.Checkpoint.Height) })
		c.caughtUpTo(newest, began)
		return nil
	}
}

// Generation returns the one that the ledger was in at the last [Client.CatchUp].
func (c *Client) Generation() checkpoint.Generation {
	generation, _ := c.generation.Load().(checkpoint.Generation)
	return generation
}

var errGivenUp = errors.New("it is of a history that a recovery has given up")

func markOf(at *wire.Checkpoint) mark {
	return mark{link.Seen{Height: at.Height, History: at.History}, string(at.Generation), at.TimeMs, time.Now().UnixMilli()}
}

func (c *Client) advance(next mark) {
	isBetter := func(known *mark) bool {
		return known.Height < next.Height || (bytes.Equal(known.History, next.History) && known.generation == unknownGeneration && next.generation != unknownGeneration)
	}
	for known := c.seen.Load(); isBetter(known); known = c.seen.Load() {
		c.seen.CompareAndSwap(known, &next)
	}
}

// note moves what the client has seen on to a proved checkpoint, and reports whether it could.
//
// It cannot if they are of different generations, or if a rollback of whole disks would fit between the two. One liar could
// otherwise pass on a checkpoint of a forked history, and the honest members would then have no cause to refuse this client.
// Nor can it before the client has caught up once: a checkpoint that a recovery gave up would have them refuse it for good.
func (c *Client) note(next mark) bool {
	known, caughtUp := c.seen.Load(), c.caughtUp.Load()
	// The wall clock counts too, since the other stands still while a machine sleeps.
	lately := caughtUp != nil && max(time.Since(*caughtUp), time.Since(caughtUp.Round(0))) < noRestoreWithin
	// A ledger's time that is ahead of the clocks stands still, and then says nothing of how much has passed.
	near := known.timeMs != 0 && next.timeMs != 0 && next.timeMs-min(known.timeMs, known.madeMs) < noRestoreWithin.Milliseconds()
	if known.generation == next.generation && (lately || near) {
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
	if next.generation != string(c.Generation().ID()) {
		return errGivenUp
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
