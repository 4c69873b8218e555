package client

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// progressGap is the least time between two lines on how far the hospitals have come.
const progressGap = 3 * time.Second

// WaitFinal returns a final's board, once the receipt of every finalist is checked, and of every step of any centred round. It calls progress when there is news, and keep with each receipt,
// one call at a time. It does not wait for a finalist that the final was sealed without, and tells progress why that has no score.
func (c *Client) WaitFinal(ctx context.Context, challenge string, progress func(string), keep func(*Receipt) error) (*board.Board, error) {
	final, err := c.waitUntilSealed(ctx, challenge, progress)
	if err != nil {
		return nil, err
	}
	var telling sync.Mutex
	checked := 0
	checking, inCheck := errgroup.WithContext(ctx)
	checking.SetLimit(2 * runtime.GOMAXPROCS(0)) // so that one receipt is on its way while another is checked
	for _, number := range final.Tallies {
		checking.Go(func() error {
			status, err := c.TallyStatus(inCheck, number)
			var receipt *Receipt
			if err == nil && status.sealed != nil { // only the receipt of a published finalist checks what that carries
				_, err = c.WaitPublished(inCheck, status.ID, nil)
				if err == nil {
					receipt, err = c.Receipt(inCheck, status.ID)
				}
			}
			if err != nil {
				return err
			}
			telling.Lock()
			defer telling.Unlock()
			if receipt == nil {
				progress(fmt.Sprintf("%s has no score: its finalist, number %d, is %s; %s", status.Team, number, status.Stage, status.Held))
				return nil
			}
			checked++
			if checked%max(len(final.Tallies)/10, 1) == 0 {
				progress(fmt.Sprintf("%d of %d scores are decrypted, and their receipts checked", checked, len(final.Tallies)))
			}
			return keep(receipt)
		})
	}
	if err := checking.Wait(); err != nil {
		return nil, err
	}
	if final.Round != nil {
		if err := c.waitCentred(ctx, challenge, progress, keep); err != nil {
			return nil, err
		}
	}
	return c.FinalBoard(ctx, challenge)
}

// waitCentred checks the receipt of each step of a centred round as that is published, until the round has ended.
func (c *Client) waitCentred(ctx context.Context, challenge string, progress func(string), keep func(*Receipt) error) error {
	for last, checked, waits := "", map[uint64]bool{}, 0; ; waits++ {
		final, err := c.Final(ctx, challenge)
		if err != nil || final.Round == nil || final.Sealed == nil {
			return err
		}
		if words := score.DescribeRound(final.Round).Words; words != last && !final.Round.HasEnded() {
			last, waits = words, 0
			progress(words)
		}
		for _, step := range final.Round.Steps {
			if step.Result == nil || checked[step.Number] {
				continue
			}
			receipt, err := c.Receipt(ctx, step.Id)
			if err == nil {
				err = keep(receipt)
			}
			if err != nil {
				return err
			}
			checked[step.Number] = true
		}
		if final.Round.HasEnded() {
			return nil
		}
		wait.For(ctx, min(time.Duration(waits+5)*50*time.Millisecond, 10*time.Second))
	}
}

// waitUntilSealed returns a final once it has its cohort, or has no finalist left.
func (c *Client) waitUntilSealed(ctx context.Context, challenge string, progress func(string)) (*Final, error) {
	for last, told := "", (time.Time{}); ; {
		final, err := c.Final(ctx, challenge)
		if err != nil {
			return nil, err
		}
		closes := time.UnixMilli(final.Challenge.Spec.ClosesMs).UTC()
		words, pause := "the final starts at the close, on "+closes.Format("2006-01-02 15:04:05 MST"), time.Until(closes)
		switch {
		case final.Challenge.Withdrawn:
			return nil, wire.Refuse(wire.Reason_REASON_CLOSED, "the members have withdrawn %s, so it has no final", challenge)
		case final.Sealed != nil:
			return final, nil
		case ledger.AwaitsShortlist(final.Challenge, final.Final):
			words, pause = "the final waits for its organiser's shortlist", 5*time.Second
		case final.Challenge.Closed:
			words, err = c.FinalProgress(ctx, final)
			pause = time.Duration(len(final.Panel.Seats)) * 20 * time.Millisecond // each is a read
		}
		if err != nil || words == "" {
			return final, err
		}
		if words != last && time.Since(told) >= progressGap {
			last, told = words, time.Now()
			progress(words)
		}
		wait.For(ctx, min(max(pause, time.Second), 10*time.Second)) // this clock may be slow, and the close can be put off
	}
}

// FinalProgress says how far the hospitals have come with a final that has begun and is not sealed, or why it is held. It is "" if no finalist is left.
func (c *Client) FinalProgress(ctx context.Context, final *Final) (string, error) {
	for _, number := range final.Tallies {
		status, err := c.TallyStatus(ctx, number)
		if err != nil {
			return "", err
		}
		if status.Err() != nil {
			continue
		}
		if status.Held != "" {
			return status.Held, nil
		}
		// One member's word is enough for these, which decide nothing. At a close every team may be asking.
		hospitals := make([]*wire.Hospital, len(final.Panel.Seats))
		err = wait.Each(final.Panel.Seats, 16, func(i int, seat *wire.Seat) (err error) {
			hospitals[i], err = lookUpFact(ctx, c, &wire.Query{About: &wire.Query_Hospital{Hospital: seat.Hospital}},
				func(v *ledger.View) (*wire.Hospital, error) { return v.Hospital(seat.Hospital) })
			return err
		})
		return ledger.FinalProgress(final.Challenge.Spec, final.Final, final.Panel, hospitals), err
	}
	return "", nil
}
