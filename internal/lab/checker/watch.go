package checker

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

const (
	// The observers' load over all members. A run without faults measures speed, and is barely touched.
	readsPerSecond, quietReadsPerSecond = 40, 2
	receiptEvery                        = 2 * time.Second

	// callTimeout lets a call wait out a short pause, after which a member is most likely to be stale.
	callTimeout = 10 * time.Second
)

// A Setting is what the checker knows before a run.
type Setting struct {
	Trust *identity.Trust
	// Newcomers are the members that may join.
	Newcomers []*wire.Card
	Plan      *workload.Plan
	World     *synth.World
	// Team is the key of [TeamName], which must be invited to every challenge. It is nil unless [NeedsTeam].
	Team *identity.Key
	// Model returns the workload's model that has a hash, or nil.
	Model func(hash []byte) []byte
}

// A Watcher records a run.
type Watcher struct {
	Setting
	observers []*observer
	members   *succession
	verifier  *receipt.Verifier
	stop      context.CancelFunc
	watching  sync.WaitGroup
	racing    sync.WaitGroup
	sent      sync.Map // the models of the checker's team, by hash

	// The greatest that any observer has seen: asking the others about these finds one that lags.
	height, newest, published atomic.Uint64

	mu      sync.Mutex // guards what the observers add to history
	history History
}

func newWatcher(s Setting, start time.Time) (*Watcher, error) {
	w := &Watcher{
		Setting: s, verifier: receipt.NewVerifier(s.Trust),
		members: &succession{consortium: s.Trust.ID, rosters: []Roster{founders(s.Trust.Genesis)}},
		history: History{Genesis: s.Trust.Genesis, Consortium: s.Trust.ID, Start: start, WithoutCoin: map[string][]int{}},
	}
	for _, card := range slices.Concat(s.Trust.Genesis.Members, s.Newcomers) {
		l, err := link.Dial(nil, card, link.Routes{})
		if err != nil {
			return nil, err
		}
		api := wireconnect.NewPublicServiceClient(l, l.URL, link.Calling(link.MaxResponse))
		w.observers = append(w.observers, &observer{Watcher: w, member: card.Name, link: l, api: api, boards: map[string]*wire.Board{}})
	}
	return w, nil
}

// Watch starts the observers, which run until [Watcher.Finish] or [Watcher.Close]. The load begins at start.
func Watch(ctx context.Context, s Setting, start time.Time) (*Watcher, error) {
	w, err := newWatcher(s, start)
	if err != nil {
		return nil, err
	}
	ctx, w.stop = context.WithCancel(ctx)
	round := time.Duration(len(w.observers)) * time.Second
	for i, o := range w.observers {
		if s.Team == nil {
			w.watching.Go(func() { w.repeat(ctx, i, round/quietReadsPerSecond, o.readSomething) })
			continue
		}
		w.watching.Go(func() { w.repeat(ctx, i, round/readsPerSecond, o.readSomething) })
		w.watching.Go(func() { w.repeat(ctx, i, time.Duration(len(w.observers))*receiptEvery, o.readNewestReceipt) })
	}
	if s.Team != nil {
		w.racing.Go(func() { w.race(ctx) })
		w.watching.Go(func() { w.borrow(ctx) })
	}
	return w, nil
}

// repeat makes one call at a time, so a member that hangs gathers no pile of them.
func (w *Watcher) repeat(ctx context.Context, observer int, every time.Duration, call func(context.Context, *rand.Rand)) {
	rng := rand.New(rand.NewPCG(uint64(w.Plan.Seed), uint64(observer)))
	for wait.For(ctx, time.Duration(2*rng.Float64()*float64(every))) {
		call(ctx, rng)
	}
}

// Close stops the observers and drops their connections.
func (w *Watcher) Close() {
	w.stop()
	w.racing.Wait()
	w.watching.Wait()
	w.hangUp()
}

func (w *Watcher) hangUp() {
	for _, o := range w.observers {
		o.link.CloseIdleConnections()
	}
}

func (w *Watcher) record(c Call) {
	if c.answered() {
		raise(&w.height, c.Height)
		raise(&w.newest, c.Tally.GetNumber())
		if c.Tally.GetResult() != nil {
			raise(&w.published, c.Tally.Number)
		}
	}
	if c.Returned.IsZero() && c.Kind != Submit {
		return // a read without an answer says nothing
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.history.Calls = append(w.history.Calls, c)
}

func (w *Watcher) recordWithoutCoin(t *wire.Tally, places []int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.history.WithoutCoin[idOf(t)] = places
}

func (w *Watcher) found(findings ...Finding) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.history.Findings = append(w.history.Findings, findings...)
}

func raise(greatest *atomic.Uint64, to uint64) {
	for old := greatest.Load(); old < to && !greatest.CompareAndSwap(old, to); {
		old = greatest.Load()
	}
}
