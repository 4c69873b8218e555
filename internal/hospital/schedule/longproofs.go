package schedule

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// Long proofs go one at a time, but a team with less work in the tier may pass one with more. The proof that is passed keeps its memory and its work,
// and lends its cores until the other has finished. Two limits keep that from becoming an attack of its own:
//
//   - No proof is set back, in all, by more than its own team's work. So going first at most doubles anyone's wait.
//   - Both proofs must fit in the time that the ledger still allows, since it takes a newer delivery for no progress.
//
// All of this follows from public facts, and none from how far a proof has really come.

// A Room is a task's place in the queue for the memory that its model needs, and then its hold on that.
type Room interface {
	Wait(ctx context.Context) (int, error)
	Shrink(amount int)
	Release()
}

// A proofTier admits one long proof, and one more that passes it. It is safe for concurrent use.
type proofTier struct {
	cores int

	mu       sync.Mutex
	admitted []*longProof // the last goes first
	waiting  []*longProof // by due time, then by arrival
}

// A longProof is the room of one attempt in the tier.
type longProof struct {
	tier *proofTier
	team string
	due  time.Time
	work time.Duration // estimated, for one core, as are setBack and slack
	// slack returns how long the hospital can still go without a delivery that counts on this proof's panel.
	slack    func() time.Duration
	admitted chan struct{}

	// The tier's lock guards these.
	setBack  time.Duration
	hasBegun bool          // it has its memory, and has asked for cores
	teamWork time.Duration // the most that its team has had in the tier since it came
}

func (t *proofTier) queue(p *longProof) *longProof {
	p.tier, p.admitted = t, make(chan struct{})
	t.mu.Lock()
	defer t.mu.Unlock()
	place := sort.Search(len(t.waiting), func(i int) bool { return t.waiting[i].due.After(p.due) })
	t.waiting = slices.Insert(t.waiting, place, p)
	t.arrange()
	return p
}

// arrange admits the next proof, if the tier is empty or it may pass the one that is there.
func (t *proofTier) arrange() {
	all, loads := slices.Concat(t.admitted, t.waiting), map[string]time.Duration{}
	for _, p := range all {
		loads[p.team] += p.work
	}
	for _, p := range all {
		p.teamWork = max(p.teamWork, loads[p.team])
	}
	if len(t.waiting) == 0 || len(t.admitted) == 2 {
		return
	}
	place := t.next(loads)
	next := t.waiting[place]
	if len(t.admitted) == 1 && !next.mayPass(t.admitted[0], loads) {
		return
	}
	for _, passed := range slices.Concat(t.admitted, t.waiting[:place]) {
		passed.setBack += next.work
	}
	t.waiting, t.admitted = slices.Delete(t.waiting, place, place+1), append(t.admitted, next)
	close(next.admitted)
}

// next returns the place of the first proof of the team that has least work, if it may pass all before it, and otherwise 0.
func (t *proofTier) next(loads map[string]time.Duration) (place int) {
	for i, p := range t.waiting {
		if loads[p.team] < loads[t.waiting[place].team] {
			place = i
		}
	}
	if slices.ContainsFunc(t.waiting[:place], func(p *longProof) bool { return !t.waiting[place].mayPass(p, loads) }) {
		return 0
	}
	return place
}

// mayPass reports whether p may go before another proof.
func (p *longProof) mayPass(other *longProof, loads map[string]time.Duration) bool {
	both := p.work + other.work
	// Other programs may take half of each core, which the ledger allows for. With two cores or more, the rest still make one.
	if p.tier.cores == 1 {
		both *= 2
	}
	return loads[p.team] < loads[other.team] && other.setBack+p.work <= other.teamWork && both <= other.slack()
}

func (p *longProof) Wait(ctx context.Context) (int, error) {
	wait.On(ctx, p.admitted)
	return 1, ctx.Err()
}

// Shrink gives back nothing, since the tier holds one model whatever its size.
func (p *longProof) Shrink(int) {}

// Release leaves the queue, or the tier. It may be called again.
func (p *longProof) Release() {
	t := p.tier
	t.mu.Lock()
	defer t.mu.Unlock()
	isThis := func(other *longProof) bool { return other == p }
	t.admitted, t.waiting = slices.DeleteFunc(t.admitted, isThis), slices.DeleteFunc(t.waiting, isThis)
	t.arrange()
}

// isPassed reports whether another proof goes before this one, which has been admitted.
func (p *longProof) isPassed() bool {
	p.tier.mu.Lock()
	defer p.tier.mu.Unlock()
	return len(p.tier.admitted) == 2 && p.tier.admitted[0] == p && p.tier.admitted[1].hasBegun
}

func (p *longProof) begin() {
	p.tier.mu.Lock()
	defer p.tier.mu.Unlock()
	p.hasBegun = true
}
