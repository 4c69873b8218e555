package member

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/bodies"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/link"
	"github.com/tallyboard/tallyboard/internal/receipt"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// sweptNote holds the number up to which this member has had every tally's bodies.
const sweptNote = "swept"

// sweep fetches the bodies of tallies that were published without this member,
// so that each ends up with all of them however long it was away.
func (m *member) sweep(ctx context.Context) {
	var next uint64 = 1
	if note, _ := m.db.Note(sweptNote); len(note) == 8 {
		next += binary.BigEndian.Uint64(note)
	}
	var waiting []uint64 // rising
	for noted := next - 1; sleep(ctx, 2*time.Second); {
		agenda, err := read(m.replica, (*ledger.View).Agenda)
		if err != nil {
			continue
		}
		for ; next <= agenda.Tallies; next++ {
			waiting = append(waiting, next)
		}
		waiting = slices.DeleteFunc(waiting, func(number uint64) bool { return ctx.Err() == nil && m.sweepOne(ctx, number) })
		swept := next - 1
		if len(waiting) > 0 {
			swept = waiting[0] - 1
		}
		if swept != noted && m.db.SetNote(sweptNote, binary.BigEndian.AppendUint64(nil, swept)) == nil {
			noted = swept
		}
	}
}

func (m *member) sweepOne(ctx context.Context, number uint64) (complete bool) {
	if m.dockets.find(number) != nil {
		return false // its opener is still at it
	}
	t, err := read(m.replica, func(v *ledger.View) (*wire.Tally, error) { return v.Tally(number) })
	if err != nil || t.Result == nil {
		return false
	}
	if _, err = m.savedModel(ctx, t); err == nil {
		_, _, err = m.evidenceOf(ctx, t)
	}
	if err != nil && ctx.Err() == nil {
		m.log.Warn("fetching a published tally's bodies", "tally", number, "error", err)
	}
	return err == nil
}

// evidenceOf returns the reports and shares of a published tally. It fetches and stores
// any that are missing or damaged here.
func (m *member) evidenceOf(ctx context.Context, t *wire.Tally) ([][]byte, *wire.ShareSet, error) {
	reports, set, err := m.readEvidence(t)
	if !errors.Is(err, bodies.ErrMissing) {
		return reports, set, err
	}
	select {
	case mended := <-m.mending.DoChan(string(t.Id), func() (any, error) { return nil, m.mend(m.life, t) }):
		if mended.Err != nil {
			return nil, nil, mended.Err
		}
		return m.readEvidence(t)
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
}

func (m *member) readEvidence(t *wire.Tally) (reports [][]byte, set *wire.ShareSet, err error) {
	reports = make([][]byte, len(t.Seal.Reports))
	for i, hash := range t.Seal.Reports {
		if reports[i], err = m.evidence.Get(bodies.Hash(t.Id), bodies.Hash(hash)); err != nil {
			return nil, nil, err
		}
	}
	set, err = m.readShareSet(t)
	return reports, set, err
}

// readShareSet finds a set of shares in a tally's pack. Only checked ones are ever put there.
func (m *member) readShareSet(t *wire.Tally) (*wire.ShareSet, error) {
	hashes, err := m.evidence.List(bodies.Hash(t.Id))
	if err != nil {
		return nil, err
	}
	for _, hash := range slices.Backward(hashes) {
		if body, err := m.evidence.Get(bodies.Hash(t.Id), hash); err == nil {
			if set, err := wire.Decode[wire.ShareSet](body); err == nil {
				return set, nil
			}
		}
	}
	return nil, bodies.ErrMissing
}

func (m *member) mend(ctx context.Context, t *wire.Tally) error {
	batch := newBatch()
	for _, hash := range t.Seal.Reports {
		batch.Go(func() error {
			body, err := m.findEvidence(ctx, t.Id, hash, nil)
			if err != nil {
				return err
			}
			return m.put(m.evidence, t.Id, body)
		})
	}
	if err := batch.Wait(); err != nil {
		return err
	}
	if _, err := m.readShareSet(t); !errors.Is(err, bodies.ErrMissing) {
		return err
	}
	return m.fetchShareSet(ctx, t)
}

// fetchShareSet stores one of the sets that the ledger names. A liar may have named a false one,
// so each is checked against the sum.
func (m *member) fetchShareSet(ctx context.Context, t *wire.Tally) (err error) {
	d := m.dockets.find(t.Number)
	if d == nil {
		if d, err = read(m.replica, func(v *ledger.View) (*docket, error) { return newDocket(v, t) }); err != nil {
			return err
		}
	}
	sum, err := m.sumOf(ctx, d, t)
	if err != nil {
		return err
	}
	body, err := link.Hedge(ctx, t.Result.ShareSets, resendAfter, func(ctx context.Context, hash []byte) ([]byte, error) {
		body, err := m.mesh.FetchEvidence(ctx, t.Id, hash, nil)
		if err != nil {
			return nil, err
		}
		set, err := wire.Decode[wire.ShareSet](body)
		if err == nil {
			_, err = receipt.CheckShares(m.trust.ID, m.replica.Roster(), t, sum, set)
		}
		return body, err
	})
	if err != nil {
		return fmt.Errorf("no member gave the shares of tally %d: %v", t.Number, err)
	}
	return m.put(m.evidence, t.Id, body)
}
