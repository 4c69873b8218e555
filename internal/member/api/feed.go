package api

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	dutiesPace      = 500 * time.Millisecond
	dutiesKeepAlive = 5 * time.Second
)

// feed sends a hospital its duties and announcements, and returns why it has stopped.
func (api hospitalAPI) feed(ctx context.Context, name string, follow *wire.Follow, send func(*wire.Assignment) error) error {
	if err := api.Replica.CheckSeen(ctx, link.Seen{Height: follow.Seen.GetHeight(), History: follow.Seen.GetHistory()}); err != nil {
		return err
	}
	if err := api.Replica.Reach(ctx, api.Replica.Head().Height); err != nil {
		return err
	}
	charged := func(a *wire.Assignment) error {
		return accountOf(ctx).whileHolding(costOf(a), func() error { return send(a) })
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	feeding, ctx := errgroup.WithContext(ctx)
	feeding.Go(func() error {
		api.feedAnnouncements(ctx, name, charged)
		return nil
	})
	// A hospital follows f+1 members, so as to have an honest one. That helps only if an honest member which falls behind sends it on to another.
	feeding.Go(func() error { return api.Replica.WhileCurrent(ctx) })
	err := api.feedDuties(ctx, name, charged)
	cancel()
	return cmp.Or(feeding.Wait(), err, ctx.Err())
}

func (api hospitalAPI) feedAnnouncements(ctx context.Context, name string, send func(*wire.Assignment) error) {
	for next := api.Tallies.Announcements(name); ; {
		news, changed := next()
		if len(news) > 0 && send(&wire.Assignment{Announced: news}) != nil {
			return
		}
		if !wait.On(ctx, changed) {
			return
		}
	}
}

func (api hospitalAPI) feedDuties(ctx context.Context, name string, send func(*wire.Assignment) error) error {
	for feed := (dutyFeed{hospital: name}); ctx.Err() == nil; {
		var (
			stateProof *wire.StateProof
			height     uint64
			keys       []string
		)
		window, moved := api.Tallies.Window()
		err := api.readCertified(ctx, func(v *ledger.View, reading *replica.Reading) error {
			due, err := feed.read(v, window)
			height, keys = v.At().Height, reading.Keys()
			if due {
				stateProof, err = reading.StateProofSince(feed.roster)
				feed.roster = v.At().Roster
			}
			return err
		})
		if stateProof != nil && err == nil {
			err = send(&wire.Assignment{StateProof: stateProof, Window: feed.window})
		}
		if err != nil {
			return err
		}
		waiting, cancel := context.WithDeadline(ctx, feed.next)
		if feed.newest > feed.window && window == feed.window { // its hospital is held back
			go func() {
				wait.On(waiting, moved)
				cancel()
			}()
		}
		api.Replica.AwaitChange(waiting, height, keys)
		cancel()
	}
	return nil
}

// dutyFeed is what one feed has told a hospital.
type dutyFeed struct {
	hospital string
	roster   uint32                  // the feed has carried the handovers up to this epoch
	record   []byte                  // encoded
	owed     map[uint64]form.Attempt // for each tally, the width to which its noise has been raised, or 0
	newest   uint64                  // of those
	window   uint64
	sent     time.Time
	next     time.Time // when to look again, even if the record stays as it is
}

// read reads the hospital's record and its new tallies, and reports whether they are due to be sent.
func (f *dutyFeed) read(v *ledger.View, window uint64) (due bool, err error) {
	record, err := v.Hospital(f.hospital)
	if err != nil {
		return false, err
	}
	if record.Revoked {
		return false, ledger.Revoked(&wire.Party{Name: f.hospital})
	}
	encoded := wire.Encode(record)
	owed, hasChanged := f.owed, !bytes.Equal(encoded, f.record)
	if hasChanged {
		owed, due, err = f.readOwed(v, record)
		if err != nil {
			return false, err
		}
	}
	f.next = f.sent.Add(dutiesKeepAlive)
	if hasChanged || (f.newest > f.window && window > f.window) {
		f.next = f.sent.Add(dutiesPace)
	}
	if !due && time.Now().Before(f.next) {
		return false, nil
	}
	f.record, f.owed, f.window, f.newest = encoded, owed, window, 0
	for number := range owed {
		f.newest = max(f.newest, number)
	}
	f.sent, f.next = time.Now(), time.Now().Add(dutiesKeepAlive)
	return true, nil
}

// readOwed returns all that a record owes, and reads the tallies among those that the feed has yet to carry.
func (f *dutyFeed) readOwed(v *ledger.View, record *wire.Hospital) (owed map[uint64]form.Attempt, anyIsNew bool, _ error) {
	owed = make(map[uint64]form.Attempt, len(f.owed))
	for _, duty := range record.Duties {
		attempts := map[uint64]form.Attempt{}
		for _, widened := range duty.Widened {
			attempts[widened.Tally] = form.AttemptOf(widened)
		}
		for _, number := range duty.Owed {
			owed[number] = attempts[number]
			if attempt, sent := f.owed[number]; sent && attempt == owed[number] {
				continue
			}
			if _, _, err := v.Work(number); err != nil {
				return nil, false, err
			}
			anyIsNew = true
		}
	}
	return owed, anyIsNew, nil
}
