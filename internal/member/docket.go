package member

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// docket is this member's work on one tally. It is a cache: all of it can be had again from the
// disk, the ledger and the peers. Its size does not grow with the reports that it has summed.
type docket struct {
	number    uint64
	id        []byte
	key       *tally.Key
	opened    int  // how many counts the tally opens
	centred   bool // they are likely to be near half their bounds
	panelSize int

	// life ends a little after the tally is published.
	life    context.Context
	end     context.CancelFunc
	changed chan struct{} // nudged for each share

	summing sync.Mutex // held by sumOf, which owns sum
	sum     *tally.Sum

	mu      sync.Mutex
	reports map[blobs.Hash]*heldReport
	seats   map[uint32]int // how many of those each seat has
	pile    *tally.Pile
	piled   map[uint32]blobs.Hash   // by seat: the reports on the pile
	seal    *wire.Seal              // once set, only the reports in it are piled
	accused map[uint32]bool         // seats
	shares  map[uint32]*wire.Signed // by member: those that are not checked yet

	// These belong to tend.
	opening  bool
	finished time.Time
}

// heldReport is a report that is being checked, or has been checked and stored.
type heldReport struct {
	seat   uint32
	done   chan struct{}
	err    error   // set before done is closed
	ticket *ticket // under the docket's lock
}

type dockets struct {
	mu  sync.Mutex
	all map[uint64]*docket
}

func (ds *dockets) find(number uint64) *docket {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	return ds.all[number]
}

// docketFor returns the docket of a tally, and starts one if there is none.
func (m *member) docketFor(v *ledger.View, t *wire.Tally) (*docket, error) {
	if d := m.dockets.find(t.Number); d != nil {
		return d, nil
	}
	d, err := newDocket(v, t)
	if err != nil {
		return nil, err
	}
	m.dockets.mu.Lock()
	defer m.dockets.mu.Unlock()
	if first := m.dockets.all[t.Number]; first != nil {
		return first, nil
	}
	if m.dockets.all == nil {
		m.dockets.all = map[uint64]*docket{}
	}
	d.life, d.end = context.WithCancel(m.life)
	m.dockets.all[t.Number] = d
	return d, nil
}

func newDocket(v *ledger.View, t *wire.Tally) (*docket, error) {
	terms, err := v.Terms(t)
	if err != nil {
		return nil, err
	}
	panel, err := v.Panel(t.Panel)
	if err != nil {
		return nil, err
	}
	return &docket{
		panelSize: len(panel.Seats),

		number:  t.Number,
		id:      t.Id,
		key:     terms.Key,
		opened:  terms.Opened,
		centred: terms.Centred,
		changed: make(chan struct{}, 1),
		reports: map[blobs.Hash]*heldReport{},
		seats:   map[uint32]int{},
		pile:    terms.Key.NewPile(),
		piled:   map[uint32]blobs.Hash{},
		accused: map[uint32]bool{},
		shares:  map[uint32]*wire.Signed{},
	}, nil
}

// retire drops the dockets of tallies that have been off the agenda for a while.
// The delay lets a member that was a moment slower than the quorum finish by itself.
func (ds *dockets) retire(agenda *wire.Agenda) {
	const grace = 3 * time.Second
	open := map[uint64]bool{}
	for _, number := range slices.Concat(agenda.Collecting, agenda.Opening) {
		open[number] = true
	}
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for number, d := range ds.all {
		switch {
		case open[number] || number > agenda.Tallies:
		case d.finished.IsZero():
			d.finished = time.Now()
		case time.Since(d.finished) > grace:
			d.end()
			delete(ds.all, number)
		}
	}
}

// add puts a checked report on the pile, unless its seat has one there or the seal leaves it out.
func (d *docket) add(seat uint32, hash blobs.Hash, report *tally.Report) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, taken := d.piled[seat]; taken || d.seal != nil && !inSeal(d.seal, seat, hash) {
		return nil
	}
	if err := d.pile.Add(report); err != nil {
		return err
	}
	d.piled[seat] = hash
	return nil
}

func inSeal(seal *wire.Seal, seat uint32, hash blobs.Hash) bool {
	i, found := slices.BinarySearch(seal.Cohort, seat)
	return found && bytes.Equal(seal.Reports[i], hash[:])
}
