package tallies

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// tallyState is this member's work on one tally. It is a cache: all of it can be had again from the
// disk, the ledger and the peers. Its running total is the part that can be large, and gives way: see totals.go.
type tallyState struct {
	tallyRef
	owner   fair.Owner // of its memory and its turns
	key     *tally.Key
	attempt form.Attempt  // of every report that it holds
	width   uint32        // of the noise in every report that it holds
	counts  int           // how many the tally decrypts
	centred bool          // they are likely to be near half their bounds
	panel   []*wire.Seat  // as it was when this state began; only its hospitals' names are read
	absent  []bool        // by seat: the ledger had stopped waiting for it by then, or had not asked it
	stall   time.Duration // that of its challenge

	// life ends a little after the tally is published.
	life context.Context
	end  context.CancelFunc
	// needed ends as soon as the tally is published, and the checks that are still waiting with it.
	needed  context.Context
	publish context.CancelFunc
	changed chan struct{}         // nudged for each share
	came    wait.Latest[struct{}] // set for each report that it holds
	// sealed is set once, to the tally as its seal left it.
	sealed wait.Latest[*wire.Tally]

	summing sync.Mutex // held by withSum
	shelf   *shelf     // nil for a state that lasts only as long as one sum

	mu          sync.Mutex
	reports     map[blobs.Hash]*heldReport
	seats       map[uint32]int // how many of those each seat has
	forgotten   []bool         // by seat: see notes.go
	hasStoodBy  bool           // see reserves.go
	accumulator *tally.Accumulator
	accumulated map[uint32]blobs.Hash // by seat: the reports on the accumulator
	sum         *tally.Sum            // of those, once they are the seal's
	memory      totalMemory           // of the accumulator and the sum
	seal        *wire.Seal            // once set, only the reports in it are accumulated
	grouped     map[uint32]bool       // seats with a report that is stored, or waits for its group
	group       *reportGroup          // nil unless some wait to be stored
	accused     map[uint32]bool       // seats
	shares      map[uint32]bool       // members with a share on the shelf that is not checked yet
	coinShares  map[uint32][]byte     // by member: such shares of the noise's coin

	// These are for teams that wait: see early.go.
	stored    wait.Latest[*wire.Seal] // set under mu: see noteStored
	decrypted wait.Latest[bool]       // the plaintext is on the shelf

	// These belong to reconcile.
	decrypting bool
	finished   time.Time
}

// A tallyRef names a tally on the ledger and among the blobs.
type tallyRef struct {
	number uint64
	id     []byte
}

// heldReport is a report that is being checked, or has been checked and stored.
type heldReport struct {
	seat, width, askedAgain uint32
	withoutCoin             bool
	done                    chan struct{}
	err                     error // set before done is closed

	batchHandle *batchHandle // under the tally state's lock
}

// passed is the channel of every report that has passed, since a queue can hold hundreds of thousands.
var passed = func() chan struct{} {
	done := make(chan struct{})
	close(done)
	return done
}()

type tallyStates struct {
	mu     sync.Mutex
	all    map[uint64]*tallyState
	panels map[string][]*wire.Seat // the latest that a state began with, for the next to share
}

func (ds *tallyStates) find(number uint64) *tallyState {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	return ds.all[number]
}

var errWidened = errors.New("the tally's noise has been widened meanwhile")

// tallyStateFor returns the state of a tally, and starts one if there is none. If the tally has asked for its reports again,
// it ends the old state with its running sum and its checks, so that no sum ever holds reports of two attempts.
func (w *Worker) tallyStateFor(v *ledger.View, t *wire.Tally) (*tallyState, error) {
	if d := w.tallyStates.find(t.Number); d != nil && d.attempt == form.AttemptOf(t) {
		return d, nil
	}
	d, err := newTallyState(v, t)
	if err != nil {
		return nil, err
	}
	w.tallyStates.mu.Lock()
	defer w.tallyStates.mu.Unlock()
	switch first := w.tallyStates.all[t.Number]; {
	case first == nil:
	case first.attempt == d.attempt:
		return first, nil
	case first.attempt > d.attempt:
		return nil, errWidened
	default:
		first.end()
	}
	if w.tallyStates.all == nil {
		w.tallyStates.all, w.tallyStates.panels = map[uint64]*tallyState{}, map[string][]*wire.Seat{}
	}
	if last := w.tallyStates.panels[t.Panel]; slices.EqualFunc(last, d.panel, func(a, b *wire.Seat) bool { return a.Hospital == b.Hospital }) {
		d.panel = last
	}
	w.tallyStates.panels[t.Panel] = d.panel
	d.shelf = &shelf{pool: w.totals.shelves, owner: d.owner, folder: w.Blobs.Dir, leastPlace: largestShare(d.counts) + signedEnvelope}
	d.life, d.end = context.WithCancel(w.life)
	d.needed, d.publish = context.WithCancel(d.life)
	d.memory.pool = w.totals.pool
	release := fair.Memory.Hold(stateBytes(len(d.panel)))
	context.AfterFunc(d.life, func() {
		release()
		w.inference.models.Remove(string(d.id))
		d.giveUpTotal()
		d.shelf.close()
	})
	w.tallyStates.all[t.Number] = d
	return d, nil
}

func newTallyState(v *ledger.View, t *wire.Tally) (*tallyState, error) {
	terms, err := v.Terms(t)
	if err != nil {
		return nil, err
	}
	panel, err := v.Panel(t.Panel)
	if err != nil {
		return nil, err
	}
	challenge, err := v.Challenge(form.ChallengeOf(t.Panel))
	if err != nil {
		return nil, err
	}
	absent, err := absentSeats(v, t, challenge.Spec, panel.Seats)
	if err != nil {
		return nil, err
	}
	return &tallyState{
		panel: panel.Seats, absent: absent, forgotten: make([]bool, len(panel.Seats)), stall: time.Duration(challenge.Spec.StallMs) * time.Millisecond,

		tallyRef:    tallyRef{t.Number, t.Id},
		owner:       fair.Owner{form.ChallengeOf(t.Panel), t.Team},
		attempt:     form.AttemptOf(t),
		width:       t.NoiseWidth,
		key:         terms.Key,
		counts:      terms.Decrypted,
		centred:     terms.Centred,
		changed:     make(chan struct{}, 1),
		reports:     map[blobs.Hash]*heldReport{},
		seats:       map[uint32]int{},
		accumulator: terms.Key.NewAccumulator(),
		accumulated: map[uint32]blobs.Hash{},
		grouped:     map[uint32]bool{},
		accused:     map[uint32]bool{},
		shares:      map[uint32]bool{},
		coinShares:  map[uint32][]byte{},
	}, nil
}

// notePublished ends the checking for tallies that were being decrypted, and have left the agenda.
func (ds *tallyStates) notePublished(agenda *wire.Agenda) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for number, d := range ds.all {
		if d.decrypting && !slices.Contains(agenda.Decrypting, number) {
			d.publish()
		}
	}
}

// retire drops the states of tallies that have been off the agenda for a while.
// The delay lets a member that was a moment slower than the quorum finish by itself.
func (ds *tallyStates) retire(agenda *wire.Agenda) {
	const grace = 3 * time.Second
	pending := map[uint64]bool{}
	for _, number := range slices.Concat(agenda.Collecting, agenda.Decrypting) {
		pending[number] = true
	}
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for number, d := range ds.all {
		switch {
		case pending[number] || number > agenda.Tallies:
		case d.finished.IsZero():
			d.finished = time.Now()
		case time.Since(d.finished) > grace:
			d.end()
			delete(ds.all, number)
		}
	}
}

// add puts a checked report on the accumulator, unless its seat has one there or the seal leaves it out.
// A total that has given way takes none until it is made again.
func (d *tallyState) add(seat uint32, hash blobs.Hash, report *tally.Report) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, taken := d.accumulated[seat]; taken || d.seal != nil && !inSeal(d.seal, seat, hash) {
		return nil
	}
	if d.memory.gaveWay && !d.memory.inRoom {
		return nil
	}
	if err := d.accumulator.Add(report); err != nil {
		return err
	}
	d.accumulated[seat] = hash
	d.chargeTotal()
	return nil
}

func inSeal(seal *wire.Seal, seat uint32, hash blobs.Hash) bool {
	i, found := slices.BinarySearch(seal.Cohort, seat)
	return found && bytes.Equal(seal.Reports[i], hash[:])
}
