package schedule

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

// A hospital has memory for one large circuit, so a long proof cannot be paused for another. It can be ended, and begun again
// later, since it always makes the same commitment. A team with less work in the tier therefore goes before one with more,
// and ends its proof if need be. Two limits keep that from becoming an attack of its own:
//
//   - No proof is set back, in all, by more than its own team's work. So going first at most doubles anyone's wait.
//   - Both proofs must fit in the time that the ledger still allows, since it takes a newer delivery for no progress.
//
// All of this follows from public facts, and none from how far a proof has really come.

// HandOver is the time slot in which a proof that was ended must stop. How soon it does so would show how far it had come.
const HandOver = 250 * time.Millisecond

// A Room is a task's place in the queue for the memory that its model needs, and then its hold on that.
type Room interface {
	Wait(ctx context.Context) (int, error)
	Shrink(amount int)
	Release()
}

// A proofTier runs long proofs one at a time. It is safe for concurrent use.
type proofTier struct {
	cores int

	mu      sync.Mutex
	holder  *longProof
	waiting []*longProof // by due time, then by arrival
}

// A longProof is the room of one attempt in the tier.
type longProof struct {
	tier *proofTier
	team string
	due  time.Time
	work time.Duration // estimated, for one core, as are setBack and slack
	// slack returns how long the hospital can still go without a delivery that counts on this proof's panel.
	slack func() time.Duration

	admitted chan struct{}
	// wanted ends when the proof must give way.
	wanted  context.Context
	giveWay context.CancelFunc

	// The tier's lock guards these.
	setBack         *time.Duration // over all of its task's attempts
	began, askedOut time.Time
	released        bool
}

func (t *proofTier) queue(p *longProof) *longProof {
	p.tier, p.admitted = t, make(chan struct{})
	p.wanted, p.giveWay = context.WithCancel(context.Background())
	t.mu.Lock()
	defer t.mu.Unlock()
	place := sort.Search(len(t.waiting), func(i int) bool { return t.waiting[i].due.After(p.due) })
	t.waiting = slices.Insert(t.waiting, place, p)
	t.arrange()
	return p
}

// arrange admits the next proof, or asks the holder to give way to it.
func (t *proofTier) arrange() {
	if len(t.waiting) == 0 {
		return
	}
	loads := map[string]time.Duration{}
	for _, p := range t.waiting {
		loads[p.team] += p.work
	}
	holder := t.holder
	if holder != nil {
		loads[holder.team] += holder.work
	}
	place := t.next(loads)
	next := t.waiting[place]
	switch {
	case holder == nil:
		for _, passed := range t.waiting[:place] {
			*passed.setBack += next.work
		}
		t.waiting = slices.Delete(t.waiting, place, place+1)
		t.holder, next.began = next, time.Now()
		close(next.admitted)
	case holder.askedOut.IsZero():
		if lost := min(time.Since(holder.began)*time.Duration(t.cores), holder.work); next.mayPass(holder, lost, loads) {
			*holder.setBack += lost
			holder.askedOut = time.Now()
			holder.giveWay()
		}
	}
}

// next returns the place of the first proof of the team that has least work, if it may pass all before it, and otherwise 0.
func (t *proofTier) next(loads map[string]time.Duration) (place int) {
	for i, p := range t.waiting {
		if loads[p.team] < loads[t.waiting[place].team] {
			place = i
		}
	}
	if slices.ContainsFunc(t.waiting[:place], func(p *longProof) bool { return !t.waiting[place].mayPass(p, 0, loads) }) {
		return 0
	}
	return place
}

// mayPass reports whether p may go before another proof, which would also lose so much work that it has done.
func (p *longProof) mayPass(other *longProof, lost time.Duration, loads map[string]time.Duration) bool {
	load, both := loads[other.team], p.work+other.work
	// Other programs may take half of each core, which the ledger allows for. With two cores or more, the rest still make one.
	if p.tier.cores == 1 {
		both *= 2
	}
	return loads[p.team] < load && *other.setBack+lost+p.work <= load && both <= other.slack()
}

func (p *longProof) Wait(ctx context.Context) (int, error) {
	select {
	case <-p.admitted:
	case <-ctx.Done():
	}
	return 1, ctx.Err()
}

// Shrink gives back nothing, since the tier holds one model whatever its size.
func (p *longProof) Shrink(int) {}

// Release leaves the queue, or the tier. It may be called again.
func (p *longProof) Release() {
	t := p.tier
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.released {
		return
	}
	p.released = true
	if t.holder == p && !p.askedOut.IsZero() {
		end := HandOver
		for end <= time.Since(p.askedOut) {
			end = nextEnd(end, HandOver)
		}
		time.AfterFunc(time.Until(p.askedOut.Add(end)), func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.remove(p)
		})
		return
	}
	t.remove(p)
}

func (t *proofTier) remove(p *longProof) {
	if t.holder == p {
		t.holder = nil
	}
	t.waiting = slices.DeleteFunc(t.waiting, func(other *longProof) bool { return other == p })
	t.arrange()
}

// InRoom calls work, with a context that ends if the room must be given up. It then returns ErrChangedTier, so that the task queues again.
func InRoom(ctx context.Context, r Room, work func(ctx context.Context) error) error {
	p, isLong := r.(*longProof)
	if !isLong {
		return work(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.wanted, cancel)()
	err := work(ctx)
	if err != nil && p.wanted.Err() != nil {
		return ErrChangedTier
	}
	return err
}
